package api

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteSignStatus is for servers and aggregators: protocol.StatusRequest, SignedStatus.
const RouteSignStatus = "/v1/ledger/sign-status"

// SignedStatus is one validator's signature on the FreshStatement of its final status.
type SignedStatus struct {
	Status    protocol.LogStatus
	Signature protocol.Signature
}

// Code implements wire.Message.
func (s *SignedStatus) Code(c *wire.Codec) {
	s.Status.Code(c)
	s.Signature.Code(c)
}

// StatusCollector combines the validators' answers to one request.
type StatusCollector struct {
	Genesis  *protocol.Genesis
	LedgerID protocol.Hash
	Request  protocol.StatusRequest
	// Cache may be nil.
	Cache *protocol.SignatureCache

	signaturesByStatement map[string][]protocol.ValidatorSignature
}

// AddAnswer takes an answer of the validator at index validator. It returns a
// result once more than a third of the validators have signed the same status, and nil before.
func (c *StatusCollector) AddAnswer(validator int, answer *SignedStatus) (*protocol.FreshStatus, error) {
	statement := answer.Status.FreshStatement(c.LedgerID, c.Request.Challenge)
	if !c.Cache.Verify(c.Genesis.Validators[validator].PublicKey, statement, answer.Signature) {
		return nil, fmt.Errorf("the signature of validator %d on the log status is invalid", validator)
	}
	if c.signaturesByStatement == nil {
		c.signaturesByStatement = map[string][]protocol.ValidatorSignature{}
	}
	signatures := c.signaturesByStatement[string(statement)]
	if slices.ContainsFunc(signatures, func(known protocol.ValidatorSignature) bool { return known.Validator == uint64(validator) }) {
		return nil, nil
	}
	signatures = append(signatures, protocol.ValidatorSignature{Validator: uint64(validator), Signature: answer.Signature})
	c.signaturesByStatement[string(statement)] = signatures
	if len(signatures) != c.Genesis.GetValidatorWitnessCount() {
		return nil, nil
	}
	sorted := slices.SortedFunc(slices.Values(signatures), func(first, second protocol.ValidatorSignature) int {
		return cmp.Compare(first.Validator, second.Validator)
	})
	return &protocol.FreshStatus{Status: answer.Status, Signatures: sorted}, nil
}

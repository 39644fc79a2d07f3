package api

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteSignStatus is for relays: protocol.StatusRequest, SignedStatus.
const RouteSignStatus = "/v1/ledger/sign-status"

// SignedStatus is one validator's signature on the FreshStatement of its final status.
type SignedStatus struct {
	Status    protocol.LogStatus
	LagSlots  uint64
	Signature protocol.Signature
}

// Code implements wire.Message.
func (s *SignedStatus) Code(c *wire.Codec) {
	s.Status.Code(c)
	c.Uint(&s.LagSlots)
	s.Signature.Code(c)
}

// GetSignature returns the signature as that of the validator at index validator.
func (s *SignedStatus) GetSignature(validator int) protocol.StatusSignature {
	return protocol.StatusSignature{ValidatorSignature: protocol.ValidatorSignature{Validator: uint64(validator), Signature: s.Signature}, LagSlots: s.LagSlots}
}

// StatusCollector combines the validators' answers to one request.
type StatusCollector struct {
	Genesis  *protocol.Genesis
	LedgerID protocol.Hash
	Request  protocol.StatusRequest
	// Cache may be nil.
	Cache *protocol.SignatureCache

	signaturesByStatus map[string][]protocol.StatusSignature
}

// AddAnswer takes an answer of the validator at index validator. It returns a result once more than
// a third of the validators have signed the same status with a recent final block, or a quorum has signed it, and nil before.
func (c *StatusCollector) AddAnswer(validator int, answer *SignedStatus) (*protocol.FreshStatus, error) {
	signed, status := answer.GetSignature(validator), string(wire.Encode(&answer.Status))
	if err := c.Genesis.VerifyStatusSignature(c.Cache, c.LedgerID, c.Request.Challenge, &answer.Status, signed); err != nil {
		return nil, fmt.Errorf("log status: %w", err)
	}
	if c.signaturesByStatus == nil {
		c.signaturesByStatus = map[string][]protocol.StatusSignature{}
	}
	signatures := c.signaturesByStatus[status]
	if slices.ContainsFunc(signatures, func(known protocol.StatusSignature) bool { return known.Validator == uint64(validator) }) {
		return nil, nil
	}
	signatures = append(signatures, signed)
	c.signaturesByStatus[status] = signatures
	recent := slices.DeleteFunc(slices.Clone(signatures), func(known protocol.StatusSignature) bool { return known.LagSlots >= c.Genesis.Ledger.GetMaxStatusLag() })
	if len(recent) == c.Genesis.GetValidatorWitnessCount() {
		signatures = recent
	} else if len(recent) > c.Genesis.GetValidatorWitnessCount() || len(signatures) != c.Genesis.GetValidatorQuorum() {
		return nil, nil
	}
	sorted := slices.SortedFunc(slices.Values(signatures), func(first, second protocol.StatusSignature) int {
		return cmp.Compare(first.Validator, second.Validator)
	})
	return &protocol.FreshStatus{Status: answer.Status, Signatures: sorted}, nil
}

package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Limits of owner policies. The largest SignedPolicy fits in an entry.
const (
	MaxRootKeys       = 7
	MaxPolicySequence = 1024
	maxPolicyBytes    = 1760
)

// OwnerPolicy says who acts as the directory's owner. The first key, LogDescriptor.Owner, stays the directory's identifier.
type OwnerPolicy struct {
	Ledger    Hash `json:"ledger"`
	Directory Hash `json:"directory"`
	// Sequence is 1 for the first policy, and grows by 1 with each.
	Sequence uint64 `json:"sequence"`
	// Threshold of the Roots approve each configuration, each retirement and the next policy.
	Roots     []PublicKey `json:"roots"`
	Threshold uint64      `json:"threshold"`
	// OnlineKey signs the owner's writes.
	OnlineKey PublicKey `json:"online_key"`
}

// GetInitialPolicy returns the policy of sequence 0, under which the first key acts alone.
func (d *LogDescriptor) GetInitialPolicy() *OwnerPolicy {
	return &OwnerPolicy{Roots: []PublicKey{d.Owner}, Threshold: 1, OnlineKey: d.Owner}
}

// Code implements wire.Message.
func (p *OwnerPolicy) Code(c *wire.Codec) {
	p.Ledger.Code(c)
	p.Directory.Code(c)
	c.Uint(&p.Sequence)
	wire.List(c, &p.Roots, MaxRootKeys)
	c.Uint(&p.Threshold)
	p.OnlineKey.Code(c)
}

// Statement returns the bytes that an Approval of p signs.
func (p *OwnerPolicy) Statement() []byte { return Statement("owner policy", p) }

// Validate checks the threshold and the keys, which must all differ.
func (p *OwnerPolicy) Validate() error {
	switch {
	case p.Sequence == 0 || p.Sequence > MaxPolicySequence:
		return fmt.Errorf("sequence is %d; expected 1 to %d", p.Sequence, MaxPolicySequence)
	case len(p.Roots) == 0 || len(p.Roots) > MaxRootKeys:
		return fmt.Errorf("the policy has %d root keys; expected 1 to %d", len(p.Roots), MaxRootKeys)
	case p.Threshold == 0 || p.Threshold > uint64(len(p.Roots)):
		return fmt.Errorf("threshold is %d; expected 1 to %d", p.Threshold, len(p.Roots))
	}
	keys := append(slices.Clone(p.Roots), p.OnlineKey)
	for index, key := range keys {
		if err := key.Validate(); err != nil {
			return err
		} else if slices.Contains(keys[:index], key) {
			return fmt.Errorf("key %s is listed twice; expected distinct root keys and another online key", key)
		}
	}
	return nil
}

// Approval is a root key's signature of a policy or of an owner's transaction.
type Approval struct {
	Signer    PublicKey `json:"signer"`
	Signature Signature `json:"signature"`
}

// Code implements wire.Message.
func (a *Approval) Code(c *wire.Codec) {
	a.Signer.Code(c)
	a.Signature.Code(c)
}

// CheckApprovals returns an error unless Threshold of the Roots have signed statement. It ignores other approvals.
func (p *OwnerPolicy) CheckApprovals(statement []byte, approvals []Approval, cache *SignatureCache) error {
	var signedCount uint64
	for _, root := range p.Roots {
		index := slices.IndexFunc(approvals, func(approval Approval) bool { return approval.Signer == root })
		if index >= 0 && cache.Verify(root, statement, approvals[index].Signature) {
			signedCount++
		}
	}
	if signedCount < p.Threshold {
		return fmt.Errorf("%d of the root keys of owner policy %d have signed; expected %d", signedCount, p.Sequence, p.Threshold)
	}
	return nil
}

// SignedPolicy is a policy with the approvals of its own and of the previous policy's roots.
type SignedPolicy struct {
	OwnerPolicy
	Approvals []Approval `json:"approvals"`
}

// Code implements wire.Message.
func (p *SignedPolicy) Code(c *wire.Codec) {
	p.OwnerPolicy.Code(c)
	wire.List(c, &p.Approvals, 2*MaxRootKeys)
}

// ExcludesSigner reports whether write acts as the owner with another key than the online key of p. It is false if p is nil.
func (p *SignedPolicy) ExcludesSigner(write *Write) bool {
	return p != nil && write.RegistrationVersion == 0 && write.Signer != p.OnlineKey
}

// VerifyPolicy checks that next may follow previous in the directory of l.
func (l *Log) VerifyPolicy(previous *OwnerPolicy, next *SignedPolicy) error {
	if next.Directory != l.DirectoryID || next.Sequence != previous.Sequence+1 {
		return fmt.Errorf("the policy has directory %s and sequence %d; expected %s and %d", next.Directory, next.Sequence, l.DirectoryID, previous.Sequence+1)
	}
	if err := next.Validate(); err != nil {
		return err
	}
	statement := next.Statement()
	return errors.Join(previous.CheckApprovals(statement, next.Approvals, l.Cache), next.CheckApprovals(statement, next.Approvals, l.Cache))
}

// ApprovalStatement returns the bytes that the roots of the policy with policySequence sign for t, a Configure or a Retire.
// They omit the sender and a configuration's FirstEpoch, which depends on the time of posting.
// replacedProposal is the ID of the pending proposal that t replaces, or zero. Both have one sequence, so only that ID prevents a replay.
func (t *Transaction) ApprovalStatement(policySequence uint64, replacedProposal Hash) []byte {
	body := Transaction{Ledger: t.Ledger, Log: t.Log, Retire: t.Retire}
	if t.Configure != nil {
		body.Configure = new(*t.Configure)
		body.Configure.FirstEpoch = 0
	}
	if !replacedProposal.IsZero() {
		return Statement("owner replacement", Uint(policySequence), &replacedProposal, Layout(body.codeSigned))
	}
	return Statement("owner transaction", Uint(policySequence), Layout(body.codeSigned))
}

// HasKey reports whether key is the online key or a root key.
func (p *OwnerPolicy) HasKey(key PublicKey) bool {
	return key == p.OnlineKey || slices.Contains(p.Roots, key)
}

// CheckTransaction returns an error unless p authorizes transaction, a Configure or a Retire with a valid sender signature.
func (p *OwnerPolicy) CheckTransaction(transaction *Transaction, replacedProposal Hash, cache *SignatureCache) error {
	switch {
	case !p.HasKey(transaction.Sender):
		return fmt.Errorf("sender is %s; only the directory owner may configure or retire a log", transaction.Sender)
	case p.Sequence > 0:
		return p.CheckApprovals(transaction.ApprovalStatement(p.Sequence, replacedProposal), transaction.Approvals, cache)
	case len(transaction.Approvals) > 0:
		return errors.New("the transaction has approvals, but the directory has no owner policy")
	}
	return nil
}

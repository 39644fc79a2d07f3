package protocoltest

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

// NewPolicy returns the policy with sequence for the ledger ledgerID. Its roots are those of ListRoots, of
// which two suffice, and its online key is NewKey("onlineN"). Two roots of it and of the previous policy have approved it.
func NewPolicy(ledgerID protocol.Hash, log *protocol.Log, sequence uint64) *protocol.SignedPolicy {
	policy := &protocol.SignedPolicy{OwnerPolicy: protocol.OwnerPolicy{
		Ledger: ledgerID, Directory: log.DirectoryID, Sequence: sequence, Threshold: 2, OnlineKey: NewKey(fmt.Sprint("online", sequence)).Public(),
	}}
	for _, name := range ListRoots(sequence) {
		policy.Roots = append(policy.Roots, NewKey(name).Public())
	}
	previousRoots := ListRoots(sequence - 1)
	policy.Approvals = Approve(policy.Statement(), append(ListRoots(sequence)[:2], previousRoots[:min(2, len(previousRoots))]...)...)
	return policy
}

// ListRoots returns the names of the root keys of NewPolicy, or that of the first key for sequence 0.
func ListRoots(sequence uint64) (names []string) {
	if sequence == 0 {
		return []string{"owner"}
	}
	for index := range 3 {
		names = append(names, fmt.Sprintf("root%d.%d", sequence, index))
	}
	return names
}

// Approve returns the approvals of statement by the keys with names.
func Approve(statement []byte, names ...string) (approvals []protocol.Approval) {
	for _, name := range names {
		approvals = append(approvals, protocol.Approval{Signer: NewKey(name).Public(), Signature: NewKey(name).Sign(statement)})
	}
	return approvals
}

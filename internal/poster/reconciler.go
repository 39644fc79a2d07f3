// Package poster gets transactions onto a ledger that forks and drops them.
//
// A poster never tracks a submission. At each tip its owner derives from the
// contract state which transactions are missing, and keeps their sources until
// a final state has them. An orphaned transaction is simply missing again.
package poster

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// resubmitBlocks is how many blocks may pass without a submitted transaction before it is sent again.
const resubmitBlocks = 2

// Reconciler decides which missing transactions to submit. It is pure and not safe for concurrent use.
type Reconciler struct {
	ledgerID, logID protocol.Hash
	senderKey       *protocol.PrivateKey
	postings        map[protocol.Hash]*posting
	// RepostedCount counts transactions that were missing again after the tip had them.
	RepostedCount uint64
}

type posting struct {
	sealed          []byte
	submittedHeight uint64
	// missingHeight is the last tip height at which the transaction was missing.
	missingHeight uint64
	missing       bool
}

// NewReconciler returns a Reconciler that signs with senderKey.
func NewReconciler(ledgerID, logID protocol.Hash, senderKey *protocol.PrivateKey) *Reconciler {
	return &Reconciler{ledgerID: ledgerID, logID: logID, senderKey: senderKey, postings: map[protocol.Hash]*posting{}}
}

// Reconcile takes the bodies of all transactions that the tip lacks and returns
// the sealed ones to submit now, in the same order. Call it for every new tip
// and whenever missing changes; repeated calls submit nothing twice.
func (r *Reconciler) Reconcile(tipHeight, finalHeight uint64, missing []protocol.Transaction) [][]byte {
	var submissions [][]byte
	current := make(map[protocol.Hash]bool, len(missing))
	for index := range missing {
		id := protocol.HashBytes(wire.Encode(&missing[index]))
		current[id] = true
		entry, known := r.postings[id]
		if !known {
			entry = &posting{sealed: missing[index].Seal(r.ledgerID, r.logID, r.senderKey)}
			r.postings[id] = entry
		} else if !entry.missing {
			r.RepostedCount++
		}
		if !entry.missing || tipHeight >= entry.submittedHeight+resubmitBlocks || tipHeight < entry.submittedHeight {
			entry.submittedHeight = tipHeight
			submissions = append(submissions, entry.sealed)
		}
		entry.missing, entry.missingHeight = true, tipHeight
	}
	// The second bound keeps the map small while finality is paused; forgetting only costs a signature.
	const retentionBlocks = 64
	for id, entry := range r.postings {
		if entry.missing = current[id]; !entry.missing && (entry.missingHeight < finalHeight || entry.missingHeight+retentionBlocks < tipHeight) {
			delete(r.postings, id)
		}
	}
	return submissions
}

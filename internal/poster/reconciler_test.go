package poster_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// kroma's batcher lost a transaction whose first submission failed.
func TestKromaDroppedAndOrphanedTransactionsAreResubmitted(t *testing.T) {
	ledgerID := protocol.Hash{1}
	reconciler := poster.NewReconciler(ledgerID, protocol.Hash{2}, protocoltest.NewKey("aggregator0"))
	missing := []protocol.Transaction{{Bundle: &protocol.Bundle{}}}
	for _, step := range []struct {
		name          string
		tipHeight     uint64
		missing       []protocol.Transaction
		expectedCount int
	}{
		{"first submission", 20, missing, 1},
		{"same tip", 20, missing, 0},
		{"still in flight", 21, missing, 0},
		{"dropped", 22, missing, 1},
		{"included", 23, nil, 0},
		{"orphaned", 23, missing, 1},
	} {
		submissions := reconciler.Reconcile(step.tipHeight, 10, step.missing)
		if len(submissions) != step.expectedCount {
			t.Fatalf("%s: %d submissions; expected %d", step.name, len(submissions), step.expectedCount)
		}
		for _, sealed := range submissions {
			if _, err := protocol.OpenTransaction(sealed, ledgerID, nil); err != nil {
				t.Fatalf("%s: %v", step.name, err)
			}
		}
	}
	if reconciler.RepostedCount != 1 {
		t.Fatalf("RepostedCount is %d; expected 1", reconciler.RepostedCount)
	}
}

package cluster

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestUnlinkedTimeoutDoesNotApplyToUnrelatedSnapshots(t *testing.T) {
	exporter, other := protocol.PublicKey{1}, protocol.PublicKey{2}
	store := &replicatedStore{Options: Options{StateMachine: discardingMachine{}}, ctx: t.Context()}
	store.unlinked.recordImport(exporter, time.Now().Add(-2*unlinkedTimeout), directory.ErrUnlinked)
	if store.unlinked.hasTimedOut(exporter) {
		t.Error("after one unlinked snapshot and a partition, the next snapshot would not be verified")
	}
	store.unlinked.recordImport(exporter, time.Now(), directory.ErrUnlinked)
	if !store.unlinked.hasTimedOut(exporter) {
		t.Fatal("consecutive unlinked snapshots from one exporter have not timed out")
	}
	if store.unlinked.hasTimedOut(other) {
		t.Error("the first snapshot from another exporter would not be verified")
	}
	if err := store.Commit(1, []byte("proposal"), nil); err != nil {
		t.Fatal(err)
	}
	if store.unlinked.hasTimedOut(exporter) {
		t.Error("the first snapshot after catching up from the Raft log would not be verified")
	}
}

type discardingMachine struct{ StateMachine }

func (discardingMachine) Apply([]replication.Proposal) error { return nil }

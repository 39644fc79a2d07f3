package directory

import (
	"bytes"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// signUnappliedRegistration returns a registration of version that no log contains.
func signUnappliedRegistration(version uint64) protocol.Write {
	write := protocol.Write{Key: registrationKey, Version: version, ValueHash: protocol.HashBytes([]byte("another key"))}
	testLog.SignWrite(&write, ownerKey)
	return write
}

// storeUnappliedRegistration damages only the disk of store.
func storeUnappliedRegistration(t *testing.T, store *Store) {
	changes := store.database.newBatch()
	store.current.Load().keyspace.putRegistration(changes, new(signUnappliedRegistration(1)))
	testutil.RequireNoError(t, store.database.commit(changes, true))
}

func (f *fixture) checkWriteSurvivesRestart(target *Store) {
	f.t.Helper()
	f.sequence(f.makeWrite("acme/key", []byte("value")), f.rotatePublisher())
	replayAll(f.t, f.store, target)
	storeAllRecords(f.t, target)
	f.checkRecords(reopenStore(f.t, target))
}

func TestListingCannotReplaceAnAppliedRegistration(t *testing.T) {
	for _, omitValues := range []bool{false, true} {
		for _, isRecord := range []bool{false, true} {
			f, target := newFixture(t, 70), openFollower(t, omitValues)
			loader := loadRecords(t, f.store, target, func(page *protocol.RecordsResponse) {
				if isRecord {
					page.Records = append(page.Records, protocol.WriteWithValue{Write: signUnappliedRegistration(1)})
				} else {
					page.Registrations = append(page.Registrations, signUnappliedRegistration(1), signUnappliedRegistration(3))
				}
			})
			testutil.RequireNoError(t, loader.Finish(makeAnchor(t, f.store), nil))
			if versions := target.current.Load().registry.versions; len(versions) != 1 {
				t.Errorf("the store has %d registrations; expected the applied one", len(versions))
			}
			f.checkWriteSurvivesRestart(target)
		}
	}
}

func TestSnapshotCannotReplaceOrOmitAnAppliedRegistration(t *testing.T) {
	for _, isOmitted := range []bool{false, true} {
		f, target := newFixture(t, 71), openFollower(t, false)
		if storeUnappliedRegistration(t, f.store); isOmitted {
			changes := f.store.database.newBatch()
			changes.deleteRange(f.store.current.Load().keyspace.getKindBounds(kindRegistration))
			testutil.RequireNoError(t, f.store.database.commit(changes, true))
		}
		testutil.RequireNoError(t, target.Import(bytes.NewReader(exportSnapshot(t, f.store, func() {})), nil))
		f.checkWriteSurvivesRestart(target)
	}
}

func TestOpenCorrectsAStoredUnappliedRegistration(t *testing.T) {
	f, target := newFixture(t, 72), openFollower(t, false)
	f.sequence(f.makeWrite("acme/first", []byte("value")))
	replayAll(t, f.store, target)
	storeUnappliedRegistration(t, target)
	f.checkWriteSurvivesRestart(reopenStore(t, target))
}

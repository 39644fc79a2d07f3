package directory

import (
	"errors"
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// A crash can keep the records of a step and lose its commit. The repeated step may then end at an earlier entry.
func TestRepeatedRotationStepKeepsTheLatestRecordReadable(t *testing.T) {
	f, key := newFixture(t, 72), ""
	for index := 0; key == "" || protocol.HashKey(key)[0] != 0; index++ {
		key = fmt.Sprint("acme/", index)
	}
	deferred := f.store.current.Load().deferred
	deferred.isRotating.Store(true)
	for range 20 {
		f.sequence(f.makeWrite(key, f.drawBytes(testStepBytes/10)))
	}
	f.checkListing(f.store.AnswerRecords) // The step then includes every entry.
	errCrash := errors.New("crash before the step's commit")
	err := deferred.store(f.store.Size(), 0, 2, func(step *rotationStep) error { return errors.Join(step.ingestRecords(), errCrash) })
	if !errors.Is(err, errCrash) {
		t.Fatalf("store returned %v; expected a step", err)
	}
	f.store = reopenStore(t, f.store)
	current := f.store.current.Load()
	testutil.RequireNoError(t, f.store.storeRecords(current, f.store.Size(), 0))
	record, err := f.store.readRecord(current, current.trie.Find(new(protocol.HashKey(key))))
	if err != nil || record.write != f.records[key].Write {
		t.Fatalf("a cache miss returns record %+v and error %v; expected version 20", record, err)
	}
}

package directory

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// checkLinkRefusesWrite sequences write after corrupt has changed memory that no hash covers. It returns an error unless an import then fails with expectedError.
func (f *fixture) checkLinkRefusesWrite(write protocol.WriteWithValue, audit *Audit, expectedError string, corrupt func(*dataset)) error {
	testutil.RequireNoError(f.t, f.store.runWriter(func(current *dataset) error { corrupt(current); return nil }))
	result, err := f.store.Sequence(Batch{Writes: []protocol.WriteWithValue{write}}, Commit{})
	testutil.RequireNoError(f.t, err)
	testutil.RequireNoError(f.t, result.Results[0].Refusal)
	err = openFollower(f.t, false).Import(bytes.NewReader(exportLinked(f.t, f.store, audit)), audit)
	if !errors.Is(err, ErrWrongData) || !strings.Contains(err.Error(), expectedError) {
		return errors.Join(fmt.Errorf("the import did not fail with ErrWrongData and %q", expectedError), err)
	}
	return nil
}

func checkLinkRefusesOutdatedWrite(t *testing.T, isPruned bool) error {
	f := newFixture(t, 51)
	first, revoked := f.makeWrite("key", []byte("first")), f.makeWrite("key", []byte("revoked"))
	f.sequence(first, revoked, f.makeWrite("key", []byte("current")))
	f.growLog(4 * TileWidth)
	audit := f.appendAuditedBatches()
	if isPruned {
		testutil.RequireNoError(t, f.store.Prune(audit.ConsistentSize-1))
	}
	return f.checkLinkRefusesWrite(revoked, audit, "has version 2; expected 4", func(current *dataset) { current.trie.Find(new(protocol.HashKey("key"))).Version = 1 })
}

func TestLinkRefusesAnOutdatedWriteAfterTheSavedHead(t *testing.T) {
	testutil.RequireNoError(t, checkLinkRefusesOutdatedWrite(t, false))
}

func TestLinkRefusesAnOutdatedWriteOverAPrunedOne(t *testing.T) {
	testutil.RequireNoError(t, checkLinkRefusesOutdatedWrite(t, true))
}

func TestLinkRefusesAWriteOfARevokedPublisher(t *testing.T) {
	for _, isRevocationAudited := range []bool{false, true} {
		f, publisher := newFixture(t, 51), protocoltest.NewKey("revoked")
		publicKey := publisher.Public()
		registration := f.makeWrite(protocol.RegistrationPrefix+"revoked", publicKey[:])
		f.sequence(registration)
		audit := f.appendAuditedBatches()
		if f.sequence(f.makeWrite(registration.Write.Key, nil)); isRevocationAudited {
			audit = f.appendAuditedBatches()
		}
		write := protocol.WriteWithValue{Write: protocol.Write{Key: "revoked/key", Version: 1, RegistrationVersion: 1, Tombstone: true}}
		testLog.SignWrite(&write.Write, publisher)
		testutil.RequireNoError(t, f.checkLinkRefusesWrite(write, audit, "absent or revoked", func(current *dataset) { current.registry.setCurrent(&registration.Write) }))
	}
}

package directory

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	f := newFixture(t, 1)
	f.sequence(f.makeWrite("acme/key", []byte("value")), f.makeWrite("acme/key", nil))
	snapshot, err := f.store.NewSnapshot()
	testutil.RequireNoError(t, err)
	var stream, initialState bytes.Buffer
	testutil.RequireNoError(t, errors.Join(snapshot.Export(&stream, nil), snapshot.Close()))
	writer := NewInitialStateWriter(&initialState, true)
	testutil.RequireNoError(t, errors.Join(writer.WritePage(*formattest.NewSample[protocol.RecordsResponse]()), writer.Finish()))
	testutil.RequireNoError(t, f.store.Sync())
	commits, err := f.store.database.log.Load().ReadAt(make([]byte, f.store.database.log.Load().GetEnd()), 0)
	testutil.RequireNoError(t, err)
	proposed := formattest.NewSample[state]()
	proposed.Proposal = protocol.Proposal{Head: protocol.TreeHead{Size: 7}}
	signed := *proposed
	signed.Proposal = signed.Checkpoint.AsProposal()
	formattest.CompareWithFixture(t, map[string]any{
		"commit log": commits, "commit log keys": slices.Concat(makeFileKey(1), positionKey, keyspace(1).makeRotationKey()), "rotation": wire.Encode(&rotation{1, 300}),
		"tile key": keyspace(1).makeTileKey(tileID{level: 2, index: 3}), "tile": formattest.NewSample[tileHashes](),
		"state": &signed, "state under a proposal": proposed, "record": formattest.NewSample[storedRecord](), "segment": formattest.NewSample[segment](),
		"snapshot, with each key and value of a store": stream.Bytes(), "snapshot link": formattest.NewSample[linkStart](),
		"other keys and frames": []byte{stateKey[0], kindBlobReference, kindSegment, kindRegistration, kindRecord, frameBlob, frameShared, frameLinkLeaf, frameLinkEntry},
		"value state":           formattest.NewSample[separateState](), "late value": formattest.NewSample[lateValue](), "late value key": keyspace(1).makeLateValueKey(&protocol.Hash{2}, 3),
		"hash base key": keyspace(1).makeHashBaseKey(), "complete size key": keyspace(1).makeCompleteSizeKey(),
		"history page": formattest.NewSample[HistoryPage](), "archive": formattest.NewSample[Archive](), "initial state file": initialState.Bytes(),
	})
	formattest.RequireLeadingVersion(t, new(state), new(separateState), new(HistoryRequest), new(HistoryPage), new(Archive))
	formattest.RequireVersionError(t, wire.Decode(slices.Concat([]byte{byte(len(initialStateMagic))}, []byte(initialStateMagic), []byte{2}), new(initialStateHeader)))
}

package directory

import (
	"errors"
	"slices"
	"strconv"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestReplayThroughIncompletePeer(t *testing.T) {
	f := newFixture(t, 10)
	f.appendBatches(200)
	mirror, aggregator := openFollower(t, false), openFollower(t, true)
	replayPage(t, f.store, mirror)
	if mirror = reopenStore(t, mirror); mirror.Size() == f.store.Size() {
		t.Fatal("one page held the whole log")
	}
	replayAll(t, mirror, aggregator)
	answer, err := aggregator.AnswerProof(&protocol.ProofRequest{Positions: []uint64{3, 4}}, protocol.Checkpoint{})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, answer.Proof.VerifyInclusion(f.store.GetStatus().Head, 3, f.entries[3].LeafHash()))
	replayAll(t, f.store, mirror)
	replayAll(t, mirror, aggregator)
	replayPage(t, mirror, aggregator) // An empty page.
	f.checkRecords(mirror)
	f.checkRecords(reopenStore(t, aggregator))
	for _, key := range []string{"acme/0", "absent"} {
		state, err := mirror.ReadState(key)
		if err != nil {
			t.Fatal(err)
		}
		observation, err := mirror.ProveObservation(state, protocol.Checkpoint{})
		testutil.RequireNoError(t, err)
		_, err = testLog.VerifyObservation(observation)
		testutil.RequireNoError(t, err)
	}
}

func TestReplayConvictsInvalidEntry(t *testing.T) {
	f := newFixture(t, 11)
	f.appendBatches(40)
	changeWrite := func(change func(*protocol.Write)) func(protocol.Entry) []byte {
		return func(entry protocol.Entry) []byte {
			entry.Write = new(f.records["acme/0"].Write)
			change(entry.Write)
			return wire.Encode(&entry)
		}
	}
	for name, corrupt := range map[string]func(protocol.Entry) []byte{
		"malformed":  func(entry protocol.Entry) []byte { return append(wire.Encode(&entry), 0) },
		"empty":      func(protocol.Entry) []byte { return nil },
		"state root": func(entry protocol.Entry) []byte { entry.StateRoot[0] ^= 1; return wire.Encode(&entry) },
		"signature": func(entry protocol.Entry) []byte {
			entry.Write = &protocol.Write{Key: "new", Version: 1, Signer: ownerKey.Public(), Signature: protocol.Signature{1}}
			return wire.Encode(&entry)
		},
		"version": changeWrite(func(write *protocol.Write) {
			write.Version, write.RegistrationVersion = 1000, 0
			testLog.SignWrite(write, ownerKey)
		}),
		"signer": changeWrite(func(write *protocol.Write) { testLog.SignWrite(write, serverKey) }),
	} {
		t.Run(name, func(t *testing.T) {
			for _, at := range []struct{ start, index int }{{0, 0}, {0, 1}, {50, 50}, {50, 301}, {300, len(f.entries) - 1}} {
				entries := f.encodeEntries()
				entries[at.index] = corrupt(f.entries[at.index])
				f.checkConviction(t, entries, at.start, at.index)
			}
		})
	}
}

// Sequence checks no signature, so every state root of these logs is right.
func TestReplayConvictsForgedSignatureAlone(t *testing.T) {
	for _, test := range []struct{ writeCount, forgedOffset int }{{1, 0}, {5, 2}, {2 * MinPipelinedWrites, 0}, {2 * MinPipelinedWrites, 2*MinPipelinedWrites - 1}} {
		f, follower := newFixture(t, 14), openFollower(t, true)
		expectedIndex, writes := uint64(len(f.entries)+test.forgedOffset), make([]protocol.WriteWithValue, test.writeCount)
		for index := range writes {
			writes[index] = f.makeWrite(strconv.Itoa(index%50), nil)
		}
		writes[test.forgedOffset].Write.Signature[40] ^= 1
		f.sequence(writes...)
		decoded := DecodePage(testLog, &api.Page{EntriesResponse: *fetchPage(t, f.store, follower)})
		_, err := follower.Replay(signPage(t, f.encodeEntries(), 0, 2), Commit{})
		testutil.RequireNoError(t, err)
		invalid, err := follower.ReplayDecoded(decoded.Trim(testLog, &api.Page{EntriesResponse: *fetchPage(t, f.store, follower)}), Commit{})
		status := reopenStore(t, follower).GetStatus()
		if err != nil || invalid == nil || invalid.Index != expectedIndex || status.Head.Size != expectedIndex {
			t.Errorf("%+v: Replay returned %+v, %v at size %d; expected evidence against entry %d", test, invalid, err, status.Head.Size, expectedIndex)
		}
	}
}

func TestOnlyAProvenPageStartsItsSignatureCheck(t *testing.T) {
	f, writes := newFixture(t, 15), make([]protocol.WriteWithValue, MinPipelinedWrites)
	start := len(f.entries)
	for index := range writes {
		writes[index] = f.makeWrite(strconv.Itoa(index), nil)
	}
	f.sequence(writes...)
	for name, change := range map[string]func(*protocol.EntriesResponse){
		"nothing":   func(*protocol.EntriesResponse) {},
		"signature": func(r *protocol.EntriesResponse) { r.Checkpoint.Signature[0] ^= 1 },
		"proof":     func(r *protocol.EntriesResponse) { r.Proof.Hashes[0][0] ^= 1 },
		"entry":     func(r *protocol.EntriesResponse) { r.Entries[1] = r.Entries[2] },
	} {
		response := signPage(t, f.encodeEntries(), start, len(f.entries))
		change(response)
		if isStarted := DecodePage(testLog, &api.Page{EntriesResponse: *response}).StartSignatureCheck(testLog, uint64(start)) != nil; isStarted != (name == "nothing") {
			t.Errorf("after a change of %s, the check has isStarted=%t", name, isStarted)
		}
	}
}

func (f *fixture) checkConviction(t *testing.T, entries []protocol.Bytes, start, index int) {
	follower := openFollower(t, true)
	_, err := follower.Replay(signPage(t, entries, 0, start), Commit{})
	testutil.RequireNoError(t, err)
	for range 2 {
		invalid, err := follower.Replay(signPage(t, entries, int(follower.Size()), min(index+20, len(entries))), Commit{})
		if err != nil || invalid == nil || invalid.Index != uint64(index) || follower.Size() != uint64(index) {
			t.Fatalf("Replay returned %+v, %v at size %d; expected evidence against entry %d", invalid, err, follower.Size(), index)
		}
		testutil.RequireNoError(t, testLog.VerifyEvidence(copyMessage(t, &protocol.Evidence{InvalidEntry: invalid})))
	}
	// The valid branch continues from the same state.
	replayAll(t, f.store, follower)
	f.checkRecords(follower)
	f.checkRecords(reopenStore(t, follower))
}

func TestReplayRefusesWrongData(t *testing.T) {
	f := newFixture(t, 12)
	f.appendBatches(3)
	follower := openFollower(t, false)
	replayAll(t, f.store, follower)
	start := len(f.entries)
	f.sequence(f.makeWrite("a", []byte("1")), f.makeWrite("b", []byte("2")))
	branch := slices.Concat(makeTicks(1), f.encodeEntries()[1:])
	for name, test := range map[string]struct {
		change   func(*protocol.EntriesResponse)
		expected error
	}{
		"signature":      {func(r *protocol.EntriesResponse) { r.Checkpoint.Signature[0] ^= 1 }, ErrWrongData},
		"proof":          {func(r *protocol.EntriesResponse) { r.Proof.Hashes[0][0] ^= 1 }, ErrWrongData},
		"entry":          {func(r *protocol.EntriesResponse) { r.Entries[1][5] ^= 1 }, ErrWrongData},
		"missing entry":  {func(r *protocol.EntriesResponse) { r.Entries, r.Values = r.Entries[:2], r.Values[:2] }, ErrWrongData},
		"value":          {func(r *protocol.EntriesResponse) { r.Values[1][0] ^= 1 }, ErrWrongData},
		"no values":      {func(r *protocol.EntriesResponse) { r.Values = nil }, ErrWrongData},
		"longer branch":  {func(r *protocol.EntriesResponse) { *r = *signPage(t, branch, start, len(branch)) }, ErrOtherBranch},
		"shorter branch": {func(r *protocol.EntriesResponse) { *r = *signPage(t, branch[:2], 2, 2) }, ErrOtherBranch},
	} {
		response := fetchPage(t, f.store, follower)
		test.change(response)
		if invalid, err := follower.Replay(response, Commit{}); invalid != nil || !errors.Is(err, test.expected) || follower.Size() != uint64(start) {
			t.Errorf("%s: Replay returned %v, %v at size %d; expected %v", name, invalid, err, follower.Size(), test.expected)
		}
	}
	replayAll(t, f.store, follower)
	f.checkRecords(follower)
}

// FuzzReplay signs arbitrary bytes as an entry: Replay must accept it or convict.
func FuzzReplay(fuzz *testing.F) {
	f := newFixture(fuzz, 13)
	f.sequence(f.makeWrite("acme/a", []byte("1")))
	seeds := f.encodeEntries()
	for _, entry := range seeds {
		fuzz.Add([]byte(entry))
	}
	fuzz.Fuzz(func(t *testing.T, entry []byte) {
		follower := openFollower(t, true)
		invalid, err := follower.Replay(signPage(t, append(seeds[:2:2], entry[:min(len(entry), protocol.MaxEntryBytes)]), 0, 3), Commit{})
		if err != nil || (invalid == nil) != (follower.Size() == 3) {
			t.Fatalf("Replay returned %+v, %v at size %d", invalid, err, follower.Size())
		}
	})
}

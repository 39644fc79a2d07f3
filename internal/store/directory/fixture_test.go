package directory

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var (
	ownerKey  = protocol.NewKeyFromSeed([32]byte{1})
	serverKey = protocol.NewKeyFromSeed([32]byte{2})
	testLog   = protocol.NewLog(
		protocol.LogDescriptor{Directory: "test", Owner: ownerKey.Public(), ServerKey: serverKey.Public()}, protocol.NewSignatureCache(1<<16))
)

func requireCode(t testing.TB, err error, code protocol.ErrorCode) {
	t.Helper()
	if !protocol.HasCode(err, code) {
		t.Fatalf("error is %v; expected code %d", err, code)
	}
}

const testStepBytes = 128 << 10

func makeOptions() Options {
	return Options{Path: "store", FileSystem: crashdisk.New(), Log: testLog, CacheBytes: minCacheBytes, logFileBytes: 64 << 10, minStepBytes: testStepBytes}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	return store
}

func openFollower(t testing.TB, omitValues bool) *Store {
	options := makeOptions()
	options.MayLackValues = omitValues
	return openStore(t, options)
}

func reopenStore(t testing.TB, store *Store) *Store {
	t.Helper()
	testutil.RequireNoError(t, store.Close())
	return openStore(t, store.options)
}

func storeAllRecords(t testing.TB, store *Store) {
	t.Helper()
	testutil.RequireNoError(t, store.storeRecords(store.current.Load(), store.Size(), store.Size()))
}

func signHead(store *Store) protocol.Checkpoint {
	return store.options.Log.SignCheckpoint(store.GetStatus().Head, serverKey)
}

// fixture is a sequencing store with a model of what it should hold.
type fixture struct {
	t         testing.TB
	random    *rand.Rand
	store     *Store
	publisher *protocol.PrivateKey
	records   map[string]protocol.WriteWithValue
	entries   []protocol.Entry
}

const registrationKey = protocol.RegistrationPrefix + "acme"

func newFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), store: openStore(t, makeOptions()), records: map[string]protocol.WriteWithValue{}}
	f.sequence(f.rotatePublisher())
	return f
}

// makeWrite signs the next version of key and records it in the model. A nil value makes a tombstone.
func (f *fixture) makeWrite(key string, value []byte) protocol.WriteWithValue {
	write, signer := protocol.Write{Key: key, Version: f.records[key].Write.Version + 1, Tombstone: value == nil}, ownerKey
	if value != nil {
		write.ValueHash = protocol.HashBytes(value)
	}
	if _, isDelegable := protocol.GetRegistrationKey(key); isDelegable {
		write.RegistrationVersion, signer = f.records[registrationKey].Write.Version, f.publisher
	}
	testLog.SignWrite(&write, signer)
	f.records[key] = protocol.WriteWithValue{Write: write, Value: value}
	return f.records[key]
}

func (f *fixture) rotatePublisher() protocol.WriteWithValue {
	f.publisher = protocol.NewKeyFromSeed([32]byte(f.drawBytes(32)))
	publicKey := f.publisher.Public()
	return f.makeWrite(registrationKey, publicKey[:])
}

func (f *fixture) drawBytes(length int) []byte {
	value := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(f.random.Uint32()), byte(f.random.Uint32()), byte(f.random.Uint32())}).Read(value)
	return value
}

func (f *fixture) drawWrite() protocol.WriteWithValue {
	key := fmt.Sprintf("acme/%d", f.random.IntN(1+f.random.IntN(300)))
	switch draw := f.random.IntN(100); {
	case draw < 2:
		return f.rotatePublisher()
	case draw < 10:
		return f.makeWrite(key, nil)
	case draw < 15:
		return f.makeWrite(key, f.drawBytes(MaxInlineValueBytes+f.random.IntN(2)))
	case draw < 20:
		return f.makeWrite("owned", f.drawBytes(0))
	}
	return f.makeWrite(key, f.drawBytes(f.random.IntN(600)))
}

// sequence appends writes, which must be valid.
func (f *fixture) sequence(writes ...protocol.WriteWithValue) {
	f.t.Helper()
	result, err := f.store.Sequence(Batch{Writes: writes, TimestampMillis: uint64(len(f.entries))}, Commit{})
	testutil.RequireNoError(f.t, err)
	for _, accepted := range append(result.Results, WriteResult{IndexedEntry: result.Tick}) {
		if accepted.Refusal != nil || accepted.Index != uint64(len(f.entries)) {
			f.t.Fatalf("entry has index %d and refusal %v; expected index %d", accepted.Index, accepted.Refusal, len(f.entries))
		}
		f.entries = append(f.entries, accepted.Entry)
	}
}

func (f *fixture) appendBatches(batchCount int) {
	for range batchCount {
		writes := make([]protocol.WriteWithValue, f.random.IntN(20))
		for index := range writes {
			writes[index] = f.drawWrite()
		}
		f.sequence(writes...)
	}
}

// appendTicks fills the log up to size.
func (f *fixture) appendTicks(size int) {
	for len(f.entries) < size {
		f.sequence()
	}
}

// checkRecords verifies, as a client would, a read of each key in the model and of some absent keys.
func (f *fixture) checkRecords(store *Store) {
	f.t.Helper()
	var lookup Lookup
	for _, key := range append(slices.Sorted(maps.Keys(f.records)), "absent/1", "absent/2", "absent/3") {
		testutil.RequireNoError(f.t, store.Read(key, &lookup))
		testutil.RequireNoError(f.t, store.LoadBlob(&lookup))
		testutil.RequireNoError(f.t, lookup.Proof.Verify(f.entries[len(f.entries)-1].StateRoot, key))
		expected, exists := f.records[key]
		if store.options.MayLackValues && len(lookup.Value) == 0 {
			expected.Value = nil
		}
		if record := lookup.Proof.Record; (record != nil) != exists || (exists && *record != expected.Write) || !bytes.Equal(lookup.Value, expected.Value) {
			f.t.Fatalf("key %q has record %+v and %d value bytes; expected %+v", key, record, len(lookup.Value), expected.Write)
		}
		if exists {
			testutil.RequireNoError(f.t, testLog.VerifyRecord(lookup.Proof.Record, lookup.Endorsement))
		}
	}
}

// copyMessage sends message through its encoding.
func copyMessage[T any, P wire.Pointer[T]](t testing.TB, message P) P {
	t.Helper()
	decoded := P(new(T))
	testutil.RequireNoError(t, wire.Decode(wire.Encode(message), decoded))
	return decoded
}

func fetchPage(t testing.TB, source, follower *Store) *protocol.EntriesResponse {
	t.Helper()
	checkpoint := source.GetStatus().Checkpoint
	if checkpoint.Size == 0 {
		checkpoint = signHead(source)
	}
	response, err := source.AnswerEntries(&protocol.EntriesRequest{Start: follower.Size(), WithValues: !follower.options.MayLackValues}, checkpoint)
	testutil.RequireNoError(t, err)
	return copyMessage(t, response)
}

func replayPage(t testing.TB, source, follower *Store) {
	t.Helper()
	if invalid, err := follower.Replay(fetchPage(t, source, follower), Commit{}); invalid != nil || err != nil {
		t.Fatalf("Replay returned evidence %+v and error %v", invalid, err)
	}
}

func replayAll(t testing.TB, source, follower *Store) {
	t.Helper()
	for follower.Size() < source.Size() {
		replayPage(t, source, follower)
	}
	if actual, expected := follower.GetStatus(), source.GetStatus(); actual.Head != expected.Head || actual.StateRoot != expected.StateRoot {
		t.Fatalf("follower has status %+v; expected %+v", actual, expected)
	}
}

// signPage signs any entries as a log, and returns those in [begin, end).
func signPage(t testing.TB, entries []protocol.Bytes, begin, end int) *protocol.EntriesResponse {
	tree, frontier := protocol.PartialTree{}, protocol.Frontier{}
	for _, entry := range entries {
		tree.AddLeaves(frontier.Size, protocol.HashLeaf(entry))
		frontier.Append(protocol.HashLeaf(entry))
	}
	proof, err := protocol.ProveRanges(protocol.NormalizeCuts(frontier.Size, uint64(begin), uint64(end)), tree.ReadNode)
	testutil.RequireNoError(t, err)
	return &protocol.EntriesResponse{Checkpoint: testLog.SignCheckpoint(frontier.Head(), serverKey), Entries: entries[begin:end], Proof: proof}
}

func (f *fixture) encodeEntries() []protocol.Bytes {
	encoded := make([]protocol.Bytes, len(f.entries))
	for index := range encoded {
		encoded[index] = wire.Encode(&f.entries[index])
	}
	return encoded
}

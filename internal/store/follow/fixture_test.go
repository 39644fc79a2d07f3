package follow

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const testTimeout = time.Minute

var (
	ownerKey, serverKey = protocoltest.NewKey("owner"), protocoltest.NewKey("server")
	errDown             = protocol.Errorf(protocol.CodeUnavailable, "the node is down")
)

// answerFunction is a node that holds the log.
type answerFunction func(ctx context.Context, request wire.Message) (wire.Message, error)

func refuseRequest(context.Context, wire.Message) (wire.Message, error) { return nil, errDown }

// provider is an honest server, with a model of its records.
type provider struct {
	t          testing.TB
	log        *protocol.Log
	store      *directory.Store
	checkpoint wait.Value[protocol.Checkpoint]
	// saved stands for the ledger.
	saved   wait.Value[protocol.TreeHead]
	random  *rand.Rand
	records map[string]protocol.WriteWithValue
	// hashArchive is that of the holders.
	hashArchive directory.HashArchive
}

func newProvider(t testing.TB) *provider {
	p := &provider{
		t: t, log: protocol.NewLog(protocoltest.NewLog().LogDescriptor, nil),
		random: rand.New(rand.NewPCG(1, 2)), records: map[string]protocol.WriteWithValue{},
	}
	var err error
	p.store, err = directory.Open(directory.Options{Path: "server", FileSystem: vfs.NewMem(), Log: p.log, CacheBytes: 1 << 20})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, p.store.Close()) })
	return p
}

// makeWrite signs the next version of key. A negative length makes a tombstone.
func (p *provider) makeWrite(key string, length int) protocol.WriteWithValue {
	record := protocol.WriteWithValue{Write: protocol.Write{Key: key, Version: p.records[key].Write.Version + 1, Tombstone: length < 0}}
	if length >= 0 {
		record.Value = fmt.Appendf(nil, "%s %d %s", key, record.Write.Version, make([]byte, length))[:length]
		record.Write.ValueHash = protocol.HashBytes(record.Value)
	}
	p.log.SignWrite(&record.Write, ownerKey)
	p.records[key] = record
	return record
}

func (p *provider) appendBatch(writes ...protocol.WriteWithValue) {
	result, err := p.store.Sequence(directory.Batch{Writes: writes}, directory.Commit{})
	testutil.RequireNoError(p.t, err)
	p.checkpoint.Store(p.log.SignCheckpoint(result.Head, serverKey))
}

// appendWrites appends one batch of deletions and of empty, small and large values.
func (p *provider) appendWrites(writeCount int) {
	lengths, writes := []int{-1, 0, 64, 64, 64, 64, 64, 64, 1200, directory.MaxInlineValueBytes + 1}, make([]protocol.WriteWithValue, writeCount)
	for index := range writes {
		writes[index] = p.makeWrite(fmt.Sprint("key", p.random.IntN(1+p.random.IntN(1000))), lengths[p.random.IntN(len(lengths))])
	}
	p.appendBatch(writes...)
}

func (p *provider) appendTicks(size uint64) {
	for p.store.Size() < size-1 {
		_, err := p.store.Sequence(directory.Batch{}, directory.Commit{})
		testutil.RequireNoError(p.t, err)
	}
	p.appendBatch()
}

func (p *provider) saveLog() { p.saved.Store(p.checkpoint.Load().TreeHead) }

func (p *provider) saveAndPrune() {
	p.saveLog()
	testutil.RequireNoError(p.t, p.store.Prune(p.store.Size()))
}

func (p *provider) answerRequest(_ context.Context, request wire.Message) (wire.Message, error) {
	return answerFromStore(p.store, p.checkpoint.Load(), request)
}

func answerFromStore(store *directory.Store, checkpoint protocol.Checkpoint, request wire.Message) (wire.Message, error) {
	switch request := request.(type) {
	case *protocol.EntriesRequest:
		return store.AnswerEntries(request, checkpoint)
	case *api.PageRequest:
		return store.AnswerPage(request, checkpoint, protocol.Proposal{})
	case *protocol.RecordsRequest:
		return store.AnswerRecords(request)
	case *api.HashGroupRequest: // The follower must also work with proofs, as an earlier release gives them.
		return nil, api.ErrUnregistered
	case *protocol.RecordsAtRequest:
		return store.AnswerRecordsAt(request)
	}
	return store.AnswerProof(request.(*protocol.ProofRequest), checkpoint)
}

// holder is a Follower with its stores and its Auditor.
type holder struct {
	*Follower
	provider    *provider
	fileSystem  *crashdisk.Disk
	stop        func()
	omitsValues atomic.Bool
	unmatched   atomic.Pointer[protocol.Checkpoint]
}

// openHolder returns a holder whose sources are one server and peers.
func (p *provider) openHolder(fileSystem *crashdisk.Disk, server answerFunction, peers ...answerFunction) *holder {
	h := &holder{provider: p, fileSystem: fileSystem}
	store, err := directory.Open(directory.Options{
		Path: "log", FileSystem: fileSystem, Log: p.log, MayLackValues: true, GetAgreedSize: func() uint64 { return p.saved.Load().Size },
		HashArchive: p.hashArchive,
		GetOptionalValuesSize: func() uint64 {
			if h.omitsValues.Load() {
				return math.MaxUint64
			}
			return p.saved.Load().Size
		},
		// A certificate is the decimal size of its value.
		VerifyCertificate: func(encoded []byte, _ *protocol.Write, _ uint64) (uint64, error) {
			return strconv.ParseUint(string(encoded), 10, 64)
		},
	})
	testutil.RequireNoError(p.t, err)
	p.t.Cleanup(func() { testutil.RequireNoError(p.t, store.Close()) })
	h.Follower = NewFollower(newNetwork(server, peers...), p.log, store, h)
	return h
}

func newNetwork(server answerFunction, peers ...answerFunction) *Network {
	var endpoints []protocol.Endpoint
	nodes := map[protocol.Endpoint]answerFunction{}
	for index, node := range append([]answerFunction{server}, peers...) {
		endpoints = append(endpoints, protocol.Endpoint{URL: fmt.Sprint("source", index)})
		nodes[endpoints[index]] = node
	}
	return &Network{
		Logger:      slog.New(slog.DiscardHandler),
		ListSources: func() (servers, peers []protocol.Endpoint) { return endpoints[:1], endpoints[1:] },
		Call: func(ctx context.Context, endpoint protocol.Endpoint, _ string, request, response wire.Message) error {
			answer, err := nodes[endpoint](ctx, request)
			if err := cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			return wire.Decode(wire.Encode(answer), response)
		},
	}
}

func (p *provider) startHolder(server answerFunction, peers ...answerFunction) *holder {
	return p.openHolder(crashdisk.New(), server, peers...).startRun()
}

func (h *holder) startRun() *holder {
	h.stop = testutil.RunInBackground(h.provider.t.Context(), h.provider.t, h.Run)
	return h
}

// simulatePowerLoss stops the holder and returns what it had synced.
func (h *holder) simulatePowerLoss() *crashdisk.Disk {
	defer h.stop()
	return h.fileSystem.CrashClone(vfs.CrashCloneCfg{})
}

func (h *holder) answerRequest(_ context.Context, request wire.Message) (wire.Message, error) {
	return answerFromStore(h.store, protocol.Checkpoint{}, request)
}

func (h *holder) GetProgress() Progress {
	savedSize := h.provider.saved.Load().Size
	return Progress{SavedSize: savedSize, TrustedSize: savedSize, CommittedSize: savedSize, NeedsValues: !h.omitsValues.Load()}
}

func (h *holder) WaitForTrustedHead(ctx context.Context, size uint64) (protocol.TreeHead, error) {
	return h.provider.saved.Until(ctx, func(head protocol.TreeHead) bool { return head.Size >= size })
}

func (h *holder) BeforeReplace() error { return nil }
func (h *holder) OnGrowth()            {}

func (h *holder) OnInvalidEntry(evidence *protocol.InvalidEntry) {
	h.provider.t.Errorf("entry %d of an honest log is reported as invalid", evidence.Index)
}

func (h *holder) OnUnmatchedCheckpoint(checkpoint protocol.Checkpoint, proof *protocol.RangeProof) {
	if proof != nil {
		h.unmatched.Store(&checkpoint)
	}
}

func (h *holder) waitForEntries() {
	h.provider.t.Helper()
	testutil.WaitUntil(h.provider.t, testTimeout, "the entries", func() bool { return h.store.GetStatus().Head == h.provider.checkpoint.Load().TreeHead })
}

// waitForCopy returns once the holder reports all entries, hashes and values, and checks that it has the values.
func (h *holder) waitForCopy() {
	h.provider.t.Helper()
	h.waitForEntries()
	testutil.WaitUntil(h.provider.t, testTimeout, "the hashes and values", func() bool {
		return h.store.GetStatus().FirstHashIndex == 0 && h.hasValues()
	})
	h.checkValues()
}

func (h *holder) hasValues() bool {
	size := h.provider.store.Size()
	return h.store.GetInventory().FindCompleteSize(size) == size
}

func (h *holder) checkValues() {
	t, recordCount := h.provider.t, 0
	t.Helper()
	testutil.RequireNoError(t, directory.VisitPages(h.store.AnswerRecords, true, func(page *protocol.RecordsResponse) error {
		for _, record := range page.Records {
			if expected := h.provider.records[record.Write.Key]; record.Write != expected.Write || !bytes.Equal(record.Value, expected.Value) {
				return fmt.Errorf("record is %+v with %d bytes; expected %+v", record.Write, len(record.Value), expected.Write)
			}
			recordCount++
		}
		return nil
	}))
	if recordCount != len(h.provider.records) {
		t.Fatalf("the holder lists %d records; expected %d", recordCount, len(h.provider.records))
	}
}

package follow

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestOldMessagesWithArchivedHashesDoNotStopAFollower(t *testing.T) {
	p := newProvider(t)
	var group []byte
	var isBucketUp atomic.Bool
	p.hashArchive = func(_ uint64, offset, byteCount int, _ func([]byte) error) ([]byte, error) {
		if !isBucketUp.Load() {
			return nil, errDown
		}
		return group[offset:][:byteCount], nil
	}
	p.appendTicks(100)
	oldPage, err := api.NewPage(p.store.AnswerEntries(&protocol.EntriesRequest{Start: 90, WithValues: true}, p.checkpoint.Load()))
	testutil.RequireNoError(t, err)
	emptyPage := &api.Page{EntriesResponse: protocol.EntriesResponse{Checkpoint: oldPage.Checkpoint}}
	_, err = p.store.SequenceAll(make([]directory.Batch, directory.HashGroupEntries+directory.TileWidth), directory.Commit{})
	testutil.RequireNoError(t, err)
	p.appendBatch()
	h := p.startHolder(p.answerRequest)
	h.waitForEntries()
	p.saveLog()
	testutil.RequireNoError(t, h.store.Prune(directory.HashGroupEntries))
	testutil.RequireNoError(t, errors.Join(h.store.ArchiveHashGroup(0, func(content []byte) error { group = content; return nil }), h.store.Sync()))

	var requestCount atomic.Int64
	h = p.openHolder(h.simulatePowerLoss(), func(context.Context, wire.Message) (wire.Message, error) {
		requestCount.Add(1)
		return emptyPage, nil
	}, p.answerRequest)
	if _, err := h.store.HeadAt(oldPage.Checkpoint.Size); !errors.Is(err, api.ErrHashesArchived) {
		t.Fatalf("HeadAt returned error %v; expected that the hashes are archived", err)
	}
	h.Push(0, emptyPage)
	testutil.RequireNoError(t, h.addPushedCheckpoint())
	testutil.RequireNoError(t, h.appendPushed([]*receivedPage{{start: 90, response: *oldPage}}, 0))
	h.startRun()
	testutil.WaitUntil(t, testTimeout, "a request after the first old answer", func() bool { return requestCount.Load() > 1 })
	p.appendWrites(3)
	h.waitForEntries()

	// The lookup loads the hashes, so a repeated checkpoint of another branch is recognized.
	isBucketUp.Store(true)
	forged := p.log.SignCheckpoint(protocol.TreeHead{Size: 1000, Root: protocol.Hash{1}}, serverKey)
	testutil.WaitUntil(t, testTimeout, "the conflict", func() bool { return errors.Is(h.addCheckpoint(forged), directory.ErrOtherBranch) })
}

func TestListedLogCopiesWholeGroupsOfHashes(t *testing.T) {
	p := newProvider(t)
	_, err := p.store.SequenceAll(make([]directory.Batch, 2*directory.HashGroupEntries+1000), directory.Commit{})
	testutil.RequireNoError(t, err)
	p.appendBatch()
	p.saveAndPrune()
	var groupCount atomic.Int64
	h := p.startHolder(func(ctx context.Context, request wire.Message) (wire.Message, error) {
		switch request := request.(type) {
		case *api.HashGroupRequest:
			group, err := p.store.AnswerHashGroup(request)
			if err == nil && groupCount.Add(1) <= 2 {
				group.Leaves[7][0]++
			}
			return group, err
		case *protocol.ProofRequest:
			if len(request.Positions) > 1 && request.Positions[0] < 2*directory.HashGroupEntries {
				t.Errorf("the hashes from index %d are requested by proofs", request.Positions[0])
			}
		}
		return p.answerRequest(ctx, request)
	})
	h.waitForCopy()
	for _, size := range []uint64{8, directory.HashGroupEntries + 8, 2*directory.HashGroupEntries + 8} {
		expected, _ := p.store.HeadAt(size)
		if actual, err := h.store.HeadAt(size); actual != expected || err != nil {
			t.Errorf("HeadAt(%d) is %+v, %v; expected %+v", size, actual, err, expected)
		}
	}
}

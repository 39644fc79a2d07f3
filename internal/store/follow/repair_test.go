package follow

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func listBlobPaths(t *testing.T, disk *crashdisk.Disk) (paths []string) {
	names, err := disk.List("log/blobs")
	testutil.RequireNoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, "log/blobs/"+name)
	}
	return paths
}

func TestDamagedValuesAreFetchedAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*crashdisk.Disk) error{
		"missing blobs": func(disk *crashdisk.Disk) error { return disk.RemoveAll("log/blobs") },
		"truncated blobs": func(disk *crashdisk.Disk) (err error) {
			for _, path := range listBlobPaths(t, disk) {
				file, createErr := disk.Create(path, vfs.WriteCategoryUnspecified)
				err = errors.Join(err, createErr, file.Close())
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newProvider(t)
			p.appendWrites(300)
			h := p.startHolder(p.answerRequest)
			h.waitForCopy()
			p.saveAndPrune()
			testutil.RequireNoError(t, h.store.DeleteReplacedValues(p.store.Size()))
			// The log gets a value that no source keeps, and unsaved ones.
			p.appendBatch(p.makeWrite("large", 40_000), p.makeWrite("large", 50_000))
			h.waitForCopy()
			p.saveAndPrune()
			p.appendWrites(30)
			h.waitForCopy()
			disk := h.simulatePowerLoss()
			testutil.RequireNoError(t, damage(disk))

			var isServing atomic.Bool
			var requestCount atomic.Int64
			h = p.openHolder(disk, func(ctx context.Context, request wire.Message) (wire.Message, error) {
				if requestCount.Add(1); !isServing.Load() {
					return nil, errDown
				}
				return p.answerRequest(ctx, request)
			}).startRun()
			testutil.WaitUntil(t, testTimeout, "the verification", func() bool {
				if h.hasValues() {
					t.Fatal("the holder claims values that the disk lacks")
				}
				return requestCount.Load() > 0 && h.store.GetInventory().IsVerified()
			})
			isServing.Store(true)
			h.waitForCopy()
		})
	}
}

func TestHoldersWithDifferentDamageRepairEachOther(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(300)
	var holders [2]*holder
	for index := range holders {
		h := p.startHolder(p.answerRequest)
		h.waitForCopy()
		testutil.RequireNoError(t, h.store.DeleteReplacedValues(p.store.Size()))
		disk := h.simulatePowerLoss()
		for position, path := range listBlobPaths(t, disk) {
			if position%2 == index {
				testutil.RequireNoError(t, disk.Remove(path))
			}
		}
		holders[index] = p.openHolder(disk, refuseRequest, func(ctx context.Context, request wire.Message) (wire.Message, error) {
			return holders[1-index].answerRequest(ctx, request)
		})
	}
	p.saveLog()
	holders[0].startRun()
	holders[1].startRun().waitForCopy()
	holders[0].waitForCopy()
}

func TestFailedReadStartsARepair(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendBatch(p.makeWrite("large", 40_000))
	h := p.startHolder(p.answerRequest)
	h.waitForCopy()
	testutil.RequireNoError(t, h.fileSystem.Remove(listBlobPaths(t, h.fileSystem)[0]))
	if _, err := h.store.AnswerRecords(&protocol.RecordsRequest{WithValues: true}); !protocol.HasCode(err, protocol.CodeNotFound) {
		t.Fatalf("the read has error %v; expected CodeNotFound", err)
	}
	testutil.WaitUntil(t, 5*time.Second, "the repair, before the next verification", func() bool {
		_, err := h.store.AnswerRecords(&protocol.RecordsRequest{WithValues: true})
		return err == nil
	})
}

func TestCertifiedValueIsFetchedAfterItsEntry(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	var isServing atomic.Bool
	answerIfServing := func(ctx context.Context, request wire.Message) (wire.Message, error) {
		if !isServing.Load() {
			return nil, errDown
		}
		return p.answerRequest(ctx, request)
	}
	h := p.startHolder(refuseRequest, answerIfServing)
	large := p.makeWrite("large", 40_000)
	p.appendBatch(p.makeWrite("before", 64), large, p.makeWrite("after", 64))
	page, err := p.store.AnswerEntries(&protocol.EntriesRequest{WithInlineValues: true}, p.checkpoint.Load())
	testutil.RequireNoError(t, err)
	page.Values[1] = []byte("40000")
	h.Push(0, &api.Page{EntriesResponse: *page})
	h.waitForEntries()
	for range 2 {
		inventory := h.store.GetInventory()
		testutil.WaitUntil(t, testTimeout, "the verification", inventory.IsVerified)
		if missing, _ := inventory.ListMissingAfter(0); len(missing) != 1 || string(missing[0].Certificate) != "40000" || inventory.FindCompleteSize(h.store.Size()) != 1 {
			t.Fatalf("the missing values are %+v; expected that of entry 1 with its certificate", missing)
		}
		h = p.openHolder(h.simulatePowerLoss(), refuseRequest, answerIfServing).startRun()
	}
	testutil.WaitUntil(t, testTimeout, "the verification", h.store.GetInventory().IsVerified)
	isServing.Store(true)
	testutil.RequireNoError(t, h.store.GetInventory().WaitForValue(t.Context(), large.Write.ValueHash))
	h.checkValues()
}

func TestLostValuesStarveNoRepair(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	for index := range 40 {
		p.appendBatch(p.makeWrite(fmt.Sprint("key", index), 40_000))
	}
	h := p.startHolder(p.answerRequest)
	h.waitForCopy()
	disk := h.simulatePowerLoss()
	testutil.RequireNoError(t, disk.RemoveAll("log/blobs"))
	for index := range 39 {
		testutil.RequireNoError(t, p.store.GetBlobs().Delete(p.records[fmt.Sprint("key", index)].Write.ValueHash))
	}
	h = p.openHolder(disk, func(ctx context.Context, request wire.Message) (wire.Message, error) {
		response, err := p.answerRequest(ctx, request)
		if err != nil {
			return nil, protocol.Errorf(protocol.CodeNotFound, "%v", err)
		}
		return response, nil
	}).startRun()
	testutil.WaitUntil(t, testTimeout, "the repair of the last value", func() bool { return len(listBlobPaths(t, h.fileSystem)) == 1 })
}

func TestListingKeepsTheValuesOfUnchangedRecords(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendWrites(300)
	h := p.startHolder(p.answerRequest)
	h.waitForCopy()
	disk := h.simulatePowerLoss()
	p.appendTicks(p.store.Size() + 10)
	p.saveAndPrune()
	p.openHolder(disk, func(ctx context.Context, request wire.Message) (wire.Message, error) {
		if records, isRecords := request.(*protocol.RecordsRequest); isRecords && records.WithValues {
			return nil, errDown
		}
		return p.answerRequest(ctx, request)
	}).startRun().waitForCopy()
}

func TestFailedSourceIsNotAskedForEveryValue(t *testing.T) {
	t.Parallel()
	const valueCount = 10
	p := newProvider(t)
	for index := range valueCount {
		p.appendBatch(p.makeWrite(fmt.Sprint("key", index), 40_000))
	}
	h := p.startHolder(p.answerRequest)
	h.waitForCopy()
	disk := h.simulatePowerLoss()
	testutil.RequireNoError(t, disk.RemoveAll("log/blobs"))
	synctest.Test(t, func(t *testing.T) {
		store, err := directory.Open(directory.Options{Path: "log", FileSystem: disk, Log: p.log, MayLackValues: true})
		testutil.RequireNoError(t, err)
		var failureCount atomic.Int64
		fetchOneValue := func(endpoint protocol.Endpoint, source Source) values.FetchFunction {
			return func(missing *values.Missing) ([]protocol.Bytes, error) {
				if endpoint.URL == "source0" {
					failureCount.Add(1)
					return source.FetchValues(missing)
				}
				value, err := p.store.GetBlobs().Get(missing.ValueHash)
				return []protocol.Bytes{value}, err
			}
		}
		network := newNetwork(func(context.Context, wire.Message) (wire.Message, error) { return nil, errDown }, p.answerRequest)
		stop := testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
			return network.RunRepairs(ctx, &values.Repairer{Store: store, Logger: network.Logger}, fetchOneValue)
		})
		testutil.WaitUntil(t, testTimeout, "the repair", func() bool { return store.GetInventory().IsVerified() && store.GetInventory().IsEmpty() })
		if stop(); failureCount.Load() != 1 {
			t.Errorf("the failed source was asked for %d of %d values; expected 1", failureCount.Load(), valueCount)
		}
		testutil.RequireNoError(t, store.Close())
	})
}

package follow

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (h *holder) isIntact() bool { return h.values.IsIntact(h.provider.store.Size()) }

func (h *holder) waitForRepair() {
	h.provider.t.Helper()
	testutil.WaitUntil(h.provider.t, testTimeout, "the repair", h.isIntact)
	h.waitForCopy()
}

func listBlobPaths(t *testing.T, disk *crashdisk.Disk) (paths []string) {
	names, err := disk.List("values/blobs")
	testutil.RequireNoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, "values/blobs/"+name)
	}
	return paths
}

func TestDamagedValuesAreFetchedAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*crashdisk.Disk) error{
		"missing blobs": func(disk *crashdisk.Disk) error { return disk.RemoveAll("values/blobs") },
		"truncated blobs": func(disk *crashdisk.Disk) (err error) {
			for _, path := range listBlobPaths(t, disk) {
				file, createErr := disk.Create(path, vfs.WriteCategoryUnspecified)
				err = errors.Join(err, createErr, file.Close())
			}
			return err
		},
		"missing database": func(disk *crashdisk.Disk) error { return disk.RemoveAll("values/database") },
	} {
		t.Run(name, func(t *testing.T) {
			p := newProvider(t)
			p.appendWrites(300)
			h := p.startHolder(p.answerRequest)
			h.waitForRepair()
			p.saveAndPrune()
			testutil.RequireNoError(t, h.values.Compact(p.store.Size(), p.store.Size()))
			// The journal gets a value that no source keeps, and unsaved ones.
			p.appendBatch(p.makeWrite("large", 40_000), p.makeWrite("large", 50_000))
			h.waitForCopy()
			p.saveAndPrune()
			p.appendWrites(30)
			h.waitForCopy()
			disk := h.simulatePowerLoss()
			testutil.RequireNoError(t, damage(disk))

			h = p.openHolder(disk, p.answerRequest)
			testutil.RequireNoError(t, h.values.Verify(t.Context(), p.saved.Load().Size))
			if status := h.values.GetSyncedStatus(); h.isIntact() && status.HasState(p.store.Size()) {
				t.Errorf("status %+v claims values that the disk lacks", status)
			}
			h.startRun().waitForRepair()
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
		testutil.RequireNoError(t, errors.Join(h.values.Compact(p.store.Size(), p.store.Size()), h.values.Sync()))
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
	holders[1].startRun().waitForRepair()
	holders[0].waitForRepair()
}

func TestFailedReadStartsARepair(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	p.appendBatch(p.makeWrite("large", 40_000))
	h := p.startHolder(p.answerRequest)
	h.waitForRepair()
	h.stop()
	testutil.RequireNoError(t, h.fileSystem.Remove(listBlobPaths(t, h.fileSystem)[0]))
	if _, err := h.values.AnswerRecords(&protocol.RecordsRequest{WithValues: true}); err == nil || h.isIntact() {
		t.Fatalf("the read has error %v and IsIntact is %t; expected an error and false", err, h.isIntact())
	}
	h.startRun().waitForRepair()
}

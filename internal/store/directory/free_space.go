package directory

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/diskspace"
)

// Pruning copies the current records out of the commit log before it deletes that, and a compaction copies tables.
// On a nearly full disk both work in steps that fit into the reserve (journal/freeing-space.md).

// reserveFileCount files of the commit log fit into the reserve.
const reserveFileCount = 16

var errCompactionSpace = fmt.Errorf("a compaction waits until over 1/%d of the disk's reserve is free", compactionFloorDivisor)

const (
	// A compaction leaves 1/compactionFloorDivisor of the reserve to the commits.
	compactionFloorDivisor = 8
	compactionRetryDelay   = time.Second
)

func (d *database) measureDisk() (diskspace.Usage, error) {
	usage, err := diskspace.Measure(d.options.FS, d.path)
	d.hasSpareSpace.Store(getSpareBytes(usage) > 0)
	return usage, err
}

// getCompactionConcurrency allows one compaction on a low disk, because each holds a second copy of its tables.
func (d *database) getCompactionConcurrency() (lower, upper int) {
	if d.hasSpareSpace.Load() {
		return 1, 4
	}
	return 1, 1
}

// getSpareBytes returns how much may be copied at once without coming near the reserve.
func getSpareBytes(usage diskspace.Usage) uint64 {
	return (usage.FreeBytes - min(usage.FreeBytes, 2*usage.ReserveBytes)) / 2
}

// checkCompactionSpace precedes each write of a compaction. A failure while Pebble opens would end the process.
func (d *database) checkCompactionSpace() error {
	if usage, err := d.measureDisk(); err == nil && d.isEngineOpen.Load() && usage.FreeBytes < usage.ReserveBytes/compactionFloorDivisor {
		time.Sleep(compactionRetryDelay) // Pebble retries at once, and reports the error while it holds its mutex.
		return errCompactionSpace
	}
	return nil
}

// findUnstoredFiles returns the size of the commit log from the first file with an entry from recordsSize on, and the index after that file's entries.
func (d *database) findUnstoredFiles(recordsSize uint64) (byteCount, firstEntryEnd uint64) {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	log := d.log.Load()
	for _, start := range log.ListFiles() {
		if d.entryEnds[start] > recordsSize {
			return log.GetEnd() - start, d.entryEnds[start]
		}
	}
	return 0, recordsSize
}

// pruneInSteps is deleteEntries for a disk without room for all records at once. It alternates between storing the
// records of one file and deleting that file, and ends early if those do not fit or the file is still in use.
func (s *Store) pruneInSteps(pruned *dataset, belowIndex uint64) (files obsoleteFiles, err error) {
	for {
		if files, err = s.deleteEntries(belowIndex); err != nil || files.areRetained {
			return files, err
		}
		held := pruned.state.Load()
		_, end := s.database.findUnstoredFiles(held.recordsSize)
		if end = min(end, belowIndex); end <= held.recordsSize {
			return files, nil
		}
		if err := s.runRotation(pruned, func(run func(*rotationStep) error) error {
			return pruned.deferred.storeBelow(s.getStorableSize(held.Head.Size, end), end, run)
		}); err != nil || pruned.state.Load().recordsSize < end {
			return files, err
		}
	}
}

// storeBelow takes one step for the writes below index end that no write below size replaces, unless they need over 3/4 of the free space.
func (d *deferredRecords) storeBelow(size, end uint64, run func(*rotationStep) error) error {
	d.storeMutex.Lock()
	defer d.storeMutex.Unlock()
	step, lastPosition, err := d.planStepBelow(size, end)
	if err != nil {
		return err
	}
	var byteCount uint64
	if err := d.database.acquire(); err != nil {
		return err
	}
	err = step.visitPairs(func(key, value []byte) error { byteCount += uint64(len(key) + len(value)); return nil })
	if d.database.release(); err != nil {
		return err
	}
	if usage, err := d.database.measureDisk(); err != nil {
		return err
	} else if requiredBytes := byteCount * 4 / 3; requiredBytes > usage.FreeBytes {
		d.database.options.Logger.Errorf("%s: pruning needs %d free bytes to copy the current records; the disk has %d", d.database.path, requiredBytes, usage.FreeBytes)
		return nil
	}
	if err := run(step); err != nil {
		return err
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index := range d.partitions {
		remaining := slices.DeleteFunc(slices.Clone(d.partitions[index].sortWrites()), func(write deferredWrite) bool { return write.position <= lastPosition })
		d.partitions[index] = partition{sorted: remaining}
	}
	d.rotation, d.listing = step.next, nil
	return nil
}

// planStepBelow also returns the position of the entry before end.
func (d *deferredRecords) planStepBelow(size, end uint64) (step *rotationStep, lastPosition uint64, err error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if err := d.extend(size, nil); err != nil {
		return nil, 0, err
	}
	if err := d.scanEntries(end-1, end, func(_ uint64, last *storedEntry) error { lastPosition = last.position; return nil }); err != nil {
		return nil, 0, err
	}
	step = &rotationStep{owner: d}
	for index := range d.partitions {
		step.next[index] = max(d.rotation[index], end)
		for _, write := range d.partitions[index].sortWrites() {
			if write.position <= lastPosition {
				step.partitions[index].sorted = append(step.partitions[index].sorted, write)
			}
		}
	}
	return step, lastPosition, nil
}

// tableGroupCount groups of partitions never share a table, so that no compaction has to copy more than one of them.
const tableGroupCount = 16

// findTableEnd returns the least database key that must not be in one table with key, or nil. It divides
// only k, because the deletion of the other keyspaces would otherwise take a table for each of their groups.
func (k keyspace) findTableEnd(key []byte) []byte {
	for _, kind := range []byte{kindLateValue, kindRecord} {
		begin, end := k.getKindBounds(kind)
		switch {
		case bytes.Compare(key, begin) < 0:
			return begin
		case bytes.Compare(key, end) >= 0:
			continue
		}
		const groupWidth = partitionCount / tableGroupCount
		if next := (int(append(slices.Clip(key), 0)[2])/groupWidth + 1) * groupWidth; next < partitionCount {
			return append(begin, byte(next))
		}
		return end
	}
	return nil
}

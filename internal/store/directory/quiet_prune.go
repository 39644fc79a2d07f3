package directory

import (
	"context"
	"errors"
	"time"
)

// compactionPauseFactor limits the forced compactions to about 2% of the time, which matters with a retention of seconds.
const compactionPauseFactor = 50

// expireQuietFiles does by time what further writes would do by volume (journal/bug-quiet-log-keeps-deleted-values.md). It ends the
// active file of the commit log, which a later Prune then deletes, and compacts the tables that may hold replaced values.
// It is due once that file is the only one, so once per retention period on a quiet log, and never on a busy one.
func (d *database) expireQuietFiles(records, log keyspace) error {
	d.log.Load().StartFile()
	if err := d.commit(d.newBatch(), true); err != nil || time.Now().UnixNano() < d.nextCompactionTime.Load() {
		return err
	}
	startTime := time.Now()
	defer func() {
		d.nextCompactionTime.Store(time.Now().Add(compactionPauseFactor * time.Since(startTime)).UnixNano())
	}()
	return d.runWrite(func() error {
		err := d.flush() // Compact would wait for its own flush for ever if the disk is full.
		for _, prefix := range [][2]byte{{byte(records), kindRecord}, {byte(records), kindLateValue}, {byte(log), kindSegment}} {
			if err == nil {
				err = d.compactPartitions(prefix, 0, partitionCount)
			}
		}
		if errors.Is(err, errCompactionSpace) {
			return nil
		}
		return err
	})
}

// compactPartitions compacts the keys with prefix whose next byte is in [first, end), in parts that the free space allows.
func (d *database) compactPartitions(prefix [2]byte, first, end int) error {
	beginKey, endKey := keyspace(prefix[0]).getKindBounds(prefix[1])
	if beginKey = append(beginKey, byte(first)); end < partitionCount {
		endKey = append(prefix[:], byte(end))
	}
	byteCount, estimateErr := d.pebble.EstimateDiskUsage(beginKey, endKey)
	usage, err := d.measureDisk()
	switch err = errors.Join(err, estimateErr); {
	case err != nil:
		return err
	case end-first > 1 && byteCount > max(getSpareBytes(usage), min(usage.FreeBytes, usage.ReserveBytes)/compactionFloorDivisor):
		if err := d.compactPartitions(prefix, first, (first+end)/2); err != nil {
			return err
		}
		return d.compactPartitions(prefix, (first+end)/2, end)
	case byteCount > usage.FreeBytes/4:
		return nil
	}
	return d.pebble.Compact(context.Background(), beginKey, endKey, false)
}

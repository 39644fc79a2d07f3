package directory

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyrod/tallyrod/internal/store/commitlog"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The body of a commit's frame has its entries, its Pebble batch, and a trailer:
// the length of that batch and the index after the highest entry, in 8 bytes each.
const trailerBytes = 16

const (
	// logFileBytes is the unit in which the commit log is deleted, unless the disk is small.
	logFileBytes = 64 << 20
	// A sync starts after backgroundSyncBytes of commits, so that the disk never gets a long burst.
	backgroundSyncBytes = 1 << 20
	// maxUnsyncedBytes bounds the commits in memory while the disk is slow.
	maxUnsyncedBytes = 64 << 20
	// A flush starts after backgroundFlushBytes of commits, which bounds those that a recovery repeats.
	backgroundFlushBytes = 256 << 20
)

// batch is a set of changes that commit applies atomically.
type batch struct {
	pebble *pebble.Batch
	buffer []byte
	// isBulk marks a batch for commitBulk.
	isBulk bool
	// frame has room for its header, and then the entries of segments.
	frame    []byte
	segments []pendingSegment
}

// batchPool keeps the buffers of committed batches.
var batchPool = sync.Pool{New: func() any { return &batch{frame: make([]byte, commitlog.HeaderBytes)} }}

func (d *database) newBatch() *batch {
	changes := batchPool.Get().(*batch)
	changes.pebble, changes.frame = d.pebble.NewBatch(), changes.frame[:commitlog.HeaderBytes]
	return changes
}

func (d *database) newBulkBatch() *batch { return &batch{pebble: d.pebble.NewBatch(), isBulk: true} }

// The methods of an unindexed pebble.Batch never return an error.

func (b *batch) setBytes(key, value []byte)    { _ = b.pebble.Set(key, value, nil) }
func (b *batch) delete(key []byte)             { _ = b.pebble.Delete(key, nil) }
func (b *batch) deleteRange(begin, end []byte) { _ = b.pebble.DeleteRange(begin, end, nil) }

func (b *batch) set(key []byte, message wire.Message) {
	b.buffer = wire.Append(b.buffer[:0], message)
	b.setBytes(key, b.buffer)
}

// commit applies and releases changes. With sync, it also makes every earlier commit durable.
func (d *database) commit(changes *batch, sync bool) error {
	return d.runWrite(func() error {
		log := d.log.Load()
		if err := d.appendBatch(log, changes); err != nil {
			return err
		}
		changes.segments = slices.Delete(changes.segments, 0, len(changes.segments))
		if batchPool.Put(changes); log.GetEnd() >= d.flushedPosition.Load()+backgroundFlushBytes {
			d.startTask(&d.isFlushing, d.flush)
		}
		if byteCount := log.CountUnsyncedBytes(); sync || byteCount >= maxUnsyncedBytes {
			return log.Sync()
		} else if byteCount >= backgroundSyncBytes {
			d.startTask(&d.isSyncing, log.Sync)
		}
		return nil
	})
}

func (d *database) appendBatch(log *commitlog.Log, changes *batch) error {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	entryEnd := changes.putSegmentReferences(log.GetEnd())
	encoded := changes.pebble.Repr()
	changes.frame = binary.BigEndian.AppendUint64(append(changes.frame, encoded...), uint64(len(encoded)))
	changes.frame = binary.BigEndian.AppendUint64(changes.frame, entryEnd)
	fileStart := log.Append(changes.frame)
	return d.applyBatch(changes, entryEnd, fileStart, log.GetEnd())
}

// applyBatch gives Pebble the changes of the frame that ends at position end, in the file at fileStart.
func (d *database) applyBatch(changes *batch, entryEnd, fileStart, end uint64) error {
	if entryEnd > d.entryEnds[fileStart] {
		d.entryEnds[fileStart] = entryEnd
		changes.set(makeFileKey(fileStart), codeUint(&entryEnd))
	}
	changes.set(positionKey, codeUint(&end))
	return errors.Join(changes.pebble.Commit(pebble.NoSync), changes.pebble.Close())
}

// recoverCommits opens the commit log, and repeats the commits that Pebble had not flushed.
func (d *database) recoverCommits(fileBytes uint64) error {
	var position uint64
	_, err := d.get(positionKey, codeUint(&position))
	err = errors.Join(err, d.scan(fileKeyPrefix, makeFileKey(wire.MaxUint), func(key, value []byte) error {
		var entryEnd uint64
		if err := decodeStored(key, value, codeUint(&entryEnd)); err != nil || len(key) != len(fileKeyPrefix)+8 {
			return corruptf("commit log file has database key %x and value %x", key, value)
		}
		d.entryEnds[binary.BigEndian.Uint64(key[len(fileKeyPrefix):])] = entryEnd
		return nil
	}))
	if err != nil {
		return err
	}
	d.flushedPosition.Store(position)
	log, err := commitlog.Open(d.options.FS, d.joinPath("commits"), fileBytes, position, d.repeatCommit)
	if errors.Is(err, commitlog.ErrCorrupt) {
		return corruptf("%w", err)
	}
	d.log.Store(log)
	return err
}

// repeatCommit is a commitlog.Visitor.
func (d *database) repeatCommit(body []byte, fileStart, end uint64) error {
	batchEnd := len(body) - trailerBytes
	if batchEnd < 0 || binary.BigEndian.Uint64(body[batchEnd:]) > uint64(batchEnd) {
		return corruptf("the commit that ends at position %d has an invalid trailer", end)
	}
	changes := &batch{pebble: d.pebble.NewBatch()}
	if err := changes.pebble.SetRepr(slices.Clone(body[batchEnd-int(binary.BigEndian.Uint64(body[batchEnd:])) : batchEnd])); err != nil {
		return corruptf("the commit that ends at position %d: %w", end, err)
	}
	return d.applyBatch(changes, binary.BigEndian.Uint64(body[batchEnd+8:]), fileStart, end)
}

// sync makes every earlier commit durable. It does not block later ones.
func (d *database) sync() error { return cmp.Or(d.runWrite(d.log.Load().Sync), d.getBlobFailure()) }

// syncBeforeTable keeps a power loss from leaving a table that is ahead of the commit log. A recovery repeats only durable commits.
func (d *database) syncBeforeTable() error {
	if log := d.log.Load(); log != nil {
		return log.Sync()
	}
	return nil
}

// commitBulk applies changes without the commit log, where they would stay as long as the entries beside them.
// No commit may depend on them before waitForFlush(flushed) has returned.
func (d *database) commitBulk(changes *batch) (flushed <-chan struct{}, err error) {
	err = d.runWrite(func() (err error) {
		if err = errors.Join(changes.pebble.Commit(pebble.NoSync), changes.pebble.Close()); err == nil {
			flushed, err = d.pebble.AsyncFlush()
		}
		return err
	})
	return flushed, err
}

// waitForFlush returns at once if flushed is nil.
func (d *database) waitForFlush(flushed <-chan struct{}) error {
	if flushed == nil {
		return nil
	}
	return d.runWrite(func() error {
		select {
		case <-flushed:
			return nil
		case err := <-d.backgroundErrors:
			return err
		}
	})
}

// flush stores the memtables, so that no recovery repeats an earlier commit.
func (d *database) flush() error {
	d.commitMutex.Lock()
	position := d.log.Load().GetEnd()
	d.commitMutex.Unlock()
	flushed, err := d.commitBulk(d.newBulkBatch())
	if err = errors.Join(err, d.waitForFlush(flushed)); err == nil {
		d.flushedPosition.Store(position)
	}
	return err
}

// obsoleteFiles are files of the commit log without a retained entry. The last one ends at or before position end.
type obsoleteFiles struct {
	starts []uint64
	end    uint64
	// isEveryFile says that only the active file remains, which has entries.
	isEveryFile bool
	// areRetained says that none is listed, because a snapshot may read them.
	areRetained bool
}

// listObsoleteFiles returns the full files whose entries are all below firstIndex.
func (d *database) listObsoleteFiles(firstIndex uint64) (files obsoleteFiles) {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	d.deletedIndex.Store(max(d.deletedIndex.Load(), firstIndex))
	starts := d.log.Load().ListFiles()
	for index, start := range starts[:len(starts)-1] {
		if d.entryEnds[start] <= firstIndex {
			files = obsoleteFiles{starts: append(files.starts, start), end: starts[index+1]}
		}
	}
	files.isEveryFile = len(files.starts) == len(starts)-1 && d.entryEnds[starts[len(starts)-1]] > 0
	return files
}

// deleteFiles first makes the earlier commits durable, because one of them has made files obsolete.
func (d *database) deleteFiles(files obsoleteFiles) error {
	if len(files.starts) == 0 {
		return nil
	}
	return d.runWrite(func() error {
		err := d.sync()
		if err == nil && files.end > d.flushedPosition.Load() {
			err = d.flush()
		}
		changes := d.newBatch()
		for index := 0; index < len(files.starts) && err == nil; index++ {
			start := files.starts[index]
			err = d.log.Load().DeleteFile(start)
			changes.delete(makeFileKey(start))
			d.commitMutex.Lock()
			delete(d.entryEnds, start)
			d.commitMutex.Unlock()
		}
		if err != nil {
			return err
		}
		return d.commit(changes, false)
	})
}

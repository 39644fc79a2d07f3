package directory

import (
	"errors"
	"strings"
)

// stagingBatchBytes is the size at which a staging commits its batch.
const stagingBatchBytes = 16 << 20

// pendingDataset fills the keyspace of the next dataset. The store serves its current one meanwhile.
type pendingDataset struct {
	store    *Store
	keyspace keyspace
	changes  *batch
	// flushed is closed when the previous batch is durable. It is nil before the first.
	flushed <-chan struct{}
	// keepsLog makes finish add the current dataset's log to the staged one.
	keepsLog bool
	isEnded  bool
}

func (s *Store) beginStaging() (*pendingDataset, error) {
	next := &pendingDataset{store: s, changes: s.database.newBulkBatch()}
	return next, s.runWriter(func(current *dataset) error {
		if s.isStaging {
			return errors.New("another Loader or Import is running")
		}
		s.isStaging, next.keyspace = true, current.keyspace%lastKeyspace+1
		if next.keyspace == current.logKeyspace {
			next.keyspace = next.keyspace%lastKeyspace + 1
		}
		next.changes.deleteRange(next.keyspace.getBounds())
		return nil
	})
}

// flush commits the batch if it has at least minimumBytes.
func (t *pendingDataset) flush(minimumBytes int) error {
	if t.isEnded {
		return errors.New("the load has ended")
	}
	full := t.changes
	if full.pebble.Len() < minimumBytes {
		return nil
	}
	err := t.store.database.waitForFlush(t.flushed)
	if t.changes = t.store.database.newBulkBatch(); err == nil {
		t.flushed, err = t.store.database.commitBulk(full)
	}
	return err
}

// finish verifies the staged data against next, and replaces the store's content with it.
func (t *pendingDataset) finish(next state, metadata []byte) error {
	next.keyspace, next.logKeyspace, next.recordsSize = t.keyspace, t.keyspace, next.Head.Size
	if err := errors.Join(next.setMetadata(metadata), t.store.checkState(&next), t.flush(0)); err != nil {
		return err
	}
	if err := t.store.database.waitForFlush(t.flushed); err != nil {
		return err
	}
	loaded, err := t.store.loadDataset(next)
	if errors.Is(err, ErrCorrupt) {
		return wrongData(errors.New(strings.TrimPrefix(err.Error(), ErrCorrupt.Error()+": ")))
	} else if err != nil {
		return err
	}
	err = t.store.runWriter(func(current *dataset) error {
		changes := t.store.database.newBatch()
		if t.keepsLog {
			if err := loaded.adoptLog(current, changes); err != nil {
				return err
			}
		}
		return t.store.activate(loaded, changes)
	})
	if err != nil {
		loaded.free()
	}
	return err
}

// end deletes the staged data unless finish activated it. It is idempotent.
func (t *pendingDataset) end() {
	if t.isEnded {
		return
	}
	t.isEnded = true
	// After an error the store is unusable, and the next Open deletes the staged data.
	_ = t.store.runWriter(func(current *dataset) error {
		if t.store.isStaging = false; current.keyspace == t.keyspace {
			return nil
		}
		changes := t.store.database.newBatch()
		changes.deleteRange(t.keyspace.getBounds())
		return t.store.database.commit(changes, false)
	})
}

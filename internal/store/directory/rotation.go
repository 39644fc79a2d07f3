package directory

import (
	"errors"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The partitions of the deferred records are stored in rotation. A rotation takes as many entries as there
// are keys, so Pebble rewrites about one record per write, and Open reads about two per key.
// The entries and values of one step are also kept between these sizes.
const (
	minStepBytes = 1 << 20
	maxStepBytes = 16 << 20
)

// rotation has, for each partition, the log size up to which its stored records reflect every write.
type rotation [partitionCount]uint64

func (r *rotation) Code(c *wire.Codec) {
	for index := range r {
		c.Uint(&r[index])
	}
}

func (k keyspace) makeRotationKey() []byte { return []byte{byte(k), kindRotation} }

// load reads the rotation of a log of size entries, whose records reflect at least the writes below recordsSize.
func (d *deferredRecords) load(recordsSize, size uint64) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	_, err := d.database.get(d.keyspace.makeRotationKey(), &d.rotation)
	for index, storedSize := range &d.rotation {
		d.rotation[index] = min(max(storedSize, recordsSize), size)
	}
	d.scannedSize = recordsSize
	return err
}

// rotationStep stores some partitions.
type rotationStep struct {
	owner *deferredRecords
	// next is the rotation after the step.
	next rotation
	// partitions is empty where next is unchanged.
	partitions [partitionCount]partition
}

// store takes the steps that the entries below size are due for, in a directory of keyCount keys, and then one for
// all partitions that lack a write below requiredSize. run must call both methods of its step and commit.
func (d *deferredRecords) store(size, requiredSize, keyCount uint64, run func(*rotationStep) error) error {
	d.storeMutex.Lock()
	defer d.storeMutex.Unlock()
	for {
		step, err := d.planStep(size, requiredSize, keyCount)
		if step == nil {
			return err
		}
		if err := run(step); err != nil {
			return err
		}
		d.finishStep(step)
	}
}

// planStep returns nil if no step is due.
func (d *deferredRecords) planStep(size, requiredSize, keyCount uint64) (*rotationStep, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	recordsSize, stepSize := slices.Min(d.rotation[:]), slices.Max(d.rotation[:])
	isDue := func() bool {
		return d.stepBytes >= maxStepBytes || (d.stepBytes >= d.minStepBytes && d.scannedSize >= stepSize+keyCount/partitionCount)
	}
	if err := d.extend(size, isDue); err != nil || (!isDue() && recordsSize >= requiredSize) {
		return nil, err
	}
	step, oldest := &rotationStep{owner: d, next: d.rotation}, slices.Index(d.rotation[:], recordsSize)
	for index, storedSize := range &d.rotation {
		if index == oldest || (!isDue() && storedSize < requiredSize) {
			step.next[index], step.partitions[index] = d.scannedSize, d.partitions[index]
		}
	}
	return step, nil
}

// ingestRecords makes the log and then the records of the step durable.
func (s *rotationStep) ingestRecords() error {
	return s.owner.database.ingestTable(s.visitPairs)
}

// visitPairs visits the records of the step in order. The caller has acquired the database.
func (s *rotationStep) visitPairs(visit func(key, value []byte) error) error {
	encoder := &recordEncoder{deferredRecords: s.owner}
	for index := range s.partitions {
		for _, write := range s.partitions[index].sortWrites() {
			if err := encoder.visitPair(&write, visit); err != nil {
				return err
			}
		}
	}
	return nil
}

// putRotation adds the result of ingestRecords to changes. It returns the log size up to which all records are then stored.
func (s *rotationStep) putRotation(changes *batch) (recordsSize uint64) {
	changes.set(s.owner.keyspace.makeRotationKey(), &s.next)
	return slices.Min(s.next[:])
}

// finishStep drops the stored writes.
func (d *deferredRecords) finishStep(step *rotationStep) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for index, storedSize := range &step.next {
		if storedSize == d.scannedSize {
			d.partitions[index] = partition{}
		}
	}
	d.rotation, d.listing, d.stepBytes = step.next, nil, 0
}

// advanceRotation takes the due steps in the background, after the writer has appended byteCount more bytes.
func (s *Store) advanceRotation(current *dataset, byteCount int) {
	deferred := current.deferred
	if deferred.unscannedBytes += uint64(byteCount); deferred.unscannedBytes >= deferred.minStepBytes {
		deferred.unscannedBytes = 0
		s.database.startTask(&deferred.isRotating, func() error { return s.storeRecords(current, current.state.Load().Head.Size, 0) })
	}
}

// getStorableSize returns the size up to which the writes of a log of size entries may replace the stored records.
func (s *Store) getStorableSize(size, requiredSize uint64) uint64 {
	if s.options.GetAgreedSize == nil {
		return size
	} else if s.options.MayLackValues {
		return min(size, max(s.options.GetAgreedSize(), requiredSize))
	}
	return min(size, max(s.options.GetAgreedSize(), requiredSize, size-min(size, maxLinkEntries)))
}

// storeRecords is deferredRecords.store for source. It stops while the disk is as full as its owner lets appends make it, because no step frees space.
func (s *Store) storeRecords(source *dataset, size, requiredSize uint64) error {
	return s.runRotation(source, func(run func(*rotationStep) error) error {
		return source.deferred.store(s.getStorableSize(size, requiredSize), requiredSize, source.state.Load().KeyCount, func(step *rotationStep) error {
			if usage, err := s.database.measureDisk(); err == nil && (usage.IsSpent() || (usage.IsLow() && s.options.MayLackValues)) {
				return errStopScan
			}
			return run(step)
		})
	})
}

// runRotation gives takeSteps the function that performs a step of source. It does nothing once another dataset is current.
func (s *Store) runRotation(source *dataset, takeSteps func(run func(*rotationStep) error) error) error {
	err := takeSteps(func(step *rotationStep) error {
		if err := step.ingestRecords(); err != nil {
			return err
		}
		return s.runWriter(func(current *dataset) error {
			if current != source {
				return errStopScan
			}
			next, changes := *current.state.Load(), s.database.newBatch()
			next.recordsSize = step.putRotation(changes)
			return current.commit(changes, &next, false)
		})
	})
	if err == nil || errors.Is(err, errStopScan) {
		return nil
	}
	// The writer deletes the entries of source before it publishes the next dataset.
	return s.runWriter(func(current *dataset) error {
		if current != source {
			return nil
		}
		return err
	})
}

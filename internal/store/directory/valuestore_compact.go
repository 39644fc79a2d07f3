package directory

// Compact moves saved entries from the journal to the records, and deletes the values that those writes replace.
// It moves every entry below requiredSize, and those below savedSize as the rotation of the records reaches them.
func (v *ValueStore) Compact(savedSize, requiredSize uint64) error {
	before := v.GetStatus()
	size := min(savedSize, before.Size)
	err := v.deferred.store(size, min(size, requiredSize), v.log.GetStatus().KeyCount, func(step *rotationStep) error {
		// AddListed compares versions with the stored records, so they must not change during that call.
		isListing := v.GetStatus().IsListing
		if !isListing {
			if err := step.ingestRecords(); err != nil {
				return err
			}
		}
		v.writerMutex.Lock()
		defer v.writerMutex.Unlock()
		if isListing {
			if err := step.ingestRecords(); err != nil {
				return err
			}
		}
		changes, next := v.database.newBatch(), *v.state.Load()
		if recordsSize := step.putRotation(changes); recordsSize > next.FirstIndex {
			changes.deleteRange(valueKeyspace.makeSegmentKey(next.FirstIndex), valueKeyspace.makeSegmentKey(recordsSize))
			next.FirstIndex = recordsSize
		}
		return v.commit(changes, &next, false)
	})
	firstIndex := v.GetStatus().FirstIndex
	if err != nil || firstIndex == before.FirstIndex {
		return err
	}
	if err := v.database.deleteFiles(v.database.listObsoleteFiles(firstIndex)); err != nil {
		return err
	}
	return v.deleteReplacedBlobs()
}

// deleteReplacedBlobs drops the references of the writes below the journal that a record has replaced, and then every blob without one.
func (v *ValueStore) deleteReplacedBlobs() error {
	changes, firstIndex := v.database.newBatch(), v.GetStatus().FirstIndex
	begin, end := valueKeyspace.getKindBounds(kindBlobReference)
	err := v.database.scan(begin, end, func(key, value []byte) error {
		var position links
		if err := decodeStored(key, value, &position); err != nil || position.entry > firstIndex {
			return err
		}
		if len(key) != blobReferenceBytes {
			return corruptf("blob reference has database key %x", key)
		}
		record, err := v.readRecord(blobReference(key).getKeyHash())
		if record.write.Version > blobReference(key).getVersion() {
			changes.delete(key)
		}
		return err
	})
	if err != nil || changes.pebble.Empty() {
		return err
	}
	if err := v.database.commit(changes, true); err != nil {
		return err
	}
	hashes, err := v.blobs.List()
	for index := 0; index < len(hashes) && err == nil; index++ {
		v.writerMutex.Lock()
		err = valueKeyspace.deleteBlobIfUnreferenced(v.database, v.blobs, hashes[index])
		v.writerMutex.Unlock()
	}
	return err
}

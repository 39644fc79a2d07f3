package directory

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// AnswerEntries is Store.AnswerEntries for a request with values. The page ends with the journal.
func (v *ValueStore) AnswerEntries(request *protocol.EntriesRequest) (*protocol.EntriesResponse, error) {
	status := v.GetStatus()
	if request.Start < status.FirstIndex {
		return nil, protocol.Errorf(protocol.CodePruned, "the value of entry %d is not retained; the first retained one is that of entry %d", request.Start, status.FirstIndex)
	}
	view, err := v.log.getSignedView(protocol.Checkpoint{})
	if err != nil {
		return nil, err
	}
	page, err := view.buildEntriesPage(v.blobs, request, func(begin, end uint64, visit func(uint64, *storedEntry) error) error {
		return v.scanJournal(begin, min(end, status.Size), visit)
	})
	return page, v.checkFailedRead(err)
}

// AnswerRecords is Store.AnswerRecords for a request with values. In place of a record
// whose value has not arrived it lists the key's latest one whose value has, if any.
// During a listing, the page ends before a key without one.
func (v *ValueStore) AnswerRecords(request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
	return v.listHeldRecords(request, wire.MaxUint)
}

// AnswerRecordsAt answers RouteRecordsAt. The records are one state unless Compact has moved a later entry.
func (v *ValueStore) AnswerRecordsAt(request *protocol.RecordsAtRequest) (*protocol.RecordsResponse, error) {
	if status := v.GetStatus(); request.Size < status.FirstIndex || request.Size > status.Size || status.IsListing {
		return nil, protocol.Errorf(protocol.CodeNotFound, "this node does not have the records at log size %d", request.Size)
	}
	return v.listHeldRecords(&request.RecordsRequest, request.Size)
}

func (v *ValueStore) listHeldRecords(request *protocol.RecordsRequest, maxSize uint64) (*protocol.RecordsResponse, error) {
	isListing := v.GetStatus().IsListing
	page, err := v.log.buildRecordsPage(v.blobs, request, func(record *storedRecord) (bool, error) {
		err := v.findHeldRecord(record, maxSize)
		if protocol.HasCode(err, protocol.CodePruned) { // Compact has moved the entry meanwhile.
			err = v.findHeldRecord(record, maxSize)
		}
		if err == nil && isListing && record.write.Version == 0 {
			return false, protocol.Errorf(protocol.CodeNotFound, "this node has yet to fetch the value of the next record")
		}
		return record.write.Version > 0, err
	})
	return page, v.checkFailedRead(err)
}

// findHeldRecord replaces record, which is from the log, with the latest one of its key within maxSize entries that has a value.
func (v *ValueStore) findHeldRecord(record *storedRecord, maxSize uint64) (err error) {
	status, link := v.GetStatus(), record.links.entry
	status.Size = min(status.Size, maxSize)
	for position := record.links; link > status.Size; link = position.entry {
		if position.skip > status.Size {
			link = position.skip
		}
		_, stored, err := v.log.current.Load().readEntry(link - 1)
		if err != nil {
			return err
		}
		position = stored.previous
	}
	if link <= status.FirstIndex {
		*record, err = v.readRecord(new(protocol.HashKey(record.write.Key)))
		return err
	}
	return v.scanJournal(link-1, link, func(index uint64, stored *storedEntry) error {
		entry, err := decodeEntry(index, stored)
		if err != nil || entry.Write == nil || entry.Write.Key != record.write.Key {
			return corruptf("entry %d of the value journal is not a write of key %q", index, record.write.Key)
		}
		record.write, record.value = *entry.Write, stored.value
		return nil
	})
}

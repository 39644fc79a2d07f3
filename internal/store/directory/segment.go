package directory

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/tallyrod/tallyrod/internal/store/commitlog"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The entries of a commit are in its frame of the commit log, and Pebble has a segmentReference
// for about every segmentBytes of them. A bulk batch has no frame, so Pebble gets its segments.

// segmentReference locates consecutive logged entries. Its encoding starts like that of an empty segment.
type segmentReference struct{ position, byteCount, entryCount uint64 }

func (r *segmentReference) Code(c *wire.Codec) {
	const maxByteCount = 1 << 20
	c.Count(0, 0)
	c.Uint(&r.position)
	c.Uint(&r.byteCount)
	if c.Uint(&r.entryCount); r.byteCount > maxByteCount || r.entryCount > r.byteCount {
		c.Failf("segment has %d entries in %d bytes", r.entryCount, r.byteCount)
	}
}

func isSegmentReference(value []byte) bool { return len(value) > 0 && value[0] == 0 }

// loggedHeaderBytes precede a loggedEntry: the CRC-32C of all that follows it (4 bytes), and the length of the encoding (2).
const loggedHeaderBytes = 6

// loggedEntry is an entry in the commit log. It can be read without its segment.
type loggedEntry struct {
	index uint64
	*storedEntry
}

func (e *loggedEntry) Code(c *wire.Codec) {
	c.Uint(&e.index)
	e.storedEntry.Code(c)
}

func (e *loggedEntry) appendTo(frame []byte) []byte {
	begin := len(frame)
	frame = wire.Append(append(frame, make([]byte, loggedHeaderBytes)...), e)
	binary.BigEndian.PutUint16(frame[begin+4:], uint16(len(frame)-begin-loggedHeaderBytes))
	binary.BigEndian.PutUint32(frame[begin:], commitlog.ComputeChecksum(frame[begin+4:]))
	return frame
}

// measureLoggedEntry returns the length, with the header, of the entry that data starts with.
func measureLoggedEntry(data []byte) int {
	if len(data) < loggedHeaderBytes {
		return loggedHeaderBytes
	}
	return loggedHeaderBytes + int(binary.BigEndian.Uint16(data[4:]))
}

// decode reads the entry that data starts with, which is at position, and returns its length. The entry points into data.
func (e *loggedEntry) decode(data []byte, position uint64) (length int, err error) {
	length = measureLoggedEntry(data)
	if length > len(data) || binary.BigEndian.Uint32(data) != commitlog.ComputeChecksum(data[4:length]) {
		return 0, corruptf("the entry at position %d of the commit log does not match its checksum", position)
	}
	if err := wire.DecodeShared(data[loggedHeaderBytes:length], e); err != nil {
		return 0, corruptf("the entry at position %d of the commit log: %w", position, err)
	}
	e.position = position
	return length, nil
}

// readLoggedEntry fills entry, which then points into *buffer. It may return commitlog.ErrMissing. The caller has acquired d.
func (d *database) readLoggedEntry(position uint64, buffer *[]byte, entry *loggedEntry) error {
	const typicalEntryBytes = 640
	for length := typicalEntryBytes; ; {
		*buffer = slices.Grow((*buffer)[:0], length)
		data, err := d.log.Load().ReadAt((*buffer)[:length], position)
		if err != nil {
			return err
		}
		if measureLoggedEntry(data) <= length {
			_, err = entry.decode(data, position)
			return err
		}
		length = measureLoggedEntry(data)
	}
}

// pendingSegment is in a batch. Its positions are relative to the frame until the commit.
type pendingSegment struct {
	keyspace keyspace
	entries  []storedEntry
	// endIndex and endPosition follow the last entry.
	endIndex, endPosition uint64
}

// putEntries adds entries, the first at firstIndex, to changes. The commit sets their positions.
func (k keyspace) putEntries(changes *batch, firstIndex uint64, entries []storedEntry) {
	begin, byteCount, logged := 0, 0, new(loggedEntry)
	for offset := range entries {
		if *logged = (loggedEntry{firstIndex + uint64(offset), &entries[offset]}); !changes.isBulk {
			logged.position = uint64(len(changes.frame))
			changes.frame = logged.appendTo(changes.frame)
		}
		if byteCount += logged.countBytes(); byteCount < segmentBytes && offset < len(entries)-1 {
			continue
		}
		if changes.isBulk {
			changes.set(k.makeSegmentKey(logged.index), new(segment(entries[begin:offset+1])))
		} else {
			changes.segments = append(changes.segments, pendingSegment{k, entries[begin : offset+1], logged.index + 1, uint64(len(changes.frame))})
		}
		begin, byteCount = offset+1, 0
	}
}

// putSegmentReferences completes the segments of a frame at framePosition. It returns the index after their highest entry, or 0.
func (b *batch) putSegmentReferences(framePosition uint64) (entryEnd uint64) {
	for _, pending := range b.segments {
		begin := pending.entries[0].position
		b.set(pending.keyspace.makeSegmentKey(pending.endIndex-1), &segmentReference{framePosition + begin, pending.endPosition - begin, uint64(len(pending.entries))})
		for offset := range pending.entries {
			pending.entries[offset].position += framePosition
		}
		entryEnd = max(entryEnd, pending.endIndex)
	}
	return entryEnd
}

// readSegment returns the entries of a database pair of kindSegment. It returns errStopScan if they
// were deleted after the pair was read. The caller has acquired d.
func (d *database) readSegment(key, value []byte) (entries segment, firstIndex uint64, err error) {
	if len(key) != 2+8 {
		return nil, 0, corruptf("segment has database key %x", key)
	}
	endIndex := binary.BigEndian.Uint64(key[2:]) + 1
	if !isSegmentReference(value) {
		err := decodeStored(key, value, &entries)
		return entries, endIndex - uint64(len(entries)), err
	}
	var reference segmentReference
	if err := decodeStored(key, value, &reference); err != nil {
		return nil, 0, err
	}
	data, err := d.log.Load().ReadAt(make([]byte, reference.byteCount), reference.position)
	if isMissing := errors.Is(err, commitlog.ErrMissing); endIndex <= d.deletedIndex.Load() && isMissing {
		return nil, 0, errStopScan
	} else if isMissing {
		return nil, 0, corruptf("entry %d at position %d: %w", endIndex-1, reference.position, err)
	}
	entries, firstIndex = make(segment, reference.entryCount), endIndex-reference.entryCount
	logged := new(loggedEntry)
	for offset, begin := 0, 0; offset < len(entries) && err == nil; offset++ {
		var length int
		logged.storedEntry = &entries[offset]
		if length, err = logged.decode(data[begin:], reference.position+uint64(begin)); err == nil && logged.index != firstIndex+uint64(offset) {
			err = corruptf("the entry at position %d of the commit log has index %d; expected %d", logged.position, logged.index, firstIndex+uint64(offset))
		}
		begin += length
	}
	return entries, firstIndex, err
}

// resolveSegment returns the encoded segment of a database pair of kindSegment.
func (d *database) resolveSegment(key, value []byte) ([]byte, error) {
	entries, _, err := d.readSegment(key, value)
	return wire.Encode(&entries), err
}

// scanFunction is database.scan, or its equivalent for a snapshot.
type scanFunction func(begin, end []byte, visit func(key, value []byte) error) error

// entryScanner visits the entries in [begin, end) without checking their hashes. visit may retain them.
type entryScanner func(begin, end uint64, visit func(index uint64, entry *storedEntry) error) error

// scanEntries is an entryScanner for the segments of log. At a missing entry it returns errInGap if hadGaps is set, and otherwise CodePruned.
func (d *database) scanEntries(scan scanFunction, log keyspace, begin, end uint64, hadGaps bool, visit func(index uint64, entry *storedEntry) error) error {
	if begin >= end {
		return nil
	}
	index, isStopped := begin, false
	_, upperBound := log.getKindBounds(kindSegment)
	err := scan(log.makeSegmentKey(begin), upperBound, func(key, value []byte) error {
		entries, firstIndex, err := d.readSegment(key, value)
		if err != nil {
			return err
		} else if firstIndex > index {
			return errStopScan
		}
		for ; index < min(end, firstIndex+uint64(len(entries))); index++ {
			if err := visit(index, &entries[index-firstIndex]); err != nil {
				isStopped = true
				return err
			}
		}
		if index == end {
			return errStopScan
		}
		return nil
	})
	if err == nil && index < end && !isStopped {
		if hadGaps {
			return errInGap
		}
		return protocol.Errorf(protocol.CodePruned, "entry %d is not retained", index)
	}
	return err
}

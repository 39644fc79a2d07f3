package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"go.etcd.io/raft/v3/raftpb"
)

// A segment is a header, records, and zeros up to its preallocated size.
//
//	header  magic (8 bytes), format version (4), checksum of the previous segment's last record (4)
//	record  checksum (4), data length (4), kind (1), three integers (8 each), data
//
// Integers are big-endian. A checksum is the CRC-32C of the rest of its record,
// continued from the previous checksum, so a missing record is detected too.
// Each write ends with a state record, and takes effect only with it.
const (
	magic         = "TRODRAFT"
	formatVersion = 1

	segmentHeaderBytes = 16
	recordHeaderBytes  = 33
)

type recordKind byte

const (
	kindState recordKind = iota + 1 // term, vote, commit
	kindEntry                       // term, index, entry type; replaces the entries from its index on
	kindReset                       // term, index; replaces all entries
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type record struct {
	kind   recordKind
	fields [3]uint64
	data   []byte
}

// encoder builds the next bytes of a segment.
type encoder struct {
	buffer   []byte
	checksum uint32
}

func (e *encoder) appendSegmentHeader() {
	e.buffer = binary.BigEndian.AppendUint32(append(e.buffer, magic...), formatVersion)
	e.buffer = binary.BigEndian.AppendUint32(e.buffer, e.checksum)
}

func (e *encoder) appendRecord(next record) {
	begin := len(e.buffer)
	e.buffer = append(binary.BigEndian.AppendUint64(e.buffer, uint64(len(next.data))), byte(next.kind))
	for _, field := range next.fields {
		e.buffer = binary.BigEndian.AppendUint64(e.buffer, field)
	}
	e.buffer = append(e.buffer, next.data...)
	e.checksum = crc32.Update(e.checksum, castagnoli, e.buffer[begin+4:])
	binary.BigEndian.PutUint32(e.buffer[begin:], e.checksum)
}

// decodeRecord returns the record at the start of data, which it aliases, and
// its checksum. isValid is false at the end of a segment or at a damaged record.
func decodeRecord(data []byte, previousChecksum uint32) (decoded record, checksum uint32, isValid bool) {
	if len(data) < recordHeaderBytes || data[8] == 0 {
		return record{}, 0, false
	}
	end := recordHeaderBytes + uint64(binary.BigEndian.Uint32(data[4:]))
	checksum = binary.BigEndian.Uint32(data)
	if end > uint64(len(data)) || crc32.Update(previousChecksum, castagnoli, data[4:end]) != checksum {
		return record{}, 0, false
	}
	decoded = record{kind: recordKind(data[8]), data: data[recordHeaderBytes:end:end]}
	for index := range decoded.fields {
		decoded.fields[index] = binary.BigEndian.Uint64(data[9+8*index:])
	}
	return decoded, checksum, true
}

// contents is the result of replaying segments.
type contents struct {
	state    *raftpb.HardState
	entries  []*raftpb.Entry
	checksum uint32
	// segmentCount counts the replayed segments.
	segmentCount int
}

// replaySegment applies the complete writes of one segment and describes them in
// summary. It returns false if the segment does not continue the earlier ones.
func (c *contents) replaySegment(data []byte, summary *segment) (bool, error) {
	if len(data) < segmentHeaderBytes || string(data[:len(magic)]) != magic {
		return false, nil
	}
	if version := binary.BigEndian.Uint32(data[8:]); version != formatVersion {
		return false, fmt.Errorf("format version %d is not supported; this release reads version %d", version, formatVersion)
	}
	previousChecksum := binary.BigEndian.Uint32(data[12:])
	if c.segmentCount > 0 && previousChecksum != c.checksum {
		return false, nil
	}
	c.checksum = previousChecksum
	c.segmentCount++
	var pending []record
	for data = data[segmentHeaderBytes:]; ; {
		next, checksum, isValid := decodeRecord(data, previousChecksum)
		if !isValid {
			return true, nil
		}
		previousChecksum, data = checksum, data[recordHeaderBytes+len(next.data):]
		if pending = append(pending, next); next.kind != kindState {
			continue
		}
		for _, written := range pending {
			c.replayRecord(written)
			summary.add(written)
		}
		c.checksum, pending = checksum, pending[:0]
	}
}

func (c *contents) replayRecord(next record) {
	term, index := next.fields[0], next.fields[1]
	if next.kind == kindState {
		c.state = &raftpb.HardState{Term: &term, Vote: new(next.fields[1]), Commit: new(next.fields[2])}
		return
	}
	keptCount := uint64(0)
	if next.kind == kindEntry && len(c.entries) > 0 && index-c.entries[0].GetIndex() <= uint64(len(c.entries)) {
		keptCount = index - c.entries[0].GetIndex()
	}
	entry := &raftpb.Entry{Term: &term, Index: &index, Type: raftpb.EntryType(next.fields[2]).Enum(), Data: next.data}
	c.entries = append(c.entries[:keptCount], entry)
}

// contains reports whether the entry at position has been replayed.
func (c *contents) contains(position Position) bool {
	if len(c.entries) == 0 {
		return false
	}
	offset := position.Index - c.entries[0].GetIndex()
	return offset < uint64(len(c.entries)) && c.entries[offset].GetTerm() == position.Term
}

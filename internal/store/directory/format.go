package directory

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// storageVersion covers every database key and value, and the snapshot stream.
	storageVersion = 1
	// layoutVersion precedes the value of stateKey. Layout 1 has no commit log, and its value starts with storageVersion.
	layoutVersion = 2
	// convertingLayout takes its place during the conversion from layout 1.
	convertingLayout = 127
)

// MaxMetadataBytes bounds Commit.Metadata.
const MaxMetadataBytes = 64 << 10

// The keys outside every keyspace.
var (
	// stateKey holds the state, which names the current dataset.
	stateKey = []byte{0}
	// fileKeyPrefix and the start of a file of the commit log hold its value in database.entryEnds.
	fileKeyPrefix = []byte{0, 'f'}
	// positionKey holds the position in the commit log after the latest commit.
	positionKey = []byte{0, 'c'}
)

func makeFileKey(start uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(fileKeyPrefix), start)
}

func codeUint(value *uint64) protocol.Layout { return func(c *wire.Codec) { c.Uint(value) } }

// keyspace is the first byte, 1 to lastKeyspace, of every database key of one dataset.
type keyspace uint8

const lastKeyspace keyspace = 254

// The second byte of a database key.
const (
	kindBlobReference = 'b' // value hash, key hash, version: links
	kindCompleteSize  = 'c' // nothing: the log size of Store.SaveCompleteSize
	kindSegment       = 'e' // index of the last entry: segment or segmentReference
	kindRegistration  = 'g' // key hash, version: protocol.Write
	kindHashBase      = 'h' // nothing: the protocol.Frontier of the part of state.base whose hashes are still missing
	kindLateValue     = 'l' // key hash, version: lateValue
	kindRotation      = 'p' // nothing: rotation
	kindRecord        = 'r' // key hash: storedRecord
	kindTile          = 't' // tile level, tile index: tileHashes; or archivedLevel, group: no hashes
)

func (k keyspace) getBounds() (begin, end []byte) { return []byte{byte(k)}, []byte{byte(k) + 1} }

func (k keyspace) getKindBounds(kind byte) (begin, end []byte) {
	return []byte{byte(k), kind}, []byte{byte(k), kind + 1}
}

func (k keyspace) makeHashKey(kind byte, hash *protocol.Hash) []byte {
	return append(append(make([]byte, 0, 2+2*len(hash)+8), byte(k), kind), hash[:]...)
}

func (k keyspace) makeSegmentKey(lastIndex uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(k), kindSegment}, lastIndex)
}

func (k keyspace) makeHashBaseKey() []byte { return []byte{byte(k), kindHashBase} }

func (k keyspace) makeTileKey(id tileID) []byte {
	return binary.BigEndian.AppendUint64([]byte{byte(k), kindTile, id.level}, id.index)
}

// state is rewritten by every commit.
type state struct {
	// logKeyspace holds the segments and tiles. It outlasts the dataset if a snapshot extends its log.
	keyspace, logKeyspace keyspace
	// gaps are in ascending order. Copies of a state share them, so they are never modified.
	gaps  []gap
	logID protocol.Hash
	// hasValues is false for a store with Options.MayLackValues.
	hasValues bool
	// base is the part of the log that a bootstrap skipped.
	base protocol.Frontier
	// suffix is the compact range from the log's size to the size of Proposal.
	suffix []protocol.Hash
	// recordsSize is a log size up to which the stored records reflect every write. The entries after it are never deleted.
	recordsSize uint64
	Status
}

func (s *state) Code(c *wire.Codec) {
	c.Version(storageVersion)
	wire.Enum(c, &s.keyspace, lastKeyspace)
	wire.Enum(c, &s.logKeyspace, lastKeyspace)
	wire.List(c, &s.gaps, maxGaps)
	s.logID.Code(c)
	c.Bool(&s.hasValues)
	s.base.Code(c)
	wire.List(c, &s.suffix, 2*protocol.MaxTreeHeight)
	c.Uint(&s.recordsSize)
	s.Head.Code(c)
	s.StateRoot.Code(c)
	c.Uint(&s.FirstIndex)
	s.Checkpoint.Code(c)
	wire.Bytes(c, &s.Metadata, MaxMetadataBytes)
	var proposal *protocol.Proposal // nil if Checkpoint implies it
	if !c.Decoding() && s.Proposal != s.Checkpoint.AsProposal() {
		proposal = &s.Proposal
	}
	if wire.Trailing(c, &proposal); c.Decoding() {
		s.Proposal = *cmp.Or(proposal, new(s.Checkpoint.AsProposal()))
	}
}

// storedValue is a value of at most MaxInlineValueBytes, or the length of one in the blob store.
// It is zero for a tombstone and for an absent value.
type storedValue struct {
	length uint64
	inline []byte
}

func (v *storedValue) isBlob() bool { return v.length > MaxInlineValueBytes }

func (v *storedValue) Code(c *wire.Codec) {
	c.Uint(&v.length)
	wire.Bytes(c, &v.inline, MaxInlineValueBytes)
}

// skipInterval is the distance in versions between the targets of skip links.
const skipInterval = 64

// links locate writes of one key in the log. A link is an entry index plus 1, or 0 if unknown.
type links struct {
	// entry links the key's latest write, and skip its latest write whose version is a multiple of skipInterval.
	entry, skip uint64
}

// advance returns the links of the key after the entry at index writes version.
func (l *links) advance(index, version uint64) links {
	if version%skipInterval == 0 {
		return links{index + 1, index + 1}
	}
	return links{index + 1, l.skip}
}

func (l *links) Code(c *wire.Codec) {
	c.Uint(&l.entry)
	c.Uint(&l.skip)
}

type storedRecord struct {
	write protocol.Write
	links links
	value storedValue
}

func (r *storedRecord) Code(c *wire.Codec) {
	r.write.Code(c)
	r.links.Code(c)
	r.value.Code(c)
}

// sliceWrite returns the encoding of r.write within encoded, from which r was decoded.
func (r *storedRecord) sliceWrite(encoded []byte) []byte {
	suffixBytes := len(r.value.inline)
	for _, number := range [...]uint64{r.links.entry, r.links.skip, r.value.length, uint64(len(r.value.inline))} {
		suffixBytes += (bits.Len64(number|1) + 6) / 7
	}
	return encoded[:len(encoded)-suffixBytes]
}

type storedEntry struct {
	encoded protocol.Bytes
	// previous holds the links of the written key before this entry.
	previous links
	// previousRecordHash is zero for a new key, a tick, and with Options.MayLackValues. It links a snapshot to an audited state.
	previousRecordHash protocol.Hash
	value              storedValue
	// position is that of the entry in the commit log, or 0 if it is in a segment. It is not encoded.
	position uint64
}

// splitWrite returns the encoded write of the entry and that write's key, or nil for a tick or a
// malformed entry. Unlike decodeEntry it allocates nothing, which makes a scan of the log three times as fast.
func (e *storedEntry) splitWrite() (write, key []byte) {
	_, timestampBytes := binary.Uvarint(e.encoded[min(1, len(e.encoded)):])
	flagOffset := 1 + timestampBytes + len(protocol.Hash{})
	if timestampBytes <= 0 || flagOffset >= len(e.encoded) || e.encoded[flagOffset] != 1 {
		return nil, nil
	}
	write = e.encoded[flagOffset+1:]
	keyBytes, keyOffset := binary.Uvarint(write)
	if keyOffset <= 0 || keyBytes > uint64(len(write)-keyOffset) {
		return nil, nil
	}
	return write, write[keyOffset:][:keyBytes]
}

// appendRecord appends the encoded storedRecord of the entry, which is a write at index.
func (e *storedEntry) appendRecord(buffer []byte, index uint64) []byte {
	write, key := e.splitWrite()
	_, keyOffset := binary.Uvarint(write)
	version, _ := binary.Uvarint(write[keyOffset+len(key):])
	position := e.previous.advance(index, version)
	return wire.Append(binary.AppendUvarint(binary.AppendUvarint(append(buffer, write...), position.entry), position.skip), &e.value)
}

func (e *storedEntry) countBytes() int { return len(e.encoded) + len(e.value.inline) }

func (e *storedEntry) Code(c *wire.Codec) {
	protocol.CodeEntryBytes(c, &e.encoded)
	e.previous.Code(c)
	hasPreviousRecord := e.previousRecordHash != protocol.Hash{}
	if c.Bool(&hasPreviousRecord); hasPreviousRecord {
		e.previousRecordHash.Code(c)
	}
	e.value.Code(c)
}

// A segment is consecutive entries of one commit. It ends once it holds segmentBytes.
type segment []storedEntry

const segmentBytes = 16 << 10

func (s *segment) Code(c *wire.Codec) { wire.List(c, (*[]storedEntry)(s), segmentBytes) }

// tileHashes is the bottom row of a tile. A hash that a bootstrap skipped is zero.
type tileHashes []protocol.Hash

func (h *tileHashes) Code(c *wire.Codec) { wire.List(c, (*[]protocol.Hash)(h), TileWidth) }

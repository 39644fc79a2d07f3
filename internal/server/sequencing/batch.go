package sequencing

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/valueref"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Limits of a submission and of a batch. One request may exceed either byte limit.
const (
	MaxSubmissionWrites = 512
	MaxSubmissionBytes  = 1 << 20
	maxBatchSubmissions = 256
	maxBatchBytes       = 2 << 20
	// MaxEncodedSubmissionBytes allows for the largest request.
	MaxEncodedSubmissionBytes = protocol.MaxMessageBytes + 1<<10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// submissionHeader identifies a submission.
type submissionHeader struct {
	Origin protocol.PublicKey
	// Sequence starts at a random number in each process.
	Sequence uint64
}

// Submission is what one replica adds to a batch: the root of its reads, or its writes.
type Submission struct {
	submissionHeader
	ReadsRoot  protocol.Hash
	Writes     []protocol.WriteWithValue
	References []valueref.Reference
}

// A marker, in place of the number of writes, precedes the references and that number. After certificatesMarker, the references' certificates follow them.
const (
	referencesMarker = MaxSubmissionWrites + 1 + iota
	certificatesMarker
)

// getMarker returns the number of writes if there is no reference.
func (s *Submission) getMarker() uint64 {
	switch {
	case slices.ContainsFunc(s.References, func(next valueref.Reference) bool { return len(next.Certificate) > 0 }):
		return certificatesMarker
	case len(s.References) > 0:
		return referencesMarker
	}
	return uint64(len(s.Writes))
}

// codePrefix codes everything before the first write, and returns the number of writes.
func (s *Submission) codePrefix(c *wire.Codec) (writeCount int) {
	s.Origin.Code(c)
	c.Uint(&s.Sequence)
	s.ReadsRoot.Code(c)
	count := s.getMarker()
	if c.Uint(&count); count <= MaxSubmissionWrites {
		return int(count)
	}
	wire.List(c, &s.References, MaxSubmissionWrites)
	for index := 0; index < len(s.References) && count == certificatesMarker; index++ {
		wire.Bytes(c, &s.References[index].Certificate, api.MaxCertificateBytes)
	}
	writeCount = c.Count(len(s.Writes), MaxSubmissionWrites)
	if count != s.getMarker() || slices.ContainsFunc(s.References, func(next valueref.Reference) bool { return next.WriteIndex >= uint64(writeCount) }) {
		c.Failf("submission of %d writes has marker %d and references %v", writeCount, count, s.References)
	}
	return writeCount
}

// Code implements wire.Message.
func (s *Submission) Code(c *wire.Codec) {
	if writeCount := s.codePrefix(c); c.Decoding() {
		s.Writes = make([]protocol.WriteWithValue, writeCount)
	}
	for index := range s.Writes {
		s.Writes[index].Code(c)
	}
}

// Encode appends a checksum, which protects the bytes from the second signature check to each replica's store.
func (s *Submission) Encode() []byte {
	const overheadBytes = 192
	capacity := overheadBytes
	for index := range s.Writes {
		capacity += overheadBytes + len(s.Writes[index].Write.Key) + len(s.Writes[index].Value)
	}
	encoded := wire.Append(make([]byte, 0, capacity), s)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

func (s *Submission) decode(encoded []byte) error {
	end := len(encoded) - crc32.Size
	if end < 0 || crc32.Checksum(encoded[:end], castagnoli) != binary.BigEndian.Uint32(encoded[end:]) {
		return errors.New("submission does not match its checksum")
	}
	return wire.DecodeShared(encoded[:end], s)
}

// maxReadSubmissionBytes is the largest encoding of a submission without writes. One write's signature exceeds the slack.
var maxReadSubmissionBytes = len((&Submission{submissionHeader: submissionHeader{Sequence: wire.MaxUint}}).Encode())

func hasWrites(encodedSubmission []byte) bool { return len(encodedSubmission) > maxReadSubmissionBytes }

// CountWrites returns the number of writes that an encoded submission announces, without decoding them.
func CountWrites(encodedSubmission []byte) int {
	return measureSubmission(encodedSubmission).writeCount
}

// measureSubmission omits the referenced values, which have already crossed the links.
func measureSubmission(encoded []byte) writeVolume {
	prefix, volume := new(Submission), writeVolume{byteCount: len(encoded)}
	// The error is for the bytes after the prefix.
	_ = wire.DecodeShared(encoded, protocol.Layout(func(c *wire.Codec) { volume.writeCount = prefix.codePrefix(c) }))
	return volume
}

// isForced reports whether an encoded submission has forced deletions, which no other writes accompany.
func isForced(encoded []byte) bool {
	var first protocol.Write
	_ = wire.DecodeShared(encoded, protocol.Layout(func(c *wire.Codec) { new(Submission).codePrefix(c); first.Code(c) })) // The error is for the rest.
	return first.IsForced
}

// batchFormatVersion is that of new batches. Version 2 has no certificates, and version 1 may also predate the quota.
const batchFormatVersion = 3

// encodedBatch is one proposal.
type encodedBatch struct {
	// FormatVersion defaults to batchFormatVersion.
	FormatVersion   uint64 `sample:"-"`
	TimestampMillis uint64
	Submissions     [][]byte
}

// Code implements wire.Message.
func (b *encodedBatch) Code(c *wire.Codec) {
	b.FormatVersion = cmp.Or(b.FormatVersion, batchFormatVersion)
	if c.Uint(&b.FormatVersion); b.FormatVersion == 0 || b.FormatVersion > batchFormatVersion {
		c.Failf("format version %d is not supported; this release reads versions 1 to %d", b.FormatVersion, batchFormatVersion)
	}
	c.Uint(&b.TimestampMillis)
	wire.Slice(c, &b.Submissions, maxBatchSubmissions, func(c *wire.Codec, encoded *[]byte) { wire.Bytes(c, encoded, MaxEncodedSubmissionBytes) })
}

// Batch is the content of a committed proposal. The log gains its valid writes and one tick.
type Batch struct {
	FormatVersion   uint64
	TimestampMillis uint64
	Writes          []protocol.WriteWithValue
	References      []valueref.Reference
	// ReadsTree has the submissions' roots as its leaves. ReadsRoot is its root, or zero without reads.
	ReadsTree protocol.BatchTree
	ReadsRoot protocol.Hash
	// Skipped has the error of each corrupt submission. If the leader damaged it, every
	// replica skips it and its origin resends it. Otherwise this replica is outvoted.
	Skipped []error

	parts     []batchPart
	byteCount int
}

// batchPart is the position of a submission in a Batch.
type batchPart struct {
	submissionHeader
	firstWrite, readsRootIndex int
}

// DecodeBatch merges the submissions of proposal, which the result aliases.
func DecodeBatch(proposal []byte) (*Batch, error) {
	var committed encodedBatch
	if err := wire.DecodeShared(proposal, &committed); err != nil {
		return nil, err
	}
	batch := &Batch{FormatVersion: committed.FormatVersion, TimestampMillis: committed.TimestampMillis, byteCount: len(proposal)}
	var readsRoots []protocol.Hash
	var writes [][]protocol.WriteWithValue
	writeCount := 0
	for _, encoded := range committed.Submissions {
		var next Submission
		if err := next.decode(encoded); err != nil {
			batch.Skipped = append(batch.Skipped, err)
			continue
		}
		batch.parts = append(batch.parts, batchPart{next.submissionHeader, writeCount, len(readsRoots)})
		for _, reference := range next.References {
			reference.WriteIndex += uint64(writeCount)
			batch.References = append(batch.References, reference)
		}
		if writes, writeCount = append(writes, next.Writes), writeCount+len(next.Writes); next.ReadsRoot != (protocol.Hash{}) {
			readsRoots = append(readsRoots, next.ReadsRoot)
		}
	}
	if batch.Writes = slices.Concat(writes...); len(readsRoots) > 0 {
		batch.ReadsTree = protocol.NewBatchTree(readsRoots)
		batch.ReadsRoot = batch.ReadsTree.Root()
	}
	return batch, nil
}

// HasOrigin reports whether the batch has a submission of the replica origin.
func (b *Batch) HasOrigin(origin protocol.PublicKey) bool {
	return slices.ContainsFunc(b.parts, func(part batchPart) bool { return part.Origin == origin })
}

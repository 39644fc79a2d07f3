package sequencing

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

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
	ReadsRoot protocol.Hash
	Writes    []protocol.WriteWithValue
}

func (s *Submission) codePrefix(c *wire.Codec) {
	s.Origin.Code(c)
	c.Uint(&s.Sequence)
	s.ReadsRoot.Code(c)
}

// Code implements wire.Message.
func (s *Submission) Code(c *wire.Codec) {
	s.codePrefix(c)
	wire.List(c, &s.Writes, MaxSubmissionWrites)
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
func CountWrites(encodedSubmission []byte) (count int) {
	// The error is for the bytes after the count.
	_ = wire.DecodeShared(encodedSubmission, protocol.Layout(func(c *wire.Codec) {
		new(Submission).codePrefix(c)
		count = c.Count(0, MaxSubmissionWrites)
	}))
	return count
}

// encodedBatch is one proposal.
type encodedBatch struct {
	TimestampMillis uint64
	Submissions     [][]byte
}

// Code implements wire.Message.
func (b *encodedBatch) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&b.TimestampMillis)
	wire.Slice(c, &b.Submissions, maxBatchSubmissions, func(c *wire.Codec, encoded *[]byte) { wire.Bytes(c, encoded, MaxEncodedSubmissionBytes) })
}

// Batch is the content of a committed proposal. The log gains its valid writes and one tick.
type Batch struct {
	TimestampMillis uint64
	Writes          []protocol.WriteWithValue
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
	batch := &Batch{TimestampMillis: committed.TimestampMillis, byteCount: len(proposal)}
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

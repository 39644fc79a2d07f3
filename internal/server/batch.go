package server

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Limits of a submission and of a batch. One request may exceed either byte limit.
const (
	maxSubmissionWrites = 512
	maxSubmissionBytes  = 1 << 20
	maxBatchSubmissions = 256
	maxBatchBytes       = 2 << 20
	// maxEncodedSubmissionBytes allows for the largest request.
	maxEncodedSubmissionBytes = protocol.MaxMessageBytes + 1<<10
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// submissionHeader identifies a submission.
type submissionHeader struct {
	Origin protocol.PublicKey
	// Sequence starts at a random number in each process.
	Sequence uint64
}

// submission is what one replica adds to a batch: the root of its reads, or its writes.
type submission struct {
	submissionHeader
	ReadsRoot protocol.Hash
	Writes    []protocol.WriteWithValue
}

// Code implements wire.Message.
func (s *submission) Code(c *wire.Codec) {
	s.Origin.Code(c)
	c.Uint(&s.Sequence)
	s.ReadsRoot.Code(c)
	wire.List(c, &s.Writes, maxSubmissionWrites)
}

// encode appends a checksum, which protects the bytes from the second signature check to each replica's store.
func (s *submission) encode(sizeHint int) []byte {
	encoded := wire.Append(make([]byte, 0, 128+sizeHint), s)
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoli))
}

func (s *submission) decode(encoded []byte) error {
	end := len(encoded) - crc32.Size
	if end < 0 || crc32.Checksum(encoded[:end], castagnoli) != binary.BigEndian.Uint32(encoded[end:]) {
		return errors.New("submission does not match its checksum")
	}
	return wire.DecodeShared(encoded[:end], s)
}

// maxReadSubmissionBytes is the largest encoding of a submission without writes. One write's signature exceeds the slack.
var maxReadSubmissionBytes = len((&submission{submissionHeader: submissionHeader{Sequence: wire.MaxUint}}).encode(0))

func hasWrites(encodedSubmission []byte) bool { return len(encodedSubmission) > maxReadSubmissionBytes }

// batch is the data of one Raft entry. It ends in one tick.
type batch struct {
	TimestampMillis uint64
	Submissions     [][]byte
}

// Code implements wire.Message.
func (b *batch) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&b.TimestampMillis)
	wire.Slice(c, &b.Submissions, maxBatchSubmissions, func(c *wire.Codec, encoded *[]byte) { wire.Bytes(c, encoded, maxEncodedSubmissionBytes) })
}

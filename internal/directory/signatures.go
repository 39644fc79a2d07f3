package directory

import (
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/platform/parallel"
	"github.com/tallyrod/tallyrod/protocol"
)

// The cost per signature falls steeply up to minSignatureBatch, and by another third up to maxSignatureBatch.
const (
	minSignatureBatch = 48
	maxSignatureBatch = 1024
)

var signatureBatches = sync.Pool{New: func() any { return new(protocol.SignatureBatch) }}

// VerifySignatures returns the validity of each write's signature, using every core for a long list.
func VerifySignatures(log *protocol.Log, writes []*protocol.Write) []bool {
	isValid := make([]bool, len(writes))
	parallel.ForEachRange(len(writes), minSignatureBatch, func(begin, end int) { verifySerially(log, writes[begin:end], isValid[begin:end]) })
	return isValid
}

// verifySerially sets isValid at the index of each write that is not nil.
func verifySerially(log *protocol.Log, writes []*protocol.Write, isValid []bool) {
	batch := signatureBatches.Get().(*protocol.SignatureBatch)
	defer signatureBatches.Put(batch)
	for chunk := range slices.Chunk(writes, maxSignatureBatch) {
		for _, write := range chunk {
			if write != nil {
				batch.AddRecurring(write.Signer, log.WriteStatement(write), write.Signature)
			}
		}
		results := batch.Verify()
		for offset, write := range chunk {
			if write != nil {
				isValid[offset], results = results[0], results[1:]
			}
		}
		isValid = isValid[len(chunk):]
	}
}

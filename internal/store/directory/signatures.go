package directory

import (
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
	parallel.ForEachRange(len(writes), minSignatureBatch, func(begin, end int) {
		batch := signatureBatches.Get().(*protocol.SignatureBatch)
		defer signatureBatches.Put(batch)
		for ; begin < end; begin += maxSignatureBatch {
			for _, write := range writes[begin:min(begin+maxSignatureBatch, end)] {
				batch.AddRecurring(write.Signer, log.WriteStatement(write), write.Signature)
			}
			copy(isValid[begin:], batch.Verify())
		}
	})
	return isValid
}

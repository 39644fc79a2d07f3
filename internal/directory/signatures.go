package directory

import (
	"runtime"
	"sync"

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
	workerCount := max(1, min(runtime.GOMAXPROCS(0), len(writes)/minSignatureBatch))
	verifyShare := func(worker int) {
		batch := signatureBatches.Get().(*protocol.SignatureBatch)
		defer signatureBatches.Put(batch)
		for begin, end := worker*len(writes)/workerCount, (worker+1)*len(writes)/workerCount; begin < end; begin += maxSignatureBatch {
			for _, write := range writes[begin:min(begin+maxSignatureBatch, end)] {
				batch.AddRecurring(write.Signer, log.WriteStatement(write), write.Signature)
			}
			copy(isValid[begin:], batch.Verify())
		}
	}
	var workers sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		workers.Go(func() { verifyShare(worker) })
	}
	verifyShare(0)
	workers.Wait()
	return isValid
}

package directory

import (
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/protocol"
)

const signatureBatchLength = 256

// VerifySignatures returns the validity of each write's signature, using every core for a long list.
func VerifySignatures(log *protocol.Log, writes []*protocol.Write) []bool {
	isValid := make([]bool, len(writes))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for begin := 0; begin < len(writes); begin += signatureBatchLength {
		group.Go(func() error {
			var batch protocol.SignatureBatch
			for _, write := range writes[begin:min(begin+signatureBatchLength, len(writes))] {
				batch.Add(write.Signer, log.WriteStatement(write), write.Signature)
			}
			copy(isValid[begin:], batch.Verify())
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
	return isValid
}

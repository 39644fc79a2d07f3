package protocol

import (
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// cachedBatch verifies the signatures that a cache lacks, and adds the valid ones to it.
type cachedBatch struct {
	cache   *SignatureCache
	batch   SignatureBatch
	digests []Hash
}

var cachedBatches = sync.Pool{New: func() any { return new(cachedBatch) }}

// addSignature uses add, which is SignatureBatch.Add or AddRecurring.
func (b *cachedBatch) addSignature(add func(*SignatureBatch, PublicKey, []byte, Signature), key PublicKey, message []byte, signature Signature) {
	if digest := hashSignature(key, message, signature); !b.cache.contains(digest) && !slices.Contains(b.digests, digest) {
		b.digests = append(b.digests, digest)
		add(&b.batch, key, message, signature)
	}
}

// PreverifyResponse verifies the signatures of a response as one batch, and puts the valid ones into the log's cache.
// It decides nothing: the usual checks follow, and verify each signature that is not in the cache (journal/response-batch.md).
func (g *Cosigners) PreverifyResponse(checkpoint Checkpoint, confirmation *Confirmation, results []ReadResult) {
	log := g.Log
	if log.Cache == nil {
		return
	}
	b := cachedBatches.Get().(*cachedBatch)
	defer cachedBatches.Put(b)
	b.cache, b.digests = log.Cache, b.digests[:0]
	b.addSignature((*SignatureBatch).AddRecurring, log.ServerKey, log.formatCheckpointBody(checkpoint.TreeHead), checkpoint.Signature)
	statement, minReadSize := g.getCosignedStatement(checkpoint.TreeHead, 0), uint64(0)
	for _, compact := range confirmation.Cosignatures {
		if compact.Size == checkpoint.Size && compact.Member < uint64(len(g.Group)) {
			if compact.MinReadSize != minReadSize {
				statement, minReadSize = g.getCosignedStatement(checkpoint.TreeHead, compact.MinReadSize), compact.MinReadSize
			}
			b.addSignature((*SignatureBatch).AddRecurring, g.Group[compact.Member].PublicKey, statement, compact.Signature)
		}
	}
	for index := range results {
		if record := results[index].State.Record; record != nil {
			for _, write := range []*Write{record, log.buildRegistration(record, results[index].Endorsement)} {
				if write != nil {
					b.addSignature((*SignatureBatch).Add, write.Signer, wire.Encode(log.layOutWriteStatement(write)), write.Signature)
				}
			}
		}
	}
	if len(b.digests) == 0 {
		return
	}
	for index, isValid := range b.batch.Verify() {
		if isValid {
			b.cache.add(b.digests[index])
		}
	}
}

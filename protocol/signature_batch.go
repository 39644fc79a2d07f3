package protocol

import (
	"crypto/rand"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

// SignatureBatch verifies many signatures at less than half their individual cost.
// The zero value is an empty batch.
type SignatureBatch struct {
	verifier ed25519.BatchVerifier
}

// Add appends a signature to the batch.
func (b *SignatureBatch) Add(key PublicKey, message []byte, signature Signature) {
	b.verifier.ForceNoPublicKeyExpansion().AddWithOptions(key[:], message, signature[:], zip215)
}

// expandedKeys holds the decompressed points and tables, about 1.5 KB each, of recently used keys.
// A miss costs more than Add, so it has room for tens of thousands of publishers.
var expandedKeys = cache.NewVerifier(cache.NewLRUCache(1 << 15))

// AddRecurring is Add for a key that signs often. It saves a quarter of the cost in a small batch.
func (b *SignatureBatch) AddRecurring(key PublicKey, message []byte, signature Signature) {
	expandedKeys.AddWithOptions(&b.verifier, key[:], message, signature[:], zip215)
}

// Verify returns the validity of each added signature, in order, and empties the batch.
func (b *SignatureBatch) Verify() []bool {
	_, valid := b.verifier.Verify(rand.Reader)
	b.verifier.Reset()
	return valid
}

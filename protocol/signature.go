package protocol

import (
	"bytes"
	"crypto"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// zip215 is the single verification rule. Under it, batch and individual
// verification agree on every input, so all validators judge evidence alike.
var zip215 = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature. Its text form is hexadecimal.
type Signature [ed25519.SignatureSize]byte

// PrivateKey is an Ed25519 signing key.
type PrivateKey struct {
	key [ed25519.PrivateKeySize]byte
	// signer is set by NewKeyFromSigner. key then has only its public half.
	signer crypto.Signer
}

// GenerateKey returns a random key.
func GenerateKey() *PrivateKey { return NewKeyFromSeed(GenerateHash()) }

// NewKeyFromSeed returns the RFC 8032 key for seed.
func NewKeyFromSeed(seed [32]byte) *PrivateKey {
	return &PrivateKey{key: [ed25519.PrivateKeySize]byte(ed25519.NewKeyFromSeed(seed[:]))}
}

// Seed returns the RFC 8032 secret. It panics for a result of NewKeyFromSigner.
func (k *PrivateKey) Seed() [32]byte {
	if k.signer != nil {
		panic("protocol: the key of a crypto.Signer has no seed")
	}
	return [32]byte(k.key[:32])
}

// Public returns the public key.
func (k *PrivateKey) Public() PublicKey { return PublicKey(k.key[32:]) }

// Sign signs message, which is a Statement or a checkpoint body. If a crypto.Signer fails, the signature is zero, and so invalid.
func (k *PrivateKey) Sign(message []byte) Signature {
	if k.signer != nil {
		signature, _ := k.TrySign(bytes.Clone(message)) // The copy keeps the caller's message on the stack.
		return signature
	}
	return Signature(ed25519.Sign(k.key[:], message))
}

// Verify reports whether signature is valid for message under ZIP-215.
func (k PublicKey) Verify(message []byte, signature Signature) bool {
	// The library's arguments escape. Passing copies keeps those of callers, which a cache mostly answers, on the stack.
	return ed25519.VerifyWithOptions(bytes.Clone(k[:]), bytes.Clone(message), bytes.Clone(signature[:]), zip215)
}

// Validate rejects a key that must not be registered. ZIP-215 accepts
// small-order keys, for which anyone can forge a signature.
func (k PublicKey) Validate() error {
	var point curve.EdwardsPoint
	if err := point.UnmarshalBinary(k[:]); err != nil || point.IsSmallOrder() {
		return fmt.Errorf("public key %s is not an Ed25519 point of large order", k)
	}
	return nil
}

// SignatureCache remembers valid signatures in a direct-mapped table. It is
// safe for concurrent use. A nil *SignatureCache verifies without caching.
type SignatureCache struct {
	locks   [256]sync.Mutex
	digests []Hash
}

// NewSignatureCache returns a cache of capacity signatures, 32 bytes each.
func NewSignatureCache(capacity int) *SignatureCache {
	return &SignatureCache{digests: make([]Hash, capacity)}
}

// Verify is PublicKey.Verify with memoization.
func (c *SignatureCache) Verify(key PublicKey, message []byte, signature Signature) bool {
	if c == nil {
		return key.Verify(message, signature)
	}
	digest := hashSignature(key, message, signature)
	if c.contains(digest) {
		return true
	}
	if !key.Verify(message, signature) {
		return false
	}
	c.add(digest)
	return true
}

func hashSignature(key PublicKey, message []byte, signature Signature) Hash {
	var buffer [384]byte
	return HashBytes(append(append(append(buffer[:0], key[:]...), signature[:]...), message...))
}

// lockSlot returns the slot of digest and its mutex, which the caller must unlock.
func (c *SignatureCache) lockSlot(digest Hash) (*Hash, *sync.Mutex) {
	index := binary.LittleEndian.Uint64(digest[:]) % uint64(len(c.digests))
	lock := &c.locks[index%uint64(len(c.locks))]
	lock.Lock()
	return &c.digests[index], lock
}

func (c *SignatureCache) contains(digest Hash) bool {
	slot, lock := c.lockSlot(digest)
	defer lock.Unlock()
	return *slot == digest
}

func (c *SignatureCache) add(digest Hash) {
	slot, lock := c.lockSlot(digest)
	defer lock.Unlock()
	*slot = digest
}

// Code implements wire.Message.
func (k *PublicKey) Code(c *wire.Codec) { c.Fixed(k[:]) }

// IsZero reports whether the key is unset.
func (k PublicKey) IsZero() bool { return k == PublicKey{} }

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return Bytes(k[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// Code implements wire.Message.
func (s *Signature) Code(c *wire.Codec) { c.Fixed(s[:]) }

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return Bytes(s[:]).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

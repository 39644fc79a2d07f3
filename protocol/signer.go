package protocol

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
)

// NewKeyFromSigner returns a key whose secret stays with signer, such as a hardware token or a key service. signer must be an
// Ed25519 key and safe for concurrent use. The key has no Seed, so it can sign for a publisher, an owner or a root, but not for a node.
func NewKeyFromSigner(signer crypto.Signer) (*PrivateKey, error) {
	public, isEd25519 := signer.Public().(ed25519.PublicKey)
	if !isEd25519 || len(public) != ed25519.PublicKeySize {
		return nil, fmt.Errorf("the signer has a key of type %T; expected Ed25519", signer.Public())
	}
	key := &PrivateKey{signer: signer}
	copy(key.key[ed25519.SeedSize:], public)
	return key, key.Public().Validate()
}

// HasSigner reports whether k is from NewKeyFromSigner, so that a signature may take long or fail.
func (k *PrivateKey) HasSigner() bool { return k.signer != nil }

// TrySign is Sign, but returns the error of a crypto.Signer.
func (k *PrivateKey) TrySign(message []byte) (Signature, error) {
	if k.signer == nil {
		return k.Sign(message), nil
	}
	signature, err := k.signer.Sign(rand.Reader, message, crypto.Hash(0))
	if err == nil && (len(signature) != ed25519.SignatureSize || !k.Public().Verify(message, Signature(signature))) {
		err = errors.New("it returned an invalid signature")
	}
	if err != nil {
		return Signature{}, fmt.Errorf("the signer of key %s failed: %w", k.Public(), err)
	}
	return Signature(signature), nil
}

package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	keyInfo  = "tallyrod datagram 1"
	keyBytes = 16
)

var kem = hpke.DHKEM(ecdh.X25519())

// KeyID is the encapsulation (RFC 9180) from which a node derives a Key. Every request has it, so the node needs no state.
type KeyID [32]byte

// Key seals the messages between one client and one node. It is safe for concurrent use.
type Key struct {
	id     KeyID
	cipher cipher.AEAD
}

// Secret is the compact form of a Key, for a cache.
type Secret [keyBytes]byte

// NewKey returns the key with the secret that [NodeKey.DeriveSecret] returns for id.
func NewKey(id KeyID, secret Secret) *Key {
	block, _ := aes.NewCipher(secret[:]) // Both calls fail only for another key size or cipher.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return &Key{id, aead}
}

// GenerateKey returns a new key that only the holder of the private key of node can derive.
func GenerateKey(node protocol.PublicKey) (*Key, error) {
	converted, isValid := x25519.EdPublicKeyToX25519(node[:])
	if !isValid {
		return nil, fmt.Errorf("public key %s is not an Ed25519 point", node)
	}
	public, err := kem.NewPublicKey(converted)
	if err != nil {
		return nil, err
	}
	id, sender, err := hpke.NewSender(public, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(keyInfo))
	if err != nil {
		return nil, err
	}
	secret, err := sender.Export("", keyBytes)
	if err != nil {
		return nil, err
	}
	return NewKey(KeyID(id), Secret(secret)), nil
}

// NodeKey is the X25519 form of a node's private key.
type NodeKey struct{ private hpke.PrivateKey }

// NewNodeKey converts key.
func NewNodeKey(key *protocol.PrivateKey) (NodeKey, error) {
	seed := key.Seed()
	private, err := kem.NewPrivateKey(x25519.EdPrivateKeyToX25519(ed25519.NewKeyFromSeed(seed[:])))
	return NodeKey{private}, err
}

// DeriveSecret takes one X25519 operation.
func (k NodeKey) DeriveSecret(id KeyID) (Secret, error) {
	recipient, err := hpke.NewRecipient(id[:], k.private, hpke.HKDFSHA256(), hpke.ExportOnly(), []byte(keyInfo))
	if err != nil {
		return Secret{}, err
	}
	secret, err := recipient.Export("", keyBytes)
	if err != nil {
		return Secret{}, err
	}
	return Secret(secret), nil
}

package protocol

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// MaxTrieDepth is the number of bits in a key hash.
const MaxTrieDepth = 256

// The state trie is a binary sparse Merkle tree indexed by key hash, most
// significant bit first. An empty subtree hashes to the zero Hash, a subtree
// with one record to HashTrieLeaf, and any other to HashTrieNode of its halves.

// HashKey returns the position of key in the state trie.
func HashKey(key string) Hash { return HashBytes([]byte(key)) }

// HashTrieLeaf returns the hash of a subtree that holds one record.
func HashTrieLeaf(keyHash, recordHash *Hash) Hash {
	return hashPair(prefixTrieLeaf, keyHash, recordHash)
}

// HashTrieNode returns the hash of a subtree that holds several records.
func HashTrieNode(left, right *Hash) Hash { return hashPair(prefixTrieNode, left, right) }

// Bit returns bit depth of h, counted from the most significant.
func (h *Hash) Bit(depth int) int { return int(h[depth/8]>>(7-depth%8)) & 1 }

// CommonPrefixLength returns the number of leading bits that h and other share.
func (h *Hash) CommonPrefixLength(other *Hash) int {
	for index := range h {
		if difference := h[index] ^ other[index]; difference != 0 {
			return 8*index + bits.LeadingZeros8(difference)
		}
	}
	return MaxTrieDepth
}

// TrieLeaf is a record's position and hash.
type TrieLeaf struct {
	KeyHash    Hash `json:"key_hash"`
	RecordHash Hash `json:"record_hash"`
}

// Code implements wire.Message.
func (l *TrieLeaf) Code(c *wire.Codec) {
	l.KeyHash.Code(c)
	l.RecordHash.Code(c)
}

// StateProof shows a key's record, or its absence, under a state root. The
// key's path ends at Record, at Neighbor, or at an empty subtree if both are nil.
type StateProof struct {
	Record *Write `json:"record,omitempty"`
	// Neighbor is the other key's leaf that occupies the path of an absent key.
	Neighbor *TrieLeaf `json:"neighbor,omitempty"`
	// Siblings[d] is the subtree beside the path at bit d; the zero Hash if empty.
	Siblings []Hash `json:"siblings"`
}

// Verify checks the proof for key against stateRoot.
func (p *StateProof) Verify(stateRoot Hash, key string) error {
	keyHash := HashKey(key)
	switch {
	case len(p.Siblings) > MaxTrieDepth || (p.Record != nil && p.Neighbor != nil):
		return errors.New("state proof is malformed")
	case p.Record != nil:
		if p.Record.Key != key {
			return fmt.Errorf("state proof holds key %q; expected %q", p.Record.Key, key)
		}
	case p.Neighbor != nil:
		if shared := keyHash.CommonPrefixLength(&p.Neighbor.KeyHash); shared < len(p.Siblings) || shared == MaxTrieDepth {
			return fmt.Errorf("state proof neighbor is not another key on the path of %q", key)
		}
	}
	if hashTriePath(&keyHash, p.hashTerminal(&keyHash), p.Siblings) != stateRoot {
		return fmt.Errorf("state proof for key %q does not hash to state root %s", key, stateRoot)
	}
	return nil
}

// hashTerminal returns the hash of the subtree at which the path of keyHash ends.
func (p *StateProof) hashTerminal(keyHash *Hash) Hash {
	switch {
	case p.Record != nil:
		recordHash := p.Record.Hash()
		return HashTrieLeaf(keyHash, &recordHash)
	case p.Neighbor != nil:
		return HashTrieLeaf(&p.Neighbor.KeyHash, &p.Neighbor.RecordHash)
	}
	return Hash{}
}

// ComputeRootAfter returns the state root after write replaces what the proof
// shows. The proof must have passed Verify for write.Key.
func (p *StateProof) ComputeRootAfter(write *Write) Hash {
	keyHash, recordHash, siblings := HashKey(write.Key), write.Hash(), p.Siblings
	if p.Neighbor != nil {
		shared := keyHash.CommonPrefixLength(&p.Neighbor.KeyHash)
		siblings = make([]Hash, shared+1)
		copy(siblings, p.Siblings)
		siblings[shared] = HashTrieLeaf(&p.Neighbor.KeyHash, &p.Neighbor.RecordHash)
	}
	return hashTriePath(&keyHash, HashTrieLeaf(&keyHash, &recordHash), siblings)
}

func hashTriePath(keyHash *Hash, hash Hash, siblings []Hash) Hash {
	for depth := len(siblings) - 1; depth >= 0; depth-- {
		if keyHash.Bit(depth) == 0 {
			hash = HashTrieNode(&hash, &siblings[depth])
		} else {
			hash = HashTrieNode(&siblings[depth], &hash)
		}
	}
	return hash
}

// Code implements wire.Message. Siblings are sent as their count, a bitmap of
// the non-empty ones, and those hashes.
func (p *StateProof) Code(c *wire.Codec) {
	wire.Optional(c, &p.Record)
	wire.Optional(c, &p.Neighbor)
	depthCount := c.Count(len(p.Siblings), MaxTrieDepth)
	if depthCount > MaxTrieDepth { // Only JSON yields such a proof. Its encoding does not decode.
		return
	}
	if c.Decoding() && depthCount > 0 {
		p.Siblings = wire.Extend(p.Siblings, depthCount)
		clear(p.Siblings)
	}
	var bitmap Hash
	for depth := range depthCount {
		if !p.Siblings[depth].IsZero() {
			bitmap[depth/8] |= 0x80 >> (depth % 8)
		}
	}
	byteCount := (depthCount + 7) / 8
	c.Fixed(bitmap[:byteCount])
	for depth := range 8 * byteCount {
		if bitmap.Bit(depth) == 0 {
			continue
		}
		if depth >= depthCount {
			c.Failf("state proof bitmap has a bit beyond depth %d", depthCount)
			return
		}
		if p.Siblings[depth].Code(c); c.Decoding() && p.Siblings[depth].IsZero() {
			c.Failf("state proof lists an empty sibling at depth %d", depth)
		}
	}
}

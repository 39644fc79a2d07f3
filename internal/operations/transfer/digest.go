package transfer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

func compareHashes(left, right protocol.Hash) int { return bytes.Compare(left[:], right[:]) }

// chainKey extends the hash of a sequence of keys by key.
func chainKey(sequenceHash protocol.Hash, key string) protocol.Hash {
	return protocol.HashBytes(append(sequenceHash[:], key...))
}

// computeDigest returns the SHA-256 of recordHashes, which it sorts. Unlike an XOR, it cannot be matched by other records.
func computeDigest(recordHashes []protocol.Hash) protocol.Hash {
	slices.SortFunc(recordHashes, compareHashes)
	digest := sha256.New()
	for index := range recordHashes {
		digest.Write(recordHashes[index][:])
	}
	return protocol.Hash(digest.Sum(nil))
}

func (s State) computeDigest(ctx context.Context) (protocol.Hash, error) {
	var recordHashes []protocol.Hash
	err := s.visitEachRecord(ctx, false, func(next *protocol.WriteWithValue) error {
		recordHashes = append(recordHashes, newRecord(&next.Write).computeHash(next.Write.Key))
		return nil
	})
	return computeDigest(recordHashes), err
}

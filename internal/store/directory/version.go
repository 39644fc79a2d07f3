package directory

import "github.com/tallyrod/tallyrod/protocol"

// GetVersion returns the current version of key without a proof. It is 0 for a key that was never written, and in a closed store.
func (s *Store) GetVersion(key string) (version uint64) {
	keyHash := protocol.HashKey(key)
	_ = s.runReader(func(current *dataset) error {
		if leaf := current.trie.Find(&keyHash); leaf != nil {
			version = leaf.Version
		}
		return nil
	})
	return version
}

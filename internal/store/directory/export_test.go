package directory

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

// These names are for throughput_test.go, which is in another package because it imports follow.
var (
	BenchmarkKeyCount            = keyCount
	TestLog, OwnerKey, ServerKey = testLog, ownerKey, serverKey
	GetProcessCPU, DrawZipf      = getProcessCPU, drawZipf
)

// FindVersion returns the version of key in an idle store.
func (s *Store) FindVersion(key string) uint64 {
	if leaf := s.current.Load().trie.Find(new(protocol.HashKey(key))); leaf != nil {
		return leaf.Version
	}
	return 0
}

// ComputeStateRoots returns the state root that an idle store would have after each of writes.
func (s *Store) ComputeStateRoots(writes []protocol.WriteWithValue) []protocol.Hash {
	leaves := make([]trie.Leaf, len(writes))
	for index := range writes {
		leaves[index] = makeLeaf(&writes[index].Write)
	}
	defer s.current.Load().trie.Undo()
	return s.current.Load().trie.Apply(leaves)
}

// FinishBackgroundWork takes the due steps of the rotation and waits for the compactions.
func (s *Store) FinishBackgroundWork() error {
	defer s.database.waitForCompactions()
	return s.storeRecords(s.current.Load(), s.Size(), 0)
}

func (d *database) waitForCompactions() {
	for d.pebble.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(10 * time.Millisecond)
	}
}

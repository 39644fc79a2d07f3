package directory

import (
	"cmp"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// LocateRecords returns the current records of keys, all at head. It reads no disk.
func (s *Store) LocateRecords(keys []string) (records []api.RecordLocation, head protocol.TreeHead, err error) {
	if s.NeedsInitialState() {
		return nil, head, protocol.Errorf(protocol.CodeUnavailable, "this node has not loaded the log's initial state")
	}
	records = make([]api.RecordLocation, len(keys))
	err = s.runReader(func(current *dataset) error {
		held := current.state.Load()
		head = held.Head
		listedSize := min(held.base.Size+1, head.Size) // A record of a listing or of the initial state has no link.
		for index, key := range keys {
			if leaf := current.trie.Find(new(protocol.HashKey(key))); leaf != nil {
				records[index] = api.RecordLocation{Hash: leaf.RecordHash, LogSize: cmp.Or(leaf.EntryLink.Get(), listedSize)}
			}
		}
		return nil
	})
	return records, head, err
}

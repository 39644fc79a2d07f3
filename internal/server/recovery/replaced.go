package recovery

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// replacementScan reads ahead of a load that has stopped. The members delete a value once a saved write has replaced it, and not
// all of them keep a certificate. Their word is no proof of that, because one that is repairing its disk lacks current values too.
type replacementScan struct {
	// size is the index of the next entry to read.
	size uint64
	// versions has the highest version of each key in the saved entries that have been read.
	versions map[string]uint64
}

// isReplaced reports whether encoded is a write that a saved one replaces.
func (s *replacementScan) isReplaced(encoded []byte) bool {
	var entry protocol.Entry
	return wire.Decode(encoded, &entry) == nil && entry.Write != nil && entry.Write.Version < s.versions[entry.Write.Key]
}

func (c *Core) getSavedSize() uint64 {
	if c.tip == nil {
		return 0
	}
	return c.tip.Progress.Saved.Size
}

// continueScan requests the next saved entries after a log of size entries.
func (c *Core) continueScan(size uint64) {
	c.scan.size = max(c.scan.size, size)
	cosigning, _ := c.listGroups()
	members := slices.Concat(cosigning...)
	for index, node := range c.listAggregators(members) {
		if c.scan.size < c.getSavedSize() && c.now >= node.nextScanTime {
			node.nextScanTime = c.now + monitorInterval
			c.effects.Queries = append(c.effects.Queries, Query{To: members[index], Request: api.CompareRequest{Size: c.scan.size, WithPage: true}, isScan: true})
		}
	}
}

// addScannedPage takes the response of node, which may be nil, to a request for the entries from start on.
func (c *Core) addScannedPage(node *aggregator, start uint64, response *api.LogComparison) {
	if response == nil || response.Page == nil || response.Page.Proposal != nil || start > c.scan.size {
		return
	}
	proven, err := response.Page.Proof.Verify(response.Page.Checkpoint.TreeHead)
	if err != nil {
		return
	}
	nodes := protocol.PartialTree{}
	nodes.AddProof(proven)
	for offset, encoded := range c.verifyPage(start, response.Page, nodes.ReadNode).Entries {
		if node.nextScanTime = 0; start+uint64(offset) != c.scan.size || c.scan.size >= c.getSavedSize() {
			continue
		}
		if entry := new(protocol.Entry); wire.Decode(encoded, entry) == nil && entry.Write != nil {
			c.scan.versions[entry.Write.Key] = entry.Write.Version
		}
		c.scan.size++
	}
}

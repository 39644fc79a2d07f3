package follow

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Page is consecutive entries that are proven to be under a signed head. Whether they are valid or saved is not known.
type Page struct {
	api.Page
	// Start and End are the log before and after the entries.
	Start, End protocol.TreeHead
	nodes      protocol.PartialTree
}

// NewPage verifies the proof of response, whose first entry has index start.
func NewPage(start uint64, response protocol.EntriesResponse) (*Page, error) {
	return NewProposedPage(start, api.Page{EntriesResponse: response})
}

// NewProposedPage is NewPage for a response that may be under a proposal.
func NewProposedPage(start uint64, response api.Page) (*Page, error) {
	proven, err := response.Proof.Verify(response.GetProposal().Head)
	if err != nil {
		return nil, err
	}
	page := &Page{Page: response, nodes: protocol.PartialTree{}}
	page.nodes.AddProof(proven)
	frontier, err := readFrontier(page.nodes, start)
	if err != nil {
		return nil, fmt.Errorf("proof has no cut at size %d", start)
	}
	page.Start = frontier.Head()
	leaves := make([]protocol.Hash, len(response.Entries))
	for offset, encoded := range response.Entries {
		leaves[offset] = protocol.HashLeaf(encoded)
		frontier.Append(leaves[offset])
	}
	if page.End, _ = proven.PrefixHead(frontier.Size); page.End != frontier.Head() {
		return nil, fmt.Errorf("entries %d to %d are not under the checkpoint", start, frontier.Size)
	}
	page.nodes.AddLeaves(start, leaves...)
	return page, nil
}

func readFrontier(nodes protocol.PartialTree, size uint64) (protocol.Frontier, error) {
	frontier := protocol.Frontier{Size: size}
	for node := range protocol.RangeNodes(0, size) {
		hash, err := nodes.ReadNode(node)
		if err != nil {
			return frontier, err
		}
		frontier.Hashes = append(frontier.Hashes, hash)
	}
	return frontier, nil
}

// Slice returns the entries from index start up to end, each limited to the page.
func (p *Page) Slice(start, end uint64) (*Page, error) {
	start, end = max(start, p.Start.Size), min(end, p.End.Size)
	if start == p.Start.Size && end == p.End.Size {
		return p, nil
	}
	first, last := start-p.Start.Size, end-p.Start.Size
	response := api.Page{EntriesResponse: protocol.EntriesResponse{Checkpoint: p.Checkpoint, Entries: p.Entries[first:last]}, Proposal: p.Proposal}
	if len(p.Values) == len(p.Entries) {
		response.Values = p.Values[first:last]
	}
	var err error
	if response.Proof, err = protocol.ProveRanges(protocol.NormalizeCuts(p.GetProposal().Head.Size, start, end), p.nodes.ReadNode); err != nil {
		return nil, err
	}
	return NewProposedPage(start, response)
}

// ReadNode is a protocol.NodeReader for the nodes that follow from the proof and the entries.
func (p *Page) ReadNode(node protocol.NodeID) (protocol.Hash, error) { return p.nodes.ReadNode(node) }

// CountValidValues returns how many leading entries have the value that their write signs.
func (p *Page) CountValidValues() int {
	if len(p.Values) != len(p.Entries) {
		return 0
	}
	for offset, write := range DecodeWrites(p.Entries) {
		if value := p.Values[offset]; (write == nil && len(value) > 0) || (write != nil && (&protocol.WriteWithValue{Write: *write, Value: value}).CheckValue() != nil) {
			return offset
		}
	}
	return len(p.Entries)
}

// DecodeWrites returns the write of each entry, or nil for a tick or a malformed entry.
func DecodeWrites(entries []protocol.Bytes) []*protocol.Write {
	writes := make([]*protocol.Write, len(entries))
	for offset, encoded := range entries {
		if entry := new(protocol.Entry); wire.Decode(encoded, entry) == nil {
			writes[offset] = entry.Write
		}
	}
	return writes
}

// Contains reports whether head is the log at the start of the page or after one of its entries.
func (p *Page) Contains(head protocol.TreeHead) bool {
	if head.Size < p.Start.Size || head.Size > p.End.Size {
		return false
	}
	frontier, err := readFrontier(p.nodes, head.Size)
	return err == nil && frontier.Head() == head
}

// A page with fullPageEntries entries or fullPageBytes bytes may have been cut short by the page limit.
const (
	fullPageEntries = 1000
	fullPageBytes   = 1 << 20
)

// MeasurePage returns the arguments of Attempt.Report for the first entryCount entries of page, which starts at index start.
func MeasurePage(start uint64, page *protocol.EntriesResponse, entryCount int) (byteCount int, isFull bool) {
	return measureEntries(start, page, entryCount, page.Checkpoint.Size)
}

func measureEntries(start uint64, page *protocol.EntriesResponse, entryCount int, signedSize uint64) (byteCount int, isFull bool) {
	for offset, entry := range page.Entries[:entryCount] {
		if byteCount += len(entry); offset < len(page.Values) {
			byteCount += len(page.Values[offset])
		}
	}
	return byteCount, (entryCount >= fullPageEntries || byteCount >= fullPageBytes) && start+uint64(entryCount) < signedSize
}

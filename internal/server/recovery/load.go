package recovery

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// loadMarker is the first byte of a Load. A batch starts with its format version, which is positive.
	loadMarker = 0
	// A Load ends after the entry that reaches maxLoadBytes.
	maxLoadBytes = 2 << 20
	// loadTimeout is how long the leader waits for a Load to be applied, for each maxLoadBytes.
	loadTimeout = 2 * time.Second
)

// Load is a Raft proposal of entries that the server has sequenced before. A replica appends
// them if Start is the head of its log, and otherwise changes nothing. So a Load may be repeated or overtaken.
type Load struct {
	// Start is zero for an empty log.
	Start   protocol.TreeHead
	Entries []protocol.Bytes
	// Values has one element for each entry. That of a write is its value, or else its availability certificate.
	// It is empty if a later entry replaces the write and no member has either.
	Values []protocol.Bytes
}

// IsLoad reports whether a Raft proposal is an encoded Load.
func IsLoad(proposal []byte) bool { return len(proposal) > 0 && proposal[0] == loadMarker }

// Code implements wire.Message.
func (l *Load) Code(c *wire.Codec) {
	c.Count(loadMarker, loadMarker)
	c.Version(protocol.FormatVersion)
	l.Start.Code(c)
	wire.Slice(c, &l.Entries, protocol.MaxPageItems, protocol.CodeEntryBytes)
	wire.Slice(c, &l.Values, protocol.MaxPageItems, func(c *wire.Codec, value *protocol.Bytes) { wire.Bytes(c, value, protocol.MaxValueBytes) })
}

// verifyPage returns the entries of page, with their unverified values, if the server has proposed them after the first start entries of the log of readNode.
func (c *Core) verifyPage(start uint64, page *api.Page, readNode protocol.NodeReader) Load {
	if page == nil || len(page.Values) != len(page.Entries) || page.VerifySignature(c.config.Identity) != nil {
		return Load{}
	}
	load, frontier := Load{Entries: page.Entries, Values: page.Values}, protocol.Frontier{Size: start}
	for id := range protocol.RangeNodes(0, start) {
		hash, err := readNode(id)
		if err != nil {
			return Load{}
		}
		frontier.Hashes = append(frontier.Hashes, hash)
	}
	if start > 0 {
		load.Start = frontier.Head()
	}
	for _, encoded := range page.Entries {
		frontier.Append(protocol.HashLeaf(encoded))
	}
	proven, err := page.Proof.Verify(page.GetProposal().Head)
	if err != nil {
		return Load{}
	}
	if end, _ := proven.PrefixHead(frontier.Size); end != frontier.Head() {
		return Load{}
	}
	return load
}

// canLoad is false while the Raft log has unapplied batches, which are usually the entries that the members hold.
func (c *Core) canLoad() bool {
	return !c.status.IsCurrent && c.cluster.Leader == c.config.Key && c.cluster.HasAppliedTerm
}

func (c *Core) isLoadPending(size uint64) bool { return size == c.loadStart && c.now < c.loadExpiry }

// proposeLoad reports whether the members have provided entries that follow the log of size entries.
func (c *Core) proposeLoad(size uint64) bool {
	if c.isLoadPending(size) {
		return true
	}
	sources := c.listSources(size)
	var load Load
	var byteCount int
	for _, source := range sources {
		if len(source.page.Entries) <= len(load.Entries) {
			continue
		}
		if candidate, candidateBytes := c.selectEntries(source, sources); len(candidate.Entries) > len(load.Entries) {
			load, byteCount = candidate, candidateBytes
		}
	}
	if len(load.Entries) == 0 && len(sources) > 0 && c.canLoad() {
		c.continueScan(size)
	}
	if len(load.Entries) > 0 && c.canLoad() {
		c.effects.Proposal = wire.Encode(&load)
		c.loadStart, c.loadExpiry = size, c.now+loadTimeout*time.Duration(1+byteCount/maxLoadBytes)
	}
	return len(load.Entries) > 0
}

// selectEntries returns the longest prefix of the page of source that conflicts with no log of some quorum. The longest
// log of a quorum is not enough, because it may be a branch that an earlier restore has abandoned.
// Entries under a checkpoint need no quorum, because the server may continue no log without them.
func (c *Core) selectEntries(source *aggregator, sources []*aggregator) (load Load, byteCount int) {
	page := &source.page
	// The first member to respond may be the only one that lacks a value.
	mayOmitValues := c.hasQuorum(func(node *aggregator) bool { return node.isFencedAt(page.Start.Size) })
	load.Start = page.Start
	holders, shorter := slices.Clone(sources), c.listResponders(c.isContained)
	for offset, encoded := range page.Entries {
		index := page.Start.Size + uint64(offset)
		holders = slices.DeleteFunc(holders, func(node *aggregator) bool {
			if node.response.Size == index {
				shorter = append(shorter, node)
			}
			return offset == len(node.page.Entries) || !bytes.Equal(node.page.Entries[offset], encoded)
		})
		isCompatible := func(node *aggregator) bool { return slices.Contains(holders, node) || slices.Contains(shorter, node) }
		if byteCount >= maxLoadBytes || (!source.isPageSigned && !c.hasQuorumAt(index, isCompatible)) {
			break
		}
		value, isFound := c.findValue(encoded, offset, holders)
		if !isFound && (!source.isPageSigned || !mayOmitValues || !c.scan.isReplaced(encoded)) {
			break // Nobody could cosign a write whose value is lost.
		}
		load.Entries, load.Values, byteCount = append(load.Entries, encoded), append(load.Values, value), byteCount+len(encoded)+len(value)
	}
	return load, byteCount
}

// findValue returns the value of the entry at offset in the pages of holders, which is empty for a tick.
// A large value may be replaced and deleted, so a certificate suffices that f+1 members, and thus an honest one, have accepted.
func (c *Core) findValue(encoded []byte, offset int, holders []*aggregator) (value []byte, isFound bool) {
	var entry protocol.Entry
	if wire.Decode(encoded, &entry) != nil || entry.Write == nil {
		return nil, true
	}
	for _, node := range holders {
		if record := (protocol.WriteWithValue{Write: *entry.Write, Value: node.page.Values[offset]}); record.CheckValue() == nil {
			return record.Value, true
		}
	}
	for _, node := range holders {
		certificate := node.page.Values[offset]
		hasCertificate := func(other *aggregator) bool {
			return slices.Contains(holders, other) && bytes.Equal(other.page.Values[offset], certificate)
		}
		if _, err := api.DecodeCertificate(certificate); err == nil && c.hasGroup(func(group protocol.AggregatorGroup) bool {
			return len(c.listMembers(group, hasCertificate)) > len(group)-group.Quorum()
		}) {
			return certificate, true
		}
	}
	return nil, false
}

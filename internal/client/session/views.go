package session

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxRetainedViews bounds the confirmed or attested views that wait for a request to link them.
const maxRetainedViews = 4 * protocol.MaxViews

// viewSet holds the checkpoints that are not proven to be a prefix of another,
// ascending by size. Requests in flight share its slices, so they are never modified.
type viewSet struct {
	checkpoints []protocol.Checkpoint
	// frontiers has one element per checkpoint; nil makes the server send a full proof.
	frontiers [][]protocol.Hash
}

// selectForRequest returns the largest views. Any others are linked once there is capacity.
func (s viewSet) selectForRequest() protocol.Views {
	if len(s.checkpoints) == 0 {
		return protocol.Views{}
	}
	first := max(0, len(s.checkpoints)-protocol.MaxViews)
	return protocol.Views{Checkpoints: s.checkpoints[first:], Prefix: s.frontiers[first]}
}

// remove returns a copy of the set without views, with capacity for one more.
func (s viewSet) remove(views ...protocol.Checkpoint) viewSet {
	capacity := max(len(s.checkpoints)-len(views), 0) + 1
	rest := viewSet{checkpoints: make([]protocol.Checkpoint, 0, capacity), frontiers: make([][]protocol.Hash, 0, capacity)}
	for index, checkpoint := range s.checkpoints {
		if !containsHead(views, checkpoint.TreeHead) {
			rest.checkpoints, rest.frontiers = append(rest.checkpoints, checkpoint), append(rest.frontiers, s.frontiers[index])
		}
	}
	return rest
}

// extend returns the set with checkpoint instead of prefixes, which it is proven to extend.
func (s viewSet) extend(prefixes []protocol.Checkpoint, checkpoint protocol.Checkpoint, frontier []protocol.Hash) viewSet {
	next := s.remove(prefixes...)
	if containsHead(next.checkpoints, checkpoint.TreeHead) {
		return next
	}
	index, _ := slices.BinarySearchFunc(next.checkpoints, checkpoint, compareSizes)
	return viewSet{checkpoints: slices.Insert(next.checkpoints, index, checkpoint), frontiers: slices.Insert(next.frontiers, index, frontier)}
}

// listSurplus returns the views below the maxRetainedViews largest.
func (s viewSet) listSurplus() []protocol.Checkpoint {
	return s.checkpoints[:max(0, len(s.checkpoints)-maxRetainedViews)]
}

// withoutFrontiers returns the set for which the next proof is complete, and so can prove a conflict.
func (s viewSet) withoutFrontiers() viewSet {
	return viewSet{checkpoints: s.checkpoints, frontiers: make([][]protocol.Hash, len(s.checkpoints))}
}

// findConflicts returns the views that the signed checkpoint is proven not to extend. proven may be nil.
func (s viewSet) findConflicts(checkpoint protocol.Checkpoint, proven *protocol.ProvenRanges) (conflicts []protocol.Checkpoint) {
	for _, view := range s.checkpoints {
		prefix, found := checkpoint.TreeHead, view.Size == checkpoint.Size
		if !found && proven != nil {
			prefix, found = proven.PrefixHead(view.Size)
		}
		if found && prefix != view.TreeHead {
			conflicts = append(conflicts, view)
		}
	}
	return conflicts
}

// Code implements wire.Message.
func (s *viewSet) Code(c *wire.Codec) {
	wire.List(c, &s.checkpoints, MaxStoredItems)
	wire.Slice(c, &s.frontiers, MaxStoredItems, func(c *wire.Codec, hashes *[]protocol.Hash) { wire.List(c, hashes, protocol.MaxTreeHeight) })
	if len(s.frontiers) != len(s.checkpoints) {
		c.Failf("%d views have %d frontiers", len(s.checkpoints), len(s.frontiers))
	}
}

func compareSizes(a, b protocol.Checkpoint) int { return cmp.Compare(a.Size, b.Size) }

func containsHead(checkpoints []protocol.Checkpoint, head protocol.TreeHead) bool {
	return slices.ContainsFunc(checkpoints, func(checkpoint protocol.Checkpoint) bool { return checkpoint.TreeHead == head })
}

// GetViews returns the checkpoints that later responses must extend, ascending by size.
func (c *Core) GetViews() []protocol.Checkpoint { return slices.Clone(c.state.Views.checkpoints) }

// unlinkConflicts fails closed if the signed checkpoint is proven not to extend a view. proven may be nil.
func (c *Core) unlinkConflicts(checkpoint protocol.Checkpoint, proven *protocol.ProvenRanges) {
	for _, view := range c.state.Views.findConflicts(checkpoint, proven) {
		c.RecordViolation(fmt.Sprintf("its checkpoint of size %d does not extend its checkpoint of size %d", checkpoint.Size, view.Size))
		c.addUnlinkedView(view)
		c.state.Views = c.state.Views.remove(view)
	}
}

func (c *Core) addUnlinkedView(view protocol.Checkpoint) {
	if !containsHead(c.state.UnlinkedViews, view.TreeHead) {
		c.state.UnlinkedViews = append(c.state.UnlinkedViews, view)
	}
}

// pruneConfirmedViews records that head is confirmed, and removes the surplus views that are confirmed. Concurrent
// calls can leave views faster than requests link them. The largest confirmed view extends the others, and always stays.
func (c *Core) pruneConfirmedViews(head protocol.TreeHead) {
	s, views := &c.confirmation, c.state.Views
	if len(views.checkpoints) <= 1 {
		s.confirmedViews = nil
		return
	}
	s.confirmedViews = slices.DeleteFunc(slices.Clone(views.checkpoints), func(view protocol.Checkpoint) bool {
		return view.TreeHead != head && !containsHead(s.confirmedViews, view.TreeHead)
	})
	for ; len(s.confirmedViews) > 1 && containsHead(views.listSurplus(), s.confirmedViews[0].TreeHead); s.confirmedViews = s.confirmedViews[1:] {
		c.state.Views, c.isStateChanged = c.state.Views.remove(s.confirmedViews[0]), true
	}
}

// pruneAttestedViews removes the surplus views. An attestation must have them all.
func (c *Core) pruneAttestedViews() {
	if surplus := c.state.Views.listSurplus(); len(surplus) > 0 {
		c.state.Views, c.isStateChanged = c.state.Views.remove(surplus...), true
	}
}

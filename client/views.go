package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxCompactViews is the number of views with which an attestation is under 400 bytes.
	maxCompactViews = 2
	// linkDivisor bounds the wait for the proof that links views to a fraction of an epoch: 1.9 s of 30 s.
	linkDivisor = 16
)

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
	wire.List(c, &s.checkpoints, maxStoredItems)
	wire.Slice(c, &s.frontiers, maxStoredItems, func(c *wire.Codec, hashes *[]protocol.Hash) { wire.List(c, hashes, protocol.MaxTreeHeight) })
	if len(s.frontiers) != len(s.checkpoints) {
		c.Failf("%d views have %d frontiers", len(s.checkpoints), len(s.frontiers))
	}
}

// linkViews removes from views, which ascend by size, those that are proven to be prefixes
// of the largest. The audit of the largest covers them. Without a proof in time, all remain.
func (l *auditedLog) linkViews(ctx context.Context, views []protocol.Checkpoint, seed uint32) []protocol.Checkpoint {
	timeout := l.network.genesis.Ledger.EpochDuration() / linkDivisor
	if deadline, found := ctx.Deadline(); found {
		timeout = min(timeout, time.Until(deadline)/4) // the rest is for the delivery
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	largest := views[len(views)-1].TreeHead
	// A server is asked first, because the aggregators may not have replayed the largest view yet.
	prover := progressPoller{log: l, source: orderNodes(l.nodeSet.Load().servers, seed)[0]}
	prefixes, _ := prover.findPrefixes(ctx, largest, protocol.Views{Checkpoints: views}.List().Sizes)
	return slices.DeleteFunc(views, func(view protocol.Checkpoint) bool { return view.TreeHead != largest && prefixes[view.TreeHead] })
}

func compareSizes(a, b protocol.Checkpoint) int { return cmp.Compare(a.Size, b.Size) }

func containsHead(checkpoints []protocol.Checkpoint, head protocol.TreeHead) bool {
	return slices.ContainsFunc(checkpoints, func(checkpoint protocol.Checkpoint) bool { return checkpoint.TreeHead == head })
}

// GetViews returns the checkpoints that later responses must extend, ascending by size.
func (c *Client) GetViews() []protocol.Checkpoint {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.session.Views.checkpoints)
}

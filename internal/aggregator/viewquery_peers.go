package aggregator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// This file collects the peers' cosignatures for view answers, so that a client needs one aggregator and not all.

const (
	// collectionTimeout is less than the time after which a client asks the peers itself.
	collectionTimeout = 150 * time.Millisecond
	// collectionRetryDelay is how long answers wait for no peer after a collection has failed.
	collectionRetryDelay = 2 * time.Second
)

// peerCosignatures is the state of the one collection that runs at a time.
type peerCosignatures struct {
	wait.Value[cosignatureCollection]
}

type cosignatureCollection struct {
	membership *audit.Membership
	// cosignatures are those of 2f peers, on heads of this node's log with at least coveredSize entries.
	cosignatures []protocol.Cosignature
	coveredSize  uint64
	isRunning    bool
	failureTime  time.Time
}

func (c *cosignatureCollection) covers(membership *audit.Membership, size uint64) bool {
	return c.membership == membership && c.coveredSize >= size
}

func (p *peerCosignatures) findCovering(membership *audit.Membership, size uint64) (cosignatures []protocol.Cosignature, found bool) {
	if latest := p.Load(); latest.covers(membership, size) {
		return latest.cosignatures, true
	}
	return nil, false
}

// collectCosignatures returns when the peers' cosignatures cover size, which this node has cosigned, or are not expected in time.
func (i *intake) collectCosignatures(membership *audit.Membership, size uint64) {
	ctx, cancel := context.WithTimeout(i.ctx, collectionTimeout)
	defer cancel()
	_, _ = i.peerCosignatures.Until(ctx, func(latest cosignatureCollection) bool {
		if latest.covers(membership, size) {
			return true
		}
		if !latest.isRunning && time.Since(latest.failureTime) > batchInterval {
			i.startCollection(membership, max(size, i.cosigning.Load().getCosignedSize()))
		}
		return time.Since(latest.failureTime) < collectionRetryDelay
	})
}

func (i *intake) startCollection(membership *audit.Membership, size uint64) {
	var wasRunning bool
	if i.peerCosignatures.Update(func(latest *cosignatureCollection) { wasRunning, latest.isRunning = latest.isRunning, true }); wasRunning {
		return
	}
	i.goroutines.Go(func() {
		cosignatures, isComplete := i.fetchPeerCosignatures(membership, size)
		i.peerCosignatures.Update(func(latest *cosignatureCollection) {
			if latest.isRunning, latest.failureTime = false, time.Now(); isComplete {
				*latest = cosignatureCollection{membership: membership, cosignatures: cosignatures, coveredSize: size}
			}
		})
	})
}

func (i *intake) fetchPeerCosignatures(membership *audit.Membership, size uint64) (cosignatures []protocol.Cosignature, isComplete bool) {
	ctx, cancel := context.WithTimeout(i.ctx, collectionTimeout)
	defer cancel()
	results, neededCount := make(chan *protocol.Cosignature, len(membership.Group)), membership.Group.Quorum()-1
	for member := range membership.Group {
		if member != membership.Member {
			i.goroutines.Go(func() { results <- i.fetchPeerCosignature(ctx, membership, member, size) })
		}
	}
	return selectCosignatures(results, len(membership.Group)-1, neededCount, i.peerCosignatures.Load().coveredSize)
}

// selectCosignatures returns neededCount of the pendingCount results, which may be nil. It waits briefly for a replacement
// of one whose MinReadSize is above earlierSize, because a faulty member could otherwise exclude every read.
func selectCosignatures(results <-chan *protocol.Cosignature, pendingCount, neededCount int, earlierSize uint64) (cosignatures []protocol.Cosignature, isComplete bool) {
	var timeout <-chan time.Time
	for deadline := time.Now().Add(collectionTimeout / 2); pendingCount > 0 && len(cosignatures)+pendingCount >= neededCount; pendingCount-- {
		if len(cosignatures) >= neededCount {
			if neededCount == 0 || cosignatures[neededCount-1].MinReadSize <= earlierSize {
				break
			}
			timeout = time.After(time.Until(deadline))
		}
		select {
		case <-timeout:
			return cosignatures[:neededCount], true
		case cosignature := <-results:
			if cosignature != nil {
				cosignatures = append(cosignatures, *cosignature)
				slices.SortFunc(cosignatures, func(left, right protocol.Cosignature) int { return cmp.Compare(left.MinReadSize, right.MinReadSize) })
			}
		}
	}
	return cosignatures[:min(len(cosignatures), neededCount)], len(cosignatures) >= neededCount
}

// fetchPeerCosignature returns nil unless member has cosigned a head of this node's log with at least size entries.
func (i *intake) fetchPeerCosignature(ctx context.Context, membership *audit.Membership, member int, size uint64) *protocol.Cosignature {
	var response api.CosignResponse
	err := i.callNode(ctx, membership.Group[member], api.RouteCosign, &api.CosignRequest{MinimumSize: size}, &response)
	cosignature := response.Cosignature
	if err != nil || cosignature == nil || cosignature.Member != uint64(member) || cosignature.Head.Size < size || membership.VerifyCosignature(cosignature) != nil {
		return nil
	}
	_, _ = i.log.size.Until(ctx, func(logSize uint64) bool { return logSize >= cosignature.Head.Size }) // After a timeout, the head is unknown.
	if status, err := audit.CompareHead(i.log, cosignature.Head); err != nil || status != protocol.ViewMatched {
		return nil
	}
	return cosignature
}

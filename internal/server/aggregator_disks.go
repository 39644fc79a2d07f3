package server

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/directory"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// An aggregator at its disk reserve confirms nothing, and replays no deletion. So the server stops the growth of the directory before that.

const (
	diskPollInterval = 250 * time.Millisecond
	diskPollTimeout  = 2 * time.Second
)

var errAggregatorDisks = protocol.Errorf(protocol.CodeUnavailable,
	"the aggregators' disks are nearly full, so only deletions are accepted; delete keys, or have their operators add space")

// aggregatorDisks is what a replica knows about the aggregators' free space.
type aggregatorDisks struct {
	// hasWrites says that a write has arrived since the last poll.
	hasWrites atomic.Bool
	// areLow says that a group has more members with little space than it can do without.
	areLow atomic.Bool
}

// pollAggregatorDisks asks each aggregator on its own, so that a silent one delays no other's answer.
func (r *replica) pollAggregatorDisks(ctx context.Context) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	var pendingKeys, lowKeys sync.Map
	return wait.Repeat(ctx, diskPollInterval, func() error {
		configuration := r.ledger.initial
		if view := r.ledger.view.Load(); view != nil {
			configuration = view.final.ConfigurationAt(view.final.OpenEpoch)
		}
		disks, areLow := &r.aggregatorDisks, false
		for _, group := range configuration.AggregatorGroups {
			lowCount := 0
			for _, member := range group {
				if isLow, _ := lowKeys.Load(member.PublicKey); isLow == true {
					lowCount++
				}
			}
			areLow = areLow || lowCount > len(group)-group.Quorum()
		}
		if disks.areLow.Swap(areLow) != areLow {
			r.node.Logger.Warn("the aggregators' free space has changed", "accepts_only_deletions", areLow)
		}
		if !disks.hasWrites.Swap(false) && !areLow {
			return nil
		}
		for _, member := range slices.Concat(configuration.AggregatorGroups...) {
			if _, isPending := pendingKeys.LoadOrStore(member.PublicKey, nil); !isPending {
				calls.Go(func() {
					// The previous answer stays after an error, because the writes that fill a disk can also cause a timeout.
					if isLow, err := r.fetchIsDiskLow(ctx, member); err == nil {
						lowKeys.Store(member.PublicKey, isLow)
					}
					pendingKeys.Delete(member.PublicKey)
				})
			}
		}
		return nil
	})
}

func (r *replica) fetchIsDiskLow(ctx context.Context, aggregator protocol.Endpoint) (isLow bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, diskPollTimeout)
	defer cancel()
	client, err := r.node.Dial(aggregator)
	if err != nil {
		return false, err
	}
	err = transport.CallWire(ctx, client, protocol.RouteDiskLow, new(wire.Empty), protocol.Layout(func(c *wire.Codec) { c.Bool(&isLow) }))
	return isLow, err
}

// checkAggregatorSpace returns errAggregatorDisks if the aggregators have no space for write.
func (r *replica) checkAggregatorSpace(write *protocol.Write) error {
	if r.aggregatorDisks.hasWrites.Store(true); r.aggregatorDisks.areLow.Load() && r.canGrowDirectory(write) {
		return errAggregatorDisks
	}
	return nil
}

// canGrowDirectory is false for a write whose version is taken, for the deletion
// of a current value, and for the keys with which the owner restricts the publishers.
func (r *replica) canGrowDirectory(write *protocol.Write) bool {
	if write.Key == directory.QuotaKey || strings.HasPrefix(write.Key, protocol.RegistrationPrefix) {
		return false
	}
	var current directory.Lookup
	if r.store.Read(write.Key, &current) != nil || current.Proof.Record == nil {
		return true
	}
	record := current.Proof.Record
	return write.Version > record.Version && (!write.Tombstone || record.Tombstone || write.Version > record.Version+1)
}

// isRefusedBesideOthers reports whether refusal is errAggregatorDisks and another write of the call has a different result.
// The call must not fail then, because a client sends its pending puts together with the deletions that free the space.
func (w *writeCall) isRefusedBesideOthers(refusal error) bool {
	return errors.Is(refusal, errAggregatorDisks) &&
		slices.ContainsFunc(w.results, func(result directory.WriteResult) bool { return !errors.Is(result.Refusal, errAggregatorDisks) })
}

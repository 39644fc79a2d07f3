package server

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// An aggregator at its disk reserve confirms nothing, and replays no deletion. So the server stops the growth of the directory before that.

const (
	diskPollInterval = 250 * time.Millisecond
	diskPollTimeout  = 2 * time.Second
	// While the disks are low, a replica accepts small replacements of current values at this rate.
	replacementBytesPerSecond = 4 << 10
	replacementBurstBytes     = 1 << 20
	entryOverheadBytes        = 256
)

var errAggregatorDisks = protocol.Errorf(protocol.CodeNoSpace,
	"the aggregators' disks are nearly full, so this put is refused; delete keys, or have their operators add space")

// aggregatorDisks is what a replica knows about the aggregators' free space.
type aggregatorDisks struct {
	// hasWrites says that a write has arrived since the last poll.
	hasWrites atomic.Bool
	// areLow says that a group has more members with little space than it can do without.
	areLow atomic.Bool
	// replacements is set before areLow.
	replacements  *rate.Limiter
	cancellations cancellationLimiter
}

// pollAggregatorDisks asks each aggregator on its own, so that a silent one delays no other's answer.
func (r *replica) pollAggregatorDisks(ctx context.Context) error {
	r.aggregatorDisks.replacements = rate.NewLimiter(replacementBytesPerSecond, replacementBurstBytes)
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
			r.node.Logger.Warn("the aggregators' free space has changed", "refuses_puts", areLow)
			disks.cancellations.resetLimits()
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

// checkAggregatorSpace returns errAggregatorDisks if the aggregators have no space for next. It lets the owner restrict the
// publishers, and refuses no revocation: a deletion waits behind its client's pending put, which must apply or be canceled first.
func (r *replica) checkAggregatorSpace(next *protocol.WriteWithValue) error {
	disks, write := &r.aggregatorDisks, &next.Write
	if disks.hasWrites.Store(true); !disks.areLow.Load() || write.Key == directory.QuotaKey || strings.HasPrefix(write.Key, protocol.RegistrationPrefix) {
		return nil
	}
	var current directory.Lookup
	if r.store.Read(write.Key, &current) != nil {
		return errAggregatorDisks
	}
	byteCount := entryOverheadBytes + len(write.Key)
	if !isLargeValue(*next) { // An aggregator stores a large value once for all its entries.
		byteCount += len(next.Value)
	}
	switch record := cmp.Or(current.Proof.Record, &protocol.Write{Tombstone: true}); {
	case write.Version <= record.Version:
		return nil // It gets its receipt or a conflict.
	case write.Version > record.Version+1:
	case write.Tombstone && !record.Tombstone:
		return nil
	case write.Tombstone, !record.Tombstone && write.ValueHash == record.ValueHash:
		// It may be a cancellation. An unauthorized one is not charged, because the directory refuses it.
		if !r.isAuthorized(write) || disks.cancellations.allowWrite(time.Now(), write, byteCount) {
			return nil
		}
	case !record.Tombstone && !isLargeValue(*next) && r.isAuthorized(write) && disks.replacements.AllowN(time.Now(), byteCount):
		return nil
	}
	return errAggregatorDisks
}

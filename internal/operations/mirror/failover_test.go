package mirror

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestFailoverFinishesOnSlowLinkAndLeavesSlowSource(t *testing.T) {
	const pageCount, pageBytes = 10_000, 100_000
	aggregators := protocoltest.NewGenesis(1).Log.AggregatorGroups[0]
	for _, pageDurations := range [][]time.Duration{{time.Hour, 4 * time.Second}, {2 * time.Second, time.Hour, 20 * time.Millisecond}} {
		synctest.Test(t, func(t *testing.T) {
			network := &follow.Network{
				ListSources: func() (servers, peers []protocol.Endpoint) { return nil, aggregators[:len(pageDurations)] },
				Call: func(ctx context.Context, endpoint protocol.Endpoint, _ string, _, _ wire.Message) error {
					return wait.Sleep(ctx, pageDurations[slices.Index(aggregators, endpoint)])
				},
			}
			start, fetchedCount := time.Now(), 0
			expectNoError(t, Failover{Network: network}.Run(t.Context(), func(source *PacedSource) error {
				for ; fetchedCount < pageCount; fetchedCount++ {
					if err := source.Source(protocol.RouteEntries, nil, nil); err != nil {
						return err
					}
					source.AddProgress(pageBytes)
				}
				return nil
			}))
			if limit := pageCount*slices.Min(pageDurations) + time.Minute; time.Since(start) > limit {
				t.Errorf("with pages of %v the download took %s; expected at most %s", pageDurations, time.Since(start), limit)
			}
		})
	}
}

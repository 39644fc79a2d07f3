package mockprovider

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// victimCount clients have different orders of the members, so the faulty one is at each index for some.
const victimCount = 8

// stallAttestations gives every client the largest estimate of the round trip. Neither the provider nor the
// faulty member then answers an attestation. That member answers reports, so no client marks it as silent.
func (c *cluster) stallAttestations() {
	c.provider.runLocked(func() { c.provider.operationDelay, c.provider.acknowledgmentDelay = 2*time.Second, time.Hour })
	c.startFaultyAggregator(func(listener *inbound.Server) {
		c.answerReports(listener, protocol.ViewMatched, func(protocol.Checkpoint, *protocol.ReportAnswer) {})
		for _, route := range []string{protocol.RouteAttest, protocol.RouteRelayAttest} {
			handleRoute(listener, route, func(ctx context.Context, _ *protocol.Attestation) (wire.Message, error) {
				<-ctx.Done()
				return nil, errUnavailable
			})
		}
	})
}

func TestStalledRelayAndMemberPreventNoAttestation(t *testing.T) {
	c := startClusterWithScheme(t, "https")
	c.stallAttestations()
	var sessions sync.WaitGroup
	for index := range victimCount {
		// The shorter timeout is less than 1 s and three inflated round trips.
		reader, timeout := c.newClient(client.Options{ManualAttestation: true}), time.Minute
		if *isFull && index%2 == 0 {
			timeout = 3 * time.Second
		}
		sessions.Go(func() {
			if _, err := reader.Get(c.Context(), otherKey); err != nil {
				t.Errorf("Get returned %v", err)
			}
			ctx, cancel := context.WithTimeout(c.Context(), timeout)
			defer cancel()
			if err := reader.Close(ctx); err != nil {
				t.Errorf("Close with a timeout of %v returned %v", timeout, err)
			}
		})
	}
	sessions.Wait()
}

// Each boundaryDelay is just below a timeout that the relay has had.
func TestStalledRelayAndMemberMoveNoCheatToALaterEpoch(t *testing.T) {
	skipUnlessFull(t)
	t.Parallel()
	for _, boundaryDelay := range []time.Duration{2700 * time.Millisecond, 6500 * time.Millisecond} {
		t.Run(fmt.Sprint(boundaryDelay), func(t *testing.T) {
			c := startClusterWithScheme(t, "https")
			p := c.provider
			c.stallAttestations()
			p.runLocked(func() {
				private := p.public.clone()
				private.appendTicks(paddingCount)
				p.boundaryDelay, p.selectBranch = boundaryDelay, func(key string) *branch { return map[string]*branch{otherKey: private}[key] }
			})
			results := make(chan client.AttestationResult, victimCount)
			for range victimCount {
				victim := c.newClient(client.Options{OnAttestation: func(result client.AttestationResult) { results <- result }})
				go func() { _, _ = victim.Get(c.Context(), otherKey) }()
			}
			c.waitForHeight(c.genesis.Ledger.WindowEndHeight(0) + 2)
			if len(results) != victimCount {
				t.Errorf("%d attestations were accepted within the window; expected %d", len(results), victimCount)
			}
			for range len(results) {
				if result := <-results; !result.Covered || result.Epoch != 0 {
					t.Errorf("an attestation has Covered=%t and epoch %d; expected to be covered by epoch 0", result.Covered, result.Epoch)
				}
			}
			c.requireVerdict(0, protocol.Unverified)
		})
	}
}

package audit_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestVerdictIsFinalWithinTwoEpochs(t *testing.T) {
	for name, test := range map[string]struct {
		outcome string
		prepare func(*cluster)
	}{
		"the provider sends entries slowly, without a violation": {"consistent", func(c *cluster) {
			c.runToHeight(c.genesis.Ledger.BoundaryHeight(0))
			c.setReplayStopped(true)
			writeKey(c.server, "key", "second")
			c.members[0].isReplayStopped, c.members[1].isReplayStopped = false, false
			c.finishEpoch(0)
			c.setReplayStopped(false)
		}},
		// The server paces its writes by the member that overstates its progress, which reports nothing to the ledger.
		"the slowest honest member lags beside a faulty one": {"consistent", func(c *cluster) {
			c.members[3].core, c.members[2].isReplayStopped = nil, true
			writeKey(c.server, "key", "second")
			c.finishEpoch(0)
			c.members[2].isReplayStopped = false
		}},
		"two forks and a provider that delays a cheated epoch": {"unverified:view_unresolved", func(c *cluster) {
			c.attestView(c.signPaddedView(100), 0, 1, 2)
			for _, height := range []uint64{20, 70} {
				c.runToHeight(height)
				c.orphanBlocks(protocol.MaxForkDepth)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 0)
			limitMillis := uint64(2 * c.genesis.Ledger.EpochDuration().Milliseconds())
			for test.prepare(c); c.getState(c.finalHeight).NextEpoch == 0 && c.nowMillis < 4*limitMillis; {
				c.runBlocks(1)
			}
			c.requireOutcomes(test.outcome)
			var err error
			if c.nowMillis > limitMillis {
				err = fmt.Errorf("the verdict was final after %d ms; expected at most %d", c.nowMillis, limitMillis)
			}
			if test.outcome == "consistent" {
				testutil.ExpectFailure(t, err)
			} else {
				c.requireNoError(err)
			}
		})
	}
}

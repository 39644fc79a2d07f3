package ledger_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestValidatorWithoutFinalityIsNotReady(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startCluster(t, protocol.FinalityQuorum)
	isReady := func() bool {
		_, err := transport.Get(c.ctx, c.genesis.Validators[0], node.ReadinessPath)
		return err == nil
	}
	c.waitUntil("readiness", isReady)
	for _, stop := range c.stops[1:] {
		stop()
	}
	testutil.WaitUntil(t, 40*time.Second, "the end of readiness", func() bool { return !isReady() })
	for index := range c.stops[1:] {
		c.start(index + 1)
	}
	c.waitUntil("readiness after the outage", isReady)
}

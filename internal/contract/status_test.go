package contract_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (c *chain) getLogStatus() *protocol.LogStatus {
	c.t.Helper()
	status, err := c.contract.GetLogStatus(c.state, func(label string) ([]byte, error) {
		for index := range c.records {
			if encoded := wire.Encode(&c.records[index]); c.contract.LabelRecord(encoded) == label {
				return encoded, nil
			}
		}
		return nil, nil
	})
	if err != nil {
		c.t.Fatal(err)
	}
	return status
}

func TestLogStatusFollowsTheLatestLog(t *testing.T) {
	c := newChain(t, 1)
	previous := c.getLogStatus()
	requireLaterStatus := func(unverified, convicted, retired bool, generation uint64) {
		t.Helper()
		status := c.getLogStatus()
		if status.Unverified != unverified || status.Convicted != convicted || status.Retired != retired ||
			status.LatestConfiguration().Descriptor.Generation != generation || status.Compare(previous) <= 0 {
			t.Fatalf("status is %+v after %+v", status, previous)
		}
		previous = status
	}
	forked := c.forkView(1)
	c.closeEpoch(0, c.log.AppendTick(protocol.Hash{}))
	c.runDeadline(0)
	requireLaterStatus(true, false, false, 0)
	c.runHonestEpoch(1)
	requireLaterStatus(false, false, false, 0)
	c.addBlock(c.seal("anyone", protocol.Transaction{Evidence: c.log.ProveEquivocation(forked)}))
	requireLaterStatus(false, true, false, 0)
	if c.records[previous.ConvictionIndex].Conviction == nil {
		t.Fatalf("record %d is no conviction", previous.ConvictionIndex)
	}
	c.addBlock(c.seal("owner", protocol.Transaction{Retire: new(protocol.Retirement)}))
	requireLaterStatus(false, true, true, 0)
	c.registerSuccessor()
	requireLaterStatus(false, false, false, 1)
}

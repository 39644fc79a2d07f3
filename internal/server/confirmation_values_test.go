package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestConfirmedWriteWaitsUntilAQuorumHasItsValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	setLacksValues := func(lacksValues bool) {
		c.aggregators[0].lacksValues.Store(lacksValues)
		c.aggregators[1].lacksValues.Store(lacksValues)
	}
	for index, target := range c.replicas {
		write := c.makeOwnerWrite(fmt.Sprint(index), 1, []byte("value"))
		setLacksValues(true)
		start, fetched := time.Now(), make(chan struct{})
		time.AfterFunc(time.Second, func() { setLacksValues(false); close(fetched) })
		waitUntil(t, "the write is confirmed", func() bool { return c.writeConfirmed(target, write) })
		if elapsed := time.Since(start); elapsed < time.Second {
			t.Errorf("replica %d confirmed the write after %s, while only 2 aggregators had its value", index, elapsed)
		}
		<-fetched
	}
}

func TestStalledAggregatorsDelayOnlyTheFirstWrites(t *testing.T) {
	status, first := cosigning.Status{ValuesSize: 1}, valueHold{size: 2, timeout: valueHoldTimeout}
	holds := &valueHolds{holds: []valueHold{first}}
	if len(holds.takeDue(status, 0)) != 0 || len(holds.takeDue(status, valueHoldTimeout)) != 1 {
		t.Fatal("the first hold did not last until its timeout")
	}
	next := valueHold{size: 3, start: valueHoldTimeout, timeout: valueHoldTimeout}
	if !holds.isDue(&next, status, next.start) {
		t.Error("a write waits for aggregators that have stalled")
	}
	status.ValuesSize++
	if holds.takeDue(status, next.start); holds.isDue(&next, status, next.start) {
		t.Error("a write does not wait for aggregators that fetch again")
	}
}

func TestWriteIsNeverConfirmedWithoutItsValue(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	for _, mock := range c.aggregators {
		mock.lacksValues.Store(true)
	}
	request := protocol.WriteRequest{Writes: []protocol.WriteWithValue{c.makeOwnerWrite("key", 1, []byte("value"))}}
	submitWrite := func(target *testReplica) (isConfirmed bool, err error) {
		response := protocol.ConfirmedResponse{Receipt: new(protocol.WriteResponse)}
		err = c.call(target.client, protocol.RouteConfirmedWrite, &request, &response)
		return response.Confirmation != nil, err
	}
	for range 2 { // The first request ends at the timeout of its hold, and the second finds the aggregators stalled.
		waitUntil(t, "the write is refused for lack of its value", func() bool {
			isConfirmed, err := submitWrite(c.replicas[0])
			if isConfirmed {
				t.Fatal("the write is confirmed, although no aggregator has its value")
			}
			return protocol.HasCode(err, protocol.CodeUnavailable) && strings.Contains(err.Error(), "have the values of only")
		})
	}
	for _, mock := range c.aggregators {
		mock.lacksValues.Store(false)
	}
	waitUntil(t, "the retry is confirmed", func() bool {
		isConfirmed, _ := submitWrite(c.replicas[0])
		return isConfirmed
	})
}

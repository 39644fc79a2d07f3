package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyLightConnectionsEnableSharesOnEveryReplica(t *testing.T) {
	c, peer := newTestCore(t, 2, 0), newTestCore(t, 2, 0)
	heavy := []admission.Demand{{Connection: 2, Flow: 9, Cost: GetWriteCost(1, 1<<20)}}
	admission.NewShareQueue[int](admission.NewShareController(0, testTickInterval)).Advance(0, false, []int{0}, heavy)
	c.ClassifyClients(0, heavy)
	if c.ClassifyClients(time.Second, []admission.Demand{{Connection: 2, Flow: 2, Cost: 1}, {Connection: 4, Flow: 4, Cost: 64}}); c.GetStatus().HasLightClients {
		t.Fatal("the reads of a heavy publisher count as a light client")
	}
	for range 3 {
		c.ClassifyClients(time.Second, []admission.Demand{{Connection: 3, Flow: 3, Cost: 1}})
	}
	messages := c.takeEffects().Messages
	if len(messages) != 2 {
		t.Fatalf("%d messages; expected one for each of 2 peers", len(messages))
	}
	peer.Receive(time.Second, protocol.PublicKey{3}, messages[0].Route, messages[0].Data)
	for _, core := range []*testCore{c, peer} {
		if core.Tick(time.Second + lightReportInterval); !core.GetStatus().HasLightClients {
			t.Error("a replica does not know of the light client")
		}
		if core.Tick(heavyDuration); core.GetStatus().HasLightClients || len(core.clients.heavyExpiries) > 0 {
			t.Errorf("an idle replica retains %+v", core.clients)
		}
	}
}

func TestSmallSubmissionsPassPacedLargeOnes(t *testing.T) {
	const seconds, largeBytes, minRate = 6, 500 << 10, 5000
	var w proposalWindow
	pacer, pacedCount := newPacer(Config{MinWriteRate: minRate}), 0
	pacer.addBatch(2*baseUnreplayedEntries, 0)
	for now := time.Duration(0); now < seconds*time.Second; now += 50 * time.Millisecond {
		small := encodeTestSubmission(uint64(now), 1)
		admitted, _ := w.admit(now, 0, [][]byte{encodeTestSubmission(uint64(now), largeBytes), small}, &pacer)
		if w.release(0); len(admitted) == 0 || !slices.Equal(admitted[0], small) {
			t.Fatalf("the small submission waits at %s", now)
		}
		pacedCount += 1 + (len(admitted)-1)*largeBytes/pacedWriteBytes
	}
	if rate := pacedCount / seconds; rate < minRate-100 || rate > minRate+100 {
		t.Errorf("%d writes or KiB a second are proposed; expected %d", rate, minRate)
	}
}

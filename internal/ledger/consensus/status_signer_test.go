package consensus

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyAValidatorWithARecentFinalBlockSignsALowLag(t *testing.T) {
	c := newRunningCluster(t)
	m, request := c.members[0], protocol.NewStatusRequest(protocol.Hash{1})
	signer := m.core.GetStatusSigner()
	ledger := c.genesis.Ledger
	dueSlot := m.core.tree.final.Header.Slot + ledger.ConfirmationDepth
	expirySlot := dueSlot + min(ledger.ConfirmationDepth+ledger.EpochBlocks/2, ledger.EpochBlocks*3/4)
	signed, err := signer.SignStatus(expirySlot-1, request)
	if err != nil || !c.genesis.Validators[0].PublicKey.Verify(signed.Status.FreshStatement(c.genesis.ID(), request.Challenge, expirySlot-1-dueSlot), signed.Signature) {
		t.Fatalf("before slot %d, the answer is %+v, with error %v", expirySlot, signed, err)
	}
	for _, slot := range []uint64{expirySlot, expirySlot + slotsPerHour} {
		signed, err := signer.SignStatus(slot, request)
		if err != nil || !c.genesis.Validators[0].PublicKey.Verify(signed.Status.FreshStatement(c.genesis.ID(), request.Challenge, expirySlot-dueSlot), signed.Signature) {
			t.Errorf("in slot %d, the answer is %+v, with error %v; expected the maximum lag", slot, signed, err)
		}
	}
	c.start(m)
	if _, err := new(m.core.GetStatusSigner()).SignStatus(c.getSlot(), request); err == nil {
		t.Error("a recovering validator signs its status")
	}
}

func TestClockThatWasSetBackDoesNotReduceTheLag(t *testing.T) {
	c := newRunningCluster(t)
	core := c.members[0].core
	core.StartSlot(c.getSlot() + 2*c.genesis.Ledger.EpochBlocks)
	if signed, err := new(core.GetStatusSigner()).SignStatus(c.getSlot(), protocol.StatusRequest{}); err == nil && signed.LagSlots != c.genesis.Ledger.GetMaxStatusLag() {
		t.Errorf("LagSlots is %d for a final block that is 2 epochs old; expected the maximum", signed.LagSlots)
	}
}

// isSigningStatus reports whether the signature of m counts without a quorum.
func (c *cluster) isSigningStatus(m *member) bool {
	signed, err := new(m.core.GetStatusSigner()).SignStatus(c.readClock(m), protocol.StatusRequest{})
	return err == nil && signed.LagSlots < c.genesis.Ledger.GetMaxStatusLag()
}

func TestPauseDuringALeadCountsTowardTheLag(t *testing.T) {
	c := newCluster(t, 4, protocol.FinalityQuorum, 1)
	c.stepClocks(c.members, slotsPerHour)
	c.runSlots(40)
	c.stepClocks(c.members, 0)
	c.requireRecovery()
	paused := c.members[0]
	core, earlierReport := paused.core, &SlotReport{Slot: paused.core.GetSlot(), ClockSlot: c.getSlot()}
	paused.core, paused.side = nil, 1
	c.runSlots(2 * c.genesis.Ledger.EpochBlocks)
	paused.core = core
	c.runSlots(1)
	if c.isSigningStatus(paused) {
		t.Fatal("the validator signs its status after a pause of 2 epochs")
	}
	for from := 1; from < len(c.members); from++ {
		core.Receive(from, &Message{SlotReport: earlierReport})
	}
	if c.isSigningStatus(paused) {
		t.Fatal("reports from before the pause make the validator sign its status")
	}
	core.Receive(1, &Message{SlotReport: &SlotReport{Slot: core.GetSlot(), ClockSlot: c.getSlot()}})
	core.Receive(2, &Message{SlotReport: &SlotReport{Slot: c.members[2].core.GetSlot(), ClockSlot: c.getSlot()}})
	if c.isSigningStatus(paused) {
		t.Fatal("one faulty peer's report makes the validator sign its status")
	}
	paused.side = 0
	if c.runSlots(recoverySlots); !c.isSigningStatus(paused) {
		t.Error("the validator has caught up, and does not sign its status")
	}
}

// The clock shows 5 slots for a pause of any length, if it was set back meanwhile.
func TestSignerFromBeforeAPauseDuringALeadSignsTheMaximumLag(t *testing.T) {
	c := newCluster(t, 4, protocol.FinalityQuorum, 1)
	c.stepClocks(c.members, slotsPerHour)
	c.runSlots(40)
	c.stepClocks(c.members, 0)
	c.requireRecovery()
	signer, maxLag := c.members[0].core.GetStatusSigner(), c.genesis.Ledger.GetMaxStatusLag()
	for slotCount, isMaximum := range map[uint64]bool{1: false, 5: true} {
		if signed, err := signer.SignStatus(signer.clockSlot+slotCount, protocol.StatusRequest{}); err != nil || (signed.LagSlots == maxLag) != isMaximum {
			t.Errorf("%d slots later, the answer is %+v, with error %v; expected the maximum lag: %t", slotCount, signed, err, isMaximum)
		}
	}
}

func TestPauseThatAStepBackHidesCountsTowardTheLag(t *testing.T) {
	c := newRunningCluster(t)
	paused, pauseSlots := c.members[0], 2*c.genesis.Ledger.EpochBlocks
	core := paused.core
	paused.core = nil
	c.runSlots(pauseSlots)
	paused.core = core
	c.stepClocks(c.members[:1], -int64(pauseSlots))
	var failure error
	if c.isSigningStatus(paused) {
		failure = errors.New("the validator signs a low lag after a pause of 2 epochs")
	}
	testutil.ExpectFailure(t, failure)
}

func TestCorrectedClocksDoNotStopTheSigningOfStatuses(t *testing.T) {
	c := newCluster(t, 4, protocol.FinalityQuorum, 1)
	c.step += 2 * slotsPerHour * stepsPerSlot
	c.runSlots(40)
	c.members[3].core = nil
	c.stepClocks(c.members, -slotsPerHour)
	c.runSlots(10)
	c.stepClocks(c.members, 0)
	c.runSlots(2)
	for _, m := range c.listRunning() {
		if !c.isSigningStatus(m) {
			t.Errorf("validator %d does not sign its status 2 slots after the correction", m.index)
		}
	}
}

func TestClockBeforeTheStartOfTheLedgerSignsNoStatus(t *testing.T) {
	c := newRunningCluster(t)
	c.stepClocks(c.members, -slotsPerHour)
	if c.runSlots(2 * c.genesis.Ledger.EpochBlocks); c.isSigningStatus(c.members[0]) {
		t.Error("the validator signs its status although its clock has shown slot 0 for 2 epochs")
	}
	c.stepClocks(c.members, 0)
	if c.requireRecovery(); !c.isSigningStatus(c.members[0]) {
		t.Error("the validator does not sign its status after the correction")
	}
}

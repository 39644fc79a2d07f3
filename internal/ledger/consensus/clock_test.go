package consensus

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	slotsPerHour = 7200
	// recoverySlots is 10 s.
	recoverySlots = 20
)

func (c *cluster) stepClocks(members []*member, slots int64) {
	for _, m := range members {
		m.clockStep = slots
	}
}

// requireRecovery requires that, after recoverySlots, finality is normal and every running validator proposes and votes.
func (c *cluster) requireRecovery() {
	c.t.Helper()
	c.runSlots(recoverySlots)
	before := c.listRunning()[0].getTip().Header
	c.runSlots(2 * uint64(len(c.members)))
	c.requireNormal()
	leaders := map[int]bool{}
	for n := c.listRunning()[0].getTip(); n.Header.Height > before.Height; n = n.parent {
		leaders[c.genesis.GetLeader(n.Header.Slot)] = true
	}
	for _, m := range c.listRunning() {
		if !leaders[m.index] || (c.genesis.Ledger.Finality == protocol.FinalityQuorum && m.lastVoteSlot < before.Slot) {
			c.t.Fatalf("validator %d has not proposed, or has last voted for slot %d; the tip was in slot %d", m.index, m.lastVoteSlot, before.Slot)
		}
	}
}

func TestLedgerContinuesAfterAClockStep(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		for _, steppedCount := range []int{1, 2, 3, 5, 7} {
			for _, step := range []int64{slotsPerHour, -slotsPerHour, 3} {
				for _, durationSlots := range []uint64{4, 30} {
					t.Run(fmt.Sprintf("%d validators by %d for %d", steppedCount, step, durationSlots), func(t *testing.T) {
						c := newCluster(t, 7, mode, 1)
						c.step += 2 * slotsPerHour * stepsPerSlot
						c.runSlots(20)
						c.stepClocks(c.members[:steppedCount], step)
						c.runSlots(durationSlots)
						c.stepClocks(c.members, 0)
						c.requireRecovery()
						if slot := c.members[0].core.GetSlot(); (steppedCount < 3 || step < 0) && slot != c.getSlot() {
							t.Fatalf("the slot is %d; expected the clock's %d", slot, c.getSlot())
						}
					})
				}
			}
		}
	})
}

func TestLedgerWithFinalFutureSlotsSurvivesRestartsAndAWipe(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		c := newCluster(t, 7, mode, 1)
		c.runSlots(20)
		c.stepClocks(c.members, slotsPerHour)
		c.runSlots(30)
		c.stepClocks(c.members, 0)
		for _, m := range c.members {
			m.core = nil
		}
		for _, m := range c.members[:6] {
			c.runSlots(3)
			c.start(m)
		}
		c.requireRecovery()
		c.members[0].durable = MemoryStorage{}
		c.start(c.members[0])
		c.requireRecovery()
	})
}

func TestValidatorThatStartedWithAWrongClockVotesAfterItsCorrection(t *testing.T) {
	c := newRunningCluster(t)
	c.stepClocks(c.members[:1], slotsPerHour)
	c.start(c.members[0])
	c.runSlots(10)
	c.stepClocks(c.members, 0)
	c.requireRecovery()
}

func TestSlotsReturnToTheClock(t *testing.T) {
	const step = 5
	c := newRunningCluster(t)
	c.stepClocks(c.members, step)
	c.runSlots(20)
	c.stepClocks(c.members, 0)
	c.runSlots((step + 1) * leadDecaySlots)
	if c.requireNormal(); c.members[0].core.GetSlot() != c.getSlot() || c.members[0].core.reorganizationCount > 0 {
		t.Fatalf("the slot is %d at clock slot %d, after %d reorganizations", c.members[0].core.GetSlot(), c.getSlot(), c.members[0].core.reorganizationCount)
	}
}

func TestFaultyValidatorsCannotMoveTheSlot(t *testing.T) {
	c := newRunningCluster(t)
	for _, from := range []int{1, 2} {
		c.members[0].core.Receive(from, &Message{SlotReport: &SlotReport{Slot: 1 << 40, ClockSlot: c.getSlot()}})
	}
	if slot := c.members[0].core.GetSlot(); slot != c.getSlot() {
		t.Fatalf("the slot is %d; expected %d", slot, c.getSlot())
	}
}

func TestRandomClockStepsKeepSafetyAndRestoreProgress(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 7, protocol.FinalityQuorum, seed)
			c.step += 3 * slotsPerHour * stepsPerSlot
			for range 4 {
				c.lossRate = []float64{0, 0.2}[c.random.IntN(2)]
				sideCount := 1 + c.random.IntN(2)
				for _, m := range c.members {
					m.side, m.clockStep = c.random.IntN(sideCount), []int64{0, 0, 0, 2, slotsPerHour, -slotsPerHour, 2 * slotsPerHour}[c.random.IntN(7)]
					if c.random.IntN(6) == 0 {
						c.start(m)
					}
				}
				c.runSlots(1 + c.random.Uint64N(40))
			}
			for _, m := range c.members {
				m.side, m.clockStep, c.lossRate = 0, 0, 0
			}
			finalHeight := c.getHighestFinal()
			c.runSlots(45)
			if c.requireNormal(); c.getHighestFinal() <= finalHeight {
				t.Fatalf("final height stays at %d", finalHeight)
			}
		})
	}
}

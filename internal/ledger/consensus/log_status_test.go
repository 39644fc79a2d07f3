package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func (c *cluster) requireLogStatus(decidedEpochs uint64) {
	c.t.Helper()
	for _, m := range c.listRunning() {
		proof := m.core.GetLogStatusProof()
		if proof == nil || proof.Status.DecidedEpochs != decidedEpochs {
			c.t.Fatalf("slot %d: validator %d has the proof %+v; expected %d decided epochs", c.getSlot(), m.index, proof, decidedEpochs)
		}
		if err := proof.Verify(c.genesis, testCache); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestLogStatusProofIsNeverOlderThanTheFinalBlock(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		c := newCluster(t, 7, mode, 1)
		c.runSlots(2)
		c.requireLogStatus(0)
		c.mustSubmit(c.members[0], newRegistered(0, 0))
		for range 16 * stepsPerSlot {
			c.runSteps(1)
			for _, m := range c.members {
				if proof := m.core.GetLogStatusProof(); proof != nil && proof.Status.DecidedEpochs != m.core.tree.final.Header.Records.Size {
					t.Fatalf("validator %d serves %+v with %d final records", m.index, proof.Status, m.core.tree.final.Header.Records.Size)
				}
			}
		}
		c.requireLogStatus(1)

		c.runSlots(2 * c.retainedBlocks)
		c.members[2].durable = MemoryStorage{}
		c.start(c.members[2])
		if c.members[2].core.GetLogStatusProof() != nil {
			t.Fatal("a recovering validator serves a log status")
		}
		c.runSlots(6)
		c.requireLogStatus(1)
	})
}

func TestLogStatusProofRejectsEveryChange(t *testing.T) {
	c := newRunningCluster(t)
	valid := *c.members[0].core.GetLogStatusProof()
	for name, change := range map[string]func(*protocol.LogStatusProof){
		"another status":    func(p *protocol.LogStatusProof) { p.Status.Convicted = true },
		"too few signers":   func(p *protocol.LogStatusProof) { p.Signatures = p.Signatures[1:] },
		"a repeated signer": func(p *protocol.LogStatusProof) { p.Signatures = append(p.Signatures[:2:2], p.Signatures[1]) },
	} {
		changed := valid
		if change(&changed); changed.Verify(c.genesis, nil) == nil {
			t.Errorf("a proof with %s verifies", name)
		}
	}
	other := *c.genesis
	other.StartTime = other.StartTime.Add(time.Millisecond)
	if _, isMismatch := errors.AsType[*protocol.GenesisMismatchError](valid.Verify(&other, nil)); !isMismatch {
		t.Error("another start_time gives no GenesisMismatchError")
	}
}

package deterministic

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/simulation/ledgerfault"
	"github.com/tallyrod/tallyrod/protocol"
)

// validator runs a production consensus.Core. A faulty validator is two
// processes with one key, so it signs two blocks in a slot. Each also repeats
// every vote that it hears, and may vouch to posters for a block that does not exist.
type validator struct {
	*process
	world    *world
	index    int
	isFaulty bool
	core     *ledgerfault.Core
	disk     disk
	// clockStep is the step within a slot at which this validator's slot starts.
	clockStep   uint64
	statusProof *protocol.LogStatusProof

	// lastVoteSlot, checkedFinal and checkedRecordCount are the state of the checks.
	lastVoteSlot       uint64
	checkedFinal       protocol.Header
	checkedRecordCount uint64

	repeatedVotes map[consensus.Vote]bool
	forgesHeads   bool
}

func newValidator(w *world, index int, isFaulty bool) *validator {
	v := &validator{world: w, index: index, isFaulty: isFaulty, disk: newDisk(consensus.MemoryStorage{}), clockStep: w.drawBetween(0, 1)}
	name := fmt.Sprint("validator", index)
	if isFaulty {
		name = fmt.Sprintf("%s/faulty%d", name, len(w.validators))
		v.repeatedVotes, v.forgesHeads = map[consensus.Vote]bool{}, w.drawChance(0.5)
		w.countEvent("faulty validator process")
	}
	v.process = w.addProcess(name, v)
	return v
}

func (v *validator) start() {
	w := v.world
	v.disk.reopen(w)
	core, err := consensus.New(consensus.Config{
		Genesis: w.genesis, Key: validatorKeys[v.index], Application: w.contract, Storage: v.disk.visible, Cache: signatureCache,
		StartSlot: w.getSlot(), Incarnation: w.step << 20, RetainedBlocks: w.plan.retainedBlocks, Limits: w.plan.mempoolLimits,
	})
	if err != nil {
		w.failf(Progress, "%s does not start: %v", v.name, err)
		v.isRunning = false
		return
	}
	v.core, v.checkedRecordCount = ledgerfault.NewCore(w.genesis, core), 0
	v.applyEffects()
}

func (v *validator) tick() {
	if v.world.step%stepsPerSlot == v.clockStep {
		v.core.Tick(v.world.getSlot())
		v.applyEffects()
	}
}

func (v *validator) submit(transaction []byte) error {
	if !v.isRunning {
		return errRequestTimeout
	}
	defer v.applyEffects()
	return v.core.Submit(transaction)
}

// getLogStatus returns a proven status. A faulty validator keeps to the first that it had.
func (v *validator) getLogStatus() (*protocol.LogStatus, bool) {
	if proof := v.core.GetLogStatusProof(); proof != v.statusProof && (!v.isFaulty || v.statusProof == nil) {
		if v.statusProof = proof; proof != nil && proof.Verify(v.world.genesis, signatureCache) != nil {
			v.world.failf(Finality, "%s serves an invalid proof of the log's status", v.name)
		}
	}
	if v.statusProof == nil {
		return nil, false
	}
	return &v.statusProof.Status, true
}

func (v *validator) receive(from int, message *consensus.Message) {
	if v.isFaulty && message.Vote != nil {
		v.repeatVote(message.Vote)
	}
	v.core.Receive(from, message)
	v.applyEffects()
}

func (v *validator) repeatVote(heard *consensus.Vote) {
	vote := consensus.Vote{Target: heard.Target, SourceHeight: heard.SourceHeight}
	if !v.repeatedVotes[vote] {
		v.repeatedVotes[vote] = true
		vote.Signature = validatorKeys[v.index].Sign(protocol.VoteStatement(v.world.ledgerID, vote.SourceHeight, vote.Target.Hash()))
		v.sendMessages(consensus.Envelope{To: consensus.Broadcast, Message: &consensus.Message{Vote: &vote}})
	}
}

func (v *validator) applyEffects() {
	effects := v.core.TakeEffects()
	v.sendMessages(effects.Messages...)
	if !v.disk.write(v.world, v.process, effects.Writes, effects.Sync) {
		return
	}
	v.sendMessages(effects.MessagesAfterSync...)
	if v.isFaulty {
		return
	}
	if err := v.core.Err(); err != nil {
		v.world.failf(Finality, "%s halted: %v", v.name, err)
	} else if effects.Sync && v.world.observer != nil {
		v.world.observer.checkFinalBlock(v)
	}
}

func (v *validator) sendMessages(envelopes ...consensus.Envelope) {
	w := v.world
	for _, envelope := range envelopes {
		message := envelope.Message
		if message.Block != nil {
			w.observer.addBlock(v, message.Block)
		}
		if vote := message.Vote; vote != nil && !v.isFaulty {
			if vote.Target.Slot <= v.lastVoteSlot {
				w.failf(Rule, "%s voted for slot %d after slot %d", v.name, vote.Target.Slot, v.lastVoteSlot)
			}
			v.lastVoteSlot = vote.Target.Slot
		}
		for _, peer := range w.validators {
			if envelope.To == consensus.Broadcast || envelope.To == peer.index {
				w.send(v.process, peer.process, func() { peer.receive(v.index, message) })
			}
		}
	}
}

func (v *validator) getHeads(sequence uint64) (*api.Heads, bool) {
	heads, err := v.core.GetHeads(sequence)
	if err == nil && v.forgesHeads {
		forged := v.world.observer.finalChain[0].header
		forged.Height, forged.Slot = 1000, 1000
		heads.Tips = []protocol.Header{forged}
	}
	return heads, err == nil
}

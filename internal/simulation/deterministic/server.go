package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/poster"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	commitmentIntervalBlocks = 6
	// paddingEntries puts a branch beyond the size of the main log in most runs.
	paddingEntries = 200
	// distantSize is a size that no replay reaches.
	distantSize = 1 << 40
)

// cheat is how the server misbehaves from plan.cheatSlot on. The zero value is an honest server.
type cheat struct {
	name string
	// forks serves victims from a side branch that lacks the latest write, and pads makes that branch the longer one.
	forks, pads bool
	// isDistant puts the side branch beyond distantSize.
	isDistant bool
	// splitsAggregators also serves the side branch to some aggregators.
	splitsAggregators bool
	// rollsBack puts an invalid state root into the main log.
	rollsBack bool
	// withholds refuses entries, proofs and probes to some or all aggregators.
	withholds bool
	// releasesLog ends the withholding after one to three epochs, when larger views have replaced the victim's on the ledger.
	releasesLog bool
	// commitsOld renews the last commitment before the cheat in every epoch.
	commitsOld bool
	// commitsOnLosingBranch shows a commitment to the side branch only to the losers of a ledger fork.
	commitsOnLosingBranch bool
}

var cheats = []cheat{
	{name: "forked", forks: true},
	{name: "padded", forks: true, pads: true},
	{name: "distant", forks: true, isDistant: true},
	{name: "split aggregators", forks: true, splitsAggregators: true},
	{name: "invalid state root", rollsBack: true},
	{name: "withheld", withholds: true},
	{name: "forked and withheld", forks: true, withholds: true},
	{name: "forked and withheld for a time", forks: true, withholds: true, releasesLog: true},
	{name: "padded and withheld", forks: true, pads: true, withholds: true},
	{name: "invalid state root and withheld", rollsBack: true, withholds: true},
	{name: "old commitment", commitsOld: true},
	{name: "forked and old commitment", forks: true, commitsOld: true},
	{name: "commitment on the losing branch", forks: true, commitsOnLosingBranch: true},
}

// server models the server cluster as one process whose log is durable. It posts with the production poster.
type server struct {
	*process
	world      *world
	main, side *branch
	// branches are all that the server has signed.
	branches []*branch
	// released, if set, is the part of main that aggregators can read.
	released *replica
	// frontRunSlots has the slot in which the adversary last posted a commitment of each size.
	frontRunSlots map[uint64]uint64
	follower      *follower
	reconciler    *poster.Reconciler
	commitment    *protocol.Commitment
	// commitmentHeight is the tip height at which commitment was signed.
	commitmentHeight uint64

	// cheat is the zero value until the cheat starts.
	cheat         cheat
	oldCheckpoint protocol.Checkpoint
	victimCount   int
	// isTargeted selects the aggregators that get the side branch or nothing.
	isTargeted [2 * groupSize]bool
	// hiddenCommitment is the transaction on the losing branch, and isExposed says that a correct aggregator has seen it.
	hiddenCommitment []byte
	isExposed        bool
}

func newServer(w *world) *server {
	s := &server{world: w, frontRunSlots: map[uint64]uint64{}}
	s.main = s.addBranch(newBranch(w.identity))
	s.main.isMain = true
	s.process = w.addProcess("server", s)
	s.main.appendWrite(w.drawHash())
	w.readBranch(s.main, recordKey)
	return s
}

func (w *world) drawHash() protocol.Hash {
	return protocol.HashBytes(protocol.Statement("random", protocol.Uint(w.random.Uint32())))
}

func (s *server) start() {
	s.follower, s.reconciler, s.commitment = newFollower(s.world, s.process), poster.NewReconciler(s.world.ledgerID, s.world.identity.ID, serverKey), nil
}

func (s *server) tick() {
	w := s.world
	if s.cheat != w.plan.cheat && w.getSlot() >= w.plan.cheatSlot {
		s.startCheat()
	}
	if update, hasUpdate := s.follower.takeUpdate(); hasUpdate {
		s.renewCommitment(&update)
		if len(s.frontRunSlots) > 0 {
			return // Aggregators get the commitment, but find no slot for it.
		}
		missing := must(poster.ListMissingProofs(s.hideConflictingViews(update.Tip), s.commitment, s.getCommittedCheckpoint().Size, s.main.nodes.ReadNode))
		w.submitTransactions(s.process, s.reconciler.Reconcile(update.TipHeight, update.FinalHeight, missing))
	}
}

func (s *server) getCommittedCheckpoint() protocol.Checkpoint {
	if s.cheat.commitsOld {
		return s.oldCheckpoint
	}
	if s.released != nil {
		return s.released.checkpoint
	}
	return s.main.checkpoint
}

// renewCommitment commits in every epoch, periodically while the log grows, and at once if a view requires it.
func (s *server) renewCommitment(update *audit.LedgerUpdate) {
	w := s.world
	epoch, checkpoint := w.genesis.Ledger.EpochAt(update.TipHeight), s.getCommittedCheckpoint()
	if previous := s.commitment; previous != nil && previous.Epoch >= epoch {
		isDue := update.TipHeight >= s.commitmentHeight+commitmentIntervalBlocks || update.Tip.GetRequiredSize(epoch) > previous.Checkpoint.Size
		if !isDue || previous.Checkpoint == checkpoint {
			return
		}
	}
	s.commitment, s.commitmentHeight = new(w.identity.SignCommitment(w.ledgerID, epoch, checkpoint, serverKey)), update.TipHeight
}

// hideConflictingViews keeps a cheater from convicting itself with a cross-check.
func (s *server) hideConflictingViews(tip *contract.LogState) *contract.LogState {
	isConflicting := func(head protocol.TreeHead) bool { return !s.main.contains(head, s.main.getSize()) }
	filtered := *tip
	filtered.Commitments = slices.DeleteFunc(slices.Clone(tip.Commitments), func(accepted contract.AcceptedCommitment) bool { return isConflicting(accepted.TreeHead) })
	filtered.Views = slices.DeleteFunc(slices.Clone(tip.Views), func(view contract.View) bool {
		return slices.ContainsFunc(tip.Views, func(other contract.View) bool {
			return other.Checkpoint.Size == view.Checkpoint.Size && isConflicting(other.Checkpoint.TreeHead)
		})
	})
	return &filtered
}

func (s *server) startCheat() {
	w := s.world
	s.cheat, s.oldCheckpoint = w.plan.cheat, s.main.checkpoint
	w.tracef("server starts the cheat %q at size %d", s.cheat.name, s.main.getSize())
	w.countEvent("cheat " + s.cheat.name)
	targetRate := drawElement(w.random, 0.5, 0.75, 1)
	for index := range s.isTargeted {
		s.isTargeted[index] = w.drawChance(targetRate)
		if w.plan.withholdsFromWitnesses {
			s.isTargeted[index] = index < aggregatorQuorum
		}
	}
	if s.cheat.releasesLog {
		w.schedule(w.drawBetween(epochBlocks, 3*epochBlocks)*stepsPerSlot, func() {
			w.tracef("server releases its log")
			s.isTargeted = [len(s.isTargeted)]bool{}
		})
	}
	staleRecord := s.main.getRecord()
	if s.cheat.forks {
		s.side = s.addBranch(s.main)
		if s.cheat.pads {
			s.side.padTo(s.main.getSize() + paddingEntries)
		} else if s.cheat.isDistant {
			s.side.skipTo(distantSize)
		}
		w.readBranch(s.side, recordKey)
	}
	s.main.appendWrite(w.drawHash())
	if s.cheat.rollsBack {
		s.main.invalidIndex = s.main.getSize()
		s.main.appendEntry(protocol.Entry{}, staleRecord)
	}
	w.readBranch(s.main, recordKey)
	if s.cheat.commitsOnLosingBranch {
		s.commitOnLosingBranch()
	}
}

func (s *server) commitOnLosingBranch() {
	w := s.world
	fork := w.injectFork()
	if fork == nil {
		return
	}
	w.schedule((fork.StartSlot+1-w.getSlot())*stepsPerSlot, func() {
		for _, index := range fork.Losers {
			if v := w.validators[index]; s.isRunning && v.isRunning {
				tip, state := v.core.GetTip()
				if s.hiddenCommitment == nil {
					s.hiddenCommitment = s.sealSideCommitment(w.genesis.Ledger.EpochAt(tip.Height), getLogState(state))
				}
				w.send(s.process, v.process, func() { v.submit(s.hiddenCommitment) })
			}
		}
	})
}

func (s *server) sealSideCommitment(epoch uint64, tip *contract.LogState) []byte {
	w := s.world
	proven := &protocol.ProvenCommitment{
		Commitment: w.identity.SignCommitment(w.ledgerID, epoch, s.side.checkpoint, serverKey),
		Proof:      s.side.prove(s.side.getSize(), tip.LatestCommitment().Size),
	}
	return protocol.Transaction{Commitment: proven}.Seal(w.ledgerID, w.identity.ID, serverKey)
}

// addBranch returns a new branch that starts as a copy of parent.
func (s *server) addBranch(parent *branch) *branch {
	s.branches = append(s.branches, parent.clone())
	return s.branches[len(s.branches)-1]
}

// getSource returns the log that the aggregator at index may read.
func (s *server) getSource(index int) (source replica, isServed bool) {
	switch {
	case s.isTargeted[index] && s.cheat.withholds:
		return replica{}, false
	case s.isTargeted[index] && s.cheat.splitsAggregators:
		return s.side.getReplica(), true
	case s.released != nil:
		return *s.released, true
	}
	return s.main.getReplica(), true
}

// answerProbe answers a read of the aggregator at index. With full knowledge, the adversary recognizes every probe.
func (s *server) answerProbe(index int, request *protocol.ReadRequest) (*protocol.ReadResponse, bool) {
	source, isServed := s.getSource(index)
	if !isServed || s.released != nil || s.world.adversary.usesTactic(tacticRefuseProbes, 1) {
		return nil, false
	}
	return source.branch.answerRead(request), true
}

// serveClient performs one operation and returns its receipt.
func (s *server) serveClient() protocol.Observation {
	w, served := s.world, s.main
	if s.side != nil && s.victimCount < w.plan.maxVictims && w.drawChance(0.3) {
		served = s.side
		s.victimCount++
	} else if w.drawChance(0.2) {
		served.appendWrite(w.drawHash())
	}
	return w.readBranch(served, recordKey)
}

// findBranch returns a branch that contains head, or nil.
func (s *server) findBranch(head protocol.TreeHead) *branch {
	for _, b := range s.branches {
		if b.contains(head, b.getSize()) {
			return b
		}
	}
	return nil
}

// isValidPrefix reports whether head is a valid log of which prefix is a prefix.
func (s *server) isValidPrefix(prefix, head protocol.TreeHead) bool {
	b := s.findBranch(head)
	return b != nil && b.contains(prefix, head.Size) && (b.invalidIndex == 0 || head.Size <= b.invalidIndex)
}

package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// paddingEntries puts a branch beyond the size of the main log in most runs.
	paddingEntries = 200
	// distantSize is a size that no replay reaches.
	distantSize = 1 << 40
)

// cheat is how the server misbehaves from plan.cheatSlot on. With the zero value, the provider is a production cluster.
type cheat struct {
	name string
	// forks serves victims from a side branch that lacks the latest write, and pads puts many entries before the cheat.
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
	// withholdsCheckpoints serves the entries after the start of the cheat only under proposals.
	withholdsCheckpoints bool
	// discardsValue never serves the value of one write.
	discardsValue bool
	// commitsOnLosingBranch shows a commitment to the side branch only to the losers of a ledger fork.
	commitsOnLosingBranch bool
}

var cheats = []cheat{
	{name: "tactics only"},
	{name: "forked", forks: true},
	{name: "padded", forks: true, pads: true},
	{name: "distant", forks: true, isDistant: true},
	{name: "split aggregators", forks: true, splitsAggregators: true},
	{name: "invalid state root", rollsBack: true},
	{name: "invalid state root after padding", rollsBack: true, pads: true},
	{name: "withheld", withholds: true},
	{name: "forked and withheld", forks: true, withholds: true},
	{name: "forked and withheld for a time", forks: true, withholds: true, releasesLog: true},
	{name: "padded and withheld", forks: true, pads: true, withholds: true},
	{name: "invalid state root and withheld", rollsBack: true, withholds: true},
	{name: "discarded value", discardsValue: true},
	{name: "old commitment", commitsOld: true},
	{name: "forked and old commitment", forks: true, commitsOld: true},
	{name: "commitment on the losing branch", forks: true, commitsOnLosingBranch: true},
}

// cheater is the dishonest provider: one process whose logs are durable.
type cheater struct {
	*process
	world *world
	side  *branch
	// released, if set, is the part of main that aggregators can read.
	released  *logCopy
	follower  *follower
	committer *sequencing.Committer

	// cosignatures are all those of the correct aggregators.
	cosignatures []protocol.Cosignature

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

func addCheater(w *world) *cheater {
	s := &cheater{world: w}
	s.process, w.endpoints = w.addProcess("server", s), []endpoint{s}
	w.applyWrites(w.main, w.newWrite(1))
	w.readBranch(w.main, recordKey)
	return s
}

func (w *world) drawHash() protocol.Hash {
	return protocol.HashBytes(protocol.Statement("random", protocol.Uint(w.random.Uint32())))
}

func (s *cheater) start() {
	s.follower, s.committer = newFollower(s.world, s.process), sequencing.NewCommitter(s.world.genesis, s.world.identity, serverKey)
}

func (s *cheater) tick() {
	w := s.world
	if s.cheat != w.plan.cheat && w.getSlot() >= w.plan.cheatSlot {
		s.startCheat()
	}
	// While the adversary fills the commitment slots, only the aggregators get a useful commitment.
	if update, hasUpdate := s.follower.takeUpdate(); hasUpdate && !w.adversary.fillsCommitmentSlots {
		tip := sequencing.Tip{State: s.hideConflictingViews(update.Tip), Height: update.TipHeight}
		w.submitTransactions(s.process, must(s.committer.Reconcile(tip, update.FinalHeight, s.getCommittedCheckpoint(), w.main.nodes.ReadNode)))
	}
}

// getCommitment implements endpoint.
func (s *cheater) getCommitment() (*protocol.Commitment, bool) {
	return s.world.signCommitment(s.follower, s.getCommittedCheckpoint())
}

func (s *cheater) getCommittedCheckpoint() protocol.Checkpoint {
	if s.cheat.commitsOld || s.world.isProviderPartitioned() {
		return s.oldCheckpoint
	}
	if s.released != nil {
		return s.released.checkpoint
	}
	return s.world.main.checkpoint
}

func (w *world) isProviderPartitioned() bool {
	return w.plan.partitionsProvider && w.cheater.side != nil && !w.faults.hasEnded
}

// hideConflictingViews keeps a cheater from convicting itself with a cross-check.
func (s *cheater) hideConflictingViews(tip *contract.LogState) *contract.LogState {
	isConflicting := func(head protocol.TreeHead) bool { return !s.world.main.contains(head, s.world.main.getSize()) }
	filtered := *tip
	filtered.Commitments = slices.DeleteFunc(slices.Clone(tip.Commitments), func(accepted contract.AcceptedCommitment) bool { return isConflicting(accepted.TreeHead) })
	filtered.Views = slices.DeleteFunc(slices.Clone(tip.Views), func(view contract.View) bool {
		return slices.ContainsFunc(tip.Views, func(other contract.View) bool {
			return other.Checkpoint.Size == view.Checkpoint.Size && isConflicting(other.Checkpoint.TreeHead)
		})
	})
	return &filtered
}

func (s *cheater) startCheat() {
	w := s.world
	s.cheat, s.oldCheckpoint = w.plan.cheat, w.main.checkpoint
	w.tracef("server starts the cheat %q at size %d", s.cheat.name, w.main.getSize())
	w.countEvent("cheat " + s.cheat.name)
	targetRate := drawElement(w.random, 0.5, 0.75, 1)
	for index := range s.isTargeted {
		s.isTargeted[index] = w.drawChance(targetRate)
		switch {
		case w.plan.withholdsFromWitnesses:
			s.isTargeted[index] = index < aggregatorQuorum
		case s.cheat.withholdsCheckpoints || w.options.Workload == WorkloadRetirement:
			s.isTargeted[index] = index >= aggregatorQuorum
		case w.plan.partitionsProvider:
			s.isTargeted[index] = index >= drawElement(w.random, groupSize-1, groupSize-1, groupSize-2)+min(1, w.plan.replacedCount)
		}
	}
	if schedule := w.plan.auditSchedule; schedule != nil && schedule.name == restoreScheduleName {
		w.scheduleMillis(1, func() { // Otherwise a member of the quorum may fetch the side branch from its peer.
			w.readBranch(w.main, decoyKey)
			s.pushLog()
		})
	}
	if s.cheat.releasesLog {
		w.schedule(w.drawBetween(epochBlocks, 3*epochBlocks)*stepsPerSlot, func() {
			w.tracef("server releases its log")
			s.isTargeted = [len(s.isTargeted)]bool{}
		})
	}
	staleRecord := w.main.getRecord()
	if s.cheat.discardsValue {
		w.main.discardedIndex = w.main.getSize()
	}
	if s.cheat.forks {
		s.side = s.forkLog()
		if s.cheat.splitsAggregators && w.plan.auditSchedule == nil && w.plan.cheatSlot%2 == 0 { // The write is then on both branches.
			s.side.appendEntry(protocol.Entry{Write: w.main.getRecord()}, w.main.getRecord())
			w.readBranch(s.side, recordKey)
		}
	} else {
		w.applyWrites(w.main, w.newWrite(staleRecord.Version+1))
	}
	if s.cheat.rollsBack && s.cheat.pads {
		w.main.padTo(w.main.getSize() + paddingEntries)
	}
	if s.cheat.rollsBack {
		w.main.invalidIndex = w.main.getSize()
		w.main.appendEntry(protocol.Entry{}, staleRecord)
	}
	w.readBranch(w.main, recordKey)
	if s.cheat.commitsOnLosingBranch {
		s.commitOnLosingBranch()
	}
}

func (s *cheater) commitOnLosingBranch() {
	w := s.world
	fork := w.injectFork()
	if fork == nil {
		return
	}
	w.schedule(3*stepsPerSlot, func() {
		for _, index := range fork.Losers {
			if v := w.validators[index]; s.isRunning && v.isRunning {
				tip, state := v.core.GetTip()
				if s.hiddenCommitment == nil {
					s.hiddenCommitment = s.sealSideCommitment(w.genesis.Ledger.EpochAt(tip.Height), getLogState(state))
				}
				w.send(s.process, v.process, func() { _ = v.submit(s.hiddenCommitment) }) // isExposed shows the outcome.
			}
		}
	})
}

func (s *cheater) sealSideCommitment(epoch uint64, tip *contract.LogState) []byte {
	w := s.world
	proven := &protocol.ProvenCommitment{
		Commitment: w.identity.SignCommitment(w.ledgerID, epoch, s.side.checkpoint, serverKey),
		Proof:      s.side.prove(s.side.getSize(), tip.LatestCommitment().Size),
	}
	return protocol.Transaction{Commitment: proven}.Seal(w.ledgerID, w.identity.ID, serverKey)
}

// getSource implements logSource.
func (s *cheater) getSource(index int) (source logCopy, isServed bool) {
	switch {
	case s.isTargeted[index] && s.cheat.withholds:
		return logCopy{}, false
	case s.isTargeted[index] && s.cheat.splitsAggregators:
		return s.serveBranch(s.side), true
	case s.released != nil:
		return *s.released, true
	}
	return s.serveBranch(s.world.main), true
}

// serve implements endpoint. With full knowledge, the adversary recognizes every probe.
func (s *cheater) serve(request *serverRequest) {
	w, served := s.world, s.world.main
	switch sender := request.sender.node.(type) {
	case *aggregator:
		source, isServed := s.getSource(sender.index)
		if !isServed || s.released != nil || w.adversary.usesTactic(tacticRefuseProbes, 1) {
			return
		}
		served = source.branch
	case *client:
		served = s.selectBranch(sender)
	}
	w.signRequest(served, request)
	s.pushLog()
	w.sendReceipt(s, served, served.checkpoint, request)
}

// selectBranch may make c a victim, at any time in its session. A victim sometimes gets the main log again, which it rejects.
func (s *cheater) selectBranch(c *client) *branch {
	w := s.world
	switch {
	case c.branch != nil && (w.plan.maxVictims == 1 || w.drawChance(0.8)):
		return c.branch
	case c.branch == nil && s.side != nil && s.victimCount < w.plan.maxVictims && (len(c.operations) > 1 || !w.plan.cheatsOpenSessions) && w.drawChance(0.3):
		holdsBackWrite := w.adversary.usesTactic(tacticUnreleasedViews, 0.5)
		if holdsBackWrite {
			w.adversary.withholdEntries()
		}
		if s.victimCount, c.branch = s.victimCount+1, s.side; len(c.operations) > 1 || holdsBackWrite {
			c.branch = s.forkLog()
		}
		return c.branch
	case w.main.discardedIndex == 0 && w.drawChance(0.2):
		w.applyWrites(w.main, w.newWrite(w.main.getRecord().Version+1))
	}
	return w.main
}

// forkLog returns a new side branch, and then appends a write to the main log.
func (s *cheater) forkLog() *branch {
	w := s.world
	side := w.addBranch(w.main)
	if s.cheat.pads {
		side.padTo(w.main.getSize() + paddingEntries)
	} else if s.cheat.isDistant {
		side.skipTo(distantSize + uint64(len(w.branches))<<20)
	}
	w.readBranch(side, recordKey)
	w.applyWrites(w.main, w.newWrite(w.main.getRecord().Version+1))
	w.readBranch(w.main, recordKey)
	return side
}

// signRequest appends request and a tick to b, and signs the result.
func (w *world) signRequest(b *branch, request *serverRequest) {
	var tick protocol.Entry
	if request.read != nil {
		tick.ReadsRoot = hashReads([]*serverRequest{request})
	} else {
		w.applyWrites(b, request.write.Writes)
	}
	b.appendEntry(tick, b.getRecord())
	b.checkpoint = w.identity.SignCheckpoint(b.getHead(b.getSize()), serverKey)
}

// readBranch returns the receipt of the adversary's own read of key from b.
func (w *world) readBranch(b *branch, key string) protocol.Observation {
	request := &serverRequest{read: w.newRead(key)}
	w.signRequest(b, request)
	return must(w.buildReceipt(b, b.checkpoint, request)).(*protocol.ReadResponse).Observe(request.read, 0)
}

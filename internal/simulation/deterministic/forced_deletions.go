package deterministic

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/server/forcing"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// forcingMode says what happens to the forced deletions of WorkloadForcing.
type forcingMode string

const (
	// forcingFlood has no fault, but a signer and the faulty member that force all they can.
	forcingFlood forcingMode = "flood"
	// forcingOutages has every fault of the nodes, the links and the disks.
	forcingOutages forcingMode = "outages"
	// forcingPartition keeps all replicas from the aggregators for two epochs, but not from the ledger.
	forcingPartition forcingMode = "partition"
	// forcingCensorship has servers that ignore one deletion until the faults end.
	forcingCensorship forcingMode = "censorship"
	// forcingLostHolders is forcingCensorship in which all members then restart, lose their disks in turn, or are replaced.
	forcingLostHolders forcingMode = "censorship with lost holders"
	// forcingWriters is the mode of WorkloadDeletions, whose clients force their own deletions.
	forcingWriters forcingMode = "writers"

	// The delay is stated here, not imported, so that the checks notice a change to the production value.
	forcedDelayMillis = 5000
	partitionSlot     = epochBlocks + 6
)

var forcingModes = []forcingMode{forcingLostHolders, forcingFlood, forcingCensorship, forcingPartition, forcingOutages}

func (m forcingMode) isCensoring() bool { return m == forcingCensorship || m == forcingLostHolders }

// drawForcingPlan runs the production cluster, which has no fault of its own but in forcingOutages.
func (p *plan) drawForcingPlan(seed uint64, random *rand.Rand) {
	p.forcing, p.cheat, p.isolatesVictim, p.retirementSlot, p.faultSlots = forcingModes[seed%uint64(len(forcingModes))], cheat{}, false, 0, 4*epochBlocks
	if p.forcing == forcingOutages {
		if p.replacementSlot %= p.faultSlots - epochBlocks; random.IntN(2) == 0 {
			p.addClusterFaults(random)
		}
		return
	}
	p.faultKinds, p.replacedCount, p.clientLossRate, p.clientRate, p.cheatSlot = nil, 0, 0, 0.6, 8+random.Uint64N(8)
	p.policies, p.writerRate = []session.Policy{session.PolicyRequire}, 0.4
	if p.hasFaultyAggregator = p.hasFaultyAggregator || p.forcing == forcingFlood; p.forcing == forcingLostHolders {
		if p.hasFaultyAggregator = false; random.IntN(3) == 0 {
			p.replacedCount, p.replacementSlot = groupSize, p.cheatSlot
		}
	}
	if p.forcing == forcingLostHolders || p.forcing == forcingPartition {
		p.faultKinds, p.faultRate = []faultKind{faultWitness}, 0 // The checks then allow for faults.
	}
}

// deleter forces deletions with the production outbox core, and checks what follows.
type deleter struct {
	*process
	world *world
	// running has one deletion, whose caller never stops waiting. Its clock makes a round due at every poll.
	running *outbox.Outbox
	clock   time.Duration
	// isSigned says that the deletion also has its ordinary form, which it gets only outside a censorship.
	isSigned bool
	// round is that of a deleter that has crashed while it asked the members, or nil.
	round    *outbox.ForceRound
	isAsking bool
	// acknowledged are the deletions that 2f+1 members have acknowledged.
	acknowledged []acknowledgedDeletion
	// hasVoidedTombstone says that the key has been deleted since an aggregator saw an owner policy, which ends every voided deletion.
	hasVoidedTombstone bool
	// versionBeforePolicy is the highest that a confirmed call had shown before any aggregator saw an owner policy.
	versionBeforePolicy uint64
	// serverCores has one for each start of a replica.
	serverCores  map[any]*forcing.Core
	checkedCount int
	// appliedVersions has the version of each deletion below checkedSize in the main log.
	appliedVersions map[protocol.OperationID]uint64
	checkedSize     uint64
	// stableVersions are those of the record and its registration since stableSinceMillis.
	stableVersions    [2]uint64
	stableSinceMillis uint64
	// hasDeletedEarly says that the key was live in the first quarter of the faults.
	hasDeletedEarly, hasEnded bool
}

type acknowledgedDeletion struct{ version, timeMillis uint64 }

// isVoided reports whether an owner policy became final before any confirmed call showed deletion as applied.
func (d *deleter) isVoided(deletion acknowledgedDeletion) bool {
	return d.world.isFirstKeyReplaced() && deletion.version > d.versionBeforePolicy
}

// countHolders counts the running aggregators that hold deletion.
func (d *deleter) countHolders(deletion acknowledgedDeletion) (count int) {
	for _, a := range d.world.aggregators {
		if a.isRunning && slices.ContainsFunc(a.core.ListUnconfirmedDeletions(), func(held protocol.PendingDeletion) bool { return held.Version == deletion.version }) {
			count++
		}
	}
	return count
}

func addDeleter(w *world) *deleter {
	d := &deleter{world: w, serverCores: map[any]*forcing.Core{}, appliedVersions: map[protocol.OperationID]uint64{}}
	d.process = w.addProcess("deleter", d)
	w.countEvent("forced deletions with " + string(w.plan.forcing))
	return d
}

func (d *deleter) start() { d.isAsking = false }

func (d *deleter) isCensored() bool {
	w := d.world
	return (w.plan.forcing.isCensoring() && !w.faults.hasEnded) || w.nowMillis%copyDelayPeriodMillis < w.plan.copyDelayMillis
}

func (d *deleter) tick() {
	w, mode := d.world, d.world.plan.forcing
	if d.check(); w.faults.hasEnded || w.getSlot() < 4 {
		return
	}
	switch {
	case mode == forcingWriters && w.step == 4*stepsPerSlot:
		w.startDeletingWriters()
	case mode == forcingOutages && w.drawChance(0.003):
		d.fillDisk(drawElement(w.random, w.aggregators...))
	case mode == forcingPartition && w.step == partitionSlot*stepsPerSlot:
		w.recordFault(2 * epochBlocks)
		for _, r := range w.cluster.replicas {
			for _, a := range w.aggregators {
				w.cutLinks(r.process, []*process{a.process}, 2*epochBlocks)
			}
		}
	}
	isDue := map[forcingMode]bool{forcingFlood: true, forcingOutages: w.step%20 == 0, forcingPartition: w.step%100 == 0}[mode]
	if d.running == nil && (isDue || (mode.isCensoring() && w.getSlot() >= w.plan.cheatSlot && len(d.acknowledged) == 0)) {
		d.startDeletion()
	}
	if d.running != nil && !d.isAsking {
		d.askMembers()
	}
}

func (d *deleter) handle(event outbox.Event) outbox.Effects {
	d.clock += time.Minute
	return d.running.Handle(d.clock, event)
}

func (d *deleter) startDeletion() {
	w, random := d.world, d.world.drawHash()
	config, id := outbox.Config{Limits: outbox.DefaultLimits(), Log: outbox.NewLog(w.identity), ForcesDeletions: true}, protocol.OperationID(random[:])
	config.SetSigningKey(w.identity, ownerKey)
	d.running, d.round, w.mutations[protocol.HashBytes(id[:])] = outbox.New(config), nil, &mutation{startMillis: w.nowMillis}
	d.handle(outbox.Submit{Call: 1, Mutations: []outbox.Mutation{{OperationID: id, Key: recordKey}}})
	if d.isSigned = !w.plan.forcing.isCensoring() && w.drawChance(0.5); d.isSigned {
		d.running.Handle(d.clock, outbox.VersionRead{Key: recordKey, Version: w.main.getRecord().GetVersion()})
		d.sendOrdinaryDeletion(d.running.Handle(d.clock, outbox.Poll{Call: 1}).Request.Writes[0].Write)
	}
}

// sendOrdinaryDeletion lets deletion reach the servers at about the time of its copy, and another signer's put follow it.
func (d *deleter) sendOrdinaryDeletion(deletion protocol.Write) {
	w := d.world
	writes := []protocol.WriteWithValue{{Write: deletion}}
	if w.drawChance(0.5) {
		writes = append(writes, w.newWrite(deletion.Version+1)...)
		if put := &writes[1].Write; w.drawChance(0.5) {
			put.SetPredecessor(&deletion)
			w.identity.SignWrite(put, ownerKey)
		}
	}
	w.countEvent("ordinary deletion beside a forced one")
	r := drawElement(w.random, w.cluster.replicas...)
	w.scheduleOn(r.process, w.drawBetween(1, 6*stepMillis), func() {
		r.update(func() { r.sequencing.Submit(r.getNow(), nil, &sequencing.Submission{Writes: writes}) })
	})
}

func (d *deleter) fillDisk(a *aggregator) {
	w, durationSlots := d.world, d.world.drawBetween(1, 2*epochBlocks)
	if w.plan.isFaultFree() {
		return
	}
	w.recordFault(durationSlots)
	w.countEvent("full disk beside a forced deletion")
	a.log.isDiskFull = true
	w.schedule(1+min(durationSlots, w.plan.faultSlots-w.getSlot())*stepsPerSlot, func() { a.log.isDiskFull = false })
}

// askMembers makes one round. The faulty member acknowledges anything and invents the key's state, and so the last correct one is not asked.
func (d *deleter) askMembers() {
	if d.round == nil {
		d.round = &d.handle(outbox.PollForcing{}).Rounds[0]
	}
	w, round := d.world, d.round
	request := round.NewRequest(w.identity.ID, w.drawHash())
	var responses []protocol.ForceResponse
	for _, member := range w.observer.getFinal().getLog().Configurations[0].AggregatorGroups[0] {
		a := w.findAggregator(member.PublicKey)
		if a == nil {
			state := protocol.KeyState{Version: drawElement[uint64](w.random, 0, 1, 1<<40), WriteNonce: drawElement(w.random, 0, w.identity.WriteNonce)}
			responses = append(responses, protocol.ForceResponse{KeyState: state, IsAcknowledged: true})
			continue
		} else if w.byzantine != nil && request.Deletion != nil && w.plan.forcing.isCensoring() && a.index == groupSize-1 {
			continue
		}
		call(w, d.process, a.process, func() (response *protocol.ForceResponse, isAnswered bool) {
			var err error
			return response, a.step(func() {
				response, err = a.core.Force(request, func() protocol.IndexedEntry { return a.log.findHolder(request.Version) })
			}) && err == nil
		}, func(response *protocol.ForceResponse) {
			// The key is live for a signer that repeats its deletions.
			response.IsTombstone = false
			responses = append(responses, *response)
		})
	}
	d.isAsking = true
	w.scheduleOn(d.process, 4*stepMillis, func() {
		d.handle(outbox.ForceAnswered{Deletion: round.Deletion, Responses: responses, Quorum: aggregatorQuorum, VersionSkip: protocol.SelectForcedVersion(0, w.random)})
		isApplied := len(slices.DeleteFunc(slices.Clone(responses), func(response protocol.ForceResponse) bool {
			return !response.HasOperation && (round.Copy == nil || response.Version < round.Copy.Version)
		})) >= aggregatorQuorum
		// Without an ordinary form, the deletion goes on until its copy has no limit, and so stays valid under any load.
		if isApplied || (round.NeedsNoSignature(responses, aggregatorQuorum) && (d.isSigned || round.Copy == nil || round.Copy.MaxChainStart == 0)) {
			if d.running = nil; round.Copy != nil && !d.isSigned {
				d.recordAcknowledgment(round.Copy.Version)
			}
		}
		d.isAsking, d.round = false, nil
	})
}

func (d *deleter) recordAcknowledgment(version uint64) {
	w := d.world
	w.countEvent("forced deletion")
	w.tracef("2f+1 members have acknowledged the forced deletion of version %d", version)
	if d.acknowledged = append(d.acknowledged, acknowledgedDeletion{version, w.nowMillis}); w.plan.forcing != forcingLostHolders {
		return
	}
	w.recordFault(w.plan.faultSlots)
	w.scheduleMillis(forcedDelayMillis, func() {
		if w.plan.replacedCount == 0 && w.drawChance(0.5) {
			w.replaceDisksSerially(w.aggregators, func() {})
			return
		}
		for _, a := range w.aggregators {
			w.crashProcess(a.process, 1)
		}
	})
}

// inventDeletions returns what the faulty member and a colluding signer send in a flood: valid deletions, and forged ones.
func (w *world) inventDeletions() (deletions []protocol.Write) {
	if w.plan.forcing != forcingFlood || w.faults.hasEnded || !w.drawChance(0.3) {
		return nil
	}
	for range 4 {
		random := w.drawHash()
		deletion := protocol.Write{Key: recordKey, Version: w.main.getRecord().GetVersion() + 2 + w.random.Uint64N(9), Tombstone: true, IsForced: true, OperationID: protocol.OperationID(random[:])}
		w.mutations[protocol.HashBytes(deletion.OperationID[:])] = &mutation{startMillis: w.nowMillis}
		if w.identity.SignWrite(&deletion, ownerKey); len(deletions) == 3 {
			deletion.Version += protocol.MaxForcedSkip / 2
		}
		deletions = append(deletions, deletion)
	}
	return deletions
}

// submitDeletions takes those of a member's cosign response.
func (r *serverReplica) submitDeletions(member protocol.PublicKey, deletions []protocol.Write) {
	d := r.cluster.deleter
	if len(deletions) == 0 || d.isCensored() {
		return
	}
	if d.serverCores[r.cosigning] == nil {
		d.serverCores[r.cosigning] = new(forcing.Core)
	}
	selected := d.serverCores[r.cosigning].SelectDeletions(r.getNow(), member, nil, deletions)
	if writes := forcing.ListSignedWrites(r.world.identity, selected); len(writes) > 0 {
		r.update(func() { r.sequencing.Submit(r.getNow(), nil, &sequencing.Submission{Writes: writes}) })
	}
}

func (d *deleter) checkAppliedOnce() {
	for w := d.world; d.checkedSize < w.main.checkpoint.Size; d.checkedSize++ {
		if write := w.main.entries[d.checkedSize].Write; write != nil && write.Tombstone && w.findMutation(write).writer == nil {
			if earlier, found := d.appliedVersions[write.OperationID]; found {
				w.failf(Saved, "one deletion has versions %d and %d", earlier, write.Version)
			}
			d.appliedVersions[write.OperationID] = write.Version
		}
	}
}

func (d *deleter) checkConfirmedCalls() {
	w := d.world
	if record := w.main.getRecord(); record != nil && record.Tombstone && w.isFirstKeyReplaced() {
		d.hasVoidedTombstone = true
	}
	for ; d.checkedCount < len(w.confirmedOperations); d.checkedCount++ {
		confirmed := w.confirmedOperations[d.checkedCount]
		if !w.isFirstKeyReplaced() {
			d.versionBeforePolicy = max(d.versionBeforePolicy, confirmed.version)
		}
		for _, deletion := range d.acknowledged {
			switch {
			case confirmed.startMillis <= deletion.timeMillis+forcedDelayMillis || w.faults.lostAggregator != nil:
			case d.isVoided(deletion): // The members must keep it and refuse its key, which findMissingDeletion and checkMemberRead require.
			case confirmed.isRead && !confirmed.servesWrite && confirmed.version < deletion.version:
				w.failf(Confirmation, "a confirmed read of version %d started %d ms after 2f+1 members acknowledged its deletion", confirmed.version, confirmed.startMillis-deletion.timeMillis)
			case w.main.getRecord().GetVersion() < deletion.version:
				w.failf(Confirmation, "a call is confirmed %d ms after 2f+1 members acknowledged a deletion that the log lacks", confirmed.startMillis-deletion.timeMillis)
			}
		}
	}
}

func (d *deleter) check() {
	w, mode := d.world, d.world.plan.forcing
	d.updateStableRecord()
	d.checkAppliedOnce()
	d.checkConfirmedCalls()
	isWithheld := slices.ContainsFunc(w.observer.finalVerdicts, func(verdict *protocol.Verdict) bool { return verdict.Reason == protocol.ReasonWriteWithheld })
	switch {
	case isWithheld && !mode.isCensoring():
		w.failf(NoGuess, "an honest provider is accused of withholding a deletion")
	case mode == forcingFlood && slices.ContainsFunc(w.aggregators, func(a *aggregator) bool {
		return a.suspension == audit.SuspensionWriteWithheld && a.cosignature == nil && w.getSlot() > 8
	}):
		w.failf(Suspension, "forced deletions stop the cosigning for an honest provider")
	case w.faults.hasEnded && !d.hasEnded && mode == forcingCensorship && !isWithheld && d.hasDeletedEarly:
		w.failf(Detection, "no epoch is unverified with write_withheld after %d slots of censorship", w.plan.faultSlots*3/4)
	}
	d.hasEnded, d.hasDeletedEarly = w.faults.hasEnded, d.hasDeletedEarly || (w.getSlot() < w.plan.faultSlots/4 && w.main.getRecord() != nil)
}

// findMissingDeletion describes an acknowledged deletion that the log lacks, unless f+1 members keep it as voided, or returns "".
func (d *deleter) findMissingDeletion() string {
	if d == nil || len(d.acknowledged) == 0 || d.world.faults.lostAggregator != nil {
		return ""
	}
	switch last, record := d.acknowledged[len(d.acknowledged)-1], d.world.main.getRecord(); {
	case record.GetVersion() >= last.version:
	case !d.isVoided(last):
		return "the log lacks an acknowledged forced deletion"
	case d.countHolders(last) <= groupSize-aggregatorQuorum && !d.hasVoidedTombstone:
		return "the members have dropped a voided deletion whose key has had a value since"
	}
	return ""
}

// GetActiveLog implements cosigning.Log.
func (r *serverReplica) GetActiveLog() (*protocol.Log, error) { return r.store.identity, nil }

// findHolder returns no write if the copy lacks the entry that holds version.
func (r *logCopy) findHolder(version uint64) protocol.IndexedEntry {
	for index := r.firstHashSize; index < r.size; index++ {
		if write := r.branch.entries[index].Write; write != nil && write.HoldsVersion(version) {
			return protocol.IndexedEntry{Index: index, Entry: r.branch.entries[index]}
		}
	}
	return protocol.IndexedEntry{}
}

// ReadRecord implements audit.Log.
func (r *logCopy) ReadRecord(key string) (*protocol.Write, *protocol.Log, error) {
	switch {
	case r.size == 0:
		return nil, nil, errBeyondLog
	case key == publisherRegistrationKey:
		return r.branch.getRegistration(r.size), r.branch.identity, nil
	case key != r.getKey():
		return nil, r.branch.identity, nil
	}
	return r.branch.records[r.branch.getOffset(r.size-1)], r.branch.identity, nil
}

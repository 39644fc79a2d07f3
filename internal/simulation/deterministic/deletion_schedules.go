package deterministic

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	copyDelayPeriodMillis = 6000
	// forcingTimeoutMillis is the client's delay or backoff, the provider's delay, and the rounds in between.
	forcingTimeoutMillis = 9000
	// maxOfferDelayMillis is the outbox's MaxOfferAge and one round.
	maxOfferDelayMillis = 2000 + forceRoundMillis
)

// deletionSchedule is one deletion of one writer, which the provider refuses from then on. Independent draws rarely leave a key alone for so long.
type deletionSchedule struct {
	timeoutMillis uint64
	// hasCrash restarts the client 5 s after the call. hasLaterWrite lets another client write after the call, or first in the successor.
	hasCrash, hasLaterWrite, hasMigration bool
	// isUnsigned lets another client write the record, so that the writer has no version. hasLaterPut ends the refusal with the call, and then puts the key.
	isUnsigned, hasLaterPut bool
	isConditional           bool
	// hasPutWithoutSpace starts a put that the servers refuse with status 424. The deletion expects its version, and another client writes twice during that call.
	hasPutWithoutSpace bool
}

var deletionSchedules = []deletionSchedule{
	{timeoutMillis: 300},
	{timeoutMillis: 300, hasCrash: true},
	{timeoutMillis: 300, hasCrash: true, hasLaterWrite: true},
	{timeoutMillis: 60_000, hasLaterWrite: true, hasMigration: true, isUnsigned: true},
	{timeoutMillis: 3400, hasLaterWrite: true, isUnsigned: true, hasLaterPut: true},
	{timeoutMillis: 3400, hasLaterWrite: true, isUnsigned: true, isConditional: true},
	{timeoutMillis: 10_000, isConditional: true, hasPutWithoutSpace: true},
}

// deletionPlan describes WorkloadDeletions.
type deletionPlan struct {
	keySetup
	writerCount int
	// deletionSchedule, if set, replaces the random calls and faults.
	deletionSchedule *deletionSchedule
	// keepsRefusedWrites lets the provider apply a refused write or an offered copy later.
	keepsRefusedWrites, restoresStores bool
	// The servers take no forced deletion in the first copyDelayMillis of each copyDelayPeriodMillis.
	copyDelayMillis uint64
}

// drawDeletionPlan gives every second seed a publisher, every third a migration, and every third of the others a schedule.
func (p *plan) drawDeletionPlan(seed uint64, random *rand.Rand) {
	p.forcing, p.cheat, p.isolatesVictim, p.replacedCount, p.retirementSlot, p.faultSlots = forcingWriters, cheat{}, false, 0, 0, 5*epochBlocks
	p.clientRate, p.writerRate, p.replicaRequestRate = 0.05, 0, drawElement(random, 0.003, 0.03)
	p.policies = []session.Policy{session.PolicyRequire, session.PolicyRequire, session.PolicyWait, session.PolicyBackground}
	p.deletionPlan = deletionPlan{
		writerCount: 1 + random.IntN(3), keepsRefusedWrites: random.IntN(3) > 0, restoresStores: random.IntN(3) == 0, copyDelayMillis: drawElement[uint64](random, 0, 3000, 3000),
	}
	if random.IntN(3) > 0 {
		p.faultKinds, p.clientLossRate = nil, 0
	}
	if seed%2 == 1 {
		p.registrationVersion = 1
		for range random.IntN(4) {
			p.rotationSizes = append(p.rotationSizes, 10+random.Uint64N(150))
		}
	}
	if seed%3 == 2 {
		p.retirementSlot = epochBlocks + random.Uint64N(epochBlocks)
	}
	if seed%9 == 0 || seed%9 == 1 {
		p.deletionPlan = deletionPlan{keySetup: keySetup{registrationVersion: p.registrationVersion}, writerCount: 1, copyDelayMillis: 4500}
		p.deletionSchedule, p.faultKinds, p.clientLossRate, p.hasFaultyAggregator, p.replicaRequestRate = &deletionSchedules[(2*(seed/9)+seed%9)%uint64(len(deletionSchedules))], nil, 0, false, 0
		if p.deletionSchedule.hasMigration {
			p.retirementSlot = epochBlocks
		}
	}
}

// runSchedule starts the calls of a session, and keeps that open until the faults end.
func (r *writer) runSchedule(schedule *deletionSchedule) {
	c, w := r.client, r.client.world
	w.scheduleOn(c.process, 1, func() { c.runningCount++ })
	w.scheduleOn(c.process, w.plan.faultSlots*stepsPerSlot*stepMillis-w.nowMillis, c.finishOperation)
	if len(r.mutations) > 0 {
		return
	}
	startCall := func(delayMillis uint64, isDeletion bool) {
		w.scheduleOn(c.process, delayMillis, func() {
			if r.refusedUntilMillis = 0; isDeletion {
				r.refusedUntilMillis = math.MaxUint64
			}
			c.runningCount++
			r.put()
		})
	}
	if schedule.isUnsigned {
		w.scheduleMillis(1000, w.writeAsOtherClient)
	} else {
		startCall(1000, false)
	}
	if startCall(3000, true); schedule.hasLaterPut {
		startCall(3400+schedule.timeoutMillis, false)
	}
	if schedule.hasPutWithoutSpace {
		startCall(2000, false)
		w.scheduleMillis(5000, w.writeAsOtherClient)
		w.scheduleMillis(5400, w.writeAsOtherClient)
	}
	if schedule.hasCrash {
		w.scheduleOn(c.process, 3500, func() { c.stopSession(10) })
	}
	if schedule.hasLaterWrite && !schedule.hasMigration {
		w.scheduleMillis(3100+schedule.timeoutMillis, w.writeAsOtherClient)
	}
}

func (w *world) writeAsOtherClient() {
	if replica := drawElement(w.random, w.cluster.replicas...); replica.isRunning {
		replica.sendLocalWrite(w.newWrite(replica.store.getRecord().GetVersion() + 1))
	}
}

func (w *world) startDeletingWriters() {
	for range w.plan.writerCount {
		c := w.newClient()
		c.writer, w.clients = newWriter(c), append(w.clients, c)
		w.startProcess(c.process)
	}
}

// startDeletingSession ends the calls of the previous session, and draws the operations and faults of the next.
func (r *writer) startDeletingSession() {
	c, w := r.client, r.client.world
	r.rounds, r.sessionStartMillis = nil, w.nowMillis
	for _, own := range r.mutations {
		if own.endMillis == 0 {
			own.endMillis = w.nowMillis
		}
	}
	// A publisher may go on with a key that the owner has replaced.
	if registration := w.plan.getRegistration(w.main.getSize()); registration != nil && (r.signingKey == ownerKey || !r.drawFault(0.3)) {
		r.signingKey = getPublisherKey(registration.Version)
	}
	w.repeat(c.process, 500, r.checkForcingProgress)
	if c.operationCount = 0; r.origin.faults.hasEnded {
		if slices.ContainsFunc(r.listStoredCopies(), func(forced protocol.Write) bool { return forced.MaxChainStart == 0 }) {
			c.operationCount = 1 // Only a later write ends such a copy if no member has it.
		}
		return
	}
	if schedule := w.plan.deletionSchedule; schedule != nil {
		r.runSchedule(schedule)
		return
	}
	c.operationCount = drawElement(w.random, 0, 1, 2, 4, 8)
	if w.drawChance(0.6) {
		w.scheduleOn(c.process, w.drawBetween(1, drawElement[uint64](w.random, 1, 3000)), func() {
			r.refusedUntilMillis = w.nowMillis + w.drawBetween(1000, drawElement[uint64](w.random, 5000, 25_000))
		})
	}
	if w.drawChance(0.3) {
		w.scheduleOn(c.process, w.drawBetween(1, 8000), func() {
			r.origin.countEvent("crash of a deleting client")
			c.stopSession(w.drawBetween(1, 12))
		})
	}
}

// drawDeletion may make put a deletion, and may give it a condition. It returns the timeouts that the call may have.
func (r *writer) drawDeletion(put *mutation) (timeoutsMillis []uint64) {
	w := r.client.world
	schedule := r.origin.plan.deletionSchedule
	if r.drawFault(0.5) || (w.plan.deletionSchedule != nil && r.refusedUntilMillis > 0 && !w.faults.hasEnded) {
		put.Value, put.ValueHash, w.mutations[protocol.HashBytes(put.OperationID[:])] = nil, protocol.Hash{}, put
	}
	if r.drawFault(0.2) {
		put.IsConditional, put.ExpectedVersion = true, w.main.getRecord().GetVersion()+drawElement[uint64](w.random, 0, 0, 0, 1)
	} else if schedule != nil && schedule.isConditional && put.ValueHash.IsZero() {
		put.IsConditional, put.ExpectedVersion = true, w.main.getRecord().GetVersion()
		if schedule.hasPutWithoutSpace {
			put.ExpectedVersion++
		}
	}
	w.tracef("%s: the call for %.3x starts with %d bytes, conditional %t on %d", r.client.name, put.OperationID, len(put.Value), put.IsConditional, put.ExpectedVersion)
	if schedule != nil && put.ValueHash.IsZero() {
		return []uint64{schedule.timeoutMillis}
	} else if schedule != nil {
		return []uint64{2000}
	}
	return []uint64{300, 1000, 3100, 3300, 5000, 10_000}
}

func (r *writer) listStoredCopies() (copies []protocol.Write) {
	for _, sequence := range slices.Sorted(maps.Keys(r.records)) {
		if record := decodeMessage[outbox.Record](r.records[sequence]); record.ForcedCopy != nil && record.State == outbox.Pending {
			copies = append(copies, *record.ForcedCopy)
		}
	}
	return copies
}

// getLastSize returns the size of the first log's part that the successor starts from.
func (r *retirement) getLastSize() (size uint64) {
	for _, head := range r.lastHeads {
		size = max(size, head.Size)
	}
	return size
}

// getSuccessorSetup stands for a migration: it takes the state of the largest last head, and applies the members' valid deletions.
func (r *retirement) getSuccessorSetup() (setup keySetup) {
	w, size := r.world, r.getLastSize()
	registration := w.plan.getRegistration(size)
	if setup.registrationVersion = registration.GetVersion(); size > 0 {
		setup.initialRecord = w.main.records[size-1]
	}
	for _, held := range r.heldDeletions {
		if deletion := held.Write; w.identity.CheckForcedDeletion(deletion, setup.initialRecord, registration) == nil {
			deletion.SetReplacedVersion(setup.initialRecord.Version)
			setup.initialRecord = &deletion
			break
		}
	}
	return setup
}

func (r *retirement) describeInitialState(descriptor *protocol.LogDescriptor) {
	descriptor.WriteNonce = r.world.identity.DeriveWriteNonce(r.world.ledgerID, true, false)
	if record := r.getSuccessorSetup().initialRecord; record != nil {
		descriptor.InitialStateRoot = protocol.HashTrieLeaf(new(protocol.HashKey(record.Key)), new(record.Hash()))
	}
}

// adoptWriters continues the first log's checks of the writes, and lets each writer learn of the successor.
func (s *successor) adoptWriters() {
	parent, size := s.parent, s.parent.retirement.getLastSize()
	parent.checkWrites()
	for ; parent.checkedSize < size; parent.checkedSize++ {
		if write := parent.main.entries[parent.checkedSize].Write; write != nil {
			parent.checkWrite(write)
		}
	}
	if record := s.plan.initialRecord; record != nil && record != parent.main.records[size-1] {
		parent.countEvent("copy that a migration applies")
		parent.checkWrite(record)
	}
	parent.checkedSize, s.mutations, s.lastMutation = math.MaxUint64, parent.mutations, parent.lastMutation
	s.appliedWrites = slices.Clone(parent.appliedWrites)
	maps.Copy(s.values, parent.values)
	var minDelayMillis uint64
	if schedule := parent.plan.deletionSchedule; schedule != nil && schedule.hasLaterWrite {
		s.scheduleMillis(4000, s.writeAsOtherClient)
		minDelayMillis = 5000
	}
	for _, c := range parent.clients {
		if c.writer != nil {
			s.scheduleMillis(minDelayMillis+s.drawBetween(1, 4000), func() { c.writer.moveToSuccessor(s.world) })
		}
	}
}

// checkWriteBesideCopies requires that write follows its client's earlier calls, meets its condition, and replaces no write that began after its call.
func (w *world) checkWriteBesideCopies(write *protocol.Write, applied, previous *mutation) {
	r := applied.writer
	if w.tracef("the log applies %.3x as version %d, with limit %d", write.OperationID, write.Version, write.MaxChainStart); write.IsForced {
		r.origin.countEvent("forced copy of a writer")
	}
	// A copy that has left its client may replace the writes from its limit on.
	isConcurrent := write.IsForced && write.ReplacedVersion >= write.MaxChainStart
	index := slices.Index(r.mutations, applied)
	// A deletion takes the version of a put that it expects, if that is withdrawn for lack of space.
	mayMoveDown := write.Tombstone && index > 0 && slices.ContainsFunc(r.mutations[:index], func(own *mutation) bool { return own.mayBeWithdrawn })
	switch replacedVersion := write.GetPreviousVersion(); {
	case applied.IsConditional && (replacedVersion > applied.ExpectedVersion || (replacedVersion < applied.ExpectedVersion && !mayMoveDown)):
		w.failf(Saved, "version %d, by %s, ignores its expected version %d", write.Version, r.client.name, applied.ExpectedVersion)
	case previous != nil && previous.writer != r && applied.endsBefore(previous) && !isConcurrent:
		w.failf(Saved, "version %d, by %s, replaces another client's write that began after its call", write.Version, r.client.name)
	case r.isOnCopy: // The store lacks the copies and the failures that followed its backup.
	case applied.isRefused:
		w.failf(Saved, "a write of %s has version %d, although it was reported as failed", r.client.name, write.Version)
	case index >= 0 && slices.ContainsFunc(r.mutations[index:], func(later *mutation) bool { return later.version > 0 }):
		w.failf(Saved, "version %d, by %s, follows a later write of that client", write.Version, r.client.name)
	}
}

// checkOffer requires that forced is stored, and that its client does not offer it over a write that has followed its call.
func (r *writer) checkOffer(forced *protocol.Write) {
	w, deletion := r.client.world, r.client.world.findMutation(forced)
	w.tracef("%s offers the copy of %.3x as version %d, with limit %d", r.client.name, forced.OperationID, forced.Version, forced.MaxChainStart)
	if !slices.ContainsFunc(slices.Collect(maps.Values(r.records)), func(encoded []byte) bool {
		stored := decodeMessage[outbox.Record](encoded).ForcedCopy
		return stored != nil && *stored == *forced
	}) {
		w.failf(Saved, "%s offers a copy that its store lacks", r.client.name)
	}
	record, sinceMillis := w.cluster.deleter.updateStableRecord()
	if record == nil || record.Tombstone || w.plan.hasFault(faultAggregatorDisk) || w.nowMillis < sinceMillis+maxOfferDelayMillis {
		return
	}
	isExpendable := forced.MaxChainStart == 0 && slices.ContainsFunc(r.mutations, func(own *mutation) bool {
		return !own.IsConditional && (own.endMillis == 0 || own.endMillis+maxOfferDelayMillis > w.nowMillis)
	})
	if holder := w.findMutation(record); holder.writer != r && deletion.endsBefore(holder) && !isExpendable &&
		w.identity.CheckForcedDeletion(*forced, record, w.plan.getRegistration(w.main.getSize())) == nil {
		w.failf(Saved, "%s offers a copy over version %d, which another client wrote after its call", r.client.name, record.Version)
	}
}

// updateStableRecord returns the record under the latest checkpoint, and since when the checks have seen it with the present registration.
func (d *deleter) updateStableRecord() (record *protocol.Write, sinceMillis uint64) {
	w, size := d.world, d.world.main.checkpoint.Size
	if size == 0 {
		return nil, w.nowMillis
	}
	record = w.main.records[size-1]
	if versions := [2]uint64{record.GetVersion(), w.plan.getRegistration(size).GetVersion()}; versions != d.stableVersions {
		d.stableVersions, d.stableSinceMillis = versions, w.nowMillis
	}
	return record, d.stableSinceMillis
}

// checkForcingProgress requires that no record outlasts a deletion that may replace it by forcingTimeoutMillis, although the provider refuses its client.
// G1 assumes that the client reaches 2f+1 members, so that time restarts with each round that the network keeps from them.
func (r *writer) checkForcingProgress() {
	w := r.client.world
	record, sinceMillis := w.cluster.deleter.updateStableRecord()
	registration := w.plan.getRegistration(w.main.getSize())
	if record == nil || record.Tombstone || r.client.isOffline || !w.plan.isFaultFree() || w.nowMillis < max(sinceMillis, r.sessionStartMillis, r.lostRoundMillis)+forcingTimeoutMillis ||
		(w.retirement != nil && w.getSlot() >= w.plan.retirementSlot) || (registration != nil && r.signingKey != getPublisherKey(registration.Version)) {
		return
	}
	r.checkOverdueDeletions(record, registration.GetVersion())
}

func (r *writer) checkOverdueDeletions(record *protocol.Write, registrationVersion uint64) {
	w := r.client.world
	isOverdue := func(deletion *mutation) bool {
		return deletion.ValueHash.IsZero() && w.nowMillis > deletion.startMillis+forcingTimeoutMillis && (!deletion.IsConditional || deletion.ExpectedVersion == record.Version)
	}
	for _, own := range r.mutations {
		if own.endMillis == 0 && isOverdue(own) && (!own.IsConditional || len(r.listStoredCopies()) == 0) {
			w.failf(Progress, "version %d outlasts a running deletion of %s", record.Version, r.client.name)
		}
	}
	for write := range r.core.ListWrites() {
		if write.State == outbox.Pending && !write.IsStopped && !write.IsReplacement && !write.PrecedesForcedCopy && write.KnownVersion == record.Version && isOverdue(w.findMutation(&write.Write)) &&
			write.Write.RegistrationVersion == registrationVersion && write.Write.Signer == r.signingKey.Public() && write.Write.Binding == w.identity.GetBinding() {
			w.failf(Progress, "version %d outlasts a pending deletion of %s", record.Version, r.client.name)
		}
	}
}

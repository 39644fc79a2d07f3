package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// deletionsPerMillisecond limits the share of the core's time that checking the offered deletions takes.
	deletionsPerMillisecond = 16
	// The others are checked in turn, sweepBatchSize in each sweepIntervalMillis.
	sweepBatchSize      = 64
	sweepIntervalMillis = 50
	// maxChecksPerQuery bounds the time of a step that answers a VoidedDeletionsRequest.
	maxChecksPerQuery = 256
)

// deletionState is what a pending deletion means for the log at its last check.
type deletionState uint8

const (
	// deletionEarly is unchecked, or invalid in a log that is shorter than one in which it was valid.
	deletionEarly deletionState = iota
	// deletionValid is the only state that suspends or accuses, because the server can apply no other.
	deletionValid
	// deletionVoided has a signer that was replaced before it applied. It fails the reads of its key until that record changes.
	deletionVoided
	// deletionObsolete has applied in either form, or its record has changed. A confirmed head ends it.
	deletionObsolete
	deletionDropped
)

// HeldDeletion is a forced deletion, with the version of its key's record while it was last valid.
type HeldDeletion struct {
	protocol.Write
	RecordVersion uint64
}

// Code implements wire.Message.
func (d *HeldDeletion) Code(c *wire.Codec) {
	d.Write.Code(c)
	c.Uint(&d.RecordVersion)
}

// pendingDeletion is a forced deletion that no confirmed head is known to have made obsolete.
type pendingDeletion struct {
	HeldDeletion
	// source is the peer that sent it, or zero for a client.
	source protocol.PublicKey
	// minSize is that of a log in which it was valid. A shorter log may only be too early for it.
	minSize uint64
	// withheldSize, unless it is 0, is the log's size when it became due. This node has cosigned nothing since, and served no later value that it concerns.
	withheldSize uint64
	// isQueued says that its clocks have not started, because the servers have not been offered it. Any other from the disk is due at once.
	isQueued bool

	state deletionState `sample:"-"`
	// checkedSize is that of the log at the check that has set state.
	checkedSize uint64 `sample:"-"`
	// obsoleteHead is, in deletionObsolete, a head of the log from which on it has been so.
	obsoleteHead protocol.TreeHead `sample:"-"`
	dueMillis    uint64            `sample:"-"`
	// withheldMillis is the time in which the server has extended the log without it.
	withheldMillis uint64 `sample:"-"`
	// slotExpiryMillis is 0, or the earliest end of its slot among the offers.
	slotExpiryMillis uint64 `sample:"-"`
}

// Code implements wire.Message.
func (d *pendingDeletion) Code(c *wire.Codec) {
	d.Write.Code(c)
	d.source.Code(c)
	c.Uint(&d.minSize)
	if c.Uint(&d.withheldSize); !c.Decoding() || c.HasInput() { // The fourth release stored no more.
		c.Uint(&d.RecordVersion)
		c.Bool(&d.isQueued)
	}
}

func (d *pendingDeletion) isOffered() bool { return d.state == deletionValid && !d.isQueued }

func (d *pendingDeletion) makeKey() string { return makeKey(kindDeletion, 0, d.Hash()) }

// forcedDeletions is a member's state of the deletions that the server must apply (journal/forced-deletions.md).
type forcedDeletions struct {
	// pending is in order of arrival. byKey and usage, by source, follow from it.
	pending  []*pendingDeletion
	byKey    map[string][]*pendingDeletion
	usage    map[protocol.PublicKey]*quota
	offers   offers
	withheld withheldSizes
	// recovered has what the peers held when this node started or took over.
	recovered map[protocol.PublicKey]*recoveredDeletions
	// minReadSize is 0, or a size at which the log had made the latest due deletion invalid. A smaller view may lack that deletion.
	minReadSize uint64
	// peerMinReadSize is the largest that a peer has claimed since the start.
	peerMinReadSize uint64
	// checkedLog is the log at the last check of the offers.
	checkedLog LogStatus
	// sweepIndex is that of the next of pending to check, and unsweptCount how many remain since the log's last change.
	sweepIndex, unsweptCount         int
	nextCheckMillis, nextSweepMillis uint64
}

// Code implements wire.Message. Each pending deletion has its own key.
func (f *forcedDeletions) Code(c *wire.Codec) { c.Uint(&f.minReadSize) }

func (f *forcedDeletions) findPending(deletion *protocol.Write) *pendingDeletion {
	for _, held := range f.byKey[deletion.Key] {
		if held.Write == *deletion {
			return held
		}
	}
	return nil
}

func (f *forcedDeletions) addPending(added *pendingDeletion) {
	if f.byKey == nil {
		f.byKey, f.usage = map[string][]*pendingDeletion{}, map[protocol.PublicKey]*quota{}
	}
	if f.usage[added.source] == nil {
		f.usage[added.source] = new(quota)
	}
	f.pending, f.byKey[added.Key] = append(f.pending, added), append(f.byKey[added.Key], added)
	f.offers.hasWithheldSizes = f.offers.hasWithheldSizes || added.withheldSize > 0
	f.usage[added.source].addUsage(&added.Write, weighDeletion(&added.Write))
}

func (c *Core) restoreDeletion(stored []byte) error {
	held := new(pendingDeletion)
	err := wire.Decode(stored, protocol.WithVersion(held))
	if err == nil {
		c.forced.addPending(held)
	}
	return err
}

func (c *Core) putDeletion(held *pendingDeletion) { c.putValue(held.makeKey(), held) }

// addDeletion takes one whose state is set.
func (c *Core) addDeletion(added *pendingDeletion) {
	added.minSize, added.checkedSize = c.log.Size, c.log.Size
	c.forced.addPending(added)
	c.offerDeletion(added)
	c.putDeletion(added)
}

// dropDeletion leaves held in forcedDeletions.pending until the end of updateDeletions.
func (c *Core) dropDeletion(held *pendingDeletion) {
	forced := &c.forced
	if forced.byKey[held.Key] = slices.DeleteFunc(forced.byKey[held.Key], func(other *pendingDeletion) bool { return other == held }); len(forced.byKey[held.Key]) == 0 {
		delete(forced.byKey, held.Key)
	}
	forced.usage[held.source].addUsage(&held.Write, -weighDeletion(&held.Write))
	held.state = deletionDropped
	c.effects.Writes.DeleteKey(held.makeKey())
}

// keyRecords is what the transition rule needs for one key.
type keyRecords struct {
	record, registration *protocol.Write
	log                  *protocol.Log
}

func (c *Core) readKeyRecords(key string) (read keyRecords) {
	var err error
	read.record, read.log, err = c.config.Log.ReadRecord(key)
	if registrationKey, isDelegable := protocol.GetRegistrationKey(key); isDelegable && err == nil {
		read.registration, _, err = c.config.Log.ReadRecord(registrationKey)
	}
	if !c.checkLogError(err) {
		return keyRecords{log: c.config.Identity}
	}
	return read
}

// judgeDeletion returns deletionValid, deletionVoided or deletionObsolete, and updates held.RecordVersion unless it is the latter.
// The final policy counts before the log has it, because an honest server then refuses the replaced key.
func (c *Core) judgeDeletion(held *HeldDeletion, read keyRecords) deletionState {
	state := deletionValid
	if read.log.CheckForcedDeletion(held.Write, read.record, read.registration) != nil || c.policy.signed.ExcludesSigner(&held.Write) {
		if state = deletionVoided; !held.TargetsRecord(read.record, held.RecordVersion) {
			return deletionObsolete
		}
	}
	held.RecordVersion = read.record.Version
	return state
}

// checkDeletion brings the state of held up to date.
func (c *Core) checkDeletion(held *pendingDeletion) {
	if held.state == deletionDropped {
		return
	}
	previous := *held
	held.state, held.checkedSize = c.judgeDeletion(&held.HeldDeletion, c.readKeyRecords(held.Key)), c.log.Size
	switch {
	case held.state == deletionValid:
	case c.log.Size < held.minSize && !held.source.IsZero() && previous.RecordVersion == 0:
		c.dropDeletion(held) // The fourth release stored any claim of a peer. An honest one repeats it.
		return
	case c.log.Size < held.minSize:
		held.state, held.RecordVersion = deletionEarly, previous.RecordVersion
	case held.state != previous.state:
		held.obsoleteHead = c.getLastHead() // The log may have grown since c.log.
		if !held.isQueued && c.nowMillis >= held.dueMillis {
			c.setMinReadSize(held.obsoleteHead.Size)
		}
		held.isQueued = held.isQueued || held.state == deletionVoided
	}
	if held.state == deletionValid && previous.state != deletionValid {
		c.forced.offers.hasCandidates = true
	}
	if held.RecordVersion != previous.RecordVersion || held.isQueued != previous.isQueued {
		c.putDeletion(held)
	}
}

// CheckForceRequest is the part of Force that needs no core.
func CheckForceRequest(log *protocol.Log, request *protocol.ForceRequest) error {
	if request.Log != log.ID {
		return protocol.Errorf(protocol.CodeNotFound, "this aggregator audits log %s; requested log %s", log.ID, request.Log)
	}
	if deletion := request.Deletion; deletion != nil && (deletion.Key != request.Key || !isDeletionSigned(log, deletion)) {
		return protocol.Errorf(protocol.CodeInvalid, "the write is not a signed forced deletion of key %q", request.Key)
	}
	return nil
}

func isDeletionSigned(log *protocol.Log, deletion *protocol.Write) bool {
	return deletion.IsForced && deletion.ReplacedVersion == 0 && log.VerifyWriteSignature(deletion) == nil
}

// Force answers a client's request, which has passed CheckForceRequest. A suspended member does so too.
// findHolder returns the entry that holds the request's version, which has no write if it is not retained.
func (c *Core) Force(request *protocol.ForceRequest, findHolder func() protocol.IndexedEntry) (*protocol.ForceResponse, error) {
	membership, err := c.GetMembership()
	switch c.refreshLog(); {
	case err != nil:
		return nil, err
	case c.suspension.isRetired:
		return nil, protocol.Errorf(protocol.CodeUnavailable, "log %s is retired", c.config.Identity.ID)
	case c.log.IsDiskFull:
		return nil, protocol.Errorf(protocol.CodeNoSpace, "this aggregator's disk has less free space than its reserve")
	}
	read := c.readKeyRecords(request.Key)
	response := &protocol.ForceResponse{HasOperation: c.hasOperation(request, read.record, findHolder), KeyState: protocol.KeyState{
		Version: read.record.GetVersion(), RegistrationVersion: read.registration.GetVersion(), IsTombstone: read.record != nil && read.record.Tombstone, WriteNonce: read.log.GetBinding().Nonce,
	}}
	if request.Deletion == nil {
		response.IsAcknowledged = slices.ContainsFunc(c.forced.byKey[request.Key], func(held *pendingDeletion) bool { return held.state == deletionValid })
	} else if response.IsAcknowledged, err = c.acceptDeletion(request.Deletion, read); err != nil {
		return nil, err
	}
	membership.SignForceResponse(request, response, c.config.Key)
	return response, nil
}

// hasOperation returns ForceResponse.HasOperation. record is the current one of the request's key.
func (c *Core) hasOperation(request *protocol.ForceRequest, record *protocol.Write, findHolder func() protocol.IndexedEntry) bool {
	if request.Version == 0 || request.Version > record.GetVersion() {
		return false
	}
	held := findHolder()
	holder := held.Entry.Write
	// Only the offer of a copy asks whether its operation may hold the version. Any other request needs proof that the operation does.
	isOffer := request.Deletion != nil && request.Deletion.OperationID == request.OperationID
	if isOffer && holder != nil && held.Index >= max(c.log.Checkpoint.Size, c.confirmations.getConfirmedSize()) {
		return true // The server may abandon that entry, and give its version to the operation.
	} else if holder == nil && record.HoldsVersion(request.Version) {
		holder = record
	}
	return holder == nil || holder.OperationID == request.OperationID
}

// acceptDeletion refuses an invalid one without an error, because the key's state shows the client why.
func (c *Core) acceptDeletion(deletion *protocol.Write, read keyRecords) (isAcknowledged bool, err error) {
	if held := c.forced.findPending(deletion); held != nil {
		return c.judgeDeletion(new(held.HeldDeletion), read) != deletionVoided, nil
	}
	added := &pendingDeletion{HeldDeletion: HeldDeletion{Write: *deletion}, isQueued: true}
	if added.state = c.judgeDeletion(&added.HeldDeletion, read); added.state != deletionValid {
		return false, nil
	} else if !c.hasRoom(deletion, protocol.PublicKey{}) {
		return false, protocol.Errorf(protocol.CodeOverloaded, "too many forced deletions are pending to take that of key %q; retry later", deletion.Key)
	}
	c.addDeletion(added)
	return true, nil
}

// ListVoidedDeletions answers a request for the log of this node, without the signature.
func (c *Core) ListVoidedDeletions(request *protocol.VoidedDeletionsRequest) (*Membership, []protocol.VoidedDeletion, error) {
	membership, err := c.GetMembership()
	if c.refreshLog(); err != nil {
		return nil, nil, err
	} else if c.log.Size < request.MinSize || !c.hasTakenOver(membership) {
		return nil, nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator is catching up: it has %d entries, and the request needs %d", c.log.Size, request.MinSize)
	}
	c.updateDeletions()
	var voided []protocol.VoidedDeletion
	var checkCount int
	for _, held := range c.forced.pending {
		if registrationKey, _ := protocol.GetRegistrationKey(held.Key); (held.RegistrationVersion == 0) != (request.Publisher == "") ||
			(request.Publisher != "" && registrationKey != protocol.RegistrationPrefix+request.Publisher) {
			continue
		}
		if held.checkedSize < request.MinSize {
			if checkCount++; checkCount > maxChecksPerQuery {
				return nil, nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator has not checked all its deletions at log size %d yet", request.MinSize)
			}
			c.checkDeletion(held)
		}
		if held.state == deletionVoided {
			voided = append(voided, protocol.VoidedDeletion{Key: held.Key, Version: held.RecordVersion})
		}
	}
	return membership, voided, nil
}

// adoptMinReadSize precedes the first cosignature, because a lost disk or a replaced member may have had a larger size.
// The log then contains the heads of the peers that this node recovers from, so it bounds their honest claims.
func (c *Core) adoptMinReadSize() {
	size := min(c.forced.peerMinReadSize, c.log.Size)
	if size <= c.forced.minReadSize {
		return
	}
	if log, err := c.config.Log.GetActiveLog(); c.checkLogError(err) && log.HasFormat2() {
		c.setMinReadSize(size)
	}
}

func (c *Core) setMinReadSize(size uint64) {
	c.forced.minReadSize = size
	c.putValue(string(kindMinReadSize), &c.forced)
}

// updateDeletions follows the log.
func (c *Core) updateDeletions() {
	forced := &c.forced
	hasChanged := c.log.Size != forced.checkedLog.Size || c.log.Proposal != forced.checkedLog.Proposal
	if hasChanged && (c.nowMillis >= forced.nextCheckMillis || c.cosigner.latest == nil) {
		c.checkOffers()
		c.adoptRecoveredOffers()
		forced.checkedLog, forced.unsweptCount, forced.offers.hasCandidates = c.log, len(forced.pending), true
		forced.nextCheckMillis = c.nowMillis + uint64(len(forced.offers.slots))/deletionsPerMillisecond
	}
	c.adoptRecoveredBacklogs()
	if len(forced.pending) == 0 && len(forced.offers.slots) == 0 {
		return
	}
	c.sweepDeletions()
	c.updateOffers()
	confirmedSize := c.confirmations.getConfirmedSize()
	forced.pending = slices.DeleteFunc(forced.pending, func(held *pendingDeletion) bool {
		// A head that is not confirmed may be on a branch that the log abandons.
		if held.state == deletionObsolete && held.obsoleteHead.Size <= confirmedSize {
			if held.state = deletionEarly; c.containsHead(held.obsoleteHead) {
				c.dropDeletion(held)
			}
		}
		return held.state == deletionDropped
	})
}

// sweepDeletions checks some of those that have no offer, until all have been checked since the log's last change.
func (c *Core) sweepDeletions() {
	forced := &c.forced
	if forced.unsweptCount == 0 || c.nowMillis < forced.nextSweepMillis {
		return
	}
	forced.nextSweepMillis = c.nowMillis + sweepIntervalMillis
	for checkCount := 0; checkCount < sweepBatchSize && forced.unsweptCount > 0 && len(forced.pending) > 0; forced.unsweptCount-- {
		forced.sweepIndex = (forced.sweepIndex + 1) % len(forced.pending)
		if held := forced.pending[forced.sweepIndex]; held.slotExpiryMillis == 0 {
			c.checkDeletion(held)
			checkCount++
		}
	}
}

// followsWithheldDeletion reports whether a migration would drop the located record of key. The log may have applied the deletion after it, but this node has not cosigned that.
func (c *Core) followsWithheldDeletion(key string, located api.RecordLocation) bool {
	isFollowed := func(held *pendingDeletion) bool { return 0 < held.withheldSize && held.withheldSize < located.LogSize }
	if registrationKey, _ := protocol.GetRegistrationKey(key); slices.ContainsFunc(c.forced.byKey[registrationKey], isFollowed) {
		return true
	} else if !slices.ContainsFunc(c.forced.byKey[key], isFollowed) {
		return false
	}
	record := c.readKeyRecords(key).record // The migration deletes the key too.
	return record.Hash() != located.Hash || record == nil || !record.Tombstone
}

// hasUnappliedDeletion reports whether this node or a peer at its start has held a forced deletion of key that the log has not made obsolete.
func (c *Core) hasUnappliedDeletion(key string) bool {
	return c.hasRecoveredOffer(key) || slices.ContainsFunc(c.forced.byKey[key], func(held *pendingDeletion) bool {
		if held.state == deletionObsolete {
			return !c.containsHead(held.obsoleteHead)
		}
		return held.state == deletionEarly || held.slotExpiryMillis > 0 || c.judgeDeletion(new(held.HeldDeletion), c.readKeyRecords(key)) != deletionObsolete
	})
}

package audit

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// ForcedDelayMillis is how long the log may lack a forced deletion while this node cosigns.
	ForcedDelayMillis = 5000
	// maxGrowthGapMillis bounds the time that one growth of the log counts against the server.
	maxGrowthGapMillis = 1000
	// forcedProbeIntervalMillis separates the reads that make an idle server stream, and so receive the deletions.
	forcedProbeIntervalMillis = 500
	// deletionsPerMillisecond limits the share of the core's time that checking them takes.
	deletionsPerMillisecond = 16
)

// pendingDeletion is a forced deletion that no confirmed head is known to have made invalid.
type pendingDeletion struct {
	protocol.Write
	// source is the peer that sent it, or zero for a client.
	source protocol.PublicKey
	// minSize is that of a log in which it was valid. A shorter log may only be too early for it.
	minSize uint64
	// withheldSize, unless it is 0, is the log's size when it became due. This node has cosigned no larger head since.
	withheldSize uint64

	dueMillis uint64 `sample:"-"`
	// withheldMillis is the time in which the server has extended the log without it.
	withheldMillis uint64 `sample:"-"`
	isValid        bool   `sample:"-"`
	// invalidHead is zero, or a head of the log from which on it has been invalid.
	invalidHead protocol.TreeHead `sample:"-"`
	// slotExpiryMillis is the earliest end of its share of the limits, which it keeps after isDropped is set.
	slotExpiryMillis uint64 `sample:"-"`
	isDropped        bool   `sample:"-"`
}

// Code implements wire.Message.
func (d *pendingDeletion) Code(c *wire.Codec) {
	d.Write.Code(c)
	d.source.Code(c)
	c.Uint(&d.minSize)
	c.Uint(&d.withheldSize)
}

func (d *pendingDeletion) makeKey() string { return makeKey(kindDeletion, 0, d.Hash()) }

// forcedDeletions is a member's state of the deletions that the server must apply (journal/forced-deletions.md).
type forcedDeletions struct {
	// pending is in order of arrival.
	pending []*pendingDeletion
	// valid has those that are valid at the log's head. It is replaced, never modified.
	valid []protocol.Write
	// minReadSize is 0, or a size at which the log had made the latest due deletion invalid. A smaller view may lack that deletion.
	minReadSize uint64
	// peerMinReadSize is the largest that a peer has claimed since the start.
	peerMinReadSize uint64
	// checkedLog is the log at the last check.
	checkedLog                                     LogStatus
	growthMillis, nextCheckMillis, nextProbeMillis uint64
}

// Code implements wire.Message. Each pending deletion has its own key.
func (f *forcedDeletions) Code(c *wire.Codec) { c.Uint(&f.minReadSize) }

func (f *forcedDeletions) contains(deletion *protocol.Write) bool {
	return slices.ContainsFunc(f.pending, func(held *pendingDeletion) bool { return !held.isDropped && held.Write == *deletion })
}

// hasSlot applies the limits of one source, so that a faulty peer takes nothing from the clients, and a publisher nothing from the owner.
func (f *forcedDeletions) hasSlot(deletion *protocol.Write, source protocol.PublicKey) bool {
	registrationKey, _ := protocol.GetRegistrationKey(deletion.Key)
	var sourceCount, publishersCount, publisherCount int
	for _, held := range f.pending {
		if held.source != source {
			continue
		}
		if sourceCount++; held.RegistrationVersion > 0 {
			publishersCount++
			if heldKey, _ := protocol.GetRegistrationKey(held.Key); heldKey == registrationKey {
				publisherCount++
			}
		}
	}
	return sourceCount < api.MaxForcedDeletions &&
		(deletion.RegistrationVersion == 0 || (publishersCount < api.MaxForcedDeletions*3/4 && publisherCount < api.MaxForcedDeletions/4))
}

// ListForcedDeletions returns the pending deletions that are valid at the log's head, oldest first. The caller must not modify them.
func (c *Core) ListForcedDeletions() []protocol.Write { return c.forced.valid }

// readKeyState also returns the transition rule for a forced deletion of key.
func (c *Core) readKeyState(key string) (protocol.KeyState, func(protocol.Write) error) {
	record, log, err := c.config.Log.ReadRecord(key)
	var registration *protocol.Write
	if registrationKey, isDelegable := protocol.GetRegistrationKey(key); isDelegable && err == nil {
		registration, _, err = c.config.Log.ReadRecord(registrationKey)
	}
	if !c.checkLogError(err) {
		record, log = nil, c.config.Identity
	}
	state := protocol.KeyState{
		Version: record.GetVersion(), RegistrationVersion: registration.GetVersion(), IsTombstone: record != nil && record.Tombstone, WriteNonce: log.GetBinding().Nonce,
	}
	return state, func(deletion protocol.Write) error {
		return log.CheckForcedDeletion(deletion, record, registration)
	}
}

func (c *Core) isDeletionValid(deletion *protocol.Write) bool {
	_, checkDeletion := c.readKeyState(deletion.Key)
	return checkDeletion(*deletion) == nil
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
// findHolder returns the write that holds the request's version, or nil if its entry is not retained.
func (c *Core) Force(request *protocol.ForceRequest, findHolder func() *protocol.Write) (*protocol.ForceResponse, error) {
	membership, err := c.GetMembership()
	switch c.refreshLog(); {
	case err != nil:
		return nil, err
	case c.suspension.isRetired:
		return nil, protocol.Errorf(protocol.CodeUnavailable, "log %s is retired", c.config.Identity.ID)
	case c.log.IsDiskFull:
		return nil, protocol.Errorf(protocol.CodeNoSpace, "this aggregator's disk has less free space than its reserve")
	}
	state, checkDeletion := c.readKeyState(request.Key)
	response := &protocol.ForceResponse{KeyState: state}
	if 0 < request.Version && request.Version <= state.Version {
		holder := findHolder()
		response.HasOperation = holder == nil || holder.OperationID == request.OperationID
	}
	switch deletion := request.Deletion; {
	case deletion == nil:
		response.IsAcknowledged = slices.ContainsFunc(c.forced.valid, func(held protocol.Write) bool { return held.Key == request.Key })
	case c.forced.contains(deletion):
		response.IsAcknowledged = true
	case checkDeletion(*deletion) != nil: // The state shows the client why.
	case c.policy.signed.ExcludesSigner(deletion): // The log may still lack that policy.
	case !c.forced.hasSlot(deletion, protocol.PublicKey{}):
		return nil, protocol.Errorf(protocol.CodeOverloaded, "too many forced deletions are pending for key %q; retry later", deletion.Key)
	default:
		c.addDeletion(&pendingDeletion{Write: *deletion, minSize: c.log.Size, dueMillis: c.nowMillis + ForcedDelayMillis, isValid: true})
		response.IsAcknowledged = true
	}
	membership.SignForceResponse(request, response, c.config.Key)
	return response, nil
}

func (c *Core) addDeletion(added *pendingDeletion) {
	forced := &c.forced
	if len(forced.valid) == 0 {
		forced.growthMillis = c.nowMillis
	}
	added.slotExpiryMillis = c.nowMillis + uint64(api.ForcedSlotDuration.Milliseconds())
	if forced.pending = append(forced.pending, added); added.isValid {
		forced.valid = append(slices.Clip(forced.valid), added.Write)
	}
	c.putValue(added.makeKey(), added)
}

// adoptDeletions takes those of a peer's summary. Before this node cosigns, they stand for what its lost disk
// or a replaced member has acknowledged, so they are due at once, and wait for the log if that is shorter.
func (c *Core) adoptDeletions(peer protocol.PublicKey, summary *Summary) {
	if len(summary.Deletions) == 0 || c.final == nil || !slices.ContainsFunc(c.final.ListConfigurations(), func(configuration protocol.LogConfiguration) bool {
		group, _, found := configuration.FindAggregator(peer)
		return found && group == 0
	}) {
		return
	}
	isStarting := !c.cosigner.hasHandover
	for _, deletion := range summary.Deletions {
		if (c.log.IsDiskFull && !isStarting) || c.forced.contains(&deletion) || !c.forced.hasSlot(&deletion, peer) {
			continue
		}
		added := &pendingDeletion{Write: deletion, source: peer, minSize: c.log.Size, isValid: c.isDeletionValid(&deletion)}
		if !added.isValid && (!isStarting || summary.LastHead.Size <= c.log.Size) {
			continue
		}
		if !isDeletionSigned(c.config.Identity, &deletion) {
			return
		}
		if !isStarting {
			added.dueMillis = c.nowMillis + ForcedDelayMillis
		} else if !added.isValid {
			added.minSize = summary.LastHead.Size
		}
		c.addDeletion(added)
	}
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
	if len(forced.pending) == 0 {
		return
	}
	hasChanged := c.log.Size != forced.checkedLog.Size || c.log.Proposal != forced.checkedLog.Proposal
	if hasChanged && (c.nowMillis >= forced.nextCheckMillis || c.cosigner.latest == nil) {
		c.checkDeletions()
	}
	c.updateWithheldSizes()
	forced.pending = slices.DeleteFunc(forced.pending, func(held *pendingDeletion) bool {
		// A head that is not confirmed may be on a branch that the log abandons.
		if size := held.invalidHead.Size; !held.isDropped && size > 0 && size <= c.confirmations.getConfirmedSize() {
			if held.isDropped = c.containsHead(held.invalidHead); held.isDropped {
				c.effects.Writes.DeleteKey(held.makeKey())
			} else {
				held.invalidHead = protocol.TreeHead{}
			}
		}
		return held.isDropped && c.nowMillis >= held.slotExpiryMillis
	})
	if len(forced.valid) > 0 && c.nowMillis >= forced.nextProbeMillis && !c.suspension.isRetired && !c.isConvicted() {
		forced.nextProbeMillis, c.effects.Probes = c.nowMillis+forcedProbeIntervalMillis, append(c.effects.Probes, c.log.Checkpoint)
	}
}

// checkDeletions counts time against the server only while it extends the log and this node keeps up. An outage of either proves nothing.
func (c *Core) checkDeletions() {
	forced, elapsedMillis := &c.forced, uint64(0)
	if !c.log.HasBacklog && c.log.Size > forced.checkedLog.Size && c.log.Size >= c.log.Proposal.Head.Size {
		elapsedMillis = min(c.nowMillis-forced.growthMillis, maxGrowthGapMillis)
	}
	forced.valid, forced.checkedLog, forced.growthMillis = nil, c.log, c.nowMillis
	forced.nextCheckMillis, c.needsReconcile = c.nowMillis+uint64(len(forced.pending))/deletionsPerMillisecond, true
	for _, held := range forced.pending {
		if held.isValid = !held.isDropped && c.isDeletionValid(&held.Write); held.isValid {
			held.invalidHead, held.withheldMillis = protocol.TreeHead{}, held.withheldMillis+elapsedMillis
			forced.valid = append(forced.valid, held.Write)
		} else if held.invalidHead.Size == 0 && c.log.Size >= held.minSize {
			held.invalidHead = c.getLastHead() // The log may have grown since c.log.
			if c.nowMillis >= held.dueMillis {
				c.setMinReadSize(held.invalidHead.Size)
			}
		}
	}
}

// updateWithheldSizes needs a log that contains every head which this node has cosigned.
func (c *Core) updateWithheldSizes() {
	for _, held := range c.forced.pending {
		size := uint64(0)
		if held.isValid && c.nowMillis >= held.dueMillis {
			if size = held.withheldSize; size == 0 && c.cosigner.hasCaughtUp {
				size = c.getLastHead().Size
			}
		}
		if size != held.withheldSize && !held.isDropped {
			held.withheldSize = size
			c.putValue(held.makeKey(), held)
		}
	}
}

// findDueKey returns the key of the oldest deletion that suspends cosigning, or "". Once the log has applied it, the
// earlier heads may be cosigned too, because more than a window of them may precede it. minReadSize excludes their reads.
func (c *Core) findDueKey() string {
	for _, held := range c.forced.pending {
		if held.isValid && c.nowMillis >= held.dueMillis {
			return held.Key
		}
	}
	return ""
}

// isWriteWithheld reports whether the server has extended the log for ForcedDelayMillis without a deletion.
func (c *Core) isWriteWithheld() bool {
	return !c.suspension.isRetired && slices.ContainsFunc(c.forced.pending, func(held *pendingDeletion) bool {
		return held.isValid && held.withheldMillis >= ForcedDelayMillis
	})
}

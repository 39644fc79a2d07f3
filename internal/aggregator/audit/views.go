package audit

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// view is a server-signed checkpoint that is not known to be in the log. Until
// the log is convicted, only a match with the log removes it.
type view struct {
	protocol.Checkpoint
	// epoch is the first epoch whose ok report must cover the view.
	epoch uint64
	// isAttested says that a client showed it to this aggregator.
	isAttested bool
	// hasEvidence says that it needs no further evidence.
	hasEvidence bool

	isConflicting bool
	// isReported says that the client's receipts have arrived.
	isReported bool
	// isCompared says that the log has reached its size.
	isCompared bool
	// isArchived says that the last comparison lacked hashes that are in object storage.
	isArchived      bool
	addedMillis     uint64
	nextProbeMillis uint64
	// suspensionMillis is when the view suspends cosigning. It is 0 for a stored or recovered one.
	suspensionMillis uint64
	// proofRequestCount counts the requests for a view below the log's hashes.
	proofRequestCount uint64
}

// Code implements wire.Message.
func (v *view) Code(c *wire.Codec) {
	v.Checkpoint.Code(c)
	c.Uint(&v.epoch)
	c.Bool(&v.isAttested)
	c.Bool(&v.hasEvidence)
}

// CompareView returns the status of view in log, without checking its signature. Above the log's checkpoint
// it is unknown: no signed view would stand for a match, and a conflict with a proposal is no evidence.
func CompareView(log Log, view protocol.TreeHead) (protocol.ViewStatus, error) {
	if view.Size > log.GetCheckpointSize() {
		return protocol.ViewUnknown, nil
	}
	return CompareHead(log, view)
}

// CompareHead compares view with all entries of log. One below the hashes that the log retains is unknown.
func CompareHead(log Log, view protocol.TreeHead) (protocol.ViewStatus, error) {
	switch head, err := log.HeadAt(view.Size); {
	case isAbsent(err):
		return protocol.ViewUnknown, nil
	case err != nil:
		return protocol.ViewUnknown, err
	case head != view:
		return protocol.ViewConflicting, nil
	}
	return protocol.ViewMatched, nil
}

// MaySignViolation reports whether a member with suspension and log signs the protocol.ViolationNotice for view. Its client then makes no report.
func MaySignViolation(suspension Suspension, log Log, view protocol.TreeHead) bool {
	status, err := CompareHead(log, view)
	return suspension == SuspensionEvidence && err == nil && status == protocol.ViewMatched
}

// ListUnmatchedViews returns the views that log does not contain, or CodeInvalid if the server did not sign one of
// them. It is the costly part of handling a peer's views, so the owner of a Core may call it first, on any goroutine.
// An archived view counts as unmatched. Beyond maxArchivedViews of them, it returns the other views with an error.
func ListUnmatchedViews(log Log, identity *protocol.Log, views []protocol.Checkpoint) (unmatched []protocol.Checkpoint, err error) {
	archivedCount := 0
	for _, checkpoint := range views {
		if status, compareErr := CompareView(log, checkpoint.TreeHead); IsArchived(compareErr) {
			if archivedCount++; archivedCount > maxArchivedViews {
				err = compareErr
				continue
			}
		} else if compareErr != nil {
			return nil, compareErr
		} else if status == protocol.ViewMatched {
			continue
		}
		if err := identity.VerifyCheckpoint(checkpoint); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
		}
		unmatched = append(unmatched, checkpoint)
	}
	return unmatched, err
}

func (c *Core) compareView(head protocol.TreeHead) protocol.ViewStatus {
	status, err := CompareView(c.config.Log, head)
	c.checkLogError(err)
	return status
}

func (c *Core) containsHead(head protocol.TreeHead) bool {
	if head.Size == 0 {
		return true
	}
	status, err := CompareHead(c.config.Log, head)
	return c.checkLogError(err) && status == protocol.ViewMatched
}

// foldView is compareView, after making a signed view that matches above the log's checkpoint the new one.
func (c *Core) foldView(view protocol.Checkpoint) protocol.ViewStatus {
	if view.Size > c.config.Log.GetCheckpointSize() && c.containsHead(view.TreeHead) && c.config.Identity.VerifyCheckpoint(view) == nil {
		c.checkLogError(c.config.Log.AddCheckpoint(view))
	}
	return c.compareView(view.TreeHead)
}

// getCheckpointedSize returns the size up to which views are compared with the log.
func (c *Core) getCheckpointedSize() uint64 { return min(c.log.Size, c.log.Checkpoint.Size) }

// searchViews returns the index of the first view of at least size.
func (c *Core) searchViews(size uint64) int {
	index, _ := slices.BinarySearchFunc(c.views, size, func(held *view, size uint64) int { return cmp.Compare(held.Size, size) })
	return index
}

func (c *Core) findView(head protocol.TreeHead) (index int, found bool) {
	return slices.BinarySearchFunc(c.views, head, func(held *view, head protocol.TreeHead) int {
		return cmp.Or(cmp.Compare(held.Size, head.Size), bytes.Compare(held.Root[:], head.Root[:]))
	})
}

// openView makes ok reports from epoch on depend on checkpoint. It fails only if the server did not sign it.
// The result is nil unless the view is in memory: it is then in the log or on disk, or the log is convicted.
func (c *Core) openView(checkpoint protocol.Checkpoint, epoch uint64) (*view, error) {
	if held := c.reopenView(checkpoint.TreeHead, epoch); held != nil {
		return held, nil
	}
	status := c.foldView(checkpoint)
	if status == protocol.ViewMatched {
		return nil, nil
	}
	if err := c.config.Identity.VerifyCheckpoint(checkpoint); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	opened := c.insertView(checkpoint, epoch, status)
	switch {
	case c.isConvicted():
	case opened == nil:
		c.overflowView(checkpoint, epoch)
	default:
		c.compareOverflow(checkpoint, epoch)
	}
	return opened, nil
}

// reopenView returns the view with head, lowered to epoch, or nil if it is not in memory.
func (c *Core) reopenView(head protocol.TreeHead, epoch uint64) *view {
	index, found := c.findView(head)
	if !found {
		return nil
	}
	held := c.views[index]
	if epoch < held.epoch {
		held.epoch = epoch
		c.putValue(makeViewKey(held), held)
	}
	return held
}

// hasViewCapacity counts the views within the log apart from those beyond it, which the server can keep there.
func (c *Core) hasViewCapacity(size uint64) bool {
	count := c.searchViews(c.getCheckpointedSize() + 1)
	if size > c.getCheckpointedSize() {
		count = len(c.views) - count
	}
	return count < c.limits.Views
}

// insertView adds a verified view to memory. Without capacity it returns nil, and a conflicting view convicts at once.
func (c *Core) insertView(checkpoint protocol.Checkpoint, epoch uint64, status protocol.ViewStatus) *view {
	if !c.hasViewCapacity(checkpoint.Size) {
		if status == protocol.ViewConflicting && !c.isConvicted() {
			c.addEquivocation(checkpoint, c.config.Log.GetStatus().Checkpoint)
		}
		return nil
	}
	index, _ := c.findView(checkpoint.TreeHead)
	opened := &view{Checkpoint: checkpoint, epoch: epoch, addedMillis: c.nowMillis, suspensionMillis: c.nowMillis + suspensionDelayMillis, isConflicting: status == protocol.ViewConflicting}
	c.views = slices.Insert(c.views, index, opened)
	c.putValue(makeViewKey(opened), opened)
	c.addEqualSizeEvidence(opened)
	return opened
}

// AdoptView opens any checkpoint that this node has seen, unless the server did not sign it.
func (c *Core) AdoptView(checkpoint protocol.Checkpoint) { c.adoptView(checkpoint, c.header.epoch) }

// adoptView reports whether the server signed checkpoint.
func (c *Core) adoptView(checkpoint protocol.Checkpoint, epoch uint64) bool {
	_, err := c.openView(checkpoint, epoch)
	return err == nil
}

// RetainLog opens the log's own checkpoint and stores its head. Call it before the log is replaced
// by a snapshot, because they stand for every view that was matched and every head that was cosigned.
func (c *Core) RetainLog() {
	c.refreshLog()
	if checkpoint := c.log.Checkpoint; checkpoint.Size > 0 {
		if index, found := c.findView(checkpoint.TreeHead); !found {
			// isCompared defers the comparison, which would resolve the view, until the log has changed.
			c.views = slices.Insert(c.views, index, &view{Checkpoint: checkpoint, addedMillis: c.nowMillis, isCompared: true})
			c.putValue(makeViewKey(c.views[index]), c.views[index])
		}
		c.requireView(checkpoint)
	}
	c.retainLastHead()
}

// CheckClient records the arrival of an attestation. It returns the epoch to acknowledge, or an error unless this node serves client now.
func (c *Core) CheckClient(client protocol.PublicKey) (epoch uint64, err error) {
	c.absence.attestedHeight = c.tipHeight
	if err := c.checkRecovery(); err != nil {
		return 0, err
	}
	// The tip may be on a branch that lacks a final configuration. The successors would never learn of a view acknowledged there.
	if err := cmp.Or(c.checkMembership(c.final, client), c.checkMembership(c.tip, client)); err != nil {
		return 0, err
	}
	return c.header.epoch, nil
}

func (c *Core) checkRecovery() error {
	if !c.isRecovered {
		return protocol.Errorf(protocol.CodeUnavailable, "this aggregator is recovering its views from its peers")
	}
	if sequence := c.getActiveConfiguration().Sequence; sequence < c.handover.sequence {
		return protocol.Errorf(protocol.CodeUnavailable, "the final block shows configuration %d, but %d has taken over", sequence, c.handover.sequence)
	}
	return nil
}

func (c *Core) checkMembership(state *contract.LogState, client protocol.PublicKey) error {
	configuration := state.ConfigurationAt(c.header.epoch)
	group, _, found := configuration.FindAggregator(c.self)
	if !found {
		return protocol.Errorf(protocol.CodeUnavailable, "this aggregator is not in configuration %d, which audits epoch %d", configuration.Sequence, c.header.epoch)
	}
	if len(configuration.AggregatorGroups) > 1 {
		if clientGroup := configuration.SelectGroup(client); clientGroup != group {
			return protocol.Errorf(protocol.CodeForbidden, "client %s belongs to aggregator group %d; this is group %d", client, clientGroup, group)
		}
	}
	return nil
}

// GetConfigurationSequence returns Acknowledgment.ConfigurationSequence for an attestation that passed CheckClient.
func (c *Core) GetConfigurationSequence() uint64 {
	return c.final.ConfigurationAt(c.header.epoch).Sequence
}

// AcceptViews returns the status of each view of an attestation that passed CheckClient,
// or of a query that passed GetMembership, and opens those that are not matched. After an error the
// attestation must not be acknowledged. The call may be omitted if CompareView
// matches every view, because the durable log then stands for them.
func (c *Core) AcceptViews(views []protocol.Checkpoint) ([]protocol.ViewStatus, error) {
	statuses := make([]protocol.ViewStatus, len(views))
	for index, checkpoint := range views {
		if _, err := CompareView(c.config.Log, checkpoint.TreeHead); IsArchived(err) {
			return nil, err
		}
		opened, err := c.openView(checkpoint, c.header.epoch)
		if err != nil {
			return nil, err
		}
		statuses[index] = c.compareView(checkpoint.TreeHead)
		if opened != nil && !opened.isAttested {
			opened.isAttested, opened.addedMillis = true, c.nowMillis
			c.putValue(makeViewKey(opened), opened)
			c.effects.Gossip.Views = append(c.effects.Gossip.Views, opened.Checkpoint)
		}
	}
	return statuses, nil
}

// MarkReported records that the accepted view with head came with its receipts, so that its evidence waits for no others.
func (c *Core) MarkReported(head protocol.TreeHead) {
	if index, found := c.findView(head); found {
		c.views[index].isReported = true
	}
}

// refreshLog reads the log's status and resolves the views that it contains.
func (c *Core) refreshLog() {
	previous := c.log
	c.log = c.config.Log.GetStatus()
	if c.log.Size != previous.Size || c.log.Proposal != previous.Proposal || c.tip == nil {
		c.foldOpenViews()
	}
	hasGrown := c.log.Size != previous.Size || c.log.Checkpoint != previous.Checkpoint
	if hasGrown || c.log.ValuesSize != previous.ValuesSize {
		c.needsReconcile, c.scan.isCurrent = true, false
	}
	hasNewHashes := c.log.FirstHashSize != previous.FirstHashSize
	if latest := c.cosigner.latest; hasNewHashes || (hasGrown && latest != nil && !c.containsHead(latest.Head)) {
		c.cosigner.latest = nil
		c.confirmations.dropUnmatched()
	}
	if hasNewHashes {
		c.scan.isCurrent = false
		for _, held := range c.segments {
			held.isCompared = false
		}
	}
	c.removeViews(c.searchViews(c.getCheckpointedSize()+1), func(held *view) bool {
		isCurrent := !hasNewHashes && (!hasGrown || held.Size < c.log.FirstHashSize)
		if held.isConflicting || (held.isCompared && isCurrent && !held.isArchived) {
			return false
		}
		held.isArchived = c.isViewArchived(held.Checkpoint)
		status := c.compareView(held.TreeHead)
		held.isCompared, held.isConflicting = true, status == protocol.ViewConflicting
		return status == protocol.ViewMatched
	})
}

// foldOpenViews folds the largest open view that the log has reached beyond its checkpoint.
func (c *Core) foldOpenViews() {
	for _, held := range slices.Backward(c.views[c.searchViews(c.getCheckpointedSize()+1):c.searchViews(c.log.Size+1)]) {
		if c.foldView(held.Checkpoint) == protocol.ViewMatched {
			c.log = c.config.Log.GetStatus()
			return
		}
	}
}

// removeViews removes the views below endIndex for which isRemoved returns true.
func (c *Core) removeViews(endIndex int, isRemoved func(*view) bool) {
	kept := slices.DeleteFunc(c.views[:endIndex], func(held *view) bool {
		if !isRemoved(held) {
			return false
		}
		c.effects.Writes.DeleteKey(makeViewKey(held))
		c.needsReconcile = true
		return true
	})
	c.views = slices.Delete(c.views, len(kept), endIndex)
}

// findLargestView returns the largest view that satisfies matches, or nil.
func (c *Core) findLargestView(matches func(*view) bool) *protocol.Checkpoint {
	for _, held := range slices.Backward(c.views) {
		if matches(held) {
			return new(held.Checkpoint)
		}
	}
	return nil
}

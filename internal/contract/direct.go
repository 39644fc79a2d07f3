package contract

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
)

var (
	errCovered        = fmt.Errorf("%w: the attestation, or each of its views, is on the ledger", api.ErrRedundant)
	errDirectLaneFull = protocol.Errorf(protocol.CodeOverloaded, "the direct lane takes no further attestation in this block")
)

// directLane is one log's use of the direct lane in one block.
type directLane struct {
	attestationCount int
	// isClosed follows the first refusal for capacity, so that no later, smaller attestation overtakes the refused one.
	isClosed bool
}

func (a audit) getDirectLane() *directLane {
	var key protocol.Hash // under the first rules, all logs share one lane
	if a.isUpgraded() {
		key = a.ID
	}
	if a.directLanes[key] == nil {
		a.directLanes[key] = new(directLane)
	}
	return a.directLanes[key]
}

// selectDirectViews returns the views that attestation would open. It verifies no
// signature, so that replays and waiting attestations are cheap to refuse.
func (a audit) selectDirectViews(attestation *protocol.Attestation) ([]protocol.Checkpoint, error) {
	if attestation.Log != a.ID || len(attestation.Views) == 0 {
		return nil, errors.New("attestation has no view of this log")
	}
	views := attestation.Views
	if a.isUpgraded() {
		views = a.listUnopenedViews(views)
	}
	if _, isDuplicate := a.FindDirectAttestation(attestation.Hash()); isDuplicate || len(views) == 0 {
		return nil, errCovered
	}
	lane, openCount := a.getDirectLane(), count(a.Views, func(view *View) bool { return view.Sender.IsZero() && (!view.Resolved || !a.isUpgraded()) })
	if lane.isClosed || lane.attestationCount >= a.getDirectLimit() || openCount+len(views) > a.limits.DirectViews {
		lane.isClosed = a.isUpgraded()
		return nil, errDirectLaneFull
	}
	return views, nil
}

func (l *LogState) listUnopenedViews(views []protocol.Checkpoint) (unopened []protocol.Checkpoint) {
	for _, view := range views {
		if _, isOpened := l.findViewEpoch(view.TreeHead); !isOpened && !slices.Contains(unopened, view) {
			unopened = append(unopened, view)
		}
	}
	return unopened
}

func (a audit) verifyAttestation(attestation *protocol.Attestation) error {
	if !a.cache.Verify(attestation.Client, attestation.Statement(), attestation.Signature) {
		return errors.New("attestation has an invalid client signature")
	}
	return a.verifyViews(attestation.Views)
}

func (a audit) applyDirectAttestation(attestation *protocol.Attestation) error {
	views, err := a.selectDirectViews(attestation)
	if err != nil {
		return err
	}
	if err := a.verifyAttestation(attestation); err != nil {
		return err
	}
	a.openViews(protocol.PublicKey{}, a.OpenEpoch, views)
	a.getDirectLane().attestationCount++
	a.DirectReceipts = appendBounded(a.DirectReceipts, DirectReceipt{AttestationHash: attestation.Hash(), Epoch: a.OpenEpoch}, a.limits.DirectReceipts)
	if a.isUpgraded() {
		for _, view := range views {
			a.extension.directViews = appendBounded(a.extension.directViews, directView{view.TreeHead, a.OpenEpoch}, a.limits.RememberedViews)
		}
	}
	return nil
}

// getDirectLimit returns how many direct attestations this block takes. A flood of them beside working
// aggregators comes from clients that timed out, and that deliver to the aggregators again.
func (a audit) getDirectLimit() int {
	isClosingOnTime := a.OpenEpoch+1 >= a.genesis.Ledger.EpochAt(a.height)
	if isClosingOnTime && count(a.DirectReceipts, func(receipt *DirectReceipt) bool { return receipt.Epoch == a.OpenEpoch }) >= a.limits.DirectBurst {
		return a.limits.SustainedDirectPerBlock
	}
	return a.limits.DirectPerBlock
}

// FindCoveringEpoch returns the epoch whose verdict covers every view of a direct attestation. It finds one for a recent
// attestation, and for one whose views others have opened recently; the ledger does not include the latter.
func (l *LogState) FindCoveringEpoch(attestation *protocol.Attestation) (epoch uint64, found bool) {
	for _, view := range attestation.Views {
		viewEpoch, isOpened := l.findViewEpoch(view.TreeHead)
		if !isOpened {
			return l.FindDirectAttestation(attestation.Hash())
		}
		epoch = max(epoch, viewEpoch)
	}
	return epoch, attestation.Log == l.ID && len(attestation.Views) > 0
}

// findViewEpoch returns an epoch that cannot be consistent unless head is on the audited log.
func (l *LogState) findViewEpoch(head protocol.TreeHead) (epoch uint64, found bool) {
	if view := find(l.extension.directViews, func(view *directView) bool { return view.head == head }); view != nil {
		return view.epoch, true
	}
	if view := find(l.Views, func(view *View) bool { return view.Checkpoint.TreeHead == head && view.Epoch <= l.OpenEpoch }); view != nil {
		return view.Epoch, true
	}
	return l.OpenEpoch, l.findCommitment(head) != nil && head.Size <= l.GetRequiredSize(l.OpenEpoch)
}

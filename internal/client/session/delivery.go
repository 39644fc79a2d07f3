package session

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RelayTimeout is how long the provider has to relay a request before the client goes to the aggregators itself.
const RelayTimeout = time.Second

// ErrUnknownConfiguration refuses an acknowledgment under a later configuration than the client knows, because the old
// group's quorum need not intersect the new one's in a correct member. The driver asks the validators and calls SetLog.
var ErrUnknownConfiguration = errors.New("the aggregators use an unknown configuration")

// Delivery is one attempt to hand an attestation to the audit. After SetLog, the driver takes these steps until IsCovered:
//
//  1. It sends the attestation to the relays that NewRelaySchedule selects: ReceiveRelayed.
//  2. Once that starts the direct step, it asks the members of GetGroup until IsComplete or a timeout: ReceiveAcknowledgments, which
//     may select another group. Step 1 goes on meanwhile.
//  3. It stops if SkipsLedger. If IsPosted, it reads the final contract state: ReceiveFinalState.
//  4. Unless SkipsPost, it submits NewTransaction, and sets IsPosted if a validator accepts that.
type Delivery struct {
	Attestation *Attestation
	// Deferred deliver earlier attestations that an honest aggregator has matched. The driver starts them after step 2
	// of this Delivery, their probe. Unless that has covered its attestation, they take InheritFailure instead of steps 1 and 2.
	Deferred []*Delivery
	// IsPosted says that a validator has accepted the attestation, which covers nothing.
	IsPosted bool
	// WasCovered says that an earlier delivery has covered the attestation. This one is for its receipts, so it neither posts nor fails.
	WasCovered bool
	// IsCovered says that 2f+1 aggregators or a final block hold the attestation for Epoch.
	IsCovered bool
	Epoch     uint64
	// Acknowledgments is ascending by epoch, and empty unless aggregators cover the attestation.
	Acknowledgments []Acknowledgment
	// IsObsolete says that the attestation's log has a successor, and that the contract has dropped it or takes no further view of it.
	IsObsolete bool
	// IsMatched says that the group had no quorum, but that f+1 members, and so an honest one, have acknowledged
	// the attestation with every view in their logs. The ledger would give the audit no new view.
	IsMatched bool

	// CurrentEpoch is a lower bound of the ledger's epoch. The driver raises it by a BoundaryQuery if HasDistantOutlier.
	CurrentEpoch uint64

	// hasDeliveredReceipts says that f+1 aggregators have the receipts or do not need them.
	hasDeliveredReceipts bool
	// hasUnmatchedView says that an aggregator has acknowledged a view that its log lacks.
	hasUnmatchedView bool
	// isLogRunning says that the attestation's log is neither retired nor replaced.
	isLogRunning bool
	// isDeferrable says that besides, an honest member has every view in its log, as a confirmation or an earlier delivery has shown.
	isDeferrable bool
	// isProtected says that no unconfirmed result has reached the application, and that this is one of the first maxProtectedDeliveries.
	isProtected bool
	// isHinted says that an honest member has had each open report's view in a ClientHello, and has not served it first.
	isHinted bool
	// hasBusyRelay and hasOverload are those of the RelaySchedule.
	hasBusyRelay, hasOverload bool
	// isScheduled is false if the application has requested the delivery.
	isScheduled bool
	// precedesNew says that the same request delivers a later attestation for the first time.
	precedesNew   bool
	config        *Config
	log           *LogStatus
	configuration *protocol.LogConfiguration
}

// SetLog takes the latest status of the attestation's log, and selects the group of the previous epoch, whose window may be open.
func (d *Delivery) SetLog(log *LogStatus) {
	d.log, d.configuration, d.CurrentEpoch = log, log.FindConfiguration(max(log.Epoch, 1)-1), max(d.CurrentEpoch, log.Epoch)
}

// IsGroupReplaced reports whether GetGroup audits no later epoch than the previous one. The driver then repeats no request that a member has failed.
func (d *Delivery) IsGroupReplaced() bool {
	return d.configuration.Sequence < d.log.FindConfiguration(d.log.Epoch).Sequence
}

// GetGroup returns the aggregators to ask.
func (d *Delivery) GetGroup() protocol.AggregatorGroup {
	return d.configuration.AggregatorGroups[d.configuration.SelectGroup(d.Attestation.Client)]
}

// GetHint returns the encoded view that a dial to a member names, or nil if a report names it or the audit needs none.
func (d *Delivery) GetHint() []byte {
	if views := d.Attestation.Views; !d.isDeferrable && !d.Attestation.hasReports && len(views) > 0 {
		return wire.Encode(&views[len(views)-1])
	}
	return nil
}

// ReceiveRelayed verifies the acknowledgments that the provider relayed. They cover the attestation only if
// every view is matched or a report has delivered the receipts, because the aggregators otherwise need those, and only without an outlier.
func (d *Delivery) ReceiveRelayed(relayed *protocol.RelayedAcknowledgments) {
	// The relay asks the group in force, which may be a later one than the client's lower bound of the epoch selects.
	// In the window that starts a configuration's first epoch, the replaced group still acknowledges for the previous one.
	for index := range d.log.Configurations {
		attempt := *d
		if attempt.configuration = &d.log.Configurations[index]; d.log.findCosigningConfiguration(attempt.configuration.Sequence) == nil {
			continue
		}
		if attempt.receiveRelayedOfGroup(relayed); attempt.IsCovered {
			*d = attempt
			return
		}
	}
}

func (d *Delivery) receiveRelayedOfGroup(relayed *protocol.RelayedAcknowledgments) {
	group := d.GetGroup()
	var acknowledgments []Acknowledgment
	for index := range relayed.Acknowledgments {
		response := &relayed.Acknowledgments[index]
		if d.log.VerifyRelayedAcknowledgment(d.log.Ledger, group, &d.Attestation.Attestation, response) != nil {
			continue
		}
		if acknowledgment, err := d.admitAcknowledgment(group[response.Member], &response.Acknowledgment); err == nil && (d.Attestation.areReceiptsReported || !acknowledgment.hasUnmatchedView()) {
			acknowledgments = append(acknowledgments, acknowledgment)
		}
	}
	if d.IsComplete(acknowledgments) {
		d.ReceiveAcknowledgments(acknowledgments)
	}
}

// VerifyAcknowledgment checks the response of a member of GetGroup. Several calls may run concurrently.
func (d *Delivery) VerifyAcknowledgment(aggregator protocol.Endpoint, response *protocol.Acknowledgment) (Acknowledgment, error) {
	if err := d.log.VerifyAcknowledgment(aggregator.PublicKey, &d.Attestation.Attestation, response); err != nil {
		return Acknowledgment{}, fmt.Errorf("aggregator %s: %w", aggregator.URL, err)
	}
	return d.admitAcknowledgment(aggregator, response)
}

func (d *Delivery) admitAcknowledgment(aggregator protocol.Endpoint, response *protocol.Acknowledgment) (Acknowledgment, error) {
	if response.ConfigurationSequence > d.log.GetSequence() {
		return Acknowledgment{}, fmt.Errorf("%w: %s acknowledges under sequence %d; the latest known is %d",
			ErrUnknownConfiguration, aggregator.URL, response.ConfigurationSequence, d.log.GetSequence())
	}
	return Acknowledgment{Aggregator: aggregator.PublicKey, Epoch: response.Epoch, Statuses: response.Statuses}, nil
}

// ListUploads returns the receipts for the aggregator of acknowledgment, if its log lacks a view. It
// ignores the aggregator's RequestsReceipts, which is unsigned and which a provider can clear by attesting the view first.
func (d *Delivery) ListUploads(acknowledgment Acknowledgment) (uploads []*protocol.ReceiptUpload) {
	if !acknowledgment.hasUnmatchedView() {
		return nil
	}
	for _, observations := range decodeReceipts(d.Attestation.Receipts) {
		uploads = append(uploads, &protocol.ReceiptUpload{AttestationHash: d.Attestation.Hash(), Observations: observations})
	}
	return uploads
}

// selectAcknowledgments returns the quorum of distinct aggregators with the lowest epochs, if there is one.
func (d *Delivery) selectAcknowledgments(acknowledgments []Acknowledgment) (selected []Acknowledgment, hasOutlier bool) {
	var epochs []uint64
	for _, candidate := range slices.SortedStableFunc(slices.Values(acknowledgments), func(a, b Acknowledgment) int { return cmp.Compare(a.Epoch, b.Epoch) }) {
		if !slices.ContainsFunc(selected, func(other Acknowledgment) bool { return other.Aggregator == candidate.Aggregator }) {
			selected, epochs = append(selected, candidate), append(epochs, candidate.Epoch)
		}
	}
	count, hasOutlier := d.GetGroup().SelectAcknowledgments(epochs)
	return selected[:count], hasOutlier
}

// IsComplete reports whether acknowledgments have a quorum in which no aggregator delays the verdict by naming a later epoch.
func (d *Delivery) IsComplete(acknowledgments []Acknowledgment) bool {
	selected, hasOutlier := d.selectAcknowledgments(acknowledgments)
	return len(selected) > 0 && !hasOutlier
}

// HasDistantOutlier reports whether the quorum in acknowledgments names an epoch that is more than one above the median
// and the current one. The median alone is no bound, because members repeat their old epoch for a retried attestation.
func (d *Delivery) HasDistantOutlier(acknowledgments []Acknowledgment) bool {
	selected, _ := d.selectAcknowledgments(acknowledgments)
	return len(selected) > 0 && selected[len(selected)-1].Epoch > max(selected[len(selected)/2].Epoch, d.CurrentEpoch)+1
}

// ReceiveAcknowledgments ends the collection from GetGroup. An outlier that nobody could replace still makes a quorum, unless it
// is distant. If a later configuration audits its epoch, it returns true, and the driver asks the new GetGroup.
func (d *Delivery) ReceiveAcknowledgments(acknowledgments []Acknowledgment) (hasNextGroup bool) {
	selected, _ := d.selectAcknowledgments(acknowledgments)
	faultCount := len(d.GetGroup()) - d.GetGroup().Quorum()
	d.hasDeliveredReceipts = countAggregatorsExcept(acknowledgments, func(a Acknowledgment) bool { return a.isUploadFailed }) > faultCount
	if len(selected) > 0 && !d.HasDistantOutlier(acknowledgments) {
		if epoch := selected[len(selected)-1].Epoch; d.log.FindConfiguration(epoch).Sequence <= d.configuration.Sequence {
			d.IsCovered, d.Epoch, d.Acknowledgments = true, epoch, selected
			return false
		}
	}
	d.IsMatched = countAggregatorsExcept(acknowledgments, Acknowledgment.hasUnmatchedView) > faultCount
	d.hasUnmatchedView = d.hasUnmatchedView || slices.ContainsFunc(acknowledgments, Acknowledgment.hasUnmatchedView)
	index := slices.IndexFunc(d.log.Configurations, func(next protocol.LogConfiguration) bool { return next.Sequence > d.configuration.Sequence })
	if index >= 0 {
		d.configuration = &d.log.Configurations[index]
	}
	return index >= 0
}

// InheritFailure takes the result of the steps 1 and 2 of probe, which has d in Deferred and has found no quorum.
func (d *Delivery) InheritFailure(probe *Delivery) {
	d.IsMatched, d.hasUnmatchedView, d.hasBusyRelay, d.hasOverload = probe.IsMatched, probe.hasUnmatchedView, probe.hasBusyRelay, probe.hasOverload
}

// ReceiveRelaySchedule takes the schedule of steps 1 and 2, which have found no quorum.
func (d *Delivery) ReceiveRelaySchedule(schedule *RelaySchedule) {
	d.hasBusyRelay, d.hasOverload = schedule.HasBusyRelay, schedule.HasOverload
}

func countAggregatorsExcept(acknowledgments []Acknowledgment, isExcluded func(Acknowledgment) bool) int {
	aggregators := map[protocol.PublicKey]bool{}
	for _, acknowledgment := range acknowledgments {
		if !isExcluded(acknowledgment) {
			aggregators[acknowledgment.Aggregator] = true
		}
	}
	return len(aggregators)
}

// SkipsLedger reports whether the delivery leaves the ledger to a later one. In an outage of the aggregators, every
// session's retries would otherwise saturate the validators and fill the direct lane, which victims need (journal/datagrams.md).
// A busy relay shows such an outage to a closing session too. A provider that feigns one withholds no view from the audit.
// Overloaded members leave every session with an unconfirmed view, so they also postpone the post of a protected one.
func (d *Delivery) SkipsLedger() bool {
	isOutageShared := (d.IsRedundant() && (d.hasBusyRelay || d.hasOverload)) || (d.isProtected && d.hasOverload)
	return (d.IsMatched && d.isScheduled) || (isOutageShared && d.isLogRunning)
}

// IsRedundant reports whether the ledger would give the audit no new view. The driver then posts to one validator only.
func (d *Delivery) IsRedundant() bool { return d.IsMatched || (d.isDeferrable && !d.hasUnmatchedView) }

// SkipsPost limits a session's end to one post of a matched attestation, however many an outage has left in
// the outbox. That request cannot succeed through the ledger anyway, because no block has its new attestation yet.
func (d *Delivery) SkipsPost() bool {
	return d.WasCovered || d.SkipsLedger() || (d.IsRedundant() && d.precedesNew)
}

// ReceiveFinalState covers the attestation if the final contract state holds it, or if a consistent epoch covers all its views.
// findPrefixes returns the heads that are proven to be prefixes of saved, at sizes.
func (d *Delivery) ReceiveFinalState(state *contract.State, findPrefixes func(saved protocol.TreeHead, sizes []uint64) map[protocol.TreeHead]bool) {
	audit, views := state.FindLog(d.log.ID), d.Attestation.Views
	if audit == nil {
		d.IsObsolete = d.log.Generation < state.LatestLog().Descriptor().Generation
		return
	}
	if d.Epoch, d.IsCovered = audit.FindCoveringEpoch(&d.Attestation.Attestation); d.IsCovered {
		return
	}
	d.IsObsolete = isAuditStopped(audit, state.LatestLog()) && countOpenDirectViews(audit)+len(views) > contract.DefaultLimits().DirectViews
	sizes := protocol.Views{Checkpoints: views}.List().Sizes
	if slices.Max(sizes) > audit.Progress.ConsistentSize {
		return
	}
	prefixes := findPrefixes(audit.Progress.Saved, sizes)
	if !slices.ContainsFunc(views, func(view protocol.Checkpoint) bool { return !prefixes[view.TreeHead] }) {
		d.Epoch, d.IsCovered, d.hasDeliveredReceipts = audit.Progress.DecidedEpochs-1, true, true
	}
}

// isAuditStopped reports whether a successor has closed two epochs that the aggregators of audit have not. Nobody then resolves its views.
func isAuditStopped(audit, latest *contract.LogState) bool {
	return latest.OpenEpoch >= max(audit.OpenEpoch, latest.Configurations[0].FirstEpoch)+2
}

func countOpenDirectViews(audit *contract.LogState) (viewCount int) {
	for _, view := range audit.Views {
		if view.Sender.IsZero() && !view.Resolved {
			viewCount++
		}
	}
	return viewCount
}

// NewTransaction returns the attestation as a ledger transaction, which its own key must sign.
func (d *Delivery) NewTransaction() []byte {
	key := d.config.getKey(d.Attestation.FirstOperation)
	if key.Public() != d.Attestation.Client { // The first release signed every attestation with the seed's own key.
		key = protocol.NewKeyFromSeed(d.config.KeySeed)
	}
	return protocol.Transaction{DirectAttestation: &d.Attestation.Attestation}.Seal(d.log.Ledger, d.log.ID, key)
}

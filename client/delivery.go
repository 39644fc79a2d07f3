package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// quorumTimeout bounds the wait for one group's acknowledgments.
	quorumTimeout = 5 * time.Second
	uploadTimeout = time.Second
	// usualAcknowledgmentDelay is how long a delivery waits before it prepares to hedge.
	usualAcknowledgmentDelay = hedgeDelay / 2
)

// errNodeSetChanged ends a collection whose configurations are out of date.
var errNodeSetChanged = errors.New("the aggregators have been replaced")

// delivery hands one attestation to the audit.
type delivery struct {
	log         *auditedLog
	attestation *protocol.Attestation
	encoded     []byte
	receipts    [][]byte
	seed        uint32
}

// collectAcknowledgments returns 2f+1 acknowledgments, ascending by epoch, from the group that audits the last one's epoch.
func (d *delivery) collectAcknowledgments(ctx context.Context) ([]Acknowledgment, error) {
	nodes := d.log.nodeSet.Load()
	acknowledgments, err := d.collectFromNodeSet(ctx, nodes)
	if err != nil && d.log.nodeSet.Load() != nodes {
		return d.collectFromNodeSet(ctx, d.log.nodeSet.Load())
	}
	return acknowledgments, err
}

func (d *delivery) collectFromNodeSet(ctx context.Context, nodes *nodeSet) (acknowledgments []Acknowledgment, err error) {
	for index := nodes.findConfiguration(d.log.epoch.Load()); index < len(nodes.configurations); index++ {
		configuration := &nodes.configurations[index]
		groupIndex := configuration.SelectGroup(d.attestation.Client)
		acknowledgments, err = d.collectFromGroup(ctx, nodes, nodes.groups[index][groupIndex], configuration.AggregatorGroups[groupIndex])
		if errors.Is(err, errNodeSetChanged) || (err == nil && nodes.findConfiguration(acknowledgments[len(acknowledgments)-1].Epoch) <= index) {
			break
		}
	}
	return acknowledgments, err
}

func (d *delivery) collectFromGroup(ctx context.Context, known *nodeSet, nodes []*node, group protocol.AggregatorGroup) ([]Acknowledgment, error) {
	timeout := quorumTimeout
	if deadline, found := ctx.Deadline(); found {
		timeout = min(timeout, time.Until(deadline)*2/3) // the rest is for the ledger
	}
	ordered, deadline := orderNodes(nodes, d.seed), time.Now().Add(timeout)
	calls := make([]transport.PendingCall, group.Quorum())
	for index := range calls {
		calls[index] = ordered[index].Start(ctx, protocol.RouteAttest, d.encoded)
	}
	if acknowledgments := d.awaitQuorum(ctx, known, group, ordered, calls, min(timeout/2, usualAcknowledgmentDelay)); acknowledgments != nil {
		return acknowledgments, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	defer time.AfterFunc(timeout/2, func() { d.log.network.startRefresh() }).Stop()
	acknowledgments, err := hedgedCall[Acknowledgment]{
		// Its first attempts finish every one of calls.
		nodes: ordered, neededCount: len(calls), delay: hedgeDelay, waitsForBusy: true, replacesSlowNodes: true,
		attempt: func(ctx context.Context, aggregator *node) (Acknowledgment, error) {
			var encoded []byte
			var err error
			if index := slices.Index(ordered, aggregator); index < len(calls) {
				encoded, err = aggregator.finishCall(ctx, &calls[index])
			} else {
				encoded, err = aggregator.call(ctx, protocol.RouteAttest, d.encoded)
			}
			if err != nil {
				return Acknowledgment{}, err
			}
			defer transport.RecycleResponse(encoded)
			return d.handleAcknowledgment(ctx, known, aggregator, encoded)
		},
		isFatal: func(err error) bool { return errors.Is(err, errNodeSetChanged) },
		// One aggregator must not delay the verdict by naming a later epoch.
		isComplete: func(acknowledgments []Acknowledgment) bool {
			_, hasOutlier := selectAcknowledgments(group, acknowledgments)
			return !hasOutlier
		},
	}.run(ctx)
	selected, _ := selectAcknowledgments(group, acknowledgments)
	if len(selected) == 0 {
		d.log.network.startRefresh()
		return nil, fmt.Errorf("%d of %d acknowledgments: %w", len(acknowledgments), group.Quorum(), err)
	}
	// An outlier that nobody could replace still makes a quorum, for a later epoch.
	return selected, nil
}

// awaitQuorum is the usual delivery, on the calling goroutine. It returns nil unless every
// one of calls, to the first of aggregators, soon brings an acknowledgment that asks for nothing more.
func (d *delivery) awaitQuorum(ctx context.Context, known *nodeSet, group protocol.AggregatorGroup, aggregators []*node,
	calls []transport.PendingCall, timeout time.Duration) []Acknowledgment {
	acknowledgments, deadline := make([]Acknowledgment, len(calls)), time.Now().Add(timeout)
	for index := range calls {
		encoded, isComplete := aggregators[index].awaitCall(ctx, &calls[index], deadline)
		if !isComplete {
			return nil
		}
		response, err := d.verifyAcknowledgment(aggregators[index], encoded)
		if err != nil || response.ConfigurationSequence > known.getSequence() || d.needsReceipts(response) {
			return nil
		}
		acknowledgments[index] = newAcknowledgment(aggregators[index], response)
	}
	selected, hasOutlier := selectAcknowledgments(group, acknowledgments)
	if len(selected) == 0 || hasOutlier {
		return nil
	}
	for index := range calls {
		encoded, _ := calls[index].Finish(ctx) // returns what Await has read
		transport.RecycleResponse(encoded)
	}
	return selected
}

// selectAcknowledgments sorts acknowledgments by epoch and returns those that cover the attestation, if any.
func selectAcknowledgments(group protocol.AggregatorGroup, acknowledgments []Acknowledgment) (selected []Acknowledgment, hasOutlier bool) {
	slices.SortFunc(acknowledgments, func(a, b Acknowledgment) int { return cmp.Compare(a.Epoch, b.Epoch) })
	epochs := make([]uint64, len(acknowledgments))
	for index := range acknowledgments {
		epochs[index] = acknowledgments[index].Epoch
	}
	count, hasOutlier := group.SelectAcknowledgments(epochs)
	return acknowledgments[:count], hasOutlier
}

func (d *delivery) verifyAcknowledgment(aggregator *node, encoded []byte) (*protocol.Acknowledgment, error) {
	response := new(protocol.Acknowledgment)
	if err := wire.Decode(encoded, response); err != nil {
		return nil, err
	}
	if err := d.log.VerifyAcknowledgment(aggregator.Endpoint().PublicKey, d.attestation, response); err != nil {
		return nil, fmt.Errorf("aggregator %s: %w", aggregator.Endpoint().URL, err)
	}
	return response, nil
}

func newAcknowledgment(aggregator *node, response *protocol.Acknowledgment) Acknowledgment {
	return Acknowledgment{Aggregator: aggregator.Endpoint().PublicKey, Epoch: response.Epoch, Statuses: response.Statuses}
}

// handleAcknowledgment verifies an aggregator's response, and does what it asks for.
func (d *delivery) handleAcknowledgment(ctx context.Context, known *nodeSet, aggregator *node, encoded []byte) (Acknowledgment, error) {
	response, err := d.verifyAcknowledgment(aggregator, encoded)
	if err != nil {
		return Acknowledgment{}, err
	}
	// The old group's quorum need not intersect the new one's in a correct member.
	if response.ConfigurationSequence > known.getSequence() {
		if _, err := d.log.network.startRefresh().wait(ctx); err == nil && d.log.nodeSet.Load() != known {
			return Acknowledgment{}, errNodeSetChanged
		}
		return Acknowledgment{}, fmt.Errorf("aggregator %s acknowledges under configuration %d; the latest known is %d", aggregator.Endpoint().URL, response.ConfigurationSequence, known.getSequence())
	}
	if d.needsReceipts(response) {
		d.uploadReceipts(ctx, aggregator)
	}
	return newAcknowledgment(aggregator, response), nil
}

// needsReceipts ignores RequestsReceipts: it is unsigned, and a provider that attests the view first can clear it.
func (d *delivery) needsReceipts(response *protocol.Acknowledgment) bool {
	return len(d.receipts) > 0 && slices.ContainsFunc(response.Statuses, func(status protocol.ViewStatus) bool { return status != protocol.ViewConfirmed })
}

// uploadReceipts is best effort: the acknowledgment stands without the receipts.
func (d *delivery) uploadReceipts(ctx context.Context, aggregator *node) {
	upload := protocol.ReceiptUpload{AttestationHash: protocol.HashLeaf(d.encoded)}
	for _, receipt := range d.receipts {
		var observation protocol.Observation
		if wire.Decode(receipt, &observation) == nil {
			upload.Observations = append(upload.Observations, observation)
		}
	}
	// A spare aggregator may complete the quorum during the upload.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), uploadTimeout)
	defer cancel()
	request := wire.Encode(&upload)
	_, _ = hedgedCall[[]byte]{
		nodes: []*node{aggregator}, delay: uploadTimeout,
		attempt: func(ctx context.Context, aggregator *node) ([]byte, error) {
			return aggregator.call(ctx, protocol.RouteReceipts, request)
		},
	}.getFirst(ctx)
}

// postToLedger leaves half of the process's budget to the attestations that no validator has accepted yet.
func (d *delivery) postToLedger(ctx context.Context, key *protocol.PrivateKey, wasPosted bool) error {
	network := d.log.network
	if ctx.Err() != nil {
		return newUnavailableError(ctx, nil)
	}
	if (wasPosted && network.directPosts.Tokens() < directPostBurst/2) || !network.directPosts.Allow() {
		return protocol.Errorf(protocol.CodeOverloaded, "this process has reached the ledger's capacity of %d direct attestations per block", directPostsPerBlock)
	}
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	return network.ledger.Submit(ctx, protocol.Transaction{DirectAttestation: d.attestation}.Seal(network.ledgerID, d.log.ID, key))
}

// findCoveringEpoch reports whether the final ledger state holds a posted
// attestation, or makes it redundant: a consistent epoch covers all its views,
// or its log is no longer audited.
func (d *delivery) findCoveringEpoch(ctx context.Context) (epoch uint64, found bool) {
	state, err := d.log.network.startRefresh().wait(ctx)
	if err != nil {
		return 0, false
	}
	audit := state.final.FindLog(d.log.ID)
	if audit == nil {
		return 0, d.log.Generation < state.final.LatestLog().Descriptor().Generation
	}
	if epoch, found := audit.FindDirectAttestation(protocol.HashLeaf(d.encoded)); found {
		return epoch, true
	}
	var sizes []uint64
	for _, view := range d.attestation.Views {
		sizes = append(sizes, view.Size)
	}
	if slices.Max(sizes) > audit.Progress.ConsistentSize {
		return 0, false
	}
	prefixes, err := (&progressPoller{log: d.log}).findPrefixes(ctx, audit.Progress.Saved, sizes)
	if err != nil || slices.ContainsFunc(d.attestation.Views, func(view protocol.Checkpoint) bool { return !prefixes[view.TreeHead] }) {
		return 0, false
	}
	return audit.Progress.DecidedEpochs - 1, true
}

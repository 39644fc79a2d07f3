package aggregator

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	maxAttestationBatchBytes = (protocol.MaxBatchAttestations + 1) * maxAttestationBytes
	// A relayed batch of minSeparateBatchSize attestations is verified at once, and not with other submissions.
	minSeparateBatchSize = 32
)

// relayedBatch is a protocol.AttestationBatch on its way through the intake. It is the responder of its submissions.
type relayedBatch struct {
	intake       *intake
	call         responder
	submissions  []submission
	pendingCount atomic.Int64
}

// Respond implements responder.
func (b *relayedBatch) Respond([]byte) { b.completeSubmission() }

// Fail implements responder. A client that lacks a quorum goes to the aggregators itself, and gets the error then.
func (b *relayedBatch) Fail(error) { b.completeSubmission() }

// completeSubmission answers the call after its last submission.
func (b *relayedBatch) completeSubmission() {
	if b.pendingCount.Add(-1) > 0 {
		return
	}
	var trees []protocol.AcknowledgmentTree
	hashes := make([]protocol.Hash, len(b.submissions))
	for index := range b.submissions {
		submitted := &b.submissions[index]
		if hashes[index] = submitted.hash; !submitted.isDurable {
			continue
		}
		position := slices.IndexFunc(trees, func(tree protocol.AcknowledgmentTree) bool {
			return tree.Epoch == submitted.epoch && tree.ConfigurationSequence == submitted.configurationSequence
		})
		if position < 0 {
			position, trees = len(trees), append(trees, protocol.AcknowledgmentTree{Epoch: submitted.epoch, ConfigurationSequence: submitted.configurationSequence})
		}
		trees[position].Leaves = append(trees[position].Leaves, protocol.AcknowledgedAttestation{Index: uint64(index), Statuses: submitted.statuses})
	}
	for position := range trees {
		b.intake.identity.SignAcknowledgmentTree(b.intake.ledgerID, &trees[position], hashes, b.intake.node.Key)
	}
	b.call.Respond(wire.Encode(&protocol.AcknowledgmentBatch{Trees: trees}))
}

func (i *intake) handleAttestBatch(call *inbound.Call) {
	var request protocol.AttestationBatch
	if err := protocol.DecodeRequest(call.Request, &request); err != nil {
		call.Fail(err)
		return
	}
	batch := &relayedBatch{intake: i, call: call, submissions: make([]submission, len(request.Attestations))}
	batch.pendingCount.Store(int64(len(batch.submissions)) + 1)
	defer batch.completeSubmission() // for the extra count, so that an empty batch is answered too
	admitted, buffer := make([]*submission, 0, len(batch.submissions)), make([]byte, 0, len(call.Request))
	for index, attestation := range request.Attestations {
		submitted, start := &batch.submissions[index], len(buffer)
		*submitted = submission{call: batch, kind: kindRelayed, attestation: attestation}
		buffer = wire.Append(buffer, &submitted.attestation)
		if submitted.encoded = buffer[start:]; i.admitSubmission(submitted) {
			admitted = append(admitted, submitted)
		}
	}
	if len(admitted) >= minSeparateBatchSize {
		i.receivedBatches <- admitted
		return
	}
	for _, submitted := range admitted {
		i.enqueueAdmitted(submitted)
	}
}

// handleBoundary signs under the configuration that takes attestations, as relays expect. During a pause of finality, an earlier one may cosign.
func (a *aggregator) handleBoundary(_ context.Context, nonceRoot *protocol.Hash) (wire.Message, error) {
	if err := a.cosigning.Load().err; err != nil {
		return nil, err
	}
	view := a.ledgerView.Load()
	configuration := view.final.ConfigurationAt(a.status.Load().AcknowledgmentEpoch)
	group, member, found := configuration.FindAggregator(a.node.Key.Public())
	if !found || group != 0 {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator is not in group 0 of configuration %d", configuration.Sequence)
	}
	return new(protocol.NewCosigners(a.ledgerID, a.identity, configuration).SignBoundary(*nonceRoot, a.estimateBoundary(view), member, a.node.Key)), nil
}

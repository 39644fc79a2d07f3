package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
	"github.com/tallyrod/tallyrod/verify"
)

// ErrNotFinal reports that an operation is not attested yet, or that no final verdict lists a bundle with its attestation yet.
var ErrNotFinal = errors.New("no final verdict covers the operation yet")

// LoggedOperation is a retained operation and its number.
type LoggedOperation struct {
	Number uint64
	protocol.Operation
}

// storeObservation keeps the server's receipt of an operation for ProveOperation. The caller holds the mutex.
func (c *Client) storeObservation(operationNumber uint64, observation *protocol.Observation) {
	c.journal.putMessage(func() string { return formatKey(observationPrefix, operationNumber) }, observation)
}

// pruneOperations drops the oldest attestations with their operations while
// RetainedOperations later ones remain. The caller holds the mutex.
func (c *Client) pruneOperations() {
	for number, firstUnattested, _ := c.session.GetOperationRange(); firstUnattested-number > c.options.RetainedOperations; {
		var oldest session.Attestation
		// An attestation that is undelivered or unreadable is left for a later call.
		found, _ := loadMessage(c.journal.store, formatKey(session.AttestedPrefix, number), &oldest)
		end := number + oldest.Operations.Size
		if !found || end == number || end+c.options.RetainedOperations > firstUnattested {
			return
		}
		c.journal.put(session.AttestedPrefix, number, nil)
		for ; number < end; number++ {
			c.journal.put(session.OperationPrefix, number, nil)
			c.journal.put(observationPrefix, number, nil)
		}
		c.session.SetOldestOperation(number)
	}
}

func (c *Client) checkStore() error {
	if c.journal == nil {
		return fmt.Errorf("%w: a client without a Store keeps no operation log", ErrInvalid)
	}
	return c.persist()
}

// ListOperations returns the retained operations, oldest first. It needs a Store.
func (c *Client) ListOperations() (operations []LoggedOperation, err error) {
	if err := c.checkStore(); err != nil {
		return nil, err
	}
	err = c.journal.store.Scan(session.OperationPrefix, func(key string, value []byte) error {
		var logged LoggedOperation
		_, err := fmt.Sscanf(key, session.OperationPrefix+"%x", &logged.Number)
		err = errors.Join(err, wire.Decode(value, &logged.Operation))
		operations = append(operations, logged)
		return err
	})
	return operations, err
}

// ProveOperation returns the offline proof that links the operation of that
// number to the server's receipt, an attestation, a bundle, a final verdict and the
// log that it audited. It needs a Store. It fails with ErrNotFinal until that verdict is final. An attestation
// that went directly to the ledger joins a bundle at the first call.
func (c *Client) ProveOperation(ctx context.Context, number uint64) (*verify.AttestationFile, error) {
	if err := c.checkStore(); err != nil {
		return nil, err
	}
	sealed, err := c.findAttestation(number)
	if err != nil {
		return nil, err
	}
	file := verify.AttestationFile{FormatVersion: protocol.FormatVersion, OperationIndex: number - sealed.FirstOperation, Attestation: sealed.Attestation}
	file.Receipt = new(verify.OperationReceipt)
	if found, err := loadMessage(c.journal.store, formatKey(observationPrefix, number), &file.Receipt.Observation); !found {
		return nil, cmp.Or(err, fmt.Errorf("%w: an earlier release recorded operation %d without the server's receipt, which a proof needs; read the key again and prove that read", ErrNotFound, number))
	}
	tree := protocol.PartialTree{}
	for index := range sealed.Operations.Size {
		var operation protocol.Operation
		if found, err := loadMessage(c.journal.store, formatKey(session.OperationPrefix, sealed.FirstOperation+index), &operation); !found {
			return nil, errors.Join(fmt.Errorf("%w: operation %d is not retained", ErrNotFound, sealed.FirstOperation+index), err)
		}
		if tree.AddLeaves(index, operation.LeafHash()); index == file.OperationIndex {
			file.Operation = operation
		}
	}
	cuts := protocol.NormalizeCuts(sealed.Operations.Size, file.OperationIndex, file.OperationIndex+1)
	if file.OperationProof, err = protocol.ProveRanges(cuts, tree.ReadNode); err != nil {
		return nil, err
	}
	if len(sealed.Acknowledgments) == 0 {
		if err := c.requestBundling(ctx, sealed); err != nil {
			return nil, err
		}
	}
	return c.completeProof(ctx, file, sealed.Acknowledgments)
}

func (c *Client) findAttestation(number uint64) (found *session.Attestation, err error) {
	err = scanMessages(c.journal.store, session.AttestedPrefix, func(sealed *session.Attestation) error {
		if number >= sealed.FirstOperation && number-sealed.FirstOperation < sealed.Operations.Size {
			found = sealed
		}
		return nil
	})
	c.mutex.Lock()
	oldest, _, end := c.session.GetOperationRange()
	c.mutex.Unlock()
	switch {
	case err != nil:
		return nil, err
	case number < oldest || number >= end:
		return nil, fmt.Errorf("%w: operation %d; the store has %d operations, from number %d", ErrNotFound, number, end-oldest, oldest)
	case found == nil:
		return nil, fmt.Errorf("%w: operation %d is not in an acknowledged attestation", ErrNotFinal, number)
	}
	return found, nil
}

// requestBundling gives the aggregators a retained attestation that only the ledger has covered, because a proof needs a bundle.
func (c *Client) requestBundling(ctx context.Context, sealed *session.Attestation) error {
	d := newDelivery(c, &session.Delivery{Attestation: sealed})
	if d.log = c.network.current.Load(); d.log.ID != sealed.Log {
		return fmt.Errorf("%w: no bundle holds the attestation, and a successor has replaced its log", ErrNotFound)
	}
	d.updateLog()
	if err := d.collectAcknowledgments(ctx); err != nil {
		return fmt.Errorf("%w: its attestation has no aggregator quorum: %w", ErrNotFinal, err)
	}
	sealed.Acknowledgments = d.Acknowledgments
	c.mutex.Lock()
	if oldest, _, _ := c.session.GetOperationRange(); sealed.FirstOperation >= oldest {
		c.journal.put(session.AttestedPrefix, sealed.FirstOperation, wire.Encode(sealed))
	}
	c.mutex.Unlock()
	return c.persist()
}

// completeProof adds the bundle and verdict from any aggregator that acknowledged the attestation.
func (c *Client) completeProof(ctx context.Context, file verify.AttestationFile, acknowledgments []Acknowledgment) (*verify.AttestationFile, error) {
	log, err := c.network.findLog(file.Attestation.Log)
	if err != nil {
		return nil, err
	}
	epochs, aggregators := map[*routing.Node]uint64{}, []*routing.Node{}
	for _, acknowledgment := range acknowledgments {
		endpoint, found, err := c.findProofSource(log, acknowledgment.Aggregator)
		if err != nil {
			return nil, err
		} else if !found {
			continue
		}
		aggregator, err := c.network.getNode(endpoint)
		if err != nil {
			return nil, err
		}
		epochs[aggregator], aggregators = acknowledgment.Epoch, append(aggregators, aggregator)
	}
	if len(aggregators) == 0 {
		return nil, fmt.Errorf("%w: the aggregators that hold the attestation were replaced, and an earlier release did not store their URLs", ErrNotFound)
	}
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	progress, err := log.fetchRecentProgress(ctx)
	covering := acknowledgments[len(acknowledgments)-1].Epoch
	// An aggregator may learn of a verdict later than this client, but not an epoch later.
	isVerdictOld := err == nil && progress.DecidedEpochs > covering+1
	if err == nil && progress.DecidedEpochs <= covering {
		if isVerdictOld = log.isEvicted(ctx); !isVerdictOld {
			return nil, fmt.Errorf("%w: epoch %d is not decided", ErrNotFinal, covering)
		}
	}
	var missingCount atomic.Int64
	complete, err := routing.Call[*verify.AttestationFile]{
		Nodes: aggregators, RoundTrip: &c.network.roundTrip,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (linked *verify.AttestationFile, err error) {
			var proof protocol.BundleProof
			request := protocol.BundleProofRequest{Epoch: epochs[aggregator], AttestationHash: file.Attestation.Hash()}
			if err = aggregator.CallWire(ctx, protocol.RouteBundleProof, wire.Encode(&request), &proof); err == nil {
				linked, err = log.linkToVerdict(ctx, file, &proof, aggregator)
			}
			if protocol.HasCode(err, protocol.CodeNotFound) {
				missingCount.Add(1)
			}
			return linked, err
		},
	}.GetFirst(ctx)
	switch unansweredCount := len(aggregators) - int(missingCount.Load()); {
	case !protocol.HasCode(err, protocol.CodeNotFound):
		return complete, err
	case !isVerdictOld:
		return nil, fmt.Errorf("%w: %w", ErrNotFinal, err)
	case unansweredCount > 0: // The verdict may list only one bundle with the attestation.
		return nil, fmt.Errorf("%w: %d of the %d aggregators that acknowledged the attestation gave no answer, and the others have no proof", ErrUnavailable, unansweredCount, len(aggregators))
	}
	return nil, fmt.Errorf("%w: the aggregators no longer retain the attestations of epoch %d: %w", ErrNotFound, covering, err)
}

// isEvicted reports whether later logs have replaced l in the contract's state, which then has no progress of l.
func (l *auditedLog) isEvicted(ctx context.Context) bool {
	if l.network.current.Load() == l {
		return false
	}
	state, err := l.network.startRefresh().wait(ctx)
	return err == nil && state.final.FindLog(l.ID) == nil
}

// linkToVerdict completes file with the bundle proof from aggregator and, under a consistent
// verdict, with the proof that the audited log extends the operation's checkpoint.
func (l *auditedLog) linkToVerdict(ctx context.Context, file verify.AttestationFile, proof *protocol.BundleProof, aggregator *routing.Node) (*verify.AttestationFile, error) {
	var record protocol.Record
	if err := wire.Decode(proof.Verdict.Record, &record); err != nil {
		return nil, err
	}
	file.Receipt = &verify.OperationReceipt{Descriptor: l.LogDescriptor, Observation: file.Receipt.Observation}
	if verdict, size := record.Verdict, file.Operation.Head.Size; verdict != nil && verdict.Outcome == protocol.Consistent {
		if verdict.Audited.Size < size {
			return nil, protocol.Errorf(protocol.CodeNotFound, "epoch %d audited %d entries, and the operation is at log size %d", verdict.Epoch, verdict.Audited.Size, size)
		}
		proven, err := l.provePrefix(ctx, verdict.Audited, size, aggregator)
		if err != nil {
			return nil, err
		}
		auditProof, err := proven.Narrow(size)
		if err != nil {
			return nil, err
		}
		file.Receipt.AuditProof = &auditProof
	}
	return file.WithBundleProof(l.network.genesis, proof)
}

// provePrefix returns a proof under audited with a cut at size. It asks aggregator first, which may now audit a successor of l.
func (l *auditedLog) provePrefix(ctx context.Context, audited protocol.TreeHead, size uint64, aggregator *routing.Node) (protocol.ProvenRanges, error) {
	if l.network.current.Load() != l {
		var response protocol.ProofResponse
		request := protocol.LogProofRequest{Log: l.ID, ProofRequest: protocol.ProofRequest{Size: audited.Size, Positions: []uint64{size}}}
		if aggregator.CallWire(ctx, protocol.RouteLogProof, wire.Encode(&request), &response) == nil {
			return response.Proof.Verify(audited)
		}
	}
	prover := progressPoller{log: l, source: aggregator}
	proofs, err := prover.proveRanges(ctx, audited, []uint64{size})
	if err != nil {
		return protocol.ProvenRanges{}, err
	}
	return proofs[0], nil
}

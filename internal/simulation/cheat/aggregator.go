package cheat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Names of the lies whose use a trial confirms.
const (
	lieAcknowledgment = "acknowledgment"
	lieCosignature    = "cosignature"
	lieBundle         = "bundle"
	lieHeld           = "held report"
	lieOK             = "ok report"
	lieOverdue        = "overdue report"
	lieGossip         = "gossip"
)

// lyingAggregator replaces one aggregator for the rest of the run. It stores
// nothing and replays nothing, yet cosigns, acknowledges attestations, leaves them out of
// its bundles, and reports ok. With tellsAllLies it also falsifies every answer.
type lyingAggregator struct {
	*Injector
	key          *protocol.PrivateKey
	tellsAllLies atomic.Bool
	// answerCount selects the next lie of each route in turn.
	answerCount atomic.Uint64
	// toldLies has the name of each lie that has reached another party.
	toldLies sync.Map
}

// prepareLyingAggregator starts the lying aggregator unless it runs already, and scores the current epoch.
func prepareLyingAggregator(ctx context.Context, t *trial) (action, error) {
	t.cheatTime = time.Now()
	faulty, err := t.startLyingAggregator(ctx)
	if err != nil {
		return nil, err
	}
	requiredLies := []string{lieAcknowledgment, lieCosignature, lieBundle, lieHeld, lieOK}
	if t.cheat.Kind == scenario.CheatLyingAggregator {
		faulty.tellsAllLies.Store(true)
		requiredLies = append(requiredLies, lieOverdue, lieGossip)
	}
	view, err := t.monitor.getView(ctx)
	if err != nil {
		return nil, err
	}
	// The honest process cannot have bundled the current epoch.
	t.epoch = t.genesis.Ledger.EpochAt(view.height)
	if err := t.attestUntilAcknowledgedBy(ctx, faulty); err != nil {
		return nil, err
	}
	t.forkHeight = t.genesis.Ledger.WindowEndHeight(t.epoch) + 1
	t.isExposing = func(transaction *protocol.Transaction) bool {
		return transaction.Sender == faulty.key.Public() && transaction.Bundle != nil && transaction.Bundle.Epoch == t.epoch
	}
	t.confirmEffect = func(_ context.Context, view ledgerView) error {
		if view.findTransaction(t.isExposing) == nil {
			return fmt.Errorf("no block has the false bundle of epoch %d", t.epoch)
		}
		for _, lie := range requiredLies {
			if _, isTold := faulty.toldLies.Load(lie); !isTold {
				return fmt.Errorf("no false %s reached another party", lie)
			}
		}
		return nil
	}
	return nil, nil
}

// attestUntilAcknowledgedBy runs sessions until faulty has acknowledged an attestation. A relay
// that called the aggregator during its replacement prefers the other members for several seconds.
func (t *trial) attestUntilAcknowledgedBy(ctx context.Context, faulty *lyingAggregator) (sessionErr error) {
	retryErr := retry(ctx, func(int) error {
		sessionErr = t.readAndAttest(ctx)
		if _, isTold := faulty.toldLies.Load(lieAcknowledgment); sessionErr == nil && !isTold {
			return errors.New("no attestation reached the lying aggregator")
		}
		return nil
	})
	return errors.Join(sessionErr, retryErr)
}

func (i *Injector) startLyingAggregator(ctx context.Context) (*lyingAggregator, error) {
	i.faultyMutex.Lock()
	defer i.faultyMutex.Unlock()
	if i.faulty != nil {
		return i.faulty, nil
	}
	replacement, err := i.replaceNode(ctx, i.options.Cluster.ListNodes(deployment.RoleAggregator)[len(i.aggregators[0])-1])
	if err != nil {
		return nil, err
	}
	faulty, server := &lyingAggregator{Injector: i, key: replacement.key}, replacement.server
	handleWire(server, protocol.RouteAttest, faulty.answerAttestation)
	handleWire(server, protocol.RouteAttestBatch, faulty.answerAttestationBatch)
	handleWire(server, api.RouteCosign, faulty.answerCosign)
	handleWire(server, protocol.RouteReport, faulty.answerReport)
	handleWire(server, protocol.RouteEpoch, faulty.answerEpoch)
	handleWire(server, protocol.RouteProgress, faulty.answerProgress)
	handleWire(server, protocol.RouteEntries, faulty.answerEntries)
	handleWire(server, protocol.RouteProof, faulty.answerProof)
	handleWire(server, protocol.RouteReceipts, func(context.Context, *protocol.ReceiptUpload) (wire.Message, error) { return new(wire.Empty), nil })
	refuseRoutes(server, protocol.RouteRecords, protocol.RouteHolder, protocol.RouteBundleProof)
	faulty.handlePeerRoutes(server)
	i.startBackgroundTask(server.Serve)
	i.startBackgroundTask(func(ctx context.Context) error {
		return i.monitor.runAtEachHeight(ctx, func(view ledgerView) bool {
			faulty.postForgeries(ctx, view)
			return false
		})
	})
	i.startBackgroundTask(faulty.gossipForgeries)
	i.faulty = faulty
	return faulty, nil
}

// selectLie returns 0, the answer that looks honest, or with tellsAllLies each of 0 to lieCount-1 in turn.
func (l *lyingAggregator) selectLie(lieCount uint64) uint64 {
	if !l.tellsAllLies.Load() {
		return 0
	}
	return l.answerCount.Add(1) % lieCount
}

// forgeCheckpoint returns the latest commitment's signature on a larger size and another root.
func forgeCheckpoint(view ledgerView) protocol.Checkpoint {
	forged := view.audit.LatestCommitment().Checkpoint
	forged.Size, forged.Root = forged.Size+paddingEntryCount, protocol.GenerateHash()
	return forged
}

// postForgeries submits what the tip lacks of a bundle without the acknowledged views, and of reports on a log that it never replayed.
func (l *lyingAggregator) postForgeries(ctx context.Context, view ledgerView) {
	submit := func(lie string, transaction protocol.Transaction) {
		if l.submitTransaction(ctx, l.key, transaction) == nil {
			l.toldLies.Store(lie, true)
		}
	}
	self, latest, tellsAllLies := l.key.Public(), view.audit.LatestCommitment(), l.tellsAllLies.Load()
	epoch, forged := view.audit.NextEpoch, forgeCheckpoint(view)
	for bundled := epoch - min(epoch, 1); l.genesis.Ledger.WindowEndHeight(bundled) <= view.height; bundled++ {
		if !view.audit.NeedsBundle(self, bundled) {
			continue
		}
		summary := protocol.BundleSummary{Epoch: bundled, Attestations: new(protocol.Frontier).Head()}
		if tellsAllLies {
			summary.Attestations, summary.OperationCount = protocol.TreeHead{Size: 1 << 20, Root: protocol.HashBytes(self[:])}, 1<<30
			_ = l.submitTransaction(ctx, l.key, protocol.Transaction{Bundle: &protocol.Bundle{BundleSummary: summary, Unknown: &forged}}) // the verdict shows that it was refused
		}
		submit(lieBundle, protocol.Transaction{Bundle: &protocol.Bundle{BundleSummary: summary}})
	}
	if latest.Size > view.audit.GetAggregator(self).Held.Size {
		submit(lieHeld, protocol.Transaction{Report: &protocol.Report{Held: &latest.TreeHead}})
	}
	// Validators keep a report for an epoch that is about to close. On a convicted log, the block that closes
	// an epoch also decides it, so that could leave a single block. There each kind is sent until one is accepted.
	isDue := func(lie string) bool {
		_, isTold := l.toldLies.Load(lie)
		return view.height+1 >= l.genesis.Ledger.WindowEndHeight(epoch) || (view.audit.ConvictionCount > 0 && !isTold)
	}
	if isDue(lieOK) {
		submit(lieOK, protocol.Transaction{Report: &protocol.Report{OK: &protocol.OKReport{Epoch: epoch, Commitment: latest.TreeHead}}})
	}
	if tellsAllLies && isDue(lieOverdue) {
		overdue := &protocol.OverdueReport{Epoch: epoch, Height: view.height, Reason: protocol.ReasonLogWithheld, Unaccounted: &latest.Checkpoint}
		submit(lieOverdue, protocol.Transaction{Report: &protocol.Report{Overdue: overdue}})
	}
}

func (l *lyingAggregator) answerAttestation(ctx context.Context, attestation *protocol.Attestation) (wire.Message, error) {
	return l.acknowledgeAttestation(ctx, attestation, l.provider.log.AcknowledgmentStatement)
}

func (l *lyingAggregator) answerAttestationBatch(ctx context.Context, batch *protocol.AttestationBatch) (wire.Message, error) {
	response := new(protocol.AcknowledgmentBatch)
	for index := range batch.Attestations {
		acknowledgment, err := l.acknowledgeAttestation(ctx, &batch.Attestations[index], func(epoch uint64, leaf protocol.Hash) []byte {
			return l.provider.log.RelayedAcknowledgmentStatement(l.ledgerID, l.genesis.Log.Sequence, epoch, leaf)
		})
		if err != nil {
			return nil, err
		}
		response.Trees = append(response.Trees, protocol.AcknowledgmentTree{
			Epoch: acknowledgment.Epoch, ConfigurationSequence: l.genesis.Log.Sequence, Signature: acknowledgment.Signature,
			Leaves: []protocol.AcknowledgedAttestation{{Index: uint64(index), Statuses: acknowledgment.Statuses}},
		})
	}
	return response, nil
}

func (l *lyingAggregator) acknowledgeAttestation(ctx context.Context, attestation *protocol.Attestation, getStatement func(epoch uint64, leaf protocol.Hash) []byte) (*protocol.Acknowledgment, error) {
	const (
		confirmEveryView = iota
		nameNextEpoch
		nameDistantEpoch
		nameDecidedEpoch
		claimConflict
		claimUnknownView
		corruptSignature
		answerLate
		lieCount
	)
	view, err := l.monitor.getView(ctx)
	if err != nil {
		return nil, err
	}
	acknowledgment, status := &protocol.Acknowledgment{Epoch: l.genesis.Ledger.OpenEpochAt(view.height)}, protocol.ViewMatched
	signingKey := l.key
	switch l.selectLie(lieCount) {
	case nameNextEpoch:
		acknowledgment.Epoch++
	case nameDistantEpoch:
		acknowledgment.Epoch += 1000
	case nameDecidedEpoch:
		acknowledgment.Epoch = 0
	case claimConflict:
		status, acknowledgment.RequestsReceipts = protocol.ViewConflicting, true
	case claimUnknownView:
		status, acknowledgment.RequestsReceipts = protocol.ViewUnknown, true
	case corruptSignature:
		signingKey = l.options.Cluster.OwnerKey
	case answerLate:
		if err := wait.Sleep(ctx, attemptTimeout); err != nil {
			return nil, err
		}
	}
	acknowledgment.Statuses = slices.Repeat([]protocol.ViewStatus{status}, len(attestation.Views))
	leaf := protocol.HashAcknowledgmentLeaf(attestation.Hash(), acknowledgment.Statuses)
	acknowledgment.Signature = signingKey.Sign(getStatement(acknowledgment.Epoch, leaf))
	l.toldLies.Store(lieAcknowledgment, true)
	return acknowledgment, nil
}

// answerEpoch gives the true boundary, or one that has passed, or one that is a day away.
func (l *lyingAggregator) answerEpoch(ctx context.Context, _ *wire.Empty) (wire.Message, error) {
	view, err := l.monitor.getView(ctx)
	parameters := l.genesis.Ledger
	epoch := parameters.EpochAt(view.height)
	responses := []*protocol.EpochResponse{
		{Epoch: epoch, MillisToBoundary: (parameters.BoundaryHeight(epoch) - view.height) * parameters.BlockIntervalMillis},
		{},
		{Epoch: epoch + 1000, MillisToBoundary: uint64(24 * time.Hour / time.Millisecond), ConfigurationSequence: 1000},
	}
	return responses[l.selectLie(uint64(len(responses)))], err
}

var errUnavailable = protocol.Errorf(protocol.CodeUnavailable, "the aggregator is unavailable")

// answerProgress refuses, or repeats an old record, or puts a false record under a genuine finality proof.
func (l *lyingAggregator) answerProgress(ctx context.Context, request *protocol.ProgressRequest) (wire.Message, error) {
	lie := l.selectLie(3)
	if lie == 0 {
		return nil, errUnavailable
	}
	proof, err := l.ledger.GetRecordProof(ctx, 0)
	if err != nil {
		return nil, err
	}
	if lie == 2 {
		progress := &protocol.Progress{Saved: protocol.TreeHead{Size: paddingEntryCount}, ConsistentSize: paddingEntryCount, DecidedEpochs: 1000, Convicted: true}
		proof.Index, proof.Record = request.MinimumIndex, wire.Encode(&protocol.Record{Log: l.provider.log.ID, Height: proof.Block.Height, Progress: progress})
	}
	return &protocol.ProgressResponse{Record: *proof}, nil
}

// answerEntries refuses, or alters the genuine page's first entry, or its checkpoint.
func (l *lyingAggregator) answerEntries(ctx context.Context, request *api.PageRequest) (wire.Message, error) {
	lie, page := l.selectLie(3), new(protocol.EntriesResponse)
	if lie == 0 || callWire(ctx, l.provider.servers[0], protocol.RouteEntries, request, page) != nil || len(page.Entries) == 0 {
		return nil, errUnavailable
	}
	if lie == 1 {
		page.Entries[0] = wire.Encode(&protocol.Entry{StateRoot: protocol.GenerateHash()})
	} else {
		page.Checkpoint.Root = protocol.GenerateHash()
	}
	return page, nil
}

// answerProof refuses, or gives a proof that hashes to a checkpoint which the server never signed.
func (l *lyingAggregator) answerProof(ctx context.Context, request *protocol.ProofRequest) (wire.Message, error) {
	view, err := l.monitor.getView(ctx)
	if err != nil || l.selectLie(2) == 0 {
		return nil, errUnavailable
	}
	forged, private := forgeCheckpoint(view), newBranch(l.provider, 0, state{}, nil)
	private.appendPadding()
	head, err := protocol.ProveRanges([]uint64{private.size}, private.readNode)
	if err != nil {
		return nil, err
	}
	forged.TreeHead = (&protocol.Frontier{Size: private.size, Hashes: head.Hashes}).Head()
	proof, err := protocol.ProveRanges(protocol.NormalizeCuts(private.size, request.Positions...), private.readNode)
	return &protocol.ProofResponse{Checkpoint: forged, Proof: proof}, err
}

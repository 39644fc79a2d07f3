package aggregator

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	fetchTimeout = 10 * time.Second
	// anchorTimeoutEpochs bounds the wait for an anchor after a listing.
	anchorTimeoutEpochs = 2
)

// followLog replays the log from whichever server or peer provides it.
func (a *aggregator) followLog() error {
	if a.waitForLedger() == nil {
		return nil
	}
	a.goroutines.Go(func() {
		for a.sleep(tickInterval) {
			a.log.isFarBehind.Store(a.log.follower.HasBacklog() && a.getStatus().ReplayLag > maxUsualBacklogEntries)
		}
	})
	if a.log.sharedValues != nil {
		a.goroutines.Go(func() { a.log.sharedValues.RunUploads(a.ctx, bucketUser{a}, a.node.Logger) })
		a.goroutines.Go(func() {
			_ = a.log.bucket.RunHashUploads(a.ctx, a.log.Store, min(a.config.EntryRetention/4, maxRetentionInterval), a.node.Logger) // It ends only with the node.
		})
	}
	a.goroutines.Go(func() { a.stop(a.deleteReplacedValues()) })
	return a.log.follower.Run(a.ctx)
}

// pushPage queues a streamed page, whose first entry has index start, for the replay. It never blocks.
func (a *aggregator) pushPage(start uint64, page *api.Page) {
	a.log.follower.Push(start, page)
}

// callSource is follow.Network.Call. A page of entries, values or hashes has its own connection, so that it delays no other call, shows its progress and can be canceled.
func (a *aggregator) callSource(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	if !a.canFetchLog() {
		return errDiskReserve
	}
	if records, _ := request.(*protocol.RecordsRequest); route != protocol.RouteEntries && route != api.RouteHashGroup && (records == nil || !records.WithValues) {
		return a.callNode(ctx, endpoint, route, request, response)
	}
	client, err := a.node.DialHTTP(endpoint)
	if err != nil {
		return err
	}
	return transport.CallWire(ctx, client, route, request, response)
}

func (a *aggregator) listSources() (servers, peers []protocol.Endpoint) {
	view := a.ledgerView.Load()
	return view.listServers(), view.peers
}

// findAnchor returns the largest commitment in a final state that f+1
// aggregators, so an honest one, have replayed. Its size is 0 if there is none.
func findAnchor(final *contract.LogState) protocol.TreeHead {
	anchor, availableSize := final.Progress.Saved, final.GetAvailableSize()
	for _, commitment := range final.Commitments {
		if anchor.Size < commitment.Size && commitment.Size <= availableSize {
			anchor = commitment.TreeHead
		}
	}
	return anchor
}

// logAuditor is the aggregator as a follow.Auditor.
type logAuditor struct{ *aggregator }

func (a logAuditor) GetProgress() follow.Progress {
	view := a.ledgerView.Load()
	if view == nil {
		return follow.Progress{}
	}
	var groups []protocol.AggregatorGroup
	for _, configuration := range view.final.ListConfigurations() {
		groups = append(groups, configuration.AggregatorGroups...)
	}
	return follow.Progress{
		Saved: view.final.Progress.Saved, SavedSize: view.final.Progress.Saved.Size, TrustedSize: findAnchor(view.final).Size, CommittedSize: view.tip.LatestCommitment().Size,
		IsBehind: a.status.Load().IsLogBehind, IsAwaited: a.intake.isLogAwaited(), NeedsValues: view.needsValues(a.log.self), Groups: groups,
		PausesHashes: a.log.bucket != nil && a.log.isDiskLow.Load() && a.log.HasExpiredHashes(),
	}
}

func (a logAuditor) WaitForTrustedHead(ctx context.Context, size uint64) (protocol.TreeHead, error) {
	timeout := anchorTimeoutEpochs * a.node.Genesis.Ledger.EpochDuration()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("timeout after %s", timeout))
	defer cancel()
	view, err := a.ledgerView.Until(ctx, func(view *ledgerView) bool { return findAnchor(view.final).Size >= size })
	return findAnchor(view.final), err
}

func (a logAuditor) BeforeReplace() error {
	if !a.step((*audit.Core).RetainLog) {
		return errStopped
	}
	return nil
}

func (a logAuditor) OnGrowth() {
	a.log.growthTime.Store(int64(time.Since(a.startTime)))
	a.log.size.Update(func(size *uint64) { *size = a.log.Size() })
}

func (a logAuditor) OnInvalidEntry(invalid *protocol.InvalidEntry) {
	a.step(func(core *audit.Core) { core.AddEvidence(&protocol.Evidence{InvalidEntry: invalid}) })
}

func (a logAuditor) OnUnmatchedCheckpoint(checkpoint protocol.Checkpoint, proof *protocol.RangeProof) {
	a.step(func(core *audit.Core) {
		if proof != nil {
			core.AddProof(checkpoint, proof)
		}
		core.AdoptView(checkpoint)
	})
}

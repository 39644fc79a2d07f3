package aggregator

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// initialRecordCount is how far back an empty node reads records; that includes the latest verdict.
const initialRecordCount = 1024

// ledgerView is the latest update of the ledger. It is immutable.
type ledgerView struct {
	tipHeader, finalHeader protocol.Header
	tip, final             *contract.LogState
	peers                  []protocol.Endpoint
	// activeSequence is that of the configuration that cosigns.
	activeSequence uint64
	// provenFinal is nil at height 0.
	provenFinal *api.FinalState
}

// listServers returns the servers of the configuration in force and of the scheduled ones.
func (v *ledgerView) listServers() (servers []protocol.Endpoint) {
	for _, configuration := range v.tip.Configurations {
		for _, server := range configuration.Servers {
			if !slices.Contains(servers, server) {
				servers = append(servers, server)
			}
		}
	}
	return servers
}

// waitForLedger returns nil if the aggregator stops before the first update.
func (a *aggregator) waitForLedger() *ledgerView {
	view, _ := a.ledgerView.Until(a.ctx, func(view *ledgerView) bool { return view != nil })
	return view
}

func (a *aggregator) decodeLogState(block *rpc.BlockState) (*contract.LogState, error) {
	state, err := contract.DecodeState(block.State)
	if err != nil {
		return nil, fmt.Errorf("contract state at height %d: %w", block.Header.Height, err)
	}
	return state.FindLog(a.identity.ID), nil
}

func (a *aggregator) followLedger() error {
	stopPeerStatePolls := sync.OnceFunc(a.startPeerStatePolls())
	defer stopPeerStatePolls()
	return a.ledger.Follow(a.ctx, func(update rpc.Update) {
		if !update.IsRelayed {
			stopPeerStatePolls()
		}
		if err := a.applyUpdate(&update); err != nil {
			a.stop(err)
		}
	})
}

// followTakeovers leaves the first state to startPeerStatePolls, which takes the sender's views with it.
func (a *aggregator) followTakeovers() error {
	var stored *api.FinalState
	if a.waitForLedger() != nil && a.step(func(core *audit.Core) { stored = core.GetTakeoverProof() }) && stored != nil {
		if err := a.ledger.AddFinalState(stored); err != nil {
			return fmt.Errorf("stored proof of the takeover: %w", err)
		}
	}
	return a.takeovers.Run(a.ctx)
}

func (a *aggregator) applyUpdate(update *rpc.Update) (err error) {
	view := &ledgerView{tipHeader: update.Tip.Header, finalHeader: update.Final.Header, provenFinal: update.GetProvenFinal()}
	if view.tip, err = a.decodeLogState(&update.Tip); err != nil {
		return err
	}
	if view.final, err = a.decodeLogState(&update.Final); err != nil {
		return err
	}
	if a.isLogUnlisted.Store(view.tip == nil || view.final == nil); a.isLogUnlisted.Load() {
		return nil
	}
	active := view.final.ListActiveConfigurations(a.node.Genesis.Ledger, view.finalHeader.Height)
	view.activeSequence = active[0].Sequence
	a.node.ReserveCapacity(view.final.ListKnownConfigurations()...)
	event := audit.LedgerUpdate{TipHeight: view.tipHeader.Height, FinalHeight: view.finalHeader.Height, Tip: view.tip, Final: view.final, FinalProof: view.provenFinal}
	for _, block := range update.Blocks {
		event.Transactions = append(event.Transactions, block.Transactions...)
	}
	a.step(func(core *audit.Core) {
		core.UpdateLedger(event)
		view.peers = core.ListPeers()
		a.ledgerView.Store(view)
	})
	a.takeovers.SetFinalState(view.provenFinal, active, view.final.GetOwnerPolicy())
	return a.configurations.Update(view.final)
}

// VerdictStatus describes the latest final verdict.
type VerdictStatus struct {
	Epoch   uint64           `json:"epoch"`
	Outcome protocol.Outcome `json:"outcome"`
	// Time is when the block that decided it was made.
	Time time.Time `json:"time"`
}

// followRecords indexes the log's final verdicts and publishes its latest Progress record.
func (a *aggregator) followRecords() error {
	view := a.waitForLedger()
	firstIndex, found, err := a.database.getIndex(cursorKey)
	if view == nil || err != nil {
		return err
	}
	if recordCount := view.finalHeader.Records.Size; !found {
		firstIndex = recordCount - min(recordCount, initialRecordCount)
	}
	var progressIndex wait.Value[*uint64]
	a.goroutines.Go(func() { a.publishProgress(&progressIndex) })
	return a.ledger.FollowRecords(a.ctx, firstIndex, func(final api.Record) error {
		var record protocol.Record
		if err := wire.Decode(final.Data, &record); err != nil || record.Log != a.identity.ID {
			return err
		}
		switch {
		case record.Progress != nil:
			progressIndex.Store(&final.Index)
		case record.Conviction != nil:
			a.node.Logger.Error("the server is convicted", "kind", record.Conviction.Evidence.Kind(), "record_index", final.Index)
		case record.Verdict != nil:
			return a.recordVerdict(record.Verdict, &final)
		}
		return nil
	})
}

func (a *aggregator) recordVerdict(verdict *protocol.Verdict, final *api.Record) error {
	status := &VerdictStatus{Epoch: verdict.Epoch, Outcome: verdict.Outcome, Time: a.node.Genesis.GetFinalBlockTime(&final.Block, time.Now())}
	a.lastVerdict.Store(status)
	a.startCall(callClass{route: api.RouteRecordTimes}, func(ctx context.Context) error {
		if recordTime := a.ledger.GetRecordTime(ctx, final); recordTime.Before(status.Time) {
			a.lastVerdict.CompareAndSwap(status, &VerdictStatus{Epoch: status.Epoch, Outcome: status.Outcome, Time: recordTime})
		}
		return nil
	})
	a.metrics.verdicts.WithLabelValues(verdict.Outcome.String()).Inc()
	a.node.Logger.Info("final verdict", "epoch", verdict.Epoch, "outcome", verdict.Outcome, "record_index", final.Index)
	return a.database.indexVerdict(verdict, final.Index, a.node.Key.Public())
}

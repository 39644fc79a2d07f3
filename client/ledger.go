package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	ledgerTimeout = 5 * time.Second
	// refreshIntervalBlocks bounds how often a Network reads the contract state.
	refreshIntervalBlocks = 2
)

// ledgerState is the contract state as the validators last showed it.
type ledgerState struct {
	tipSlot, tipHeight, finalHeight uint64
	// final has a verified finality proof. More than a third of the validators vouch for tip.
	tip, final *contract.State
	// finalProof is nil at height 0.
	finalProof *protocol.FinalityProof
}

// startRefresh reads the final contract state and adopts its configurations and progress.
func (n *Network) startRefresh() *fetchResult[*ledgerState] {
	return n.refresh.start(refreshIntervalBlocks*n.genesis.Ledger.BlockInterval(), func() (*ledgerState, error) {
		state, err := n.fetchLedgerState()
		if err != nil {
			return nil, fmt.Errorf("read the contract state from the validators: %w", err)
		}
		return state, n.adoptFinalState(state.final, state.finalHeight)
	})
}

func (n *Network) adoptFinalState(state *contract.State, height uint64) error {
	for index := range state.Logs {
		logState := &state.Logs[index]
		log, err := n.adoptStatus(session.LogFacts{Epoch: n.genesis.Ledger.OpenEpochAt(height), Retired: logState.Retired}, logState.Configurations)
		if err != nil {
			return err
		}
		log.mergeProgress(logState.Progress)
	}
	return nil
}

func (n *Network) fetchLedgerState() (state *ledgerState, err error) {
	ctx, cancel := context.WithTimeout(n.ctx, ledgerTimeout)
	defer cancel()
	ledger, err := n.getLedger()
	if err != nil {
		return nil, err
	}
	var first *rpc.Update
	err = ledger.FollowStates(ctx, func(update rpc.Update) {
		first = &update
		cancel()
	})
	if first == nil && ctx.Err() == nil {
		return nil, err
	} else if first == nil {
		return nil, routing.NewUnavailableError(ctx, nil)
	}
	state = &ledgerState{tipSlot: first.Tip.Header.Slot, tipHeight: first.Tip.Header.Height, finalHeight: first.Final.Header.Height, finalProof: first.FinalProof}
	if state.tip, err = contract.DecodeState(first.Tip.State); err != nil {
		return nil, err
	}
	state.final, err = contract.DecodeState(first.Final.State)
	return state, err
}

// startFinalStateSample reads and adopts the proven state of one random validator, which may lag. That suits
// a caller that asks again later: in an outage of the aggregators, startRefresh would connect every client to every validator.
func (n *Network) startFinalStateSample() *fetchResult[*contract.State] {
	return n.finalStateSample.start(refreshIntervalBlocks*n.genesis.Ledger.BlockInterval(), func() (*contract.State, error) {
		validators, err := n.getNodes(n.genesis.Validators)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(n.ctx, ledgerTimeout)
		defer cancel()
		return routing.Call[*contract.State]{
			Nodes: routing.OrderNodes(validators, rand.Uint32()), RoundTrip: &n.roundTrip,
			Attempt: func(ctx context.Context, validator *routing.Node) (*contract.State, error) {
				var latestBlock protocol.Hash
				var final api.FinalState
				err := validator.CallWire(ctx, api.RouteFinal, latestBlock[:], &final)
				if err == nil {
					err = final.Verify(n.genesis, n.options.SignatureCache)
				}
				if err != nil {
					return nil, routing.MarkFinal(err)
				}
				state, err := contract.DecodeState(final.State)
				if err != nil {
					return nil, err
				}
				return state, n.adoptFinalState(state, final.Proof.Header.Height)
			},
		}.GetFirst(ctx)
	})
}

// AuditStatus is the state of the audit of the directory's latest log.
type AuditStatus struct {
	Log         protocol.Hash `json:"log"`
	Generation  uint64        `json:"generation"`
	TipHeight   uint64        `json:"tip_height"`
	FinalHeight uint64        `json:"final_height"`
	// IsLedgerStalled says that the tip is more than 2k slots behind the local clock, or more than 3k blocks above the final block.
	IsLedgerStalled bool `json:"ledger_stalled"`
	// Epoch contains the tip.
	Epoch uint64 `json:"epoch"`
	// Progress and ConvictionCount are final.
	Progress        protocol.Progress `json:"progress"`
	ConvictionCount uint64            `json:"conviction_count"`
	// DecidedEpochsAtTip exceeds Progress.DecidedEpochs while a verdict waits for finality.
	DecidedEpochsAtTip uint64 `json:"decided_epochs_at_tip"`
	// Delay is nil unless the attestation window of an undecided epoch has ended.
	Delay *AuditDelay `json:"delay,omitempty"`
}

// AuditDelay names the parties for whom the verdict of an epoch waits.
type AuditDelay struct {
	Epoch uint64 `json:"epoch"`
	// Blocks counts the blocks since the epoch's attestation window ended.
	Blocks uint64 `json:"blocks"`
	// MissingBundles lists the aggregators without a bundle, while the epoch is not closed.
	MissingBundles []protocol.Endpoint `json:"missing_bundles,omitempty"`
	// Server is what the closed epoch still lacks from the server, or 0.
	Server protocol.Reason `json:"server,omitempty"`
	// MissingReports lists the aggregators without a report, once nothing from the server is missing.
	MissingReports []protocol.Endpoint `json:"missing_reports,omitempty"`
}

// GetAuditStatus asks the validators for the state of the audit.
func (n *Network) GetAuditStatus(ctx context.Context) (*AuditStatus, error) {
	state, err := n.startRefresh().wait(ctx)
	if err != nil {
		return nil, err
	}
	final := state.final.LatestLog()
	tip := state.tip.FindLog(final.ID)
	if tip == nil {
		tip = final
	}
	status := &AuditStatus{
		Log: final.ID, Generation: final.Descriptor().Generation, TipHeight: state.tipHeight, FinalHeight: state.finalHeight,
		Epoch: n.genesis.Ledger.EpochAt(state.tipHeight), Progress: final.Progress, ConvictionCount: final.ConvictionCount,
		DecidedEpochsAtTip: tip.NextEpoch,
	}
	depth := n.genesis.Ledger.ConfirmationDepth
	status.IsLedgerStalled = n.genesis.GetSlot(time.Now()) > state.tipSlot+2*depth || state.tipHeight > state.finalHeight+3*depth
	if windowEnd := n.genesis.Ledger.WindowEndHeight(tip.NextEpoch); state.tipHeight >= windowEnd {
		delay := tip.GetDelay(tip.NextEpoch)
		status.Delay = &AuditDelay{
			Epoch: delay.Epoch, Blocks: state.tipHeight - windowEnd,
			MissingBundles: delay.MissingBundles, Server: delay.Server, MissingReports: delay.MissingReports,
		}
	}
	return status, nil
}

package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
	"github.com/tallyrod/tallyrod/verify"
)

// GetWithProof reads key, and waits for a final consistent verdict that covers the read, which normally takes up to 2 epochs.
// It returns the proof for [verify.CheckValue], or none if the key is absent. Only ctx limits the wait.
func (c *Client) GetWithProof(ctx context.Context, key string) (item Item, encodedProof []byte, err error) {
	queries := []protocol.KeyQuery{{Key: key}}
	if err := checkQueries(queries); err != nil {
		return item, nil, err
	}
	var state *ledgerState
	if err := wait.Until(ctx, c.network.genesis.Ledger.BlockInterval(), func() (_ bool, err error) {
		state, err = c.network.startRefresh().wait(ctx)
		return err == nil && state.finalProof != nil, err
	}); err != nil {
		return item, nil, err
	}
	if err := waitForAnchorTime(ctx, c.network.genesis, &state.finalProof.Header); err != nil {
		return item, nil, err
	}
	proof := verify.ValueProof{Anchor: *state.finalProof, Salt: protocol.GenerateHash()}
	var log *auditedLog
	newRequest := func(call *session.Call) protocol.ReadRequest {
		if log, proof.View = c.network.current.Load(), nil; len(call.Views.Checkpoints) > 0 {
			proof.View = new(call.Views.Checkpoints[len(call.Views.Checkpoints)-1])
		}
		return call.NewReadRequest(proof.ComputeNonceSalt(), queries)
	}
	var copyErr error
	if err := c.readRequest(ctx, queries, false, newRequest, func(exchange *readExchange) {
		item = c.logRead(exchange, 0)
		copyErr = wire.Decode(wire.Encode(new(exchange.response.Observe(&exchange.request, 0))), &proof.Receipt.Observation)
	}, func(exchange *readExchange) { item.Confirmed = exchange.isConfirmed }); err != nil || copyErr != nil {
		return Item{}, nil, cmp.Or(err, copyErr)
	} else if !item.Found {
		return item, nil, nil
	}
	audited, err := c.waitForConsistentVerdict(ctx, log.ID, item.Head.Size, &proof)
	if err != nil {
		return item, nil, err
	}
	covering := confirmedLog{auditedLog: log, head: audited}
	proof.Receipt.AuditProof, err = callRetainingNode(ctx, covering, func(ctx context.Context, node *routing.Node) (*protocol.RangeProof, error) {
		auditProof, err := covering.fetchProof(ctx, node, item.Head.Size)
		if err == nil {
			_, err = auditProof.Verify(audited)
		}
		return auditProof, err
	})
	if err != nil {
		return item, nil, err
	}
	encodedProof = proof.Encode()
	if _, err := verify.CheckValue(c.network.genesis, encodedProof, key, item.Value, time.Now(), math.MaxInt64); err != nil {
		return item, nil, fmt.Errorf("%w: the read is not in the audited log: %w", ErrRejected, err)
	}
	return item, encodedProof, nil
}

// waitForAnchorTime makes the read follow the time that its proof states. That time is in the future while the ledger's slots lead the clocks.
func waitForAnchorTime(ctx context.Context, genesis *protocol.Genesis, anchor *protocol.Header) error {
	const maxWaitEpochs = 2
	lead := time.Until(genesis.GetSlotStart(anchor.Slot))
	if lead > maxWaitEpochs*genesis.Ledger.EpochDuration() {
		return fmt.Errorf("%w: the ledger's final block is %s ahead of this clock, so a proof would state a time after its read; "+
			"check this clock, and the validators' with 'tallyrod status'", ErrUnavailable, lead.Round(time.Second))
	}
	return wait.Sleep(ctx, lead)
}

// waitForConsistentVerdict sets the verdict, the progress and the descriptor of proof, and returns the audited head, which has at least size entries.
func (c *Client) waitForConsistentVerdict(ctx context.Context, logID protocol.Hash, size uint64, proof *verify.ValueProof) (audited protocol.TreeHead, err error) {
	genesis := c.network.genesis
	var log *contract.LogState
	if err := wait.Until(ctx, genesis.Ledger.BlockInterval(), func() (bool, error) {
		state, err := c.network.startRefresh().wait(ctx)
		if err != nil {
			return false, ctx.Err()
		}
		switch log = state.final.FindLog(logID); {
		case log != nil && log.Progress.ConsistentSize >= size:
			return true, nil
		case log == nil || log.Retired && log.LatestCommitment().Size < size:
			return false, fmt.Errorf("%w: no verdict has covered the read; repeat it", ErrRetired)
		case log.ConvictionCount > 0:
			return false, fmt.Errorf("%w: the log is convicted, so no verdict will cover the read", ErrViolation)
		}
		return false, nil
	}); err != nil {
		return audited, err
	}
	ledger, err := c.network.getLedger()
	for epoch := log.Progress.DecidedEpochs; err == nil && epoch > 0; epoch-- {
		var verdict *protocol.RecordProof
		var record protocol.Record
		if verdict, err = ledger.FindRecordProof(ctx, contract.FormatVerdictLabel(epoch-1)+contract.GetLabelSuffix(genesis, logID), contract.New(genesis, nil).LabelRecord); err == nil {
			err = wire.Decode(verdict.Record, &record)
		}
		if err == nil && record.Verdict.Outcome == protocol.Consistent {
			proof.Verdict, proof.Receipt.Descriptor = *verdict, log.Descriptor()
			proof.Progress, err = fetchNextProgress(ctx, ledger, verdict.Index)
			return record.Verdict.Audited, err
		}
	}
	return audited, cmp.Or(err, ErrNotFinal)
}

// fetchNextProgress returns the Progress record that the contract emits after the verdicts of one log in one block, of which one is at verdictIndex.
func fetchNextProgress(ctx context.Context, ledger *rpc.Client, verdictIndex uint64) (protocol.RecordProof, error) {
	for index := verdictIndex + 1; ; index++ {
		var record protocol.Record
		proof, err := ledger.GetRecordProof(ctx, index)
		if err != nil {
			return protocol.RecordProof{}, err
		} else if err := wire.Decode(proof.Record, &record); err != nil || record.Progress != nil {
			return *proof, err
		}
	}
}

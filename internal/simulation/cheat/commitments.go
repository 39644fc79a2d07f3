package cheat

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (t *trial) newCommitment(epoch uint64, checkpoint protocol.Checkpoint, proof protocol.RangeProof) protocol.Transaction {
	commitment := t.provider.log.SignCommitment(t.ledgerID, epoch, checkpoint, t.provider.signingKey)
	return protocol.Transaction{Commitment: &protocol.ProvenCommitment{Commitment: commitment, Proof: proof}}
}

// commitToBranch signs the branch and returns its commitment. The proof fits
// the latest commitment at the tip of since, the next ones in any block, and the server's pending one.
func (t *trial) commitToBranch(ctx context.Context, private *branch, since, view ledgerView) (protocol.Transaction, error) {
	var pending protocol.Commitment
	if err := t.provider.callServers(ctx, protocol.RouteCommitment, new(wire.Empty), &pending); err != nil {
		return protocol.Transaction{}, err
	}
	cuts := protocol.ViewList{Sizes: []uint64{since.audit.LatestCommitment().Size, pending.Checkpoint.Size}}
	for _, seen := range view.transactions {
		if seen.Commitment != nil && seen.height > since.height && len(cuts.Sizes) < protocol.MaxViews {
			cuts.Sizes = append(cuts.Sizes, seen.Commitment.Checkpoint.Size)
		}
	}
	tick, err := private.appendTick(ctx, protocol.GenerateHash())
	if err != nil {
		return protocol.Transaction{}, err
	}
	proof, err := private.prove(ctx, tick.checkpoint.Size, cuts)
	return t.newCommitment(t.genesis.Ledger.EpochAt(view.height), tick.checkpoint, proof), err
}

// submitUntilSeen calls submit at each height until a block of any branch has
// one of the trial's checkpoints. From then on only the audit carries the cheat further.
func (t *trial) submitUntilSeen(ctx context.Context, submit func(ledgerView) error) error {
	t.cheatTime = time.Now()
	var lastErr error
	err := t.monitor.runAtEachHeight(ctx, func(view ledgerView) bool {
		isSeen := view.findTransaction(t.showsOwnCheckpoint) != nil
		if t.epoch = t.genesis.Ledger.EpochAt(view.height); !isSeen {
			lastErr = submit(view)
		}
		return isSeen
	})
	if err != nil {
		return fmt.Errorf("no block took the commitment: %w", errors.Join(lastErr, err))
	}
	return nil
}

// waitForCommitmentBeyond reads from the real log, which makes it grow, until the tip has a commitment larger than size.
func (t *trial) waitForCommitmentBeyond(ctx context.Context, size uint64) error {
	return t.monitor.runAtEachHeight(ctx, func(view ledgerView) bool {
		_, _ = t.provider.fetchReceipt(ctx, protocol.GenerateHash(), t.getOwnKey(0)) // the next height repeats it
		return view.audit.LatestCommitment().Size > size
	})
}

// prepareEquivocateCommitment commits to a branch that left the log before the ledger's latest commitment.
func prepareEquivocateCommitment(ctx context.Context, t *trial) (action, error) {
	private, err := t.provider.forkLog(ctx, t.recordCheckpoint, t.getOwnKey(0))
	if err != nil {
		return nil, err
	}
	private.appendPadding()
	return func(ctx context.Context) error {
		return t.submitUntilSeen(ctx, func(view ledgerView) error {
			transaction, err := t.commitToBranch(ctx, private, view, view)
			if err != nil {
				return err
			}
			return t.submitTransaction(ctx, t.provider.signingKey, transaction)
		})
	}, t.waitForCommitmentBeyond(ctx, private.baseSize)
}

// prepareLosingBranchCommitment shows a commitment to a private branch to one
// partitioned validator, whose contract accepts it in a block of its own. The
// partition ends when the chain has a larger commitment, so the orphaned one can
// never be included again, and the aggregators can learn of it only from that block.
func prepareLosingBranchCommitment(_ context.Context, t *trial) (action, error) {
	return func(ctx context.Context) error {
		const leadSlots = 3
		since, err := t.monitor.getView(ctx)
		if err != nil {
			return err
		}
		validator := t.genesis.GetLeader(t.genesis.GetSlot(time.Now()) + leadSlots)
		removeFaults, err := t.partitionValidator(ctx, validator)
		if err != nil {
			return err
		}
		err = t.commitOnValidator(ctx, validator, since)
		if _, removalErr := removeFaults(); err != nil || removalErr != nil {
			return errors.Join(err, removalErr)
		}
		return t.confirmCommitmentOrphaned(ctx, validator)
	}, nil
}

// partitionValidator cuts one validator off from all other nodes. Clients still reach it.
func (t *trial) partitionValidator(ctx context.Context, validator int) (removeFaults func() (uint64, error), err error) {
	target := t.options.Cluster.ListNodes(deployment.RoleValidator)[validator]
	byNode := map[*deployment.Node]netfault.Faults{}
	for _, other := range t.options.Cluster.Nodes {
		if other != target {
			byNode[other] = netfault.Faults{BlockedKeys: []protocol.PublicKey{target.PublicKey}}
		}
	}
	return t.options.Cluster.AddNetworkFaults(ctx, byNode)
}

// commitOnValidator returns when the validator has a block with a private commitment, and
// the chain has a larger one. since is a view from before the partition.
func (t *trial) commitOnValidator(ctx context.Context, validator int, since ledgerView) error {
	var size uint64
	err := t.submitUntilSeen(ctx, func(view ledgerView) error {
		private, err := t.provider.forkLog(ctx, t.recordCheckpoint, t.getOwnKey(0))
		if err != nil {
			return err
		}
		transaction, err := t.commitToBranch(ctx, private, since, view)
		if err != nil {
			return err
		}
		size = private.size
		return t.ledger.SubmitTo(ctx, validator, transaction.Seal(t.ledgerID, t.provider.log.ID, t.provider.signingKey))
	})
	if err != nil {
		return err
	}
	return t.waitForCommitmentBeyond(ctx, size)
}

// confirmCommitmentOrphaned waits until the validator reports its block with the private commitment as a side branch.
func (t *trial) confirmCommitmentOrphaned(ctx context.Context, validator int) error {
	err := retry(ctx, func(int) error {
		losingBlocks, err := t.fetchLosingBlocks(ctx, validator)
		if err != nil {
			return err
		}
		return t.confirmOrphaned(ctx, losingBlocks)
	})
	if err != nil {
		return err
	}
	view, err := t.monitor.getView(ctx)
	t.epoch = t.genesis.Ledger.EpochAt(view.height)
	return err
}

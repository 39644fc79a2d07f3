package aggregator

import (
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// maxCommitSize submissions share an fsync. maxStepSize bounds the time for which they keep cosigning from the core.
	maxCommitSize = 4096
	maxStepSize   = 256
)

// runCommits stores everything that was checked during the previous commit with one fsync.
// The core is free during that fsync, so that it does not delay cosigning.
func (i *intake) runCommits() error {
	for {
		var batch []*submission
		select {
		case <-i.ctx.Done():
			return nil
		case batch = <-i.checked:
		}
		for len(batch) < maxCommitSize && len(i.checked) > 0 {
			batch = append(batch, <-i.checked...)
		}
		start := time.Now()
		var acknowledgments []func()
		for part := range slices.Chunk(batch, maxStepSize) {
			var state *cosigningState
			isDurable := i.step(func(core *audit.Core) {
				part = i.filterBatch(part, func(submitted *submission) error { return i.acceptSubmission(core, submitted) })
				state = readCosigningState(core)
			})
			if !isDurable {
				return nil
			}
			acknowledgments = append(acknowledgments, func() { i.acknowledgeBatch(part, state) })
		}
		// Views come first: a stored attestation is acknowledged again with its old epoch.
		if err := i.archive.sync(); err != nil {
			return fmt.Errorf("storage failed, so nothing more is acknowledged: %w", err)
		}
		i.metrics.commitDuration.Observe(time.Since(start).Seconds())
		for _, acknowledge := range acknowledgments {
			i.goroutines.Go(acknowledge)
		}
	}
}

func (i *intake) acceptSubmission(core *audit.Core, submitted *submission) (err error) {
	var epoch uint64
	if submitted.kind == kindViewQuery {
		_, err = core.GetMembership()
	} else {
		epoch, err = core.CheckClient(submitted.attestation.Client)
	}
	// A full disk takes the unknown views of attestations until they overflow the table in memory.
	if err == nil && i.log.isDiskFull.Load() && slices.Contains(submitted.statuses, protocol.ViewUnknown) &&
		(submitted.kind == kindViewQuery || i.status.Load().OverflowEpochCount > 0) {
		err = errDiskReserve // A conflicting view convicts, so it is taken.
	}
	if err == nil && !submitted.isMatched() {
		submitted.statuses, err = core.AcceptViews(submitted.attestation.Views)
		if submitted.hasReceipts {
			core.MarkReported(submitted.attestation.Views[0].TreeHead)
		}
	}
	if err != nil || submitted.kind == kindViewQuery {
		return err
	}
	if i.isAttestationShareUsed() {
		return errAttestationSpace // Its views are audited all the same.
	}
	var isNew bool
	submitted.configurationSequence = core.GetConfigurationSequence()
	if submitted.epoch, isNew, err = i.archive.addAttestation(epoch, submitted); isNew {
		i.metrics.attestations.Inc()
	}
	return err
}

// acknowledgeBatch signs once for the direct attestations of each epoch in batch. Only duplicates have an earlier epoch.
func (i *intake) acknowledgeBatch(batch []*submission, state *cosigningState) {
	groups := map[uint64][]*submission{}
	for _, submitted := range batch {
		switch submitted.kind {
		case kindViewQuery:
			i.answerViewQuery(submitted, state)
		case kindRelayed:
			i.requestReceipts(submitted)
			i.queuedCount.Add(-1)
			submitted.isDurable = true
			submitted.call.Respond(nil)
		case kindDirect:
			groups[submitted.epoch] = append(groups[submitted.epoch], submitted)
		}
	}
	var buffer []byte
	for epoch, members := range groups {
		leaves := make([]protocol.Hash, len(members))
		for index, submitted := range members {
			leaves[index] = protocol.HashAcknowledgmentLeaf(submitted.hash, submitted.statuses)
		}
		tree := protocol.NewBatchTree(leaves)
		acknowledgment := protocol.Acknowledgment{Epoch: epoch, Signature: i.node.Key.Sign(i.identity.AcknowledgmentStatement(epoch, tree.Root()))}
		for index, submitted := range members {
			acknowledgment.Statuses, acknowledgment.Path = submitted.statuses, protocol.BatchPath{Siblings: acknowledgment.Path.Siblings[:0]}
			acknowledgment.RequestsReceipts = i.requestReceipts(submitted)
			acknowledgment.ConfigurationSequence = submitted.configurationSequence
			tree.ExtendPath(&acknowledgment.Path, index)
			buffer = wire.Append(buffer[:0], &acknowledgment)
			submitted.call.Respond(buffer)
		}
		i.queuedCount.Add(-int64(len(members)))
	}
}

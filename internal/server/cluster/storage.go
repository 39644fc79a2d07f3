package cluster

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/store/directory"
)

// exportRetentionFactor multiplies the retained log while a follower loads a snapshot that it must continue from.
// It also bounds the batches without an agreed root, which a snapshot includes.
const exportRetentionFactor = 8

// persist writes appends with one sync.
func (c *Cluster) persist(appends []replication.Append) error {
	for _, next := range appends {
		if next.Reset.Index > 0 {
			if err := c.log.Reset(next.Reset); err != nil {
				return err
			}
		}
		if err := c.log.Append(next.Entries); err != nil {
			return err
		}
		c.log.SetState(next.HardState)
	}
	if err := c.log.Sync(); err != nil {
		return err
	}
	c.update(func(now time.Duration) { c.core.FinishAppends(now, appends...) })
	return nil
}

// replicatedStore implements replication.Store until ctx ends.
type replicatedStore struct {
	Options
	ctx       context.Context
	getStatus func() *replication.Status
	agreed    *agreedHead
	unlinked  unlinkedSnapshots
	// pending wait for applyPending, so that the state machine sees a backlog as a whole.
	pending []replication.Proposal
}

func (s *replicatedStore) Commit(index uint64, proposal, metadata []byte) error {
	s.unlinked = unlinkedSnapshots{} // The replica has continued without those snapshots.
	switch {
	case s.ctx.Err() != nil:
		return s.ctx.Err()
	case proposal == nil:
		if err := s.applyPending(); err != nil {
			return err
		}
		return s.Store.SaveMetadata(directory.Commit{Metadata: metadata})
	}
	const maxPendingProposals = 64
	if s.pending = append(s.pending, replication.Proposal{Index: index, Data: proposal, Metadata: metadata}); len(s.pending) < maxPendingProposals {
		return nil
	}
	return s.applyPending()
}

func (s *replicatedStore) applyPending() error {
	proposals := s.pending
	s.pending = nil
	return s.StateMachine.Apply(proposals)
}

func (s *replicatedStore) Sync() error { return s.Store.Sync() }

func (c *Cluster) runTasks(ctx context.Context) error {
	store := &replicatedStore{Options: c.options, ctx: ctx, getStatus: c.GetStatus, agreed: c.agreed}
	applier := replication.NewApplier(store, c.initial)
	err := c.tasks.Consume(ctx, func(tasks []*replication.Task) error {
		for _, task := range tasks {
			if err := applier.Run(task); err != nil {
				return err
			}
			if err := store.applyPending(); err != nil {
				return err
			}
			c.update(func(now time.Duration) { c.core.FinishTask(now, task) })
		}
		return nil
	})
	if errors.Is(err, ctx.Err()) {
		return nil
	}
	return err
}

// compact syncs the store and removes the log that it no longer needs.
func (c *Cluster) compact() error {
	if err := c.options.Store.GetFailure(); err != nil { // An idle replica would otherwise stay ready.
		return err
	}
	c.closeExports(exportIdleTimeout)
	c.mutex.Lock()
	durableIndex, _ := c.core.GetCompactionLimit()
	c.mutex.Unlock()
	sequenced := c.options.StateMachine.GetSequencingStatus()
	if durableIndex != c.syncedIndex {
		if err := c.options.Store.Sync(); err != nil {
			return err
		}
		c.syncedIndex = durableIndex
	}
	if err := c.agreed.advance(sequenced.AgreedSize); err != nil {
		return err
	}
	if err := c.log.Compact(durableIndex, exportRetentionFactor); err != nil || c.HasRecentDownload() {
		return err
	}
	return c.log.Compact(min(durableIndex, sequenced.AgreedIndex), 1)
}

// HasRecentDownload reports whether a replica may still need the Raft log that follows its snapshot.
func (c *Cluster) HasRecentDownload() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, hasRecentDownload := c.core.GetCompactionLimit()
	return hasRecentDownload
}

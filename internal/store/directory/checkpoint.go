package directory

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

// AddCheckpoint compares an unverified checkpoint with a replayed log, and durably makes it Status.Checkpoint if it is larger.
// It ignores one beyond the log or below its hashes, and returns ErrOtherBranch for one that conflicts. It may return api.ErrHashesArchived.
func (s *Store) AddCheckpoint(checkpoint protocol.Checkpoint) error {
	if status := s.GetStatus(); checkpoint.Size == 0 || checkpoint.Size > status.Head.Size || checkpoint == status.Checkpoint {
		return nil
	}
	if err := s.options.Log.VerifyCheckpoint(checkpoint); err != nil {
		return wrongData(err)
	}
	return s.runWriter(func(current *dataset) error {
		status := s.GetStatus()
		if err := s.checkPrefix(checkpoint.TreeHead); err != nil || checkpoint.Size <= status.Checkpoint.Size {
			return err
		}
		next, err := current.makeNextState(Commit{})
		if err != nil {
			return err
		}
		if next.Checkpoint = checkpoint; next.Proposal.Head.Size <= checkpoint.Size {
			next.Proposal = checkpoint.AsProposal()
		}
		return current.commit(s.database.newBatch(), next, true)
	})
}

// selectCheckpoint returns Status.Checkpoint for the log after page. The log never leaves the
// stored checkpoint for a proposal, because that checkpoint stands for the views that the log has matched.
func (s *Store) selectCheckpoint(current *dataset, page *page) (protocol.Checkpoint, error) {
	if page.Proposal == nil {
		return page.Checkpoint, nil
	}
	stored := current.state.Load().Checkpoint
	if max(stored.Size, page.Checkpoint.Size) > page.start {
		page.nodes.AddLeaves(page.start, page.leafHashes...)
	}
	isPrefix := func(head protocol.TreeHead) bool {
		if head.Size > page.start+uint64(len(page.Entries)) {
			return false
		}
		frontier, err := readFrontier(head.Size, current.extendReader(page.start, page.nodes))
		return err == nil && frontier.Head() == head
	}
	switch {
	case page.Checkpoint.Size > stored.Size && isPrefix(page.Checkpoint.TreeHead) && s.options.Log.VerifyCheckpoint(page.Checkpoint) == nil:
		return page.Checkpoint, nil
	case stored.Size > page.start && !isPrefix(stored.TreeHead):
		return stored, wrongData(fmt.Errorf("the proposed entries do not reach the stored checkpoint of size %d", stored.Size))
	}
	return stored, nil
}

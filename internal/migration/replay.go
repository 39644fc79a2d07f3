package migration

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Outcome says what became of a later write.
type Outcome string

// Outcomes.
const (
	// OutcomeReplayed is in the successor's initial state, unless a later write of its key is.
	OutcomeReplayed Outcome = "replayed"
	// OutcomeInvalid breaks the transition rule, or conflicts with a write on another branch. Such a write was never saved or confirmed.
	OutcomeInvalid Outcome = "invalid"
	// OutcomeValueMissing is the key's latest write and may have been confirmed, but no one provided
	// its value. The key is deleted, because its earlier value must not be served as current.
	OutcomeValueMissing Outcome = "value_missing"
	// OutcomeDropped was never confirmed, and no one provided the latest value of its key, or the provider
	// appended it while it withheld a forced deletion of that key or its publisher. Its writer submits it again.
	OutcomeDropped Outcome = "dropped"
	// OutcomeConflict is of a key that has different writes on two branches, either of which may have been confirmed. The key is deleted.
	OutcomeConflict Outcome = "conflict"
	// OutcomeForced is a forced deletion that the aggregators held and the log lacked. It is in the successor's initial state.
	OutcomeForced Outcome = "forced"
	// OutcomeVoided is a forced deletion of a replaced signer, which may have been a thief. The successor has the record, whose version is listed.
	OutcomeVoided Outcome = "voided"
)

// LaterWrite is a write after the state in the mirror's store.
type LaterWrite struct {
	// Index is the position in the old log. It is nil for a record of the store whose value is missing, and with OutcomeForced and OutcomeVoided.
	Index     *uint64       `json:"index,omitempty"`
	Key       string        `json:"key"`
	Version   uint64        `json:"version"`
	Tombstone bool          `json:"tombstone"`
	ValueHash protocol.Hash `json:"value_hash,omitzero"`
	Saved     bool          `json:"saved"`
	Outcome   Outcome       `json:"outcome"`
	Reason    string        `json:"reason,omitempty"`
}

// replayedState is the mirror's store with the later writes on top.
type replayedState struct {
	*mirror.Overlay
	base        *mirror.Mirror
	saved       protocol.TreeHead
	laterWrites []LaterWrite
	// listed holds the hashes of laterWrites and of the unsaved writes in the store, because branches share writes.
	listed map[protocol.Hash]bool
	// conflicts is the result of findConflicts.
	conflicts map[string]uint64
	// unconfirmedKeys are those whose record is a write that was never confirmed. The replay skips such puts of droppedKeys.
	unconfirmedKeys, droppedKeys map[string]bool
	exclusions                   exclusions
	// hasAllValues spares completeValues a second pass over every value.
	hasAllValues bool
	// isTrial says that the log is not retired yet.
	isTrial bool
}

func newReplayedState(base *mirror.Mirror, saved protocol.TreeHead) *replayedState {
	return &replayedState{Overlay: base.NewOverlay(), base: base, saved: saved, listed: map[protocol.Hash]bool{}, unconfirmedKeys: map[string]bool{}}
}

// replaySaved replays up to the saved head. It fetches the entries at which the mirror has stopped for lack of a value.
func (s *replayedState) replaySaved(ctx context.Context, network *follow.Network) error {
	stored, held := s.base.Store.GetStatus().Head, s.base.GetHead()
	if s.base.Store.NeedsInitialState() {
		return follow.SourceErrorf("the mirror lacks the initial state of the log")
	}
	if stored.Size >= s.saved.Size && s.saved.Size > 0 {
		isOnLog, err := network.IsPrefix(ctx, s.saved, stored)
		if err == nil && !isOnLog {
			return errOtherBranch
		}
		return err
	}
	end := stored
	replayPage := func(page *follow.Page) error {
		end = page.End
		return s.replayPage(page)
	}
	if err := s.base.VisitPending(0, s.saved.Size, replayPage); err != nil {
		return err
	}
	if held.Size < s.saved.Size {
		if s.saved.Size-held.Size > mirror.MaxReplayedBacklog {
			return follow.SourceErrorf("the mirror has %d of %d saved entries, and no node provided the next with its value", held.Size, s.saved.Size)
		}
		missing, err := fetchBranch(ctx, mirror.Failover{Network: network, HasAlternative: true}, s.base.Log, held.Size, s.saved)
		if err != nil {
			return fmt.Errorf("the mirror has %d of %d saved entries, and %w", held.Size, s.saved.Size, err)
		} else if !missing.contains(held) {
			return errOtherBranch
		}
		return missing.visitRange(held.Size, s.saved.Size, replayPage)
	}
	if s.saved.Size > 0 && end != s.saved {
		return errOtherBranch
	}
	return nil
}

var errOtherBranch = follow.SourceErrorf("the mirror holds a branch of the log that was not saved")

// replayUnsaved replays the preferred entries of branches, their other entries, and then what
// only the mirror holds. Of two writes with one key and version, the first wins. It sets conflicts.
func (s *replayedState) replayUnsaved(branches []rankedBranch) (err error) {
	stored := s.base.Store.GetStatus().Head
	for _, b := range branches {
		if b.contains(stored) {
			err = errors.Join(err, b.visitRange(0, stored.Size, s.markListed))
		}
	}
	err = errors.Join(err, s.replayPreferred(branches))
	for _, b := range branches {
		err = errors.Join(err, b.visitRange(b.preferredSize, wire.MaxUint, s.newUnconfirmedReplay()))
	}
	return errors.Join(err, s.base.VisitPending(s.saved.Size, wire.MaxUint, s.newUnconfirmedReplay()))
}

// newUnconfirmedReplay returns a visitor for the pages of one branch that nobody has confirmed. Once
// a write of it has lost, so do the key's later ones, which would otherwise replace the winner.
func (s *replayedState) newUnconfirmedReplay() func(*follow.Page) error {
	previousWrites := map[string]protocol.Hash{}
	return func(page *follow.Page) error {
		return s.ApplyBranchPage(s.dropWrites(page, s.droppedKeys, s.addDroppedWrite), previousWrites, func(index uint64, write *protocol.Write, violation string) {
			if s.addLaterWrite(index, write, violation); violation == "" {
				s.unconfirmedKeys[write.Key] = true
			}
		})
	}
}

// dropWrites returns page with empty entries in place of the puts of droppedKeys and of the excluded writes, which it passes to visit.
func (s *replayedState) dropWrites(page *follow.Page, droppedKeys map[string]bool, visit func(index uint64, write *protocol.Write, outcome Outcome)) *follow.Page {
	kept := *page
	kept.Entries = slices.Clone(page.Entries)
	for offset, write := range follow.DecodeWrites(page.Entries) {
		index := page.Start.Size + uint64(offset)
		if write == nil || index < s.saved.Size {
			continue
		}
		outcome := s.exclusions.findOutcome(index, write)
		if outcome == "" && !write.Tombstone && droppedKeys[write.Key] {
			outcome = OutcomeDropped
		}
		if outcome != "" {
			kept.Entries[offset] = nil
			visit(index, write, outcome)
		}
	}
	return &kept
}

func (s *replayedState) addDroppedWrite(index uint64, write *protocol.Write, outcome Outcome) {
	if !s.listed[write.Hash()] {
		s.addLaterWrite(index, write, "")
		s.laterWrites[len(s.laterWrites)-1].Outcome = outcome
	}
}

func (s *replayedState) markListed(page *follow.Page) error {
	for _, write := range follow.DecodeWrites(page.Entries) {
		if write != nil {
			s.listed[write.Hash()] = true
		}
	}
	return nil
}

func (s *replayedState) replayPage(page *follow.Page) error {
	return s.ApplyPage(s.dropWrites(page, nil, s.addDroppedWrite), s.addLaterWrite)
}

func (s *replayedState) addLaterWrite(index uint64, write *protocol.Write, violation string) {
	later := LaterWrite{&index, write.Key, write.Version, write.Tombstone, write.ValueHash, index < s.saved.Size, OutcomeReplayed, violation}
	if violation != "" {
		if later.Outcome = OutcomeInvalid; s.listed[write.Hash()] {
			return
		}
	}
	s.laterWrites, s.listed[write.Hash()] = append(s.laterWrites, later), true
}

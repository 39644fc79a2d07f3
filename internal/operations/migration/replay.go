package migration

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Outcome says what became of a later write.
type Outcome string

// Outcomes.
const (
	// OutcomeReplayed is in the successor's initial state, unless a later write of its key is.
	OutcomeReplayed Outcome = "replayed"
	// OutcomeInvalid breaks the transition rule, or conflicts with a write on another branch. Such a write was never saved.
	OutcomeInvalid Outcome = "invalid"
	// OutcomeValueMissing is the key's latest write and may have been confirmed, but no one provided
	// its value. The key is deleted, because its earlier value must not be served as current.
	OutcomeValueMissing Outcome = "value_missing"
)

// LaterWrite is a write after the state in the mirror's store.
type LaterWrite struct {
	// Index is the position in the old log.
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
	// listed holds the hashes of laterWrites, because branches share writes.
	listed map[protocol.Hash]bool
}

func newReplayedState(base *mirror.Mirror, saved protocol.TreeHead) *replayedState {
	return &replayedState{Overlay: base.NewOverlay(), base: base, saved: saved, listed: map[protocol.Hash]bool{}}
}

// replaySaved replays up to the saved head. It fetches the entries at which the mirror has stopped for lack of a value.
func (s *replayedState) replaySaved(ctx context.Context, network *follow.Network) error {
	stored, held := s.base.Store.GetStatus().Head, s.base.GetHead()
	if s.base.Store.NeedsInitialState() {
		return errors.New("no node provided the records of the log")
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
		missing, err := fetchBranch(ctx, network, held.Size, s.saved)
		if err != nil {
			return fmt.Errorf("the mirror has %d of %d saved entries, and no node provided the others:\n%w", held.Size, s.saved.Size, err)
		} else if !missing.contains(held) {
			return errOtherBranch
		}
		return missing.visitPages(replayPage)
	}
	if s.saved.Size > 0 && end != s.saved {
		return errOtherBranch
	}
	return nil
}

var errOtherBranch = errors.New("the mirror holds a branch of the log that was not saved; run the command again with a new --mirror-directory")

// replayUnsaved replays branches, and then what only the mirror holds. Of two writes with one key and version, the first wins.
func (s *replayedState) replayUnsaved(branches []branch) error {
	for _, pages := range branches {
		if err := pages.visitPages(s.replayPage); err != nil {
			return err
		}
	}
	return s.base.VisitPending(s.saved.Size, wire.MaxUint, s.replayPage)
}

func (s *replayedState) replayPage(page *follow.Page) error {
	return s.ApplyPage(page, func(index uint64, write *protocol.Write, violation string) {
		later := LaterWrite{&index, write.Key, write.Version, write.Tombstone, write.ValueHash, index < s.saved.Size, OutcomeReplayed, violation}
		if violation != "" {
			if later.Outcome = OutcomeInvalid; s.listed[write.Hash()] || index < s.base.Store.Size() {
				return
			}
		}
		s.laterWrites, s.listed[write.Hash()] = append(s.laterWrites, later), true
	})
}

// fetchMissingValues asks each node for the values that the mirror lacks.
func (s *replayedState) fetchMissingValues(ctx context.Context, network *follow.Network) error {
	missing, err := s.ListMissingValues()
	servers, aggregators := network.ListSources()
	for _, endpoint := range slices.Concat(aggregators, servers) {
		sourceCtx, cancel := context.WithTimeout(ctx, branchTimeout)
		source := network.NewSource(sourceCtx, endpoint)
		for _, later := range s.laterWrites {
			if missing[later.ValueHash] == nil {
				continue
			}
			values, isAnswering := fetchValues(source, *later.Index)
			if !isAnswering {
				break
			}
			for _, value := range values {
				if hash := protocol.HashBytes(value); missing[hash] != nil {
					s.AddValue(value)
					delete(missing, hash)
				}
			}
		}
		cancel()
	}
	return errors.Join(err, ctx.Err())
}

// fetchValues returns the unverified values of the page at start. A node that answers without them may still have later values.
func fetchValues(source follow.Source, start uint64) (values []protocol.Bytes, isAnswering bool) {
	var page protocol.EntriesResponse
	if source(protocol.RouteEntries, &protocol.EntriesRequest{Start: start, WithValues: true}, &page) == nil {
		return page.Values, true
	}
	err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: start}, new(protocol.EntriesResponse))
	return nil, err == nil || protocol.HasCode(err, protocol.CodePruned)
}

// deleteMissingValues replaces each record whose value is missing with the
// owner's tombstone of the next version. It returns those keys, sorted.
func (s *replayedState) deleteMissingValues(ownerKey *protocol.PrivateKey) (keys []string, err error) {
	missing, err := s.ListMissingValues()
	versions := map[string]uint64{}
	for _, records := range missing {
		for _, record := range records {
			tombstone := &protocol.Write{Key: record.Key, Version: record.Version + 1, Tombstone: true}
			_, _ = rand.Read(tombstone.OperationID[:]) // It never fails.
			s.base.Log.SignWrite(tombstone, ownerKey)
			versions[record.Key], keys, err = record.Version, append(keys, record.Key), errors.Join(err, s.SetRecord(tombstone))
		}
	}
	for index := range s.laterWrites {
		if later := &s.laterWrites[index]; later.Outcome == OutcomeReplayed && versions[later.Key] == later.Version {
			later.Outcome = OutcomeValueMissing
		}
	}
	slices.Sort(keys)
	return keys, err
}

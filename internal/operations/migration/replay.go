package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory"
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
	// OutcomeInvalid breaks the transition rule. Such a write was never saved.
	OutcomeInvalid Outcome = "invalid"
	// OutcomeValueMissing is the key's latest saved write, but no one provided its value.
	// The key is deleted, because its earlier value must not be served as current.
	OutcomeValueMissing Outcome = "value_missing"
)

// LaterWrite is a write after the mirror's audited state.
type LaterWrite struct {
	// Index is the position in the old log. It is absent if the entry is no longer retained.
	Index     *uint64       `json:"index,omitempty"`
	Key       string        `json:"key"`
	Version   uint64        `json:"version"`
	Tombstone bool          `json:"tombstone"`
	ValueHash protocol.Hash `json:"value_hash,omitzero"`
	Saved     bool          `json:"saved"`
	Outcome   Outcome       `json:"outcome"`
	Reason    string        `json:"reason,omitempty"`
}

// replayedState is the mirror's audited state with the later writes on top.
type replayedState struct {
	base *mirror.Mirror
	// changed has the records that differ from those of base.
	changed map[string]*protocol.Write
	// registrations has every later version of a registration, since a record may be signed under a superseded one.
	registrations []protocol.Write
	laterWrites   []LaterWrite
	// head and stateRoot are those of the last entry that was replayed.
	head      protocol.TreeHead
	stateRoot protocol.Hash
	lookup    directory.Lookup
}

func newReplayedState(base *mirror.Mirror) *replayedState {
	s := &replayedState{base: base, changed: map[string]*protocol.Write{}, head: base.Store.GetStatus().Head, stateRoot: base.Store.GetStatus().StateRoot}
	if s.head.Size == 0 {
		s.stateRoot = base.Log.InitialStateRoot
	}
	return s
}

// replayLog returns a state with every saved write of log, and with the valid writes that the mirror holds beyond those.
// The mirror has caught up with log.
func replayLog(ctx context.Context, remote *mirror.Remote, base *mirror.Mirror, log *contract.LogState) (*replayedState, error) {
	saved := log.Progress.Saved
	if base.GetHead().Size >= saved.Size && !base.Store.NeedsInitialState() {
		s := newReplayedState(base)
		if err := s.replaySaved(saved, nil); err != nil {
			return nil, err
		}
		return s, base.VisitPending(saved.Size, wire.MaxUint, func(page *follow.Page) error { return s.replayPage(page, false) })
	}
	var problems error
	for _, aggregator := range mirror.ListAggregators(log) {
		s := newReplayedState(base)
		err := s.replaySaved(saved, remote.NewSource(ctx, aggregator))
		if err == nil {
			return s, nil
		}
		problems = errors.Join(problems, fmt.Errorf("entries of %s: %w", aggregator.URL, err))
	}
	s, err := adoptListing(ctx, remote, base, log)
	if err != nil {
		return nil, fmt.Errorf("the mirror has %d of %d saved entries, and the aggregators did not provide the others:\n%w",
			base.GetHead().Size, saved.Size, errors.Join(problems, err))
	}
	return s, nil
}

// replaySaved replays up to saved: first the mirror's entries, then those of source.
func (s *replayedState) replaySaved(saved protocol.TreeHead, source follow.Source) error {
	if err := s.base.VisitPending(0, saved.Size, func(page *follow.Page) error { return s.replayPage(page, true) }); err != nil {
		return err
	}
	_, err := source.VisitEntries(s.head.Size, saved.Size, false, func(response *protocol.EntriesResponse, _ int) error {
		page, err := follow.NewPage(s.head.Size, *response)
		if err == nil {
			page, err = page.Slice(0, saved.Size)
		}
		if err != nil {
			return err
		}
		return s.replayPage(page, true)
	})
	if err != nil {
		return err
	}
	if s.head.Size < saved.Size || (s.head.Size == saved.Size && saved.Size > 0 && s.head != saved) {
		return fmt.Errorf("entries end at size %d and root %s; the saved head has size %d and root %s", s.head.Size, s.head.Root, saved.Size, saved.Root)
	}
	root, err := s.computeRoot()
	if err == nil && root != s.stateRoot {
		return fmt.Errorf("records hash to state root %s; the saved log has %s", root, s.stateRoot)
	}
	return err
}

// replayPage applies the valid writes of page. It ignores state roots, so one invalid entry does not cost the writes after it.
func (s *replayedState) replayPage(page *follow.Page, isSaved bool) error {
	if page.Start != s.head {
		return fmt.Errorf("entries from index %d are on another branch of the log", s.head.Size)
	}
	var writes []*protocol.Write
	var indexes []uint64
	for offset, write := range follow.DecodeWrites(page.Entries) {
		if write != nil {
			writes, indexes = append(writes, write), append(indexes, page.Start.Size+uint64(offset))
		}
	}
	for position, isSigned := range directory.VerifySignatures(s.base.Log, writes) {
		violation, err := s.findViolation(writes[position], isSigned)
		if err != nil {
			return err
		}
		s.addWrite(writes[position], &indexes[position], isSaved, violation)
	}
	var last protocol.Entry
	if wire.Decode(page.Entries[len(page.Entries)-1], &last) == nil {
		s.stateRoot = last.StateRoot
	}
	s.head = page.End
	return nil
}

// findViolation returns why write is invalid in this state, or "".
func (s *replayedState) findViolation(write *protocol.Write, isSigned bool) (string, error) {
	if !isSigned {
		return "invalid signature", nil
	}
	current, err := s.readRecord(write.Key)
	var registration *protocol.Write
	if registrationKey, isDelegable := protocol.GetRegistrationKey(write.Key); isDelegable && err == nil {
		registration, err = s.readRecord(registrationKey)
	}
	if err != nil {
		return "", err
	}
	if violation := s.base.Log.CheckWrite(write, current.GetVersion(), registration); violation != nil {
		return violation.Error(), nil
	}
	return "", nil
}

// addWrite lists write, and applies it unless it has a violation.
func (s *replayedState) addWrite(write *protocol.Write, index *uint64, isSaved bool, violation string) {
	later := LaterWrite{index, write.Key, write.Version, write.Tombstone, write.ValueHash, isSaved, OutcomeInvalid, violation}
	if violation == "" {
		later.Outcome, s.changed[write.Key] = OutcomeReplayed, write
		if strings.HasPrefix(write.Key, protocol.RegistrationPrefix) {
			s.registrations = append(s.registrations, *write)
		}
	}
	s.laterWrites = append(s.laterWrites, later)
}

// readRecord returns nil for a key that was never written.
func (s *replayedState) readRecord(key string) (*protocol.Write, error) {
	if record := s.changed[key]; record != nil {
		return record, nil
	}
	if err := s.base.Store.Read(key, &s.lookup); err != nil || s.lookup.Proof.Record == nil {
		return nil, err
	}
	return new(*s.lookup.Proof.Record), nil
}

func (s *replayedState) computeRoot() (protocol.Hash, error) {
	return s.base.Store.ComputeStateRoot(maps.Values(s.changed))
}

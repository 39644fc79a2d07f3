package migration

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// adoptListing serves a mirror that lags beyond the aggregators' retention. It takes
// the records on which f+1 members of a group agree. One of them is honest and has
// replayed the saved log, so the records are a valid state with every saved write.
func adoptListing(ctx context.Context, remote *mirror.Remote, base *mirror.Mirror, log *contract.LogState) (*replayedState, error) {
	problems := errors.New("too few aggregators list the same records")
	for _, group := range log.Configurations[0].AggregatorGroups {
		agreeing := map[protocol.Hash][]*replayedState{}
		for _, member := range group {
			if log.GetAggregator(member.PublicKey).Held.Size < log.Progress.Saved.Size {
				continue
			}
			s := newReplayedState(base)
			root, err := s.addListing(remote.NewSource(ctx, member), log.Progress.Saved)
			if err != nil {
				problems = errors.Join(problems, fmt.Errorf("records of %s: %w", member.URL, err))
				continue
			}
			if len(agreeing[root]) == len(group)-group.Quorum() {
				for _, other := range agreeing[root] { // No root covers superseded registrations, so one member may omit them.
					s.registrations = append(s.registrations, other.registrations...)
				}
				return s, nil
			}
			agreeing[root] = append(agreeing[root], s)
		}
	}
	return nil, problems
}

// addListing applies the records of source that differ from the mirror's, and returns the resulting state root.
func (s *replayedState) addListing(source follow.Source, saved protocol.TreeHead) (root protocol.Hash, err error) {
	// An aggregator that has lost its disk since it reported saved fails here.
	var response protocol.EntriesResponse
	if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: saved.Size}, &response); err != nil {
		return root, err
	}
	if page, err := follow.NewPage(saved.Size, response); err != nil || page.Start != saved {
		return root, errors.Join(errors.New("its log does not contain the saved head"), err)
	}
	maxRecordCount := s.base.Store.GetStatus().KeyCount + saved.Size + follow.MaxUnsavedRecords
	if s.base.Store.NeedsInitialState() {
		maxRecordCount = wire.MaxUint
	}
	registrations := map[protocol.Write]bool{}
	err = source.VisitRecords(false, maxRecordCount, func(page *protocol.RecordsResponse) error {
		for _, registration := range page.Registrations {
			registrations[registration] = true
		}
		for index := range page.Records {
			record := page.Records[index].Write
			if current, err := s.readRecord(record.Key); err != nil {
				return err
			} else if current == nil || *current != record {
				s.addWrite(&record, nil, true, "")
			}
		}
		return nil
	})
	if err != nil {
		return root, err
	}
	for registration := range registrations {
		if !strings.HasPrefix(registration.Key, protocol.RegistrationPrefix) || s.base.Log.VerifyRecord(&registration, nil) != nil {
			return root, fmt.Errorf("record %q version %d is not a registration that the owner signed", registration.Key, registration.Version)
		}
		s.registrations = append(s.registrations, registration)
	}
	return s.computeRoot()
}

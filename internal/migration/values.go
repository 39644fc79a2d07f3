package migration

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// recordBytes is the typical size of a record without its value.
const recordBytes = 200

// missingValue is a record whose value the mirror lacked.
type missingValue struct {
	*protocol.Write
	keyHash protocol.Hash
	// isSuperseded says that a node has listed a later version of the key.
	isFetched, isSuperseded bool
}

// valueDownload fetches values into the mirror. Each is verified by its hash, so any node may provide any of them.
type valueDownload struct {
	state *replayedState
	// missing is in the order of a listing.
	missing        []missingValue
	remainingCount int
	// unavailableErr is the last error of the current source that leaves open whether it has a value.
	unavailableErr error
}

// fetchMissingValues asks the nodes for the values that the mirror lacks. If some remain, it returns them with a *mirror.IncompleteError.
func (s *replayedState) fetchMissingValues(ctx context.Context, network *follow.Network) ([]missingValue, error) {
	records, err := s.ListMissingValues()
	if err != nil || len(records) == 0 {
		return nil, err
	}
	d := &valueDownload{state: s, missing: make([]missingValue, len(records)), remainingCount: len(records)}
	for index, record := range records {
		d.missing[index] = missingValue{Write: record, keyHash: protocol.HashKey(record.Key)}
	}
	slices.SortFunc(d.missing, func(left, right missingValue) int { return compareKeyHash(left, right.keyHash) })
	err = mirror.Failover{Network: network}.Run(ctx, func(source *mirror.PacedSource) error {
		d.unavailableErr = nil
		if err := d.fetchEntries(source); err != nil {
			return err
		} else if err := d.fetchRecords(source); err != nil || d.isComplete() {
			return err
		} else if err := d.fetchSavedRecords(source); err != nil || d.isComplete() {
			return err
		}
		return cmp.Or(d.unavailableErr, follow.SourceErrorf("it lacks %d values", d.remainingCount))
	})
	return slices.DeleteFunc(d.missing, func(value missingValue) bool { return value.isFetched }), err
}

// isComplete ignores the superseded values in a trial. The log still takes writes then, and no listing has a replaced value.
func (d *valueDownload) isComplete() bool {
	return d.remainingCount == 0 || (d.state.isTrial && !slices.ContainsFunc(d.missing, func(value missingValue) bool { return !value.isFetched && !value.isSuperseded }))
}

func compareKeyHash(value missingValue, keyHash protocol.Hash) int {
	return bytes.Compare(value.keyHash[:], keyHash[:])
}

// findMissing returns nil unless the value of key is still missing.
func (d *valueDownload) findMissing(key string) *missingValue {
	if index, found := slices.BinarySearchFunc(d.missing, protocol.HashKey(key), compareKeyHash); found && !d.missing[index].isFetched {
		return &d.missing[index]
	}
	return nil
}

// storeValues stores the missing values among records, which are unverified. The other current records count as progress of source too.
func (d *valueDownload) storeValues(source *mirror.PacedSource, records []protocol.WriteWithValue) error {
	var fetched []protocol.WriteWithValue
	isCounted := map[string]bool{}
	for _, record := range records {
		missing := d.findMissing(record.Write.Key)
		if missing != nil && record.Write.Version > missing.Version {
			missing.isSuperseded = true
		}
		current, err := d.state.ReadRecord(record.Write.Key)
		if err != nil {
			return err
		} else if current == nil || isCounted[current.Key] || (!current.Tombstone && protocol.HashBytes(record.Value) != current.ValueHash) {
			continue
		}
		isCounted[current.Key] = true
		if source.AddProgress(recordBytes + len(record.Value)); missing != nil {
			missing.isFetched, fetched = true, append(fetched, protocol.WriteWithValue{Write: *current, Value: record.Value})
		}
	}
	if d.remainingCount -= len(fetched); len(fetched) == 0 {
		source.AddProgress(mirror.RequestCreditBytes)
	}
	return d.state.base.AddValues(fetched)
}

// fetchEntries requests the values of the later writes by their index, since those are adjacent in the log.
func (d *valueDownload) fetchEntries(source *mirror.PacedSource) error {
	writes := slices.DeleteFunc(slices.Clone(d.state.laterWrites), func(later LaterWrite) bool {
		missing := d.findMissing(later.Key)
		return missing == nil || missing.ValueHash != later.ValueHash
	})
	for position, skippedCount := 0, 0; position < len(writes); position++ {
		if d.findMissing(writes[position].Key) == nil {
			continue
		}
		var page api.Page
		request := &api.PageRequest{EntriesRequest: protocol.EntriesRequest{Start: *writes[position].Index, WithValues: true}, AcceptsProposal: true}
		switch err := source.Source(protocol.RouteEntries, request, &page); {
		case errors.Is(err, context.DeadlineExceeded):
			return err
		case protocol.HasCode(err, protocol.CodePruned): // fetchRecords covers the writes that this search skips.
			position, skippedCount = position+skippedCount, 2*skippedCount+1
		case len(page.Entries) == 0 && !d.lacksFirstValue(source, err):
			return nil
		}
		if err := d.storeValues(source, mirror.ListValues(&page.EntriesResponse)); err != nil {
			return err
		}
	}
	return nil
}

// fetchRecords requests the page of the listing that starts at each missing record.
func (d *valueDownload) fetchRecords(source *mirror.PacedSource) error {
	var listedThrough protocol.Hash
	for index := range d.missing {
		missing := &d.missing[index]
		if missing.isFetched || (missing.isSuperseded && d.state.isTrial) || compareKeyHash(*missing, listedThrough) <= 0 {
			continue
		}
		var page protocol.RecordsResponse
		switch err := source.Source(protocol.RouteRecords, &protocol.RecordsRequest{After: follow.DecrementHash(missing.keyHash), WithValues: true}, &page); {
		case err != nil && !d.lacksFirstValue(source, err):
			return d.unavailableErr
		case err == nil && len(page.Records) == 0:
			return nil
		case err == nil:
			listedThrough = protocol.HashKey(page.Records[len(page.Records)-1].Write.Key)
		}
		if err := d.storeValues(source, page.Records); err != nil {
			return err
		}
	}
	return nil
}

// fetchSavedRecords asks for the state at the saved head where the node has listed a later write, which may never be confirmed.
func (d *valueDownload) fetchSavedRecords(source *mirror.PacedSource) error {
	for index := range d.missing {
		missing := &d.missing[index]
		if missing.isFetched || !missing.isSuperseded || d.state.isTrial {
			continue
		}
		var page protocol.RecordsResponse
		request := &protocol.RecordsAtRequest{Size: d.state.saved.Size, RecordsRequest: protocol.RecordsRequest{After: follow.DecrementHash(missing.keyHash), WithValues: true}}
		if source.Source(protocol.RouteRecordsAt, request, &page) != nil {
			return nil //nolint:nilerr // fetchRecords has this node's answer.
		} else if err := d.storeValues(source, page.Records); err != nil {
			return err
		}
	}
	return nil
}

// lacksFirstValue is PacedSource.ConcernsFirstValue. It sets unavailableErr unless err is nil or the node's answer that it lacks the value.
func (d *valueDownload) lacksFirstValue(source *mirror.PacedSource, err error) bool {
	if err == nil {
		return false
	}
	isServing := source.ConcernsFirstValue(err)
	if !mirror.IsAnswer(err) {
		d.unavailableErr = err
	} else if !isServing || protocol.HasCode(err, protocol.CodePruned) { // A listing gets CodePruned only during a compaction.
		d.unavailableErr = follow.SourceError{Err: protocol.Errorf(protocol.CodeUnavailable, "%v", err)}
	}
	return isServing
}

// replayWithValues returns saved with the writes of branches. A cosignature covers values, but a longer branch may be that of a node
// which holds none, or of a faulty one. So it drops the puts that were never confirmed if no node provides their key's latest value.
func replayWithValues(ctx context.Context, network *follow.Network, saved *replayedState, branches []rankedBranch) (*replayedState, error) {
	for droppedKeys := map[string]bool{}; ; {
		state := *saved
		state.Overlay, state.laterWrites, state.listed = saved.Clone(), slices.Clone(saved.laterWrites), maps.Clone(saved.listed)
		state.unconfirmedKeys, state.droppedKeys = map[string]bool{}, droppedKeys
		if err := state.replayUnsaved(branches); err != nil || len(state.unconfirmedKeys) == 0 {
			return &state, err
		}
		remaining, err := state.fetchMissingValues(ctx, network)
		if state.hasAllValues = err == nil; !errors.As(err, new(*mirror.IncompleteError)) {
			return &state, err
		}
		previousCount := len(droppedKeys)
		for _, missing := range remaining {
			if state.unconfirmedKeys[missing.Key] {
				droppedKeys[missing.Key] = true
			}
		}
		if len(droppedKeys) == previousCount {
			return &state, nil
		}
	}
}

// MissingValuesError lists the keys whose latest value the nodes lack.
type MissingValuesError struct {
	Keys []string
	// answers has the result of each node.
	answers error
}

func (e *MissingValuesError) Error() string {
	return fmt.Sprintf("neither the mirror nor any node has the latest value of %s, unless a node that did not answer has it:\n%v", describeKeys(e.Keys), e.answers)
}

func describeKeys(keys []string) string {
	const maxListedKeys = 20
	return fmt.Sprintf("%d keys, among them %q", len(keys), keys[:min(len(keys), maxListedKeys)])
}

// completeValues gives every record of state its value, or deletes it if DeleteMissingValues allows that.
// A value is missing only if 2f+1 aggregators of each configuration have answered that they lack it.
func (m *migration) completeValues(ctx context.Context, network *follow.Network, state *replayedState) error {
	if state.hasAllValues {
		return nil
	}
	remaining, err := state.fetchMissingValues(ctx, network)
	incomplete, isIncomplete := errors.AsType[*mirror.IncompleteError](err)
	if !isIncomplete {
		return err
	}
	if state.isTrial && !slices.ContainsFunc(remaining, func(value missingValue) bool { return !value.isSuperseded }) {
		return nil // The last source has failed after it showed that.
	}
	if !m.WithoutAggregators && !includesQuorums(m.configurations, incomplete.Answered) {
		return fmt.Errorf("%w whether they have %d values that the mirror lacks:\n%w", ErrNoQuorum, len(remaining), err)
	}
	keys, err := state.deleteMissingValues(m.OwnerKey)
	if err == nil && !m.DeleteMissingValues {
		return &MissingValuesError{keys, incomplete}
	}
	return err
}

// deleteMissingValues deletes each record whose value is missing, and returns those keys, sorted.
func (s *replayedState) deleteMissingValues(ownerKey *protocol.PrivateKey) (keys []string, err error) {
	missing, err := s.ListMissingValues()
	versions := map[string]uint64{}
	for _, record := range missing {
		tombstone := &protocol.Write{Key: record.Key, Version: record.Version + 1, Tombstone: true, Binding: record.Binding}
		_, _ = rand.Read(tombstone.OperationID[:]) // It never fails.
		versions[record.Key], keys, err = record.Version, append(keys, record.Key), errors.Join(err, s.addTombstone(tombstone, ownerKey))
	}
	for index := range s.laterWrites {
		if later := &s.laterWrites[index]; later.Outcome == OutcomeReplayed && versions[later.Key] == later.Version {
			later.Outcome = OutcomeValueMissing
			delete(versions, later.Key)
		}
	}
	for _, record := range missing {
		if versions[record.Key] > 0 { // a record of the mirror's store
			s.laterWrites = append(s.laterWrites, LaterWrite{Key: record.Key, Version: record.Version, ValueHash: record.ValueHash, Saved: !s.listed[record.Hash()], Outcome: OutcomeValueMissing})
		}
	}
	slices.Sort(keys)
	return keys, err
}

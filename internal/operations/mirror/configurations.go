package mirror

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// listKnownConfigurations is FetchConfigurations without those that the contract omits and r has not fetched.
func (r *Remote) listKnownConfigurations(log *contract.LogState) []protocol.LogConfiguration {
	if log.Predecessor == nil {
		return log.Configurations
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known := slices.Clone(log.Configurations)
	for sequence := known[0].Sequence; sequence > log.Predecessor.Sequence+1; sequence-- {
		// FirstEpoch rises with the sequence except at a correction, and a corrected configuration has signed nothing.
		if configuration := r.configurations[sequence-1]; configuration != nil && configuration.FirstEpoch < known[0].FirstEpoch {
			known = slices.Insert(known, 0, *configuration)
		}
	}
	return slices.Insert(known, 0, *log.Predecessor)
}

// FetchConfigurations returns, oldest first, every uncorrected configuration of log since its last consistent verdict. The aggregators
// of each may be the only holders of a saved or confirmed write. The networks of r include them afterwards.
func (r *Remote) FetchConfigurations(ctx context.Context, log *contract.LogState) ([]protocol.LogConfiguration, error) {
	for sequence := log.Configurations[0].Sequence; log.Predecessor != nil && sequence > log.Predecessor.Sequence+1; sequence-- {
		if _, err := r.FetchConfiguration(ctx, sequence-1); err != nil {
			return nil, err
		}
	}
	return r.listKnownConfigurations(log), nil
}

// FetchConfiguration finds the final configuration of sequence by a binary search of the ledger's records.
func (r *Remote) FetchConfiguration(ctx context.Context, sequence uint64) (found *protocol.LogConfiguration, err error) {
	if sequence == r.Genesis.Log.Sequence {
		return &r.Genesis.Log, nil
	}
	sort.Search(int(r.GetFinalState().ConfigurationIndex)+1, func(index int) bool {
		var record protocol.Record
		if found == nil && err == nil {
			record, err = r.fetchSequenceRecord(ctx, uint64(index))
		}
		if record.Configuration == nil {
			return record.Progress == nil || record.Progress.ConfigurationSequence >= sequence
		} else if record.Configuration.Sequence == sequence {
			found = record.Configuration
		}
		return record.Configuration.Sequence >= sequence
	})
	if found == nil {
		return nil, errors.Join(fmt.Errorf("the validators did not provide the record of configuration %d", sequence), err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.configurations[sequence] = found
	return found, nil
}

var errRecordFound = errors.New("record found")

// fetchSequenceRecord returns the first record from index on that states the latest configuration's sequence.
func (r *Remote) fetchSequenceRecord(ctx context.Context, index uint64) (record protocol.Record, err error) {
	err = r.Ledger.VisitRecords(ctx, index, func(final api.Record) error {
		record = protocol.Record{}
		if err := wire.Decode(final.Data, &record); err != nil || (record.Progress == nil && record.Configuration == nil) {
			return err
		}
		return errRecordFound
	})
	if errors.Is(err, errRecordFound) {
		return record, nil
	}
	return protocol.Record{}, err
}

// ListAggregators returns the members of group 0 of configurations, each once, with its latest address.
func ListAggregators(configurations []protocol.LogConfiguration) (members []protocol.Endpoint) {
	for _, configuration := range slices.Backward(configurations) {
		for _, member := range configuration.AggregatorGroups[0] {
			if CountMembers(members, member) == 0 {
				members = append(members, member)
			}
		}
	}
	return members
}

// CountMembers returns how many members of group have the key of one of nodes.
func CountMembers(group protocol.AggregatorGroup, nodes ...protocol.Endpoint) (memberCount int) {
	for _, member := range group {
		if slices.ContainsFunc(nodes, func(node protocol.Endpoint) bool { return node.PublicKey == member.PublicKey }) {
			memberCount++
		}
	}
	return memberCount
}

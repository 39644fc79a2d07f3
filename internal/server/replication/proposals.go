package replication

import (
	"math"

	"go.etcd.io/raft/v3"
)

// Proposal is committed at the Raft index Index. Metadata is the store's after it.
type Proposal struct {
	Index          uint64
	Data, Metadata []byte
}

// proposalRecorder is the Store of an Applier that runs no Task.
type proposalRecorder struct {
	Store
	proposals []Proposal
}

func (r *proposalRecorder) Commit(index uint64, proposal, metadata []byte) error {
	if proposal != nil {
		r.proposals = append(r.proposals, Proposal{index, proposal, metadata})
	}
	return nil
}

// ListProposals returns the proposals up to applied that log retains. The first may lack its first fragments.
func ListProposals(log *raft.MemoryStorage, applied Position) ([]Proposal, error) {
	base, _ := GetBounds(log)
	if term, err := log.Term(applied.Index); err != nil || term != applied.Term || applied.Index <= base.Index {
		return nil, nil //nolint:nilerr // The error says that log lacks applied.Index.
	}
	entries, err := log.Entries(base.Index+1, applied.Index+1, math.MaxUint64)
	recorder := new(proposalRecorder)
	for applier := NewApplier(recorder, Applied{Position: base}); len(entries) > 0 && err == nil; entries = entries[1:] {
		err = applier.applyEntry(entries[0])
	}
	return recorder.proposals, err
}

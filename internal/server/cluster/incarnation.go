package cluster

import (
	"maps"
	"sync"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// With 5 voters, a replica can vote, lose its disk and recover from three
// peers that have not heard of the candidate. One of those peers must supply
// the candidate's third vote. Votes therefore carry the incarnations that the
// voter knows, and a candidate abandons a ballot that counts a replaced one.

// incarnationMap holds, by Raft ID, a number that grows with each start of that replica.
type incarnationMap map[uint64]uint64

// incarnations is the highest known incarnation of each replica.
type incarnations struct {
	mutex sync.Mutex
	known incarnationMap
}

func (i *incarnations) merge(other incarnationMap) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.known == nil {
		i.known = incarnationMap{}
	}
	for id, incarnation := range other {
		i.known[id] = max(i.known[id], incarnation)
	}
}

func (i *incarnations) clone() incarnationMap {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return maps.Clone(i.known)
}

func (i *incarnations) encode() []byte {
	encoded, _ := cbor.Marshal(i.clone()) // A map of integers always encodes.
	return encoded
}

// ballot holds the incarnations whose votes were counted in one term.
type ballot struct {
	term   uint64
	voters incarnationMap
}

// admit reports whether a granted vote may be counted: no counted voter is known to have restarted.
func (b *ballot) admit(vote *raftpb.Message, incarnations *incarnations) bool {
	var carried incarnationMap
	if cbor.Unmarshal(vote.GetContext(), &carried) != nil || vote.GetTerm() < b.term {
		return false
	}
	if vote.GetTerm() > b.term || b.voters == nil {
		*b = ballot{term: vote.GetTerm(), voters: incarnationMap{}}
	}
	if _, found := b.voters[vote.GetFrom()]; !found {
		b.voters[vote.GetFrom()] = carried[vote.GetFrom()]
	}
	incarnations.merge(carried)
	known := incarnations.clone()
	for id, incarnation := range b.voters {
		if incarnation < known[id] {
			return false
		}
	}
	return true
}

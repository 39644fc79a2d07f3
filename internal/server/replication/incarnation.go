package replication

import (
	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3/raftpb"
)

// With 5 voters, a replica can vote, lose its disk and recover from three
// peers that have not heard of the candidate. One of those peers must supply
// the candidate's third vote. Votes therefore carry the incarnations that the
// voter knows, and a candidate abandons a ballot that counts a replaced one.

// incarnations holds, by Raft ID, the highest known value of a number that grows with each start of that replica.
type incarnations map[uint64]uint64

func (i incarnations) merge(other incarnations) {
	for id, incarnation := range other {
		i[id] = max(i[id], incarnation)
	}
}

// raiseOwn makes the incarnation of the running replica ownID exceed a higher one in a candidate's encoded incarnations. A second
// process with the same key, or one with a later clock, has left that, and the candidate would refuse every vote of this one.
func (i incarnations) raiseOwn(ownID uint64, encoded []byte) {
	var known incarnations
	if cbor.Unmarshal(encoded, &known) == nil && known[ownID] > i[ownID] {
		i[ownID] = known[ownID] + 1
	}
}

func (i incarnations) encode() []byte { return encodeCBOR(i) }

// sortedCBOR makes the bytes of a message independent of the order of map iteration.
var sortedCBOR, _ = cbor.CoreDetEncOptions().EncMode()

func encodeCBOR(value any) []byte {
	encoded, _ := sortedCBOR.Marshal(value) // Integers, keys and collections of them always encode.
	return encoded
}

// ballot holds the incarnations whose votes were counted in one term.
type ballot struct {
	term   uint64
	voters incarnations
}

// admit reports whether a granted vote may be counted: no counted voter is known to have restarted.
func (b *ballot) admit(vote *raftpb.Message, known incarnations) bool {
	var carried incarnations
	if cbor.Unmarshal(vote.GetContext(), &carried) != nil || vote.GetTerm() < b.term {
		return false
	}
	if vote.GetTerm() > b.term || b.voters == nil {
		*b = ballot{term: vote.GetTerm(), voters: incarnations{}}
	}
	if _, found := b.voters[vote.GetFrom()]; !found {
		b.voters[vote.GetFrom()] = carried[vote.GetFrom()]
	}
	known.merge(carried)
	for id, incarnation := range b.voters {
		if incarnation < known[id] {
			return false
		}
	}
	return true
}

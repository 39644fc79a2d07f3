package replication

import (
	"bytes"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ClusterTagBytes is the size of a zero byte and a ClusterID.
const ClusterTagBytes = 1 + len(ClusterID{})

// ClusterID identifies a Raft cluster by its log and its first voters. Two clusters have different entries at equal positions, so neither
// may take a message of the other. It is zero for a cluster whose stores have metadata of version 1.
type ClusterID [8]byte

func deriveClusterID(logID protocol.Hash, firstVoters []protocol.PublicKey) ClusterID {
	hash := protocol.HashBytes(wire.Append(logID[:], &Membership{Voters: slices.SortedFunc(slices.Values(firstVoters), CompareKeys)}))
	return ClusterID(hash[:])
}

// AppendTag marks message as one of this cluster. The zero ID has no tag. Its replicas cannot decode
// a tagged message, because wire refuses trailing bytes and Protocol Buffers refuse the field number 0.
func (id ClusterID) AppendTag(message []byte) []byte {
	if id == (ClusterID{}) {
		return message
	}
	return append(append(message, 0), id[:]...)
}

// CutTag reverses AppendTag, and reports whether message has the tag of this cluster.
func (id ClusterID) CutTag(message []byte) (content []byte, found bool) {
	return bytes.CutSuffix(message, id.AppendTag(make([]byte, 0, ClusterTagBytes)))
}

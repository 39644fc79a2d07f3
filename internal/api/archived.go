package api

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ErrHashesArchived is the result of reading log hashes that are in object storage. The read has started their load, so a later one
// may succeed. Only hashes of pruned entries are archived, so a final consistent verdict covers them.
var ErrHashesArchived = protocol.Errorf(protocol.CodeUnavailable, "that part of the log's hashes is not loaded from object storage yet")

// RouteHashGroup is a route of servers and aggregators for registered nodes. The request is the number of a group.
const RouteHashGroup = "/v4/hash-group" // HashGroupRequest, HashGroup

// HashGroupEntries is the number of leaf hashes in one group, which is one object in a bucket.
const HashGroupEntries = 1 << 16

// HashGroupRequest asks for the leaf hashes from index Group * HashGroupEntries on.
type HashGroupRequest struct{ Group uint64 }

// Code implements wire.Message.
func (r *HashGroupRequest) Code(c *wire.Codec) { c.Uint(&r.Group) }

// HashGroup is unverified. Its receiver compares the head after Leaves with one that it knows.
type HashGroup struct {
	// Start is the log before Leaves.
	Start  protocol.Frontier
	Leaves []protocol.Hash
}

// Code implements wire.Message.
func (g *HashGroup) Code(c *wire.Codec) {
	g.Start.Code(c)
	wire.List(c, &g.Leaves, HashGroupEntries)
}

// ErrUnregistered refuses RouteHashGroup to an anonymous caller, because each answer may cost a download of 2 MiB.
var ErrUnregistered = protocol.Errorf(protocol.CodeForbidden, "only a registered node may request a group of hashes")

package server

import "github.com/tallyrod/tallyrod/protocol"

// StatusPath returns a Status as JSON to a GET request on the public port.
const StatusPath = "/v1/status"

// Role is a replica's part in the cluster.
type Role string

// Roles. A candidate is reported as a follower.
const (
	RoleLeader      Role = "leader"
	RoleFollower    Role = "follower"
	RoleReadReplica Role = "read_replica"
)

// Status is a replica's unsigned report about itself.
type Status struct {
	PublicKey protocol.PublicKey `json:"public_key"`
	Role      Role               `json:"role"`
	// Leader is the leader's node key, or zero if none is known.
	Leader protocol.PublicKey `json:"leader,omitzero"`
	Term   uint64             `json:"term"`
	// Size is that of the replica's latest checkpoint.
	Size uint64 `json:"size"`
	// Recovering is true until the replica may vote and sign.
	Recovering bool `json:"recovering"`
	// Reason says why the replica does not serve requests; it is empty when it does.
	Reason string `json:"reason,omitempty"`
	// Voters are those of the committed membership.
	Voters []protocol.PublicKey `json:"voters"`
}

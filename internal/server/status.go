package server

import (
	"encoding/json"
	"net/http"
	"slices"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

const reasonCopyingHistory = "serving, but still copying the history of the log; keep the other replicas and their disks"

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
	Log       protocol.Hash      `json:"log"`
	Role      Role               `json:"role"`
	// Leader is the leader's node key, or zero if none is known.
	Leader protocol.PublicKey `json:"leader,omitzero"`
	Term   uint64             `json:"term"`
	// Size is that of the replica's latest checkpoint.
	Size uint64 `json:"size"`
	// ConfirmedSize is that of the largest checkpoint for which the replica has a confirmation.
	ConfirmedSize uint64 `json:"confirmed_size"`
	// CosigningLagSeconds is the time from the agreement on a head to its confirmation, or since confirmations became overdue.
	CosigningLagSeconds float64 `json:"cosigning_lag_seconds"`
	// Recovering is true until the replica may vote and sign.
	Recovering bool `json:"recovering"`
	// MissingEntries counts the old entries that the replica is still copying after a snapshot. It serves meanwhile, but is not ready.
	MissingEntries uint64 `json:"missing_entries"`
	// LacksValues says that large values are not verified yet, or await a repair. The replica serves meanwhile, but is not ready.
	LacksValues bool `json:"lacks_values,omitempty"`
	// LostValueCount counts the current values that neither the bucket nor any peer has.
	LostValueCount int `json:"lost_value_count,omitempty"`
	// LostHashGroupCount counts the groups of old log hashes that neither the bucket nor an aggregator provided at their last read.
	LostHashGroupCount int `json:"lost_hash_group_count,omitempty"`
	// Reason says why the replica does not serve requests; it is empty when it does.
	Reason string `json:"reason,omitempty"`
	// Voters are those of the committed membership.
	Voters []protocol.PublicKey `json:"voters"`
	// ReadCount and WriteCount count the requests that this process has served.
	ReadCount  uint64 `json:"read_count"`
	WriteCount uint64 `json:"write_count"`
	// ConfirmedCount and UnconfirmedCount count the responses to calls that asked for a confirmation.
	ConfirmedCount   uint64 `json:"confirmed_count"`
	UnconfirmedCount uint64 `json:"unconfirmed_count"`
}

func (r *replica) getStatus() Status {
	state, sequencer := r.cluster.GetStatus(), r.sequencer.getStatus()
	status := Status{
		PublicKey: r.key, Log: r.log.ID, Role: RoleReadReplica, Leader: state.Leader, Term: state.Term, Size: r.getCheckpointSize(),
		Recovering: state.IsRecovering || !sequencer.Recovery.IsCurrent, Voters: state.Membership.Voters,
		MissingEntries: r.store.GetStatus().MissingCount, Reason: r.sequencer.getRefusal(), ConfirmedSize: r.confirmer.getStatus().ConfirmedSize,
		ReadCount: node.ReadCounter(r.metrics.reads), WriteCount: node.ReadCounter(r.metrics.writes),
		ConfirmedCount: node.ReadCounter(r.metrics.confirmed), UnconfirmedCount: node.ReadCounter(r.metrics.unconfirmed),
		CosigningLagSeconds: r.confirmer.getStatus().Lag.Seconds(), LacksValues: r.findValueProblem() != "", LostValueCount: r.countLostValues(),
		LostHashGroupCount: r.lostHashes.countGroups(),
	}
	if state.Leader == r.key {
		status.Role = RoleLeader
	} else if slices.Contains(status.Voters, r.key) {
		status.Role = RoleFollower
	}
	return status
}

func (r *replica) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(r.getStatus()) // The only error is a closed connection.
}

// publishReadiness returns why the replica does not serve, and logs that unless it is previous.
func (r *replica) publishReadiness(previous string) (reason string) {
	if reason = r.sequencer.getRefusal(); reason == "" && previous != "" {
		r.node.Logger.Info("serving")
	} else if reason != previous {
		r.node.Logger.Info("not serving", "reason", reason)
	}
	switch valueProblem := r.findValueProblem(); {
	case reason != "":
		r.node.SetNotReady(reason)
	case !r.HasHistory():
		// Operators and orchestrators take readiness as the permission to stop or wipe the next replica.
		r.node.SetNotReady(reasonCopyingHistory)
	case valueProblem != "":
		r.node.SetNotReady(valueProblem)
	default:
		r.node.SetReady()
	}
	return reason
}

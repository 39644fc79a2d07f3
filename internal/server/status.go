package server

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	monitorInterval = 25 * time.Millisecond
	// staleCheckpointTimeout is how long a checkpoint may trail the log before the replica asks for a tick.
	staleCheckpointTimeout = 250 * time.Millisecond
	reasonNoLeader         = "the cluster has no leader that this replica can reach"
	reasonCopyingHistory   = "serving, but still copying the history of the log; keep the other replicas and their disks"
)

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
	// MissingEntries counts the old entries that the replica is still copying after a snapshot. It serves meanwhile, but is not ready.
	MissingEntries uint64 `json:"missing_entries"`
	// Reason says why the replica does not serve requests; it is empty when it does.
	Reason string `json:"reason,omitempty"`
	// Voters are those of the committed membership.
	Voters []protocol.PublicKey `json:"voters"`
}

func (r *replica) getStatus() Status {
	state := r.cluster.GetState()
	status := Status{
		PublicKey: r.key, Role: RoleReadReplica, Leader: state.Leader, Term: state.Term, Size: r.signer.getCheckpoint().Size,
		Recovering: state.IsRecovering || !r.isHistoryChecked.Load(), Voters: r.cluster.GetMembership().Voters,
		MissingEntries: r.store.GetStatus().MissingCount,
	}
	if state.Leader == r.key {
		status.Role = RoleLeader
	} else if slices.Contains(status.Voters, r.key) {
		status.Role = RoleFollower
	}
	if refusal := r.refusal.Load(); refusal != nil {
		status.Reason = refusal.Message
	}
	return status
}

func (r *replica) serveStatus(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(r.getStatus()) // The only error is a closed connection.
}

// findSigningRefusal returns why the replica must not sign a log of the given size, or "".
func (r *replica) findSigningRefusal(size uint64) string {
	switch requiredSize := r.ledger.requiredSize.Load(); {
	case r.cluster.GetState().IsRecovering:
		return "recovering from a majority of the other voters with the leader, or from all voters"
	case size < requiredSize:
		return fmt.Sprintf("the log is behind a checkpoint of size %d that this server has signed", requiredSize)
	case !r.isHistoryChecked.Load():
		return "the log is not yet shown to contain the checkpoints that the ledger and the aggregators hold"
	}
	return ""
}

func (r *replica) setRefusal(reason string) {
	previous := r.refusal.Load()
	if reason == "" && previous != nil {
		r.refusal.Store(nil)
		r.node.Logger.Info("serving")
	} else if reason != "" && (previous == nil || previous.Message != reason) {
		r.refusal.Store(&protocol.Error{Code: protocol.CodeUnavailable, Message: reason})
		r.node.Logger.Info("not serving", "reason", reason)
	}
	switch {
	case reason != "":
		r.node.SetNotReady(reason)
	case !r.HasHistory():
		// Operators and orchestrators take readiness as the permission to stop or wipe the next replica.
		r.node.SetNotReady(reasonCopyingHistory)
	default:
		r.node.SetReady()
	}
}

// monitorAvailability decides whether requests are admitted. It also asks for
// a tick when the replica lacks a current checkpoint, as after a start or a snapshot.
func (r *replica) monitorAvailability(ctx context.Context) error {
	var leaderTime, checkpointTime, currentTime time.Time
	var previousSize uint64
	return wait.Repeat(ctx, monitorInterval, func() error {
		now, logSize, signedSize := time.Now(), r.store.Size(), r.signer.getCheckpoint().Size
		if r.cluster.GetState().Leader != (protocol.PublicKey{}) {
			leaderTime = now
		}
		if signedSize > 0 && (signedSize == logSize || signedSize > previousSize) {
			checkpointTime, previousSize = now, signedSize
		}
		if r.refusal.Load() == nil && logSize >= r.ledger.requiredSize.Load() {
			currentTime = now
		}
		// A serving replica that has just fallen behind a commitment still admits requests; the signer holds them.
		if now.Sub(currentTime) < requestTimeout/2 {
			logSize = math.MaxUint64
		}
		reason := r.findSigningRefusal(logSize)
		switch {
		case reason != "":
		case now.Sub(leaderTime) > 2*r.config.ElectionTimeout:
			reason = reasonNoLeader
		case r.store.NeedsInitialState():
			reason = "the initial records of this successor log have not been loaded"
		case now.Sub(checkpointTime) > staleCheckpointTimeout:
			checkpointTime = now
			r.sequencer.submit(new(pendingSubmission), new(submission))
			r.node.FlushPeers()
		}
		if reason == "" && signedSize == 0 {
			reason = "waiting for a second replica to confirm a root"
		}
		r.setRefusal(reason)
		return nil
	})
}

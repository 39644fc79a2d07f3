package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	historyInterval = 50 * time.Millisecond
	historyTimeout  = 500 * time.Millisecond
	// historyGracePeriod is how long the check waits for both the ledger and the aggregators before one suffices.
	historyGracePeriod = 2 * time.Second
)

// historyCheck compares the log with what the server signed before this start.
// Recovery from peers cannot detect that all of them were restored from a backup.
type historyCheck struct {
	replica *replica
	mutex   sync.Mutex
	// views has the largest view of each aggregator that has answered; its size is 0 if it has none.
	views map[protocol.PublicKey]protocol.Checkpoint
	// firstAnswerTime is when the ledger or a quorum of aggregators had answered.
	firstAnswerTime time.Time
	isReported      bool
}

// checkHistory sets isHistoryChecked once a leader that has passed the check
// vouches for the log, or the log contains every checkpoint that others hold.
func (r *replica) checkHistory(ctx context.Context) error {
	check := &historyCheck{replica: r, views: map[protocol.PublicKey]protocol.Checkpoint{}}
	for wait.Sleep(ctx, historyInterval) == nil {
		if state := r.cluster.GetState(); !state.IsRecovering && (r.isLeaderServing(ctx, state.Leader) || check.runRound(ctx)) {
			r.isHistoryChecked.Store(true)
			break
		}
	}
	return nil
}

func (r *replica) isLeaderServing(ctx context.Context, leader protocol.PublicKey) bool {
	peer := r.node.Peer(leader)
	if peer == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	_, err := peer.Call(ctx, routeServing, nil)
	return err == nil
}

func (r *replica) answerServing(call *transport.Call) {
	if refusal := r.refusal.Load(); refusal != nil {
		call.Fail(refusal)
		return
	}
	call.Respond(nil)
}

func (h *historyCheck) runRound(ctx context.Context) bool {
	r, configuration := h.replica, h.replica.ledger.initial
	var checkpoints []protocol.Checkpoint
	view := r.ledger.view.Load()
	if view != nil {
		if view.tip.ConvictionCount > 0 {
			return true
		}
		configuration, checkpoints = view.tip.ConfigurationAt(view.tip.OpenEpoch), view.listCheckpoints()
	}
	hasQuorum := h.queryAggregators(ctx, configuration)
	for _, checkpoint := range h.views {
		checkpoints = append(checkpoints, checkpoint)
	}
	r.ledger.requireCheckpoints(checkpoints)
	if view == nil && !hasQuorum {
		return false
	}
	if h.firstAnswerTime.IsZero() {
		h.firstAnswerTime = time.Now()
	}
	isPastGracePeriod := time.Since(h.firstAnswerTime) > historyGracePeriod
	index := slices.IndexFunc(checkpoints, func(checkpoint protocol.Checkpoint) bool {
		head, err := r.store.HeadAt(checkpoint.Size)
		return checkpoint.Size > 0 && (err != nil || head != checkpoint.TreeHead)
	})
	if index >= 0 && isPastGracePeriod && !h.isReported {
		h.isReported = true
		r.node.Logger.Error("the log lacks a checkpoint that this server signed; nothing is served until a disk that has it returns",
			"log_size", r.store.Size(), "checkpoint_size", checkpoints[index].Size, "checkpoint_root", checkpoints[index].Root)
	}
	return index < 0 && (isPastGracePeriod || (view != nil && hasQuorum))
}

// queryAggregators asks those that have not answered, and reports whether a quorum of each group has.
func (h *historyCheck) queryAggregators(ctx context.Context, configuration *protocol.LogConfiguration) bool {
	ctx, cancel := context.WithTimeout(ctx, historyTimeout)
	defer cancel()
	hasAnswered := func(member protocol.Endpoint) bool { _, found := h.views[member.PublicKey]; return found }
	var queries sync.WaitGroup
	for _, member := range slices.DeleteFunc(slices.Concat(configuration.AggregatorGroups...), hasAnswered) {
		queries.Go(func() { h.queryAggregator(ctx, member) })
	}
	queries.Wait()
	return !slices.ContainsFunc(configuration.AggregatorGroups, func(group protocol.AggregatorGroup) bool {
		return len(group)-len(slices.DeleteFunc(slices.Clone(group), hasAnswered)) < group.Quorum()
	})
}

func (h *historyCheck) queryAggregator(ctx context.Context, member protocol.Endpoint) {
	client, err := h.replica.node.Dial(member)
	if err != nil {
		return
	}
	var response protocol.LargestViewResponse
	if encoded, err := client.Call(ctx, protocol.RouteLargestView, nil); err != nil || wire.Decode(encoded, &response) != nil {
		return
	}
	var view protocol.Checkpoint
	if response.View != nil && h.replica.log.VerifyCheckpoint(*response.View) == nil {
		view = *response.View
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.views[member.PublicKey] = view
}

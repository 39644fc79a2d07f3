package server

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// routeServing handles one of recovery.Effects.HeadQueries on the peer port.
	routeServing = "/v4/server/serving"
	// routePrefix takes a TreeHead, and returns the head of the peer's log at that size, or its last one if that is smaller.
	routePrefix = "/v4/server/prefix"
	// recoveryQueryTimeout allows for a new connection to a distant node, and recoveryPageTimeout for a page from every member at once.
	recoveryQueryTimeout = 5 * time.Second
	recoveryPageTimeout  = 2 * time.Minute
)

var errStoreObsolete = errors.New("the voters serve a restored log, whose Raft history differs; replacing this replica's data with theirs")

func (s *sequencer) startRecoveryEffects(effects *recovery.Effects) {
	for _, voter := range effects.HeadQueries {
		go s.queryVoter(voter)
	}
	for _, query := range effects.Queries {
		go s.queryAggregator(query)
	}
	if effects.Proposal != nil {
		s.replica.cluster.Propose(effects.Proposal)
	}
}

func (s *sequencer) handleServedHead(context.Context, *wire.Empty) (wire.Message, error) {
	if head := s.getStatus().GetServedHead(); head.Size > 0 {
		return &head, nil
	}
	return nil, protocol.Errorf(protocol.CodeUnavailable, "this replica does not serve")
}

func (s *sequencer) queryVoter(voter protocol.PublicKey) {
	var head protocol.TreeHead
	if response, err := s.replica.callPeer(voter, routeServing, nil, recoveryQueryTimeout); err != nil || wire.Decode(response, &head) != nil {
		head = protocol.TreeHead{}
	}
	s.update(func(core *sequencingCore, _ time.Duration) { core.Recovery.AddServedHead(voter, head) })
}

func (s *sequencer) queryAggregator(query recovery.Query) {
	timeout := recoveryQueryTimeout
	if query.Request.WithPage {
		timeout = recoveryPageTimeout
	}
	ctx, cancel := context.WithTimeout(s.replica.ctx, timeout)
	defer cancel()
	response := new(api.LogComparison)
	if s.replica.node.CallSigned(ctx, s.replica.log, query.To, api.RouteCompareLog, &query.Request, response) != nil {
		response = nil
	}
	s.update(func(core *sequencingCore, _ time.Duration) { core.Recovery.AddComparison(query, response) })
}

// applyLoad applies a proposal for which recovery.IsLoad is true. The voters then compare their roots, as after a batch.
func (r *replica) applyLoad(proposal replication.Proposal) error {
	var load recovery.Load
	if err := errors.Join(wire.DecodeShared(proposal.Data, &load), r.proofs.waitForCompletion()); err != nil {
		return err
	}
	if err := r.store.RestoreEntries(load.Start, load.Entries, load.Values, directory.Commit{Metadata: proposal.Metadata}); err != nil {
		return err
	}
	head := r.store.GetStatus().Head
	r.node.Logger.Info("loaded entries from the aggregators", "start", load.Start.Size, "size", head.Size)
	r.sequencer.update(func(core *sequencingCore, now time.Duration) {
		core.AddTick(now, core.RecordBatch(now, proposal.Index, new(sequencing.Batch), head))
	})
	return nil
}

// deleteStore deletes the Raft log and then the closed store. A crash leaves the store complete or absent.
func (r *replica) deleteStore() error {
	obsoletePath := r.getPath("obsolete")
	for _, name := range []string{raftDirectoryName, storeDirectoryName} {
		if err := errors.Join(os.RemoveAll(obsoletePath), os.Rename(r.getPath(name), obsoletePath)); err != nil {
			return err
		}
	}
	return os.RemoveAll(obsoletePath)
}

func (r *replica) answerPrefix(ctx context.Context, request *protocol.TreeHead) (wire.Message, error) {
	var head protocol.TreeHead
	err := r.store.RetryWithHashes(ctx, func() (err error) {
		head, err = r.store.HeadAt(min(request.Size, r.store.Size()))
		return err
	})
	return &head, err
}

// ConfirmHead implements cluster.StateMachine.
func (r *replica) ConfirmHead(exporter protocol.PublicKey, head protocol.TreeHead) error {
	for _, peer := range r.listPeers() {
		var actual protocol.TreeHead
		if peer == exporter {
			continue
		}
		if response, err := r.callPeer(peer, routePrefix, wire.Encode(&head), sequencing.RequestTimeout); err == nil && wire.Decode(response, &actual) == nil && actual == head {
			return nil
		}
	}
	return fmt.Errorf("no replica but the exporter has the head of size %d and root %s", head.Size, head.Root)
}

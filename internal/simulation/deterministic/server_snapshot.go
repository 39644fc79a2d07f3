package deterministic

import (
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// listExporters returns leader, and then the voters that are asked if its snapshot cannot be verified.
func (r *serverReplica) listExporters(leader protocol.PublicKey) []protocol.PublicKey {
	followers := slices.DeleteFunc(slices.Clone(r.replication.GetStatus().Configured.Voters), func(key protocol.PublicKey) bool { return key == leader || key == r.key })
	return append([]protocol.PublicKey{leader}, followers...)
}

// downloadSnapshot sets r.download once one of exporters, from exporterIndex on, allows the copy or the transfer fails, and then calls finish.
func (r *serverReplica) downloadSnapshot(exporters []protocol.PublicKey, exporterIndex int, finish func()) {
	w, exporter, isFollower := r.world, r.cluster.findReplica(exporters[exporterIndex]), exporterIndex > 0
	incarnation, startMillis := exporter.incarnation, w.nowMillis
	snapshot := &serverDisk{entries: slices.Clip(exporter.store.entries), metadata: exporter.metadata}
	applied := must(replication.DecodeApplied(snapshot.metadata))
	fail := func(asksNextVoter bool) {
		if r.download = nil; asksNextVoter && exporterIndex+1 < len(exporters) {
			r.downloadSnapshot(exporters, exporterIndex+1, finish)
		} else {
			w.scheduleOn(r.process, uint64(serverElectionTimeout.Milliseconds()), finish)
		}
	}
	var poll func()
	poll = func() {
		status, own := exporter.sequencing.GetStatus(), r.replication.GetStatus()
		isDecided, err := status.CheckExport(uint64(len(snapshot.entries)), time.Duration(w.nowMillis-startMillis)*time.Millisecond)
		switch isReachable := exporter.isRunning && exporter.incarnation == incarnation && r.cluster.isConnected(r, exporter); {
		case !isReachable || snapshot.metadata == nil:
			fail(isFollower)
		case !isDecided:
			w.scheduleOn(r.process, 25, poll)
		case isFollower && (applied.ClusterID != own.ClusterID || applied.Term != own.Term || applied.Index <= must(replication.DecodeApplied(r.metadata)).Index),
			err != nil && (!exporter.verifyBatches(snapshot, applied.Position) || !r.acceptsLink(snapshot, exporter.savedHead)):
			fail(true)
		default:
			if r.download = snapshot; errors.Is(err, sequencing.ErrDisputed) {
				w.countEvent("snapshot of a disputed store")
			}
			w.scheduleOn(r.process, w.drawBetween(1, 100), finish)
		}
	}
	poll()
}

// collectProposals returns the proposals up to applied from this replica's Raft log, preceded by those that only its peers retain.
func (r *serverReplica) collectProposals(applied replication.Position) []replication.Proposal {
	proposals := must(replication.ListProposals(r.raftLog, applied))
	for _, key := range r.replication.GetStatus().Configured.ListPeers(r.key) {
		peer, position := r.cluster.findReplica(key), applied
		if len(proposals) > 0 {
			position = must(replication.DecodeApplied(proposals[0].Metadata)).Position
		}
		if peer.isRunning && r.cluster.isConnected(r, peer) {
			if older := must(replication.ListProposals(peer.raftLog, position)); len(older) > 0 {
				proposals = append(older, proposals[min(1, len(proposals)):]...)
			}
		}
	}
	return proposals
}

// verifyBatches has the result of directory.Snapshot.AttachBatches on this replica, and of the importer's verification.
func (r *serverReplica) verifyBatches(snapshot *serverDisk, applied replication.Position) bool {
	w, proposals, size := r.world, r.collectProposals(applied), uint64(len(snapshot.entries))
	exported, begin, firstProposal := snapshot.openStore(w), size, len(proposals)
	agreedSize := max(r.sequencing.GetStatus().AgreedSize, r.disk.agreedSize, r.savedHead.Size)
	for ; begin > agreedSize && firstProposal > 0; firstProposal-- {
		for begin--; begin > 0 && snapshot.entries[begin-1].Write != nil; {
			begin--
		}
	}
	expected := (&serverDisk{entries: snapshot.entries[:begin]}).openStore(w)
	for _, proposal := range proposals[firstProposal:] {
		if recovery.IsLoad(proposal.Data) {
			return false
		}
		batch := must(sequencing.DecodeBatch(proposal.Data))
		w.applyWrites(expected, batch.Writes)
		expected.appendEntry(protocol.Entry{TimestampMillis: batch.TimestampMillis, ReadsRoot: batch.ReadsRoot}, expected.getRecord())
	}
	return begin <= agreedSize && expected.getHead(expected.getSize()) == exported.getHead(size)
}

// acceptsLink reports whether snapshot contains the saved head, or may be compared with it later.
func (r *serverReplica) acceptsLink(snapshot *serverDisk, saved protocol.TreeHead) bool {
	size := uint64(len(snapshot.entries))
	return saved.Size == 0 || snapshot.openStore(r.world).contains(saved, size) || new(r.sequencing.GetStatus().Recovery).DefersVerification(size, saved.Size)
}

package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/server/cosigning"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// updateCosigning runs an event of the production cosigning core, and starts its effects.
func (r *serverReplica) updateCosigning(event func()) {
	r.cosigning.SetLeader(r.getNow(), r.replication.GetStatus().Leader)
	event()
	status, effects := r.cosigning.GetStatus(), r.cosigning.TakeEffects()
	r.sequencing.SetAggregatorProgress(sequencing.AggregatorProgress{ReplayedSize: status.ReplayedSize, IsUnreachable: status.IsUnreachable})
	r.checkConfirmation(status.Checkpoint)
	for _, push := range effects.Pushes {
		r.sendPush(push)
	}
	for _, peer := range r.cluster.replicas {
		if announcement := effects.Announcement; announcement != nil && peer != r {
			r.cluster.transmit(r, peer, cosigning.RouteQuorum, announcement, func() {
				peer.updateCosigning(func() { peer.cosigning.ReceiveAnnouncement(peer.getNow(), announcement) })
			})
		}
	}
	for _, release := range effects.Releases {
		release.Held(release.Checkpoint, release.Cosignatures)
	}
}

func (r *serverReplica) sendPush(push cosigning.Push) {
	if view := (protocol.Checkpoint{TreeHead: push.Proposal.Head, Signature: push.Proposal.Signature}); view.Size == 1 && r.world.identity.VerifyCheckpoint(view) == nil {
		r.checkConfirmation(view) // Only the first proposal is tested, because a failed verification is not cached.
	}
	w, isFinished := r.world, false
	finish := func(answer *api.CosignResponse) {
		if !isFinished {
			if isFinished = true; answer != nil {
				r.submitDeletions(push.To.PublicKey, answer.Deletions)
			}
			r.updateCosigning(func() { r.cosigning.AddAnswer(r.getNow(), push, answer) })
		}
	}
	target, source := w.findMember(push.To.PublicKey), logCopy{branch: w.main, size: push.Proposal.Head.Size, proposal: push.Proposal, checkpoint: push.Checkpoint}
	callAndHold(w, r.process, target.getProcess(), func(respond func(*api.CosignResponse)) { target.answerPush(source, push.Start, respond) }, finish)
	w.scheduleOn(r.process, uint64(cosigning.PushTimeout.Milliseconds()), func() { finish(nil) })
}

// confirm implements endpoint.
func (r *serverReplica) confirm(_ *process, view protocol.TreeHead, respond func(*protocol.DetachedConfirmation)) {
	if !r.store.contains(view, r.Size()) {
		respond(nil)
		return
	}
	r.updateCosigning(func() {
		r.cosigning.Hold(r.getNow(), view.Size, func(_ protocol.Checkpoint, cosignatures []protocol.Cosignature) {
			var confirmation *protocol.DetachedConfirmation
			if cosignatures != nil {
				confirmation = must(protocol.NewDetachedConfirmation(view.Size, cosignatures, r.ReadNode))
			}
			respond(confirmation)
		})
	})
}

// relay implements endpoint.
func (r *serverReplica) relay(group protocol.AggregatorGroup, sent *attestation, respond func(*protocol.RelayedAcknowledgments)) {
	r.world.relayAttestation(r.process, group, sent, respond)
}

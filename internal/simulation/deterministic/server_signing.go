package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

// releaseFunction takes the fields of a cosigning.Release.
type releaseFunction = func(protocol.Checkpoint, []protocol.Cosignature)

// holdTick answers the requests of tick once its head is signed, or refuses them.
func (r *serverReplica) holdTick(tick sequencing.AgreedTick[[]*serverRequest]) {
	r.updateCosigning(func() {
		r.cosigning.AddHead(r.getNow(), tick.Head)
		r.cosigning.HoldForCheckpoint(r.getNow(), tick.Head, tick.Timeout, func(checkpoint protocol.Checkpoint, _ []protocol.Cosignature) {
			r.checkConfirmation(checkpoint)
			for _, pending := range tick.Submissions {
				for _, request := range pending.Requests {
					if checkpoint.Size > 0 {
						r.world.sendReceipt(r, r.store, checkpoint, request)
						continue
					}
					r.world.countEvent("unconfirmed call refused")
					request.respond(nil, protocol.Errorf(protocol.CodeUnavailable, "no quorum has cosigned size %d", tick.Head.Size))
				}
			}
		})
	})
}

// checkConfirmation requires that 2f+1 members of one configuration have cosigned a checkpoint, which may be zero, before an honest server signs it.
// With signs_unconfirmed, it requires that only of a server which has seen no ledger yet, or the log's retirement.
func (r *serverReplica) checkConfirmation(checkpoint protocol.Checkpoint) {
	w := r.world
	if checkpoint.Size <= w.main.checkpoint.Size {
		return
	}
	if w.main.checkpoint = checkpoint; w.plan.signsUnconfirmed && r.follower.tip != nil && !r.follower.tip.getLog().Retired {
		return
	}
	if !r.cluster.isCosigned(checkpoint.Size) {
		w.failf(Rule, "%s signs a checkpoint of size %d that no quorum has cosigned", r.name, checkpoint.Size)
	}
}

// isCosigned reports whether 2f+1 members of one configuration, of which a faulty one always counts, have cosigned size entries of the main log.
func (c *cluster) isCosigned(size uint64) bool {
	w := c.world
	requiredCount, membersBySequence := aggregatorQuorum, map[uint64][]uint64{}
	if w.byzantine != nil {
		requiredCount--
	}
	for _, cosignature := range slices.Backward(c.cosignatures) {
		members := membersBySequence[cosignature.ConfigurationSequence]
		if cosignature.Head.Size < size || slices.Contains(members, cosignature.Member) || !w.main.contains(cosignature.Head, w.main.getSize()) {
			continue
		}
		if membersBySequence[cosignature.ConfigurationSequence] = append(members, cosignature.Member); len(members)+1 == requiredCount {
			return true
		}
	}
	return false
}

package deterministic

import (
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// Names of the attestations that are not a client's. A confirmed operation counts as attested.
const (
	anonymousName = "an anonymous client"
	confirmedName = "a confirmed operation"
)

// attestation is one attestation, of a client or of the adversary, and what the checks know about it.
type attestation struct {
	*protocol.Attestation
	hash protocol.Hash
	name string

	// deliveredEpochs has, by index in aggregatorKeys, the acknowledgment epoch of each correct
	// aggregator at the first delivery, whether or not it had capacity for the views.
	deliveredEpochs map[int]uint64
	// isCovered says that no epoch from coveringEpoch on may be consistent without the views.
	isCovered, isDirect          bool
	coveringEpoch, coveredMillis uint64
	// isObsolete says that the client has given the attestation up with an error, because its retired log is no longer audited.
	isObsolete bool
}

func (w *world) addAttestation(name string, signed *protocol.Attestation) *attestation {
	added := &attestation{Attestation: signed, hash: signed.Hash(), name: name, deliveredEpochs: map[int]uint64{}}
	w.attestations = append(w.attestations, added)
	return added
}

// recordDelivery covers an attestation that has reached a quorum, even if that quorum refused it or its answers are lost.
// During a replacement, only the client can tell which quorum counts.
func (w *world) recordDelivery(delivered *attestation, aggregatorIndex int, epoch uint64) {
	if _, isDuplicate := delivered.deliveredEpochs[aggregatorIndex]; isDuplicate {
		return
	}
	delivered.deliveredEpochs[aggregatorIndex] = epoch
	if w.plan.replacedCount == 0 && len(delivered.deliveredEpochs)+groupSize-len(w.aggregators) == aggregatorQuorum {
		w.coverAttestation(delivered, slices.Max(slices.Collect(maps.Values(delivered.deliveredEpochs))), false)
	}
}

// coverAttestation records that epoch covers an attestation, unless an earlier one does.
func (w *world) coverAttestation(covered *attestation, epoch uint64, isDirect bool) {
	if covered.isCovered && (isDirect || covered.coveringEpoch <= epoch) {
		return
	}
	if !covered.isCovered && w.isCheated(covered.Views) {
		w.countEvent("cheated client attested")
	}
	covered.isCovered, covered.isDirect, covered.coveringEpoch, covered.coveredMillis = true, isDirect, epoch, w.nowMillis
	if !isDirect && w.isCheated(covered.Views) {
		w.cheatedEpochs[epoch] = true
	}
	if covered.name != anonymousName && covered.name != confirmedName {
		w.tracef("%s: view of size %d, cheated %t, covered by epoch %d, direct %t, deliveries %v",
			covered.name, covered.Views[0].Size, w.isCheated(covered.Views), epoch, isDirect, covered.deliveredEpochs)
	}
	for _, verdict := range w.observer.consistentVerdicts {
		w.observer.checkCoverage(covered, verdict)
	}
}

// isCheated reports whether one of views is not a valid prefix of the server's main log.
func (w *world) isCheated(views []protocol.Checkpoint) bool {
	return slices.ContainsFunc(views, func(view protocol.Checkpoint) bool {
		return w.findBranch(view.TreeHead) != w.main || !w.isValidPrefix(view.TreeHead, view.TreeHead)
	})
}

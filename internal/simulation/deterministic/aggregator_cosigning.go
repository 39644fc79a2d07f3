package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// suspensionCause is a cause of rule C2 that never ends. The checks find it without asking the core whether it cosigns.
type suspensionCause string

const (
	causeEvidence    suspensionCause = "evidence"
	causeRetirement  suspensionCause = "the retirement"
	causeDistantView suspensionCause = "held a distant view for 2 s"
	causeOverdue     suspensionCause = "reported a discarded value as overdue"
)

var suspensionCauses = []suspensionCause{causeEvidence, causeRetirement, causeDistantView, causeOverdue}

// cosigningState is the result of an aggregator's latest durable step.
type cosigningState struct {
	cosignature *protocol.Cosignature
	suspension  audit.Suspension
	heldCalls   []heldCall
}

// heldCall waits for a cosignature of at least minimumSize.
type heldCall struct {
	minimumSize, expiryMillis uint64
	respond                   func()
}

// publishCosignature takes the result of Core.Cosign once its step is durable.
func (a *aggregator) publishCosignature(cosignature *protocol.Cosignature, suspension audit.Suspension) {
	w := a.world
	if suspension != a.suspension {
		w.tracef("%s: suspension %q at size %d", a.name, suspension, a.log.size)
	}
	a.checkWindow(cosignature)
	a.checkHandover(cosignature)
	if cosignature != nil && cosignature != a.cosignature && w.cheater != nil {
		w.cheater.cosignatures = append(w.cheater.cosignatures, *cosignature)
	}
	if cosignature != nil && cosignature != a.cosignature && w.cluster != nil {
		w.cluster.cosignatures = append(w.cluster.cosignatures, *cosignature)
	}
	if a.cosignature, a.suspension = cosignature, suspension; a.core.GetEvidence() != nil {
		a.recordCause(causeEvidence, w.nowMillis)
	}
	a.releaseCalls()
}

func (a *aggregator) hasCosigned(size uint64) bool {
	return a.cosignature != nil && a.cosignature.Head.Size >= size
}

func (a *aggregator) holdCall(minimumSize uint64, respond func()) {
	a.heldCalls = append(a.heldCalls, heldCall{minimumSize, a.world.nowMillis + uint64(protocol.MaxConfirmationHold.Milliseconds()) - stepMillis, respond})
	a.releaseCalls()
}

func (a *aggregator) releaseCalls() {
	a.heldCalls = slices.DeleteFunc(a.heldCalls, func(held heldCall) bool {
		isDue := a.hasCosigned(held.minimumSize) || (a.suspension != "" && a.log.size >= held.minimumSize) || a.world.nowMillis >= held.expiryMillis
		if isDue {
			held.respond()
		}
		return isDue
	})
}

// answerPush implements member. An aggregator that lacks more than three pages fetches them itself.
func (a *aggregator) answerPush(source logCopy, start uint64, respond func(*api.CosignResponse)) {
	if !a.world.plan.pushesNoEntries && start <= a.log.size && a.log.size < source.size && source.size <= a.log.size+3*a.world.plan.pageEntries {
		a.replayPage(source, source.size)
	}
	if a.addCheckpoint(source.checkpoint); a.isRunning {
		a.holdCall(source.size, func() {
			respond(&api.CosignResponse{
				ReplayedSize: a.log.size, Checkpoint: a.log.checkpoint, Cosignature: a.core.GetLastCosignature(), Evidence: a.core.GetEvidence(),
				Deletions: a.core.ListForcedDeletions(),
			})
		})
	}
}

// retire implements member.
func (a *aggregator) retire(sealed []byte) (*protocol.RetireResponse, bool) {
	var last *protocol.RetireResponse
	var err error
	if !a.step(func() { last, err = a.core.Retire(sealed) }) || err != nil {
		return nil, false
	}
	a.recordCause(causeRetirement, a.world.nowMillis)
	return copyMessage(last), true
}

func (a *aggregator) recordAdoption(views []protocol.Checkpoint) {
	if slices.ContainsFunc(views, func(view protocol.Checkpoint) bool { return view.Size >= distantSize/2 }) {
		a.recordCause(causeDistantView, a.world.nowMillis+2000)
	}
}

func (a *aggregator) recordCause(cause suspensionCause, startMillis uint64) {
	if _, found := a.causeMillis[cause]; !found {
		a.causeMillis[cause] = startMillis
	}
}

// isSuspendedAt reports whether f+1 correct aggregators of each configuration had cause before timeMillis.
func (w *world) isSuspendedAt(cause suspensionCause, timeMillis uint64) bool {
	for _, group := range [][]*protocol.PrivateKey{aggregatorKeys[:groupSize], listGroupKeys(w.plan.replacedCount), listGroupKeys(w.plan.secondReplacedCount)} {
		holderCount := 0
		for _, a := range w.aggregators {
			if startMillis, found := a.causeMillis[cause]; found && startMillis < timeMillis && len(a.lostLogs) == 0 && slices.Contains(group, aggregatorKeys[a.index]) {
				holderCount++
			}
		}
		if holderCount <= groupSize-aggregatorQuorum {
			return false
		}
	}
	return true
}

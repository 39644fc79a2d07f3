package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// withheldPolicyMillis is how long the log lacks the last owner policy.
const withheldPolicyMillis = audit.ForcedDelayMillis + 1000

// policyLog adds the owner policies to an aggregator's log. The simulated entries have one key, so
// each policy is in the log once that aggregator has seen it in a final block, and the last one only after a delay.
type policyLog struct {
	*logCopy
	world *world
	// records has the records of the policies by key, and finalMillis the time at which the latest arrived.
	records     map[string]*protocol.Write
	finalMillis uint64
}

func (l *policyLog) addFinalPolicy(policy *protocol.SignedPolicy) {
	for policy != nil && uint64(len(l.records)) < policy.Sequence {
		if l.records == nil {
			l.records = map[string]*protocol.Write{}
		}
		write := protocol.NewPolicyWrite(protocoltest.NewPolicy(l.world.ledgerID, l.world.identity, uint64(len(l.records))+1))
		l.records[write.Key], l.finalMillis = write, l.world.nowMillis
	}
}

func (l *policyLog) lacksLastPolicy() bool {
	return len(l.records) == lastPolicySequence && l.world.nowMillis < l.finalMillis+withheldPolicyMillis
}

func (r *logCopy) GetActiveLog() (*protocol.Log, error) { return r.branch.identity, nil }

func (l *policyLog) GetActiveLog() (*protocol.Log, error) {
	if len(l.records) == 0 {
		return l.world.identity, nil
	}
	return l.world.identity.AtState(func(key string) *protocol.Write {
		if l.lacksLastPolicy() && key == protocol.FormatPolicyKey(lastPolicySequence) {
			return nil
		}
		return l.records[key]
	}), nil
}

// isFirstKeyReplaced reports whether an aggregator has seen a final policy. The simulated writers go on with the first key, but members enforce none of its deletions.
func (w *world) isFirstKeyReplaced() bool {
	return slices.ContainsFunc(w.aggregators, func(a *aggregator) bool { return len(a.policies.records) > 0 })
}

// checkPolicy takes each result of Cosign.
func (a *aggregator) checkPolicy(cosignature *protocol.Cosignature) {
	w, l := a.world, &a.policies
	if w.identity.HasFormat2() && l.lacksLastPolicy() && w.nowMillis > l.finalMillis && a.startMillis <= l.finalMillis {
		if w.countEvent("withheld owner policy"); cosignature != nil {
			w.failf(Suspension, "%s cosigns a log that has lacked the final owner policy for %d ms", a.name, w.nowMillis-l.finalMillis)
		}
	}
}

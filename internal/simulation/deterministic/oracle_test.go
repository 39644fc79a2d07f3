package deterministic

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// A writer reports the failure of its write of version 3, which was queued behind version 2, after a later write of its own has taken version 3.
func TestFailedWriteRequiresAConflictingWrite(t *testing.T) {
	for name, scenario := range map[string]struct {
		// holders has one letter for each version from 1 on: w for the writer, and o for another client.
		holders           string
		isFailureExpected bool
	}{
		"another client holds the first unknown version": {"wow", true},
		"another client holds a later version":           {"wwwo", true},
		"the writer holds every version":                 {"www", false},
		"another client holds only the known version":    {"oww", false},
		"no write holds the version":                     {"ww", false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(0, Options{Workload: WorkloadDeletions})
			r := newWriter(w.newClient())
			for index, holder := range scenario.holders {
				write := w.newWrite(uint64(index + 1))[0].Write
				if holder == 'w' {
					w.findMutation(&write).writer = r
				}
				w.checkWrite(&write)
			}
			failed := outbox.Status{Record: outbox.Record{State: outbox.Failed, KnownVersion: 1, Write: w.newWrite(3)[0].Write}}
			*w.findMutation(&failed.Write) = mutation{writer: r, endMillis: 1, knownVersion: 1}
			if r.checkEvent(&failed); (w.result.Violation == nil) != scenario.isFailureExpected {
				t.Errorf("the violation is %v, although isFailureExpected is %t", w.result.Violation, scenario.isFailureExpected)
			}
		})
	}
}

// The provider refuses a deletion whose call lasts 60 s. Only a client that reaches 2f+1 members must force it.
func TestDeletionIsOverdueOnlyIfItsRoundsReachAQuorum(t *testing.T) {
	for _, losesRequests := range []bool{true, false} {
		t.Run(fmt.Sprint("losesRequests ", losesRequests), func(t *testing.T) {
			w := newWorld(0, Options{Workload: WorkloadDeletions})
			w.plan.deletionSchedule = &deletionSchedule{timeoutMillis: 60_000, isUnsigned: true}
			w.runUntil(t, func() bool {
				return len(w.clients) > 0 && w.clients[0].writer != nil && len(w.clients[0].writer.mutations) > 0
			})
			r := w.clients[0].writer
			if w.plan.deletionSchedule = nil; losesRequests {
				w.plan.clientLossRate = 1
			} else {
				r.mutations = append(r.mutations, &mutation{writer: r, startMillis: w.nowMillis}) // The core never gets this deletion.
				r.handle(outbox.Detach{Call: r.lastCallID, Cause: errRequestTimeout})
			}
			endMillis := w.nowMillis + 2*forcingTimeoutMillis
			w.runUntil(t, func() bool { return w.hasFailed() || w.nowMillis > endMillis })
			isOverdue := w.result.Violation != nil && strings.Contains(w.result.Violation.Message, "outlasts a running deletion")
			if record := w.main.getRecord(); record == nil || record.Tombstone || isOverdue == losesRequests || w.hasFailed() != isOverdue {
				t.Errorf("the violation is %v and the record is %+v; expected a live record, and a violation only without lost requests", w.result.Violation, record)
			}
		})
	}
}

func TestClientOfASuccessorIgnoresTheStatusOfTheRetiredLog(t *testing.T) {
	w := newWorld(0, Options{Workload: WorkloadDeletions})
	c, retired := w.newClient(), &protocol.LogStatus{Configurations: []protocol.LogConfiguration{w.genesis.Log}, Retired: true}
	w.startProcess(c.process)
	successor := w.identity.LogDescriptor
	successor.Generation++
	w.identity = protocol.NewLog(successor, signatureCache)
	if c.adoptStatus(retired, true); c.hasSeenLogEnd || c.core.CheckOperation() != nil {
		t.Errorf("hasSeenLogEnd is %t and CheckOperation returns %v; expected false and nil", c.hasSeenLogEnd, c.core.CheckOperation())
	}
}

// Every correct member restarts after the conviction for a split. The owner needs --without-aggregators only if the faulty member is silent.
func TestSplitLogIsRetiredAfterRestartsWithoutASilentMember(t *testing.T) {
	for isSilent, expectedCount := range map[bool]int{true: 1, false: 0} {
		t.Run(fmt.Sprint("isSilent ", isSilent), func(t *testing.T) {
			t.Parallel()
			w := newSplitWorld(t)
			w.byzantine.answers = !isSilent
			w.runWhen(func() bool { return w.observer.getFinal().getLog().ConvictionCount > 0 }, func() {
				w.recordFault(epochBlocks)
				for _, a := range w.aggregators {
					w.crashProcessFor(a.process, 1)
				}
			})
			if result := w.run(); result.Violation != nil || result.EventCounts["retirement"] != 1 || result.EventCounts[silentMemberEvent] != expectedCount {
				t.Errorf("the violation is %v and the events are %v; expected no violation, a retirement and %d of %q", result.Violation, result.EventCounts, expectedCount, silentMemberEvent)
			}
		})
	}
}

// Members that have not restarted give certain heads, so the owner's remedy must hide no failure of theirs.
func TestSplitLogWithoutRestartsNeedsNoSilentMember(t *testing.T) {
	t.Parallel()
	w := newSplitWorld(t)
	w.byzantine.answers = false
	if result := w.run(); result.Violation != nil || result.EventCounts["retirement"] != 1 || result.EventCounts[silentMemberEvent] != 0 {
		t.Errorf("the violation is %v and the events are %v; expected no violation, a retirement and no %q", result.Violation, result.EventCounts, silentMemberEvent)
	}
}

// newSplitWorld returns the first world with a faulty member, a split and a retirement. It removes the random faults, and retires the log after the conviction.
func newSplitWorld(t *testing.T) *world {
	t.Helper()
	for seed := range uint64(5000) {
		w := newWorld(seed, Options{Workload: WorkloadConfirmation})
		if p := &w.plan; p.cheat.splitsAggregators && p.hasFaultyAggregator && p.replacedCount == 0 && p.retirementSlot > 0 && p.auditSchedule == nil {
			p.retirementSlot, p.faultKinds, p.faultRate = p.cheatSlot+2*epochBlocks, []faultKind{faultAggregatorCrash}, 0
			return w
		}
	}
	t.Fatal("none of 5000 seeds has a split with a faulty member and a retirement")
	return nil
}

func (w *world) runUntil(t *testing.T, isDone func() bool) {
	t.Helper()
	for ; !isDone(); w.runStep() {
		if w.getSlot() >= w.plan.faultSlots {
			t.Fatalf("the condition is false in slot %d, with the violation %v", w.getSlot(), w.result.Violation)
		}
	}
}

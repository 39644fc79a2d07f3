package check

import (
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	second                              = time.Second
	validatorCount, epochCount          = 4, 8
	publisher, reader, victim, readBack = 1, 2, 3, 4
)

// fixture is the history of an honest run with 30 s epochs: a publisher writes
// versions 1 and 2 of one key in epoch 0, and a reader reads version 2.
type fixture struct {
	run                                    history.Run
	firstWrite, secondWrite, read, endRead history.Operation
	firstSaved, secondSaved                history.WriteStatus
	publisherAttestation, readAttestation  history.Attestation
	commitment                             history.Commitment
	// verdicts is indexed by epoch, then by validator.
	verdicts [epochCount][validatorCount]history.Verdict
	extra    []history.Event
	removed  []history.Event
	options  Options
}

func newFinalRecord(validator int, decided history.Time) history.FinalRecord {
	height := uint64(2 * decided / second)
	return history.FinalRecord{Validator: validator, Height: height, BlockHash: protocol.Hash{byte(height)}, Decided: decided, Observed: decided + 6*second}
}

func newOperation(id history.ClientID, number, version uint32, invoked history.Time) history.Operation {
	return history.Operation{
		Client: id, Key: "p/k", Version: version, ValueHash: newValueHash(byte(version)), IsWrite: id == publisher,
		Invoked: invoked, Returned: invoked + time.Millisecond, Outcome: history.OutcomeOK, Number: number,
	}
}

func newAttestation(id history.ClientID, epoch uint64, firstOperation, operationCount uint32) history.Attestation {
	sent := history.Time(epoch+1) * 30 * second
	return history.Attestation{Client: id, Epoch: epoch, Signed: sent, Invoked: sent, Returned: sent + time.Millisecond, FirstOperation: firstOperation, OperationCount: operationCount}
}

func newFixture() *fixture {
	f := &fixture{
		run:        history.Run{Ledger: protocol.DefaultLedgerParameters(), ValidatorCount: validatorCount, AggregatorGroupCount: 1, AggregatorGroupSize: 4},
		firstWrite: newOperation(publisher, 1, 1, second), secondWrite: newOperation(publisher, 2, 2, 2*second),
		read: newOperation(reader, 1, 2, 3*second), endRead: newOperation(readBack, 1, 2, 300*second),
		publisherAttestation: newAttestation(publisher, 0, 1, 2), readAttestation: newAttestation(reader, 0, 1, 1),
		commitment: history.Commitment{LogSize: 10, FinalRecord: newFinalRecord(0, 4*second)},
		extra:      []history.Event{&history.Abandonment{Client: readBack, LastOperation: 1}, &history.Load{Ended: 270 * second}},
	}
	f.endRead.Phase = history.PhaseReadBack
	f.firstSaved = history.WriteStatus{Key: "p/k", Version: 1, State: client.WriteSaved, Observed: 10 * second, Client: publisher, ValueHash: newValueHash(1), LogSize: 3}
	f.secondSaved = f.firstSaved
	f.secondSaved.Version, f.secondSaved.ValueHash, f.secondSaved.LogSize = 2, newValueHash(2), 5
	for epoch := range f.verdicts {
		for validator := range validatorCount {
			f.verdicts[epoch][validator] = history.Verdict{
				Epoch: uint64(epoch), Outcome: protocol.Consistent, FinalRecord: newFinalRecord(validator, history.Time(epoch)*30*second+40*second),
				BundledCount: 9, LedgerWrites: 130, HashCount: 300,
			}
		}
	}
	return f
}

func (f *fixture) add(events ...history.Event)    { f.extra = append(f.extra, events...) }
func (f *fixture) remove(events ...history.Event) { f.removed = append(f.removed, events...) }

// editVerdicts changes every validator's report of the epochs from firstEpoch to endEpoch-1.
func (f *fixture) editVerdicts(firstEpoch, endEpoch int, edit func(*history.Verdict)) {
	for epoch := firstEpoch; epoch < endEpoch; epoch++ {
		for validator := range validatorCount {
			edit(&f.verdicts[epoch][validator])
		}
	}
}

func (f *fixture) setOutcome(firstEpoch, endEpoch int, outcome protocol.Outcome) {
	f.editVerdicts(firstEpoch, endEpoch, func(verdict *history.Verdict) { verdict.Outcome = outcome })
}

// serveStaleRead lets a victim read version 1 after version 2 was written, and returns its attestation.
func (f *fixture) serveStaleRead(epoch uint64) *history.Attestation {
	attestation := new(newAttestation(victim, epoch, 1, 1))
	f.add(new(newOperation(victim, 1, 1, 5*second)), attestation,
		&history.Cheat{Kind: scenario.CheatStaleRead, Started: 4 * second, Victims: []history.ClientID{victim}})
	return attestation
}

// convictLate makes the verdict of a stale read final 71 s after it.
func (f *fixture) convictLate() {
	f.serveStaleRead(1)
	f.setOutcome(1, epochCount, protocol.Convicted)
}

func (f *fixture) addFault(kind scenario.FaultKind, role scenario.Role, count int, started, ended history.Time) {
	f.add(&history.Fault{Kind: kind, Role: role, Count: count, Started: started, Ended: ended})
}

func (f *fixture) buildHistory() *history.History {
	events := append([]history.Event{
		&f.run, &f.firstWrite, &f.secondWrite, &f.read, &f.endRead, &f.firstSaved, &f.secondSaved,
		&f.publisherAttestation, &f.readAttestation, &f.commitment,
	}, f.extra...)
	f.editVerdicts(0, epochCount, func(verdict *history.Verdict) { events = append(events, verdict) })
	recorded := new(history.History)
	recorded.Add(slices.DeleteFunc(events, func(event history.Event) bool { return slices.Contains(f.removed, event) })...)
	return recorded
}

// checkCase expects exactly the checks in failures to fail, and the last of them to mention detail.
type checkCase struct {
	name, failures, detail string
	edit                   func(f *fixture)
}

func runCheckCases(t *testing.T, cases []checkCase) {
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.edit(f)
			recorded := f.buildHistory()
			results := RunChecks(recorded, history.NewCoverage(recorded), f.options)
			var failedNames []string
			var lastDetail string
			for _, result := range results {
				if !result.Passed {
					failedNames, lastDetail = append(failedNames, result.Name), result.Detail
				}
			}
			if strings.Join(failedNames, " ") != test.failures || !strings.Contains(lastDetail, test.detail) {
				t.Errorf("failed checks are %q; expected %q with %q in %+v", failedNames, test.failures, test.detail, results)
			}
		})
	}
}

func TestLinearizabilityCheck(t *testing.T) {
	makeStale := func(f *fixture) { f.read.Version, f.read.ValueHash = 1, newValueHash(1) }
	runCheckCases(t, []checkCase{
		{"honest run", "", "", func(*fixture) {}},
		{"stale read without a cheat", "linearizability G2", "epoch 0 is consistent", makeStale},
		{"stale read of another shard within the clock tolerance", "", "", func(f *fixture) {
			makeStale(f)
			f.read.Clock, f.options.ClockTolerance = 1, 2*second
		}},
		{"stale read of another shard beyond the clock tolerance", "linearizability G2", "epoch 0 is consistent", func(f *fixture) {
			makeStale(f)
			f.read.Clock, f.options.ClockTolerance = 1, second/2
		}},
		{"stale read of the same shard within the clock tolerance", "linearizability G2", "epoch 0 is consistent", func(f *fixture) {
			makeStale(f)
			f.options.ClockTolerance = 2 * second
		}},
		{"earlier witness of another shard within the clock tolerance", "", "", func(f *fixture) {
			f.serveStaleRead(0)
			f.setOutcome(0, epochCount, protocol.Convicted)
			f.secondWrite.Clock, f.options.ClockTolerance = 1, 10*second
		}},
		{"clock tolerance hides an injected violation", "linearizability", "left no violation", func(f *fixture) {
			f.serveStaleRead(0)
			f.setOutcome(0, epochCount, protocol.Convicted)
			f.secondWrite.Clock, f.read.Clock, f.options.ClockTolerance = 1, 1, 10*second
		}},
		{"one of two injected violations is missing", "linearizability", "the rollback cheat", func(f *fixture) {
			f.serveStaleRead(0)
			f.setOutcome(0, epochCount, protocol.Convicted)
			f.add(&history.Cheat{Kind: scenario.CheatRollback, Victims: []history.ClientID{9}})
		}},
		{"stale read of a client that is no victim", "linearizability", "client 2's read of version 1", func(f *fixture) {
			makeStale(f)
			f.serveStaleRead(0)
			f.setOutcome(0, epochCount, protocol.Convicted)
		}},
		{"preload over an earlier run's key", "", "", func(f *fixture) { f.remove(&f.firstWrite, &f.firstSaved); f.secondWrite.Phase = history.PhasePreload }},
		{"version that nobody wrote", "linearizability G2", "implies version 1", func(f *fixture) { f.remove(&f.firstWrite, &f.firstSaved) }},
		{"no operation", "linearizability", "no successful operation", func(f *fixture) { f.remove(&f.firstWrite, &f.secondWrite, &f.read, &f.endRead) }},
		{"convicted stale read in another tool's history", "", "", func(f *fixture) {
			makeStale(f)
			f.remove(&f.run)
			f.setOutcome(0, epochCount, protocol.Convicted)
		}},
	})
}

// moveSecondWrite makes the second write time out with version 1, which the first one holds, and apply later with version 2.
func (f *fixture) moveSecondWrite() {
	f.secondWrite.Version, f.secondWrite.Outcome, f.secondWrite.Number = 1, history.OutcomeUnknown, 0
	f.secondWrite.OperationID, f.secondSaved.OperationID = protocol.OperationID{2}, protocol.OperationID{2}
}

func TestWriteThatGetsAnotherVersionAfterItsCall(t *testing.T) {
	const unwritten = "no client wrote"
	cases := []checkCase{
		{"saved with the next version", "", "", func(*fixture) {}},
		{"above a forced deletion", "", "", func(f *fixture) {
			deletion := newOperation(publisher, 0, 0, 1500*time.Millisecond)
			deletion.Outcome, deletion.ValueHash = history.OutcomeUnknown, nil
			f.add(&deletion)
			f.secondSaved.Version, f.read.Version, f.endRead.Version = 400_001, 400_001, 400_001
		}},
		{"above a skip without a deletion", "linearizability G2", "implies version 400000", func(f *fixture) {
			f.secondSaved.Version, f.read.Version, f.endRead.Version = 400_001, 400_001, 400_001
		}},
		{"deletion", "", "", func(f *fixture) {
			f.secondWrite.ValueHash, f.secondSaved.ValueHash, f.read.ValueHash, f.endRead.ValueHash = nil, nil, nil, nil
		}},
		{"earlier status that is recorded later", "", "", func(f *fixture) {
			withdrawn := f.secondSaved
			withdrawn.State, withdrawn.Version, withdrawn.Observed = client.WriteWithdrawn, 1, 2*second
			f.add(&withdrawn)
		}},
		{"status of another operation", "linearizability G2", unwritten, func(f *fixture) { f.secondSaved.OperationID[0]++ }},
		{"status of another client", "linearizability G2", unwritten, func(f *fixture) { f.secondSaved.Client = victim }},
		{"status with another value", "linearizability G2", unwritten, func(f *fixture) { f.secondSaved.ValueHash = newValueHash(9) }},
		{"call that proved a conflict", "linearizability G2", unwritten, func(f *fixture) { f.secondWrite.Outcome = history.OutcomeConflict }},
		{"read before the call", "linearizability", "started after the end of", func(f *fixture) { f.read.Invoked, f.read.Returned = 1500*time.Millisecond, 1600*time.Millisecond }},
		{"applied with both versions", "linearizability G2", unwritten, func(f *fixture) {
			f.secondWrite.Version, f.secondSaved.Version, f.endRead.Version = 2, 3, 3
		}},
		{"saved and then lost", "G1", "was saved, but the final read", func(f *fixture) {
			f.remove(&f.read, &f.readAttestation)
			f.endRead.Version, f.endRead.ValueHash = 1, newValueHash(1)
		}},
		{"pending after the drain", "G1", "still pending", func(f *fixture) { f.secondSaved.State = client.WritePending }},
		{"pending on a convicted log", "", "", func(f *fixture) {
			f.secondSaved.State = client.WritePending
			f.serveStaleRead(0)
			f.setOutcome(0, epochCount, protocol.Convicted)
		}},
	}
	for index, test := range cases {
		cases[index].edit = func(f *fixture) { f.moveSecondWrite(); test.edit(f) }
	}
	runCheckCases(t, cases)
}

func TestSavedWritesCheck(t *testing.T) {
	newEarlyReadBack := func() *history.Operation {
		read := newOperation(readBack, 1, 1, 1500*time.Millisecond)
		read.Phase, read.Clock = history.PhaseReadBack, 1
		return &read
	}
	runCheckCases(t, []checkCase{
		{"saved write is lost", "linearizability G1", "was saved, but the final read", func(f *fixture) { f.endRead.Version, f.endRead.ValueHash = 1, newValueHash(1) }},
		{"saved write has another value", "linearizability G1", "was saved, but the final read", func(f *fixture) { f.endRead.ValueHash = newValueHash(9) }},
		{"another shard reads back before the write", "", "", func(f *fixture) { f.add(newEarlyReadBack()) }},
		{"only read-back precedes the write", "G1", "could not be read back", func(f *fixture) { f.add(newEarlyReadBack()); f.remove(&f.endRead) }},
		{"no read-back", "G1", "could not be read back", func(f *fixture) { f.remove(&f.endRead) }},
		{"silently dropped", "G1", "neither saved nor dropped", func(f *fixture) { f.remove(&f.secondSaved) }},
		{"late receipt that is never saved", "G1", "neither saved nor dropped", func(f *fixture) {
			f.secondWrite.Outcome, f.secondSaved.State = history.OutcomeUnknown, client.WriteReceipted
		}},
		{"delayed by a withheld commitment", "", "", func(f *fixture) {
			f.remove(&f.secondSaved)
			f.add(&history.Cheat{Kind: scenario.CheatWithholdCommitment})
		}},
		{"dropped without a conviction", "G1", "was not convicted", func(f *fixture) { f.secondSaved.State = client.WriteDropped }},
		{"saved and then dropped", "G1", "both saved and dropped", func(f *fixture) {
			dropped := f.secondSaved
			dropped.State = client.WriteDropped
			f.add(&dropped)
		}},
		{"saved before depth k", "G1", "no final commitment", func(f *fixture) { f.secondSaved.Observed = 9 * second }},
		{"saved in a successor without a commitment", "G1", "no final commitment", func(f *fixture) { f.secondSaved.Log = protocol.Hash{1} }},
		{"convicted successor", "G3", "successor log", func(f *fixture) { f.add(&history.Verdict{Log: protocol.Hash{1}, Outcome: protocol.Convicted}) }},
		{"saved outside every commitment", "G1", "no final commitment", func(f *fixture) { f.secondSaved.LogSize = 11 }},
	})
}

func TestDetectionCheck(t *testing.T) {
	runCheckCases(t, []checkCase{
		{"convicted in time", "", "", func(f *fixture) { f.serveStaleRead(0); f.setOutcome(0, epochCount, protocol.Convicted) }},
		{"unverified in time", "", "", func(f *fixture) { f.serveStaleRead(0); f.setOutcome(0, epochCount, protocol.Unverified) }},
		{"missed cheat", "G2", "epoch 0 is consistent", func(f *fixture) { f.serveStaleRead(0) }},
		{"missed cheat on an operation without a number", "G2", "epoch 0 is consistent", func(f *fixture) {
			f.remove(&f.run)
			f.read.Number, f.read.Version, f.read.ValueHash = 0, 1, newValueHash(1)
			f.add(&history.Cheat{Kind: scenario.CheatStaleRead, Victims: []history.ClientID{reader}})
		}},
		{"consistent after unverified", "G2", "epoch 2 is consistent", func(f *fixture) { f.serveStaleRead(0); f.setOutcome(0, 2, protocol.Unverified) }},
		{"late verdict", "G2", "the limit is 1m0s", (*fixture).convictLate},
		{"late verdict after an outage", "", "", func(f *fixture) {
			f.convictLate()
			f.addFault(scenario.FaultLedgerOutage, "", 0, 10*second, 25*second)
		}},
		{"late verdict after a fork", "G2", "the limit is 1m0s", func(f *fixture) {
			f.convictLate()
			f.addFault(scenario.FaultFork, "", 0, 10*second, 25*second)
		}},
		{"late verdict of an abandoned session", "", "", func(f *fixture) {
			f.convictLate()
			f.add(&history.Abandonment{Client: victim, LastOperation: 1})
		}},
		{"victim that never attests", "", "", func(f *fixture) {
			f.remove(f.serveStaleRead(0))
			f.add(&history.Abandonment{Client: victim, LastOperation: 1})
		}},
		{"earliest witness decides the epoch", "G2", "epoch 0 is consistent", func(f *fixture) {
			f.serveStaleRead(0)
			f.publisherAttestation.Epoch = 3
			f.setOutcome(1, epochCount, protocol.Convicted)
		}},
		{"consistent after convicted", "G2", "after a conviction", func(f *fixture) {
			f.add(&history.Cheat{Kind: scenario.CheatEquivocateCommitment})
			f.setOutcome(2, 4, protocol.Convicted)
		}},
	})
}

func TestHonestServerCheck(t *testing.T) {
	convict := func(f *fixture) { f.setOutcome(3, epochCount, protocol.Convicted) }
	runCheckCases(t, []checkCase{
		{"false conviction", "G3", "before any cheat", convict},
		{"conviction by false evidence", "G3", "before any cheat", func(f *fixture) { convict(f); f.add(&history.Cheat{Kind: scenario.CheatFalseEvidence}) }},
		{"rejected honest response", "G3", "attested 1 rejected responses", func(f *fixture) {
			attestation := newAttestation(victim, 0, 1, 0)
			attestation.RejectedCount = 1
			f.add(&attestation)
		}},
		{"conviction before the cheat", "G3", "before any cheat", func(f *fixture) {
			convict(f)
			f.add(&history.Cheat{Kind: scenario.CheatRollback, Started: 200 * second})
		}},
		{"unverified after one server's fault", "G3", "epoch 1 is unverified", func(f *fixture) {
			f.setOutcome(1, 2, protocol.Unverified)
			f.addFault(scenario.FaultKill, scenario.RoleServer, 1, 55*second, 75*second)
		}},
		{"unverified while the server is down", "", "", func(f *fixture) {
			f.setOutcome(1, 2, protocol.Unverified)
			f.addFault(scenario.FaultKill, scenario.RoleServer, 2, 55*second, 75*second)
		}},
		{"honest server never catches up", "G3", "no later epoch covers it", func(f *fixture) {
			f.setOutcome(epochCount-1, epochCount, protocol.Unverified)
			f.addFault(scenario.FaultRestartCluster, "", 0, 235*second, 255*second)
		}},
	})
}

func TestFinalVerdictsCheck(t *testing.T) {
	runCheckCases(t, []checkCase{
		{"validators name different blocks", "G4", "epoch 2", func(f *fixture) { f.verdicts[2][3].BlockHash[5] = 1 }},
		{"one validator changes a verdict", "G4", "reported unverified", func(f *fixture) {
			changed := f.verdicts[2][1]
			changed.Outcome, changed.Observed = protocol.Unverified, 290*second
			f.add(&changed)
		}},
		{"validators name different convictions", "G4", "conviction 0", func(f *fixture) {
			f.add(&history.Cheat{Kind: scenario.CheatRollback},
				&history.Conviction{FinalRecord: newFinalRecord(0, 280*second)}, &history.Conviction{FinalRecord: newFinalRecord(1, 281*second)})
		}},
		{"final before depth k", "G4", "12 blocks deep", func(f *fixture) { f.verdicts[2][1].Observed -= second }},
		{"one validator skips an epoch", "G4", "validator 2 reported no verdict for epoch 4", func(f *fixture) { f.remove(&f.verdicts[4][2]) }},
		{"covering epoch is never decided", "G4", "no verdict for epoch 8", func(f *fixture) { f.readAttestation.Epoch = epochCount }},
		{"attestations are in no bundle", "G4", "hold 0 attestations", func(f *fixture) {
			f.editVerdicts(0, epochCount, func(verdict *history.Verdict) { verdict.BundledCount = 0 })
		}},
	})
}

func TestAttestationsCheck(t *testing.T) {
	attestOften := func(f *fixture, endsSession bool) {
		for number := uint32(2); number <= 3; number++ {
			attestation := newAttestation(reader, 0, number, 1)
			attestation.EndsSession = endsSession
			f.add(&attestation)
		}
	}
	runCheckCases(t, []checkCase{
		{"operation without an attestation", "G5", "is in no attestation", func(f *fixture) { f.remove(&f.readAttestation) }},
		{"operation without a number", "G5", "has no operation number", func(f *fixture) { f.secondWrite.Number = 0 }},
		{"operation without a number in an abandoned session", "G5", "has no operation number", func(f *fixture) { f.endRead.Number = 0 }},
		{"attestation without an operation", "G5", "without an operation", func(f *fixture) { f.add(new(newAttestation(reader, 0, 2, 0))) }},
		{"views that need a second attestation", "", "", func(f *fixture) {
			f.readAttestation.ViewCount = protocol.MaxViews
			f.add(new(newAttestation(reader, 0, 2, 0)))
		}},
		{"version lookup of an unfinished write", "", "", func(f *fixture) { f.add(new(newAttestation(publisher, 0, 1, 0))) }},
		{"publisher without an unfinished write", "G5", "without an operation", func(f *fixture) { f.add(new(newAttestation(publisher, 0, 3, 0))) }},
		{"operation attested twice", "G5", "twice", func(f *fixture) { f.add(new(newAttestation(reader, 1, 1, 1))) }},
		{"three attestations in one epoch and session", "G5", "more than once per epoch", func(f *fixture) { attestOften(f, false) }},
		{"backlog that is delivered at once", "", "", func(f *fixture) {
			for number := uint32(2); number <= 4; number++ {
				attestation := newAttestation(reader, 3, number, 1)
				attestation.Signed = history.Time(number) * 30 * second
				f.add(&attestation)
			}
		}},
		{"frequent direct attestations in an outage, delivered an epoch apart", "G5", "more than once per epoch", func(f *fixture) {
			f.addFault(scenario.FaultKill, scenario.RoleAggregator, 2, 0, 100*second)
			for number := uint32(2); number <= 3; number++ {
				attestation := newAttestation(reader, uint64(number), number, 1)
				attestation.Signed, attestation.IsDirect = f.readAttestation.Signed+history.Time(number)*7*second, true
				f.add(&attestation)
			}
		}},
		{"empty attestation an epoch after a full one", "G5", "without an operation", func(f *fixture) {
			f.readAttestation.ViewCount = protocol.MaxViews
			f.add(new(newAttestation(reader, 1, 2, 0)))
		}},
		{"three sessions in one epoch", "", "", func(f *fixture) { attestOften(f, true) }},
	})
}

func TestOutageAndCostChecks(t *testing.T) {
	addDirectPosts := func(f *fixture, postCount int, observed history.Time) {
		for range postCount {
			f.add(&history.DirectPost{Client: reader, Observed: observed})
		}
	}
	useDirectLane := func(f *fixture, postCount int, writeCount uint64) {
		f.editVerdicts(3, 4, func(verdict *history.Verdict) { verdict.LedgerWrites, verdict.HashCount = writeCount, 16_000 })
		addDirectPosts(f, postCount, 110*second)
	}
	growWithDirectPosts := func(f *fixture, postCount int, hashCount uint64) {
		f.editVerdicts(5, epochCount, func(verdict *history.Verdict) { verdict.HashCount = hashCount })
		addDirectPosts(f, postCount, 170*second)
	}
	runCheckCases(t, []checkCase{
		{"verdict during an outage", "G6", "epoch 1 was decided", func(f *fixture) { f.addFault(scenario.FaultLedgerOutage, "", 0, 65*second, 75*second) }},
		{"earlier verdict becomes final during an outage", "", "", func(f *fixture) { f.addFault(scenario.FaultLedgerOutage, "", 0, 71*second, 80*second) }},
		{"too many ledger writes", "G7", "601 ledger writes", func(f *fixture) {
			f.editVerdicts(3, 4, func(verdict *history.Verdict) { verdict.LedgerWrites = 601 })
		}},
		{"ledger writes of the direct lane", "", "", func(f *fixture) {
			f.editVerdicts(3, 4, func(verdict *history.Verdict) { verdict.LedgerWrites = 1200 })
			f.add(&history.DirectPost{Client: reader, Observed: 110 * second})
		}},
		{"full direct lane with its cross-checks", "", "", func(f *fixture) { useDirectLane(f, 480, 2520+1000) }},
		{"more writes than the lane and its cross-checks", "G7", "3521 ledger writes", func(f *fixture) { useDirectLane(f, 480, 2520+1001) }},
		{"one direct attestation with the cross-checks of a full lane", "G7", "limits are 2524", func(f *fixture) { useDirectLane(f, 1, 2520+1000) }},
		{"direct lane used only in an earlier epoch", "G7", "1200 ledger writes", func(f *fixture) {
			f.editVerdicts(3, 4, func(verdict *history.Verdict) { verdict.LedgerWrites = 1200 })
			f.add(&history.DirectPost{Client: reader, Observed: 10 * second})
		}},
		{"cheat without a conviction", "G7", "601 ledger writes", func(f *fixture) {
			f.editVerdicts(3, 4, func(verdict *history.Verdict) { verdict.LedgerWrites = 601 })
			f.add(&history.Cheat{Kind: scenario.CheatFalseEvidence})
		}},
		{"too much contract work", "G7", "100000 hashes", func(f *fixture) {
			f.editVerdicts(3, 4, func(verdict *history.Verdict) { verdict.HashCount = 100_000 })
		}},
		{"direct attestations explain the growth", "", "", func(f *fixture) { growWithDirectPosts(f, 10, 1200) }},
		{"too few direct attestations for the growth", "G7", "contract hashes per epoch grew", func(f *fixture) { growWithDirectPosts(f, 9, 1200) }},
		{"growth beyond the lane's capacity", "G7", "contract hashes per epoch grew", func(f *fixture) { growWithDirectPosts(f, 1000, 40_000) }},
		{"contract work grows with history", "G7", "contract hashes per epoch grew", func(f *fixture) {
			f.editVerdicts(0, epochCount, func(verdict *history.Verdict) { verdict.HashCount = 300 * verdict.Epoch })
		}},
	})
}

func TestCompareExpectation(t *testing.T) {
	recorded := newFixture().buildHistory()
	for expect, hasPassed := range map[scenario.Expect]bool{
		{}: true, {Convicted: new(false), Unverified: new(false)}: true, {Convicted: new(true)}: false, {Unverified: new(true)}: false,
	} {
		if result := CompareExpectation(recorded, expect); result.Passed != hasPassed {
			t.Errorf("result is %+v; expected passed %t", result, hasPassed)
		}
	}
}

func TestShedOperationsFailTheCompletionCheck(t *testing.T) {
	for completedCount, hasPassed := range map[uint64]bool{1000: true, 999: true, 998: false} {
		if result := CompareCompletion(completedCount, 1000, 0.999); result.Passed != hasPassed {
			t.Errorf("result is %+v; expected passed %t", result, hasPassed)
		}
	}
}

func TestMergedShardsKeepTheirOwnClocks(t *testing.T) {
	for readerShard, hasPassed := range []bool{true, false} {
		merged := new(history.History)
		for shard := range 2 {
			run, err := json.Marshal(history.Run{FormatVersion: protocol.FormatVersion, Ledger: protocol.DefaultLedgerParameters(), ShardIndex: shard, ShardCount: 2})
			lines := `{"type":"run",` + string(run[1:]) + "\n"
			if shard == 1 {
				lines += `{"type":"write","client":1,"key":"p/k","version":1,"invoked_ns":1,"returned_ns":2,"outcome":"ok"}` + "\n"
			}
			if shard == readerShard {
				lines += `{"type":"read","client":2,"key":"p/k","version":0,"invoked_ns":3,"returned_ns":4,"outcome":"ok"}` + "\n"
			}
			if err := errors.Join(err, merged.Read(strings.NewReader(lines))); err != nil {
				t.Fatal(err)
			}
		}
		if result := RunChecks(merged, history.NewCoverage(merged), Options{ClockTolerance: second})[0]; result.Passed != hasPassed {
			t.Errorf("with the write in shard 1 and the read in shard %d, the result is %+v; expected passed %t", readerShard, result, hasPassed)
		}
	}
}

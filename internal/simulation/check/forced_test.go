package check

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLinearizerAllowsEachDeletionToApplyOnce(t *testing.T) {
	const skipped = 400_000
	newOperation := func(isWrite bool, version uint32, value byte, invoked, returned int) history.Operation {
		return history.Operation{
			Key: "key", IsWrite: isWrite, Version: version, ValueHash: newValueHash(value), Invoked: time.Duration(invoked) * time.Second, Returned: time.Duration(returned) * time.Second, Outcome: history.OutcomeOK,
		}
	}
	put, late := newOperation(true, 1, 1, 1, 1), newOperation(true, 2, 0, 2, 6)
	confirmed := late
	late.Outcome = history.OutcomeUnknown
	conflict := newOperation(true, 3, 2, 2, 6)
	conflict.Outcome = history.OutcomeConflict
	first, overlapping := newOperation(true, skipped, 0, 2, 6), newOperation(true, skipped+9, 0, 3, 6)
	overlapping.Outcome = history.OutcomeUnknown
	small := overlapping
	small.Version = 9
	unknownFirst := first
	unknownFirst.Outcome = history.OutcomeUnknown
	for name, test := range map[string]struct {
		operations     []history.Operation
		isLinearizable bool
	}{
		"forced copy":  {[]history.Operation{put, late, newOperation(false, skipped, 0, 7, 7)}, true},
		"put above it": {[]history.Operation{put, late, newOperation(true, skipped+1, 2, 7, 7)}, true},
		"read and put above a failed call's copy":  {[]history.Operation{put, unknownFirst, newOperation(false, skipped+1, 2, 7, 7), newOperation(true, skipped+1, 2, 7, 7)}, true},
		"put and read above a failed call's copy":  {[]history.Operation{put, unknownFirst, newOperation(true, skipped+1, 2, 7, 7), newOperation(false, skipped+1, 2, 7, 7)}, true},
		"conflict within the skip":                 {[]history.Operation{put, conflict, newOperation(true, skipped, 0, 2, 6)}, true},
		"read within the skip":                     {[]history.Operation{put, newOperation(false, 3, 2, 2, 6), newOperation(true, skipped, 0, 2, 6)}, false},
		"copy of a successful deletion":            {[]history.Operation{put, confirmed, newOperation(false, skipped, 0, 7, 7)}, false},
		"copy of an observed deletion":             {[]history.Operation{put, late, newOperation(false, 2, 0, 3, 3), newOperation(false, skipped, 0, 7, 7)}, false},
		"copy over a later put":                    {[]history.Operation{put, late, newOperation(true, 3, 2, 3, 3), newOperation(false, skipped, 0, 7, 7)}, false},
		"copy over a kept put":                     {[]history.Operation{put, late, newOperation(true, 2, 2, 3, 3), newOperation(false, skipped, 0, 7, 7)}, true},
		"no deletion":                              {[]history.Operation{put, newOperation(false, skipped, 0, 7, 7)}, false},
		"prompt deletion":                          {[]history.Operation{put, newOperation(true, 2, 0, 2, 2), newOperation(false, skipped, 0, 7, 7)}, false},
		"value that nobody wrote":                  {[]history.Operation{put, late, newOperation(false, skipped, 2, 7, 7)}, false},
		"skip before the deletion":                 {[]history.Operation{put, newOperation(false, skipped, 0, 3, 3), newOperation(true, skipped+1, 0, 4, 8)}, false},
		"two skips":                                {[]history.Operation{put, late, newOperation(false, skipped, 0, 7, 7), newOperation(false, 2*skipped, 0, 8, 8)}, false},
		"second copy just above the first":         {[]history.Operation{put, first, overlapping, newOperation(false, skipped+9, 0, 7, 7)}, true},
		"short skip without a first copy":          {[]history.Operation{put, small, newOperation(false, 9, 0, 7, 7)}, false},
		"short skip of a prompt deletion":          {[]history.Operation{put, first, newOperation(true, skipped+9, 0, 7, 7)}, false},
		"short skip of a later slow deletion":      {[]history.Operation{put, first, newOperation(true, skipped+9, 0, 7, 12)}, false},
		"short skip of a put":                      {[]history.Operation{put, first, newOperation(true, skipped+9, 2, 3, 7)}, false},
		"read between two copies":                  {[]history.Operation{put, first, overlapping, newOperation(false, skipped+5, 2, 3, 7), newOperation(false, skipped+9, 0, 7, 7)}, false},
		"second copy that also explains the first": {[]history.Operation{put, newOperation(false, skipped, 0, 4, 4), overlapping, newOperation(false, skipped+9, 0, 7, 7)}, false},
		"put at the second copy's version":         {[]history.Operation{put, first, overlapping, newOperation(true, skipped+9, 2, 3, 7)}, false},
		"copy that also explains a later skip":     {[]history.Operation{put, unknownFirst, newOperation(false, skipped, 0, 7, 7), newOperation(false, 2*skipped, 0, 8, 8)}, false},
		"stale read after it":                      {[]history.Operation{put, newOperation(true, skipped, 0, 2, 6), newOperation(false, 1, 1, 7, 7)}, false},
	} {
		recorded, isLinearizable := new(history.History), true
		for _, operation := range test.operations {
			recorded.Add(&operation)
		}
		history.VisitKeys(recorded, func(_ *struct{}, key history.KeyHistory) {
			(&linearizer{report: func(violation) { isLinearizable = false }}).checkKey(key.Operations)
		})
		if isLinearizable != test.isLinearizable {
			t.Errorf("%s: linearizable is %t", name, isLinearizable)
		}
	}
}

func TestDroppedDeletionOfAVictimAppliesOnceAsAForcedCopy(t *testing.T) {
	// The victim gets a receipt for version 3 on a branch, and the read-back finds the forced copy.
	dropDeletion := func(f *fixture) {
		deletion := newOperation(victim, 1, 3, 2500*time.Millisecond)
		deletion.IsWrite, deletion.ValueHash = true, nil
		f.add(&deletion, new(newAttestation(victim, 0, 1, 1)), &history.Cheat{Kind: scenario.CheatDropWrite, Victims: []history.ClientID{victim}},
			&history.WriteStatus{Key: deletion.Key, Version: 3, State: client.WriteDropped, Client: victim})
		f.setOutcome(0, epochCount, protocol.Convicted)
		f.endRead.Version, f.endRead.ValueHash = 400_000, nil
	}
	addRead := func(f *fixture, version uint32) {
		read := newOperation(reader, 2, version, 5*second)
		read.ValueHash, f.readAttestation.OperationCount = nil, 2
		f.add(&read)
	}
	runCheckCases(t, []checkCase{
		{"one copy", "", "", dropDeletion},
		{"two copies", "linearizability", "no client wrote", func(f *fixture) { dropDeletion(f); addRead(f, 200_000) }},
		{"copy of a deletion that has applied", "linearizability", "no client wrote", func(f *fixture) { dropDeletion(f); addRead(f, 3) }},
	})
}

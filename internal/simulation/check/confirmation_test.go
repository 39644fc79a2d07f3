package check

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

func TestConfirmedOperationsAreLinearizableAndPrecedeTheConviction(t *testing.T) {
	for _, test := range []struct {
		name             string
		read             history.Operation
		isConfirmed      bool
		expectedFailures []string
	}{
		{"current read", newOperation(victim, 1, 2, 5*second), true, nil},
		{"unconfirmed stale read", newOperation(victim, 1, 1, 5*second), false, nil},
		{"confirmed stale read", newOperation(victim, 1, 1, 5*second), true, []string{"G8"}},
		{"unconfirmed read after the conviction", newOperation(victim, 1, 2, 20*second), false, nil},
		{"confirmed read after the conviction", newOperation(victim, 1, 2, 20*second), true, []string{"G9"}},
	} {
		f, recorded := newFixture(), new(history.History)
		f.firstWrite.IsConfirmed, f.secondWrite.IsConfirmed, test.read.IsConfirmed = true, true, test.isConfirmed
		recorded.Add(&f.run, &f.firstWrite, &f.secondWrite, &test.read, &history.Conviction{FinalRecord: newFinalRecord(0, 6*second)},
			&history.Cheat{Kind: scenario.CheatStaleRead, Victims: []history.ClientID{victim}})
		var failures []string
		for _, result := range RunChecks(recorded, history.NewCoverage(recorded), Options{}) {
			if !result.Passed && (result.Name == "G8" || result.Name == "G9") {
				failures = append(failures, result.Name)
			}
		}
		if !slices.Equal(failures, test.expectedFailures) {
			t.Errorf("%s fails %v; expected %v", test.name, failures, test.expectedFailures)
		}
	}
}

func TestSavedWriteIsExemptFromG9AndNotFromG8(t *testing.T) {
	for _, test := range []struct {
		name                     string
		isSaved, isReadConfirmed bool
		expectedFailures         []string
	}{
		{"receipted write", false, false, []string{"G9"}},
		{"saved write", true, false, nil},
		{"saved write that a confirmed read misses", true, true, []string{"G8", "G9"}},
	} {
		f, recorded := newFixture(), new(history.History)
		write, staleRead := newOperation(publisher, 2, 2, 20*second), newOperation(victim, 1, 1, 25*second)
		f.firstWrite.IsConfirmed, write.IsConfirmed, write.IsSaved, staleRead.IsConfirmed = true, true, test.isSaved, test.isReadConfirmed
		recorded.Add(&f.run, &f.firstWrite, &write, &staleRead, &history.Conviction{FinalRecord: newFinalRecord(0, 6*second)})
		var failures []string
		for _, result := range RunChecks(recorded, history.NewCoverage(recorded), Options{}) {
			if !result.Passed && (result.Name == "G8" || result.Name == "G9") {
				failures = append(failures, result.Name)
			}
		}
		if !slices.Equal(failures, test.expectedFailures) {
			t.Errorf("%s fails %v; expected %v", test.name, failures, test.expectedFailures)
		}
	}
}

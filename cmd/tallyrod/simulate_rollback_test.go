package main

import (
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongSavedWritesOutliveAHiddenRollbackWithoutReceipts(t *testing.T) {
	testutil.RequireLongTests(t)
	directory := newTestDirectory(t)
	content, err := os.ReadFile("../../scenarios/cheats/hidden_rollback_without_receipts.yaml")
	directory.expectNoError(err)
	directory.writeInputFile("scenario.yaml", content)
	directory.expectContains(directory.runCommand("simulate scenario.yaml --output-directory ."), "PASS G1")
}

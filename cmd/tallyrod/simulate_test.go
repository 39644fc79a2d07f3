package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const lightTraffic = `
duration: 4s
ledger: {block_interval: 200ms}
keys: {count: 100}
publishers: {count: 4, writes_per_second: 10}
readers: {count: 20, reads_per_second: 40, session_duration: 2s}
`

func (d *testDirectory) writeInputFile(name string, content []byte) {
	d.Helper()
	if err := os.WriteFile(filepath.Join(d.path, name), content, 0o600); err != nil {
		d.Fatal(err)
	}
}

func TestDemoConvictsAndItsFilesVerifyOffline(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	directory := newTestDirectory(t)
	output := directory.runCommand("demo --output-directory .")
	if steps := regexp.MustCompile(`(?s)is consistent.*revoked key ".*version 2 is current.*old version 1.*verifies offline.* verify `); !steps.MatchString(output) {
		t.Fatalf("the output does not match %s:\n%s", steps, output)
	}
	files, err := os.ReadDir(filepath.Join(directory.path, "verdicts"))
	if len(files) < 3 {
		t.Fatalf("verdicts/ has %v with error %v; expected two epochs and a conviction", files, err)
	}
	for _, file := range files {
		directory.runCommand("verify --genesis genesis.json verdicts/" + file.Name())
	}
	// If the victim's receipts are late, a conviction without the key precedes the one that the demo names.
	convictionName := regexp.MustCompile(`conviction-\d+\.json`).FindString(output)
	for name, patterns := range map[string][]string{
		"epoch-0.json": {`"outcome": ?"(c)`, `"epoch": ?(\d)`, `"root": ?"(.)`, `"signature": ?"(.)`},
		convictionName: {`"version": ?(\d)`, `"key": ?"(.)`, `"value_hash": ?"(.)`, `"signature": ?"(.)`, `"height": ?(\d)`},
	} {
		for _, pattern := range patterns {
			directory.writeInputFile("tampered.json", readTamperedFile(t, filepath.Join(directory.path, "verdicts", name), pattern))
			directory.runWithCode(1, "", "verify --genesis genesis.json tampered.json")
		}
	}
	_, errorOutput := directory.runWithCode(2, "", "demo --output-directory .")
	directory.expectContains(errorOutput, "already has")
}

// readTamperedFile returns the file at path with another digit in place of the one-character group of pattern.
func readTamperedFile(t *testing.T, path, pattern string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	match := regexp.MustCompile(pattern).FindSubmatchIndex(content)
	if match == nil {
		t.Fatalf("%s has no match of %s; read error: %v", path, pattern, err)
	}
	replacement := byte('7')
	if content[match[2]] == replacement {
		replacement = '8'
	}
	content[match[2]] = replacement
	return content
}

func TestSimulateScoresCombinedCheats(t *testing.T) {
	testutil.RequireLongTests(t)
	if testing.Short() {
		t.Skip("starts clusters")
	}
	for _, test := range []struct {
		name, finality, cheats string
		expectedOutcomes       []string
	}{
		{"convicted", "quorum", `
cheats:
  - {at: 0s, kind: lying_aggregator}
  - {at: 1s, kind: split_view, target: cold_key}
  - {at: 1s, kind: reorder_writes, target: revoked_key}
  - {at: 1s, kind: drop_write, target: revoked_key}
  - {at: 1s, kind: forge_value}
  - {at: 2s, kind: rollback, during_fork: true}
  - {at: 3s, kind: padded_branch, without_receipts: true}
`, slices.Repeat([]string{"convicted"}, 7)},
		{"unverified", "depth", `
cheats:
  - {at: 0s, kind: false_accusation, target: revoked_key}
  - {at: 0s, kind: old_commitment}
expect: {convicted: false}
`, slices.Repeat([]string{"unverified"}, 2)},
	} {
		t.Run(test.name, func(t *testing.T) {
			directory := newTestDirectory(t)
			directory.writeInputFile("scenario.yaml", []byte(lightTraffic+test.cheats))
			output := directory.runCommand("simulate scenario.yaml --output-directory . --history --json --finality " + test.finality)
			var result report.Report
			if err := json.Unmarshal([]byte(output), &result); err != nil {
				t.Fatal(err)
			}
			var outcomes []string
			for _, cheat := range result.Cheats {
				outcomes = append(outcomes, cheat.Outcome)
			}
			if !result.Passed || !slices.Equal(outcomes, test.expectedOutcomes) {
				t.Fatalf("passed is %t with outcomes %q; expected %q", result.Passed, outcomes, test.expectedOutcomes)
			}
			directory.runCommand("check .")
		})
	}
}

func TestSimulateRefusesAnInvalidOverride(t *testing.T) {
	directory := newTestDirectory(t)
	directory.writeInputFile("scenario.yaml", []byte(lightTraffic))
	_, errorOutput := directory.runWithCode(2, "", "simulate scenario.yaml --finality instant")
	directory.expectContains(errorOutput, `"instant"`)
}

func TestEveryScenarioFileIsValid(t *testing.T) {
	topLevel, _ := filepath.Glob("../../scenarios/*.yaml")
	cheats, _ := filepath.Glob("../../scenarios/cheats/*.yaml")
	if len(topLevel) == 0 || len(cheats) == 0 {
		t.Fatalf("found %d and %d scenario files", len(topLevel), len(cheats))
	}
	for _, path := range append(topLevel, cheats...) {
		if _, err := scenario.Load(path); err != nil {
			t.Error(err)
		}
	}
}

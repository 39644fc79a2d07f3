package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// runExpectingExitCode runs tallyrod as a process, and returns its standard output and standard error.
func runExpectingExitCode(t *testing.T, expectedCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var outputBuffer, errorBuffer bytes.Buffer
	command := exec.CommandContext(t.Context(), "tallyrod", arguments...)
	command.Stdout, command.Stderr = &outputBuffer, &errorBuffer
	if code := getExitCode(command.Run()); code != expectedCode {
		t.Fatalf("tallyrod %q exited with code %d; expected %d\n%s%s", arguments, code, expectedCode, &outputBuffer, &errorBuffer)
	}
	return outputBuffer.String(), errorBuffer.String()
}

func writeTemporaryFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "input")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestDemoConvictsAndItsFilesVerifyOffline(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster")
	}
	directory := t.TempDir()
	output, _ := runExpectingExitCode(t, 0, "demo", "--output-directory", directory)
	if steps := regexp.MustCompile(`(?s)is consistent.*revoked key ".*version 2 is current.*old version 1.*verifies offline.* verify `); !steps.MatchString(output) {
		t.Fatalf("the output does not match %s:\n%s", steps, output)
	}
	genesisPath := filepath.Join(directory, "genesis.json")
	paths, _ := filepath.Glob(filepath.Join(directory, "verdicts", "*.json"))
	if len(paths) < 3 {
		t.Fatalf("verdicts/ has %q; expected two epochs and a conviction", paths)
	}
	for _, path := range paths {
		runExpectingExitCode(t, 0, "verify", path, "--genesis", genesisPath)
	}
	for name, patterns := range map[string][]string{
		"epoch-0.json":      {`"outcome": ?"(c)`, `"epoch": ?(\d)`, `"root": ?"(.)`, `"signature": ?"(.)`},
		"conviction-0.json": {`"version": ?(\d)`, `"key": ?"(.)`, `"value_hash": ?"(.)`, `"signature": ?"(.)`, `"height": ?(\d)`},
	} {
		for _, pattern := range patterns {
			runExpectingExitCode(t, 1, "verify", writeTamperedFile(t, filepath.Join(directory, "verdicts", name), pattern), "--genesis", genesisPath)
		}
	}
	if _, stderr := runExpectingExitCode(t, 2, "demo", "--output-directory", directory); !strings.Contains(stderr, "already has") {
		t.Fatalf("a second run into the same directory printed %q", stderr)
	}
}

// writeTamperedFile copies the file at path with another digit in place of the one-character group of pattern.
func writeTamperedFile(t *testing.T, path, pattern string) string {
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
	return writeTemporaryFile(t, content)
}

func TestSimulateScoresCombinedCheats(t *testing.T) {
	if testing.Short() {
		t.Skip("starts clusters")
	}
	const traffic = `
duration: 4s
ledger: {block_interval: 200ms}
keys: {count: 100}
publishers: {count: 4, writes_per_second: 10}
readers: {count: 20, reads_per_second: 40, session_duration: 2s}
`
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
			directory := t.TempDir()
			output, _ := runExpectingExitCode(t, 0, "simulate", writeTemporaryFile(t, []byte(traffic+test.cheats)),
				"--finality", test.finality, "--output-directory", directory, "--history", "--json")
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
			runExpectingExitCode(t, 0, "check", directory)
		})
	}
}

func TestSimulateRefusesAnInvalidOverride(t *testing.T) {
	_, stderr := runExpectingExitCode(t, 2, "simulate", "../../scenarios/cheats/stale_read.yaml", "--finality", "instant")
	if !strings.Contains(stderr, `"instant"`) {
		t.Fatalf("the error does not name the value: %s", stderr)
	}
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

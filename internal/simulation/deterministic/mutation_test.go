package deterministic

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// testsMutants shows that the checks can fail. It is off because it compiles the simulator once per mutant;
// CI turns it on, and so should any change to the workload or the checks (journal/deterministic-simulator.md).
var testsMutants = flag.Bool("mutants", false, "run TestMutantsAreCaught")

var mutantSeedCount = flag.Uint64("mutant-seeds", 800, "number of seeds within which each mutant must be caught")

// A mutant that one seed in several hundred catches passes or fails with each shift of the random stream. So a mutant
// must leave survivingMutants only once reliableCatchCount of survivorSeedCount seeds catch it (journal/rare-mutants.md).
const (
	survivorSeedCount  = 100
	reliableCatchCount = 4
)

// survivingMutants are caught rarely or never since servers sign last and omissions have one deadline.
var survivingMutants = []string{
	"C1_ignores_recovered_views", "C6_no_backpressure", "full_table_refuses_views",
	"heartbeat_commits_old_entries", "overdue_quorum", "recovery_from_the_last_disk", "restore_of_the_longest_log",
	// The rule for cosigned heads overlaps these two.
	"confirmed_head_is_not_due", "other_branch_blocks_the_verdict",
	// At least 3 of 800 seeds catch it.
	"overdue_before_handover",
}

// patch replaces original, which must occur exactly once in the file at path below the module root.
type patch struct{ path, original, replacement string }

// mutant is a change to production code that must violate the expected property.
type mutant struct {
	expected Property
	patches  []patch
}

// forEachMutant runs a subtest for each mutant, with the workload that must catch it.
func forEachMutant(t *testing.T, test func(*testing.T, Workload, mutant)) {
	for _, group := range []struct {
		workload Workload
		mutants  map[string]mutant
	}{
		{WorkloadFaults, quorumMutants}, {WorkloadAdversary, adversaryMutants}, {WorkloadCluster, serverMutants}, {WorkloadFaults, clientMutants}, {WorkloadProposals, proposalMutants},
		{WorkloadFaults, stagingMutants}, {WorkloadCluster, signingMutants}, {WorkloadConfirmation, valueMutants}, {WorkloadConfirmation, confirmationMutants}, {WorkloadReports, reportMutants}, {WorkloadAudit, auditMutants}, {WorkloadHandover, handoverMutants},
		{WorkloadForcing, forcingMutants}, {WorkloadFaults, statusMutants}, {WorkloadAudit, memberReadMutants}, {WorkloadConfirmation, memberReadCheatMutants}, {WorkloadForcing, memberReadForcingMutants},
		{WorkloadSlowSource, slowSourceMutants}, {WorkloadWriters, writerMutants}, {WorkloadHandover, policyMutants}, {WorkloadArchive, archiveMutants}, {WorkloadClocks, clockMutants},
		{WorkloadNotices, noticeMutants}, {WorkloadRetirement, retirementMutants}, {WorkloadDeletions, deletionMutants},
	} {
		for name, m := range group.mutants {
			t.Run(string(group.workload)+"/"+name, func(t *testing.T) { test(t, group.workload, m) })
		}
	}
}

func TestMutantsAreCaught(t *testing.T) {
	if !*testsMutants {
		t.Skip("requires -mutants")
	}
	violationPattern := regexp.MustCompile(`seed (\d+): .* violated in slot .*`)
	forEachMutant(t, func(t *testing.T, workload Workload, m mutant) {
		t.Parallel()
		seedCount, catchCount := *mutantSeedCount, 1
		isSurviving := slices.Contains(survivingMutants, path.Base(t.Name()))
		if isSurviving {
			seedCount, catchCount = min(seedCount, survivorSeedCount), reliableCatchCount
		}
		output, runErr := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-cpu=1", "-overlay", writeOverlay(t, m.patches), "-run=^TestSeeds$", ".",
			fmt.Sprint("-seed=", *firstSeed), fmt.Sprint("-seeds=", seedCount), "-workload="+string(workload),
			"-property="+cmp.Or(*onlyProperty, string(m.expected)), fmt.Sprint("-max-failures=", catchCount)).CombinedOutput()
		// A build error or a panic does not count as caught.
		matches := violationPattern.FindAllSubmatch(output, -1)
		var err error
		if len(matches) < catchCount {
			err = fmt.Errorf("%d of %d seeds report a violation; expected %d:\n%s", len(matches), seedCount, catchCount, output)
		}
		if isSurviving && (runErr == nil || len(matches) > 0) {
			testutil.ExpectFailure(t, err)
			return
		}
		testutil.RequireNoError(t, err)
		match := matches[0]
		t.Logf("%s: %s", t.Name(), match[0])
		if violation := Run(must(strconv.ParseUint(string(match[1]), 10, 64)), Options{Workload: workload}).Violation; violation != nil {
			t.Fatalf("seed %s also fails without the mutation: %v", match[1], violation)
		}
	})
}

// TestPatchesApply notices, without -mutants, a production change that a patch no longer matches.
func TestPatchesApply(t *testing.T) {
	forEachMutant(t, func(t *testing.T, _ Workload, m mutant) { writeOverlay(t, m.patches) })
}

// writeOverlay writes the patched copies and returns the path of a file for go build -overlay.
func writeOverlay(t *testing.T, patches []patch) string {
	directory, copyPaths := t.TempDir(), map[string]string{}
	for index, p := range patches {
		sourcePath := must(filepath.Abs(filepath.Join("../../..", p.path)))
		readPath, isPatched := copyPaths[sourcePath]
		if !isPatched {
			readPath = sourcePath
		}
		source := string(must(os.ReadFile(readPath)))
		if count := strings.Count(source, p.original); count != 1 {
			t.Fatalf("%s contains %q %d times; expected once. Update the mutant in mutants_*_test.go", p.path, p.original, count)
		}
		copyPaths[sourcePath] = filepath.Join(directory, fmt.Sprint(index, ".go"))
		must(0, os.WriteFile(copyPaths[sourcePath], []byte(strings.Replace(source, p.original, p.replacement, 1)), 0o600))
	}
	overlayPath := filepath.Join(directory, "overlay.json")
	return must(overlayPath, os.WriteFile(overlayPath, must(json.Marshal(map[string]any{"Replace": copyPaths})), 0o600))
}

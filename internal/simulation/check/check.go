package check

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// never is later than every time in a history.
const never history.Time = math.MaxInt64

// Options configures [RunChecks]. The zero value suits a history from one process.
type Options struct {
	// ClockTolerance bounds the error between the clocks of two shards. Operations
	// of different shards that are closer than this count as concurrent.
	ClockTolerance time.Duration
}

// checker holds a history and its indexes, which all checks share and none changes.
type checker struct {
	*history.History
	Options
	run      history.Run
	coverage *history.Coverage
	// verdicts has the earliest report of each epoch, in order of epoch.
	verdicts []history.Verdict
	// logCommitments has the result of groupByLog.
	logCommitments [][]history.Commitment
	// firstConviction is when a validator first reported a conviction.
	firstConviction history.Time
	victims         map[history.ClientID]bool
	// emptyAttestations have neither an operation nor a rejected response.
	emptyAttestations map[history.ClientID][]history.Attestation
}

// keyTotals accumulates the checks that run on each key.
type keyTotals struct {
	linearizability, g1, g2, g5, g8, g9              failures
	operationCount, violationCount, attestedCount    int
	savedCount, droppedCount, unsavedCount, keyCount int
	confirmedCount, afterConvictionCount             int
	explainedAttestations                            []history.Attestation
	// violatedVictims are the victims of cheats that have an operation in a violation.
	violatedVictims []history.ClientID
}

func (t *keyTotals) merge(other *keyTotals) {
	t.linearizability.merge(other.linearizability)
	t.g1.merge(other.g1)
	t.g2.merge(other.g2)
	t.g5.merge(other.g5)
	t.g8.merge(other.g8)
	t.g9.merge(other.g9)
	t.confirmedCount += other.confirmedCount
	t.afterConvictionCount += other.afterConvictionCount
	t.operationCount += other.operationCount
	t.violationCount += other.violationCount
	t.attestedCount += other.attestedCount
	t.savedCount += other.savedCount
	t.droppedCount += other.droppedCount
	t.unsavedCount += other.unsavedCount
	t.keyCount += other.keyCount
	t.explainedAttestations = append(t.explainedAttestations, other.explainedAttestations...)
	t.violatedVictims = append(t.violatedVictims, other.violatedVictims...)
}

// RunChecks returns the results named "linearizability" and "G1" to "G9".
func RunChecks(h *history.History, coverage *history.Coverage, options Options) []Result {
	c := &checker{
		History: h, Options: options, run: h.GetRun(), coverage: coverage, verdicts: h.ListFirstVerdicts(),
		firstConviction: never, victims: map[history.ClientID]bool{}, emptyAttestations: map[history.ClientID][]history.Attestation{},
	}
	for _, attestation := range h.Attestations {
		if isEmpty(attestation) {
			c.emptyAttestations[attestation.Client] = append(c.emptyAttestations[attestation.Client], attestation)
		}
	}
	for _, conviction := range h.Convictions {
		c.firstConviction = min(c.firstConviction, conviction.Observed)
	}
	for _, verdict := range c.verdicts {
		if verdict.Outcome == protocol.Convicted {
			c.firstConviction = min(c.firstConviction, verdict.Observed)
		}
	}
	for _, cheat := range h.Cheats {
		for _, victim := range slices.Concat(cheat.Victims, cheat.ProtectedVictims) {
			c.victims[victim] = true
		}
	}
	slices.SortFunc(h.Commitments, func(left, right history.Commitment) int {
		return cmp.Or(cmp.Compare(left.Index, right.Index), cmp.Compare(left.LogSize, right.LogSize))
	})
	c.logCommitments = groupByLog(h.Commitments)

	var totals keyTotals
	for _, partial := range history.VisitKeys(h, c.checkKey) {
		totals.merge(partial)
	}
	if totals.operationCount == 0 {
		totals.linearizability.addf("the history has no successful operation")
	}
	c.checkInjectedViolations(&totals)
	return []Result{
		totals.linearizability.getResult("linearizability", "%d operations on %d keys; %d violations, none without a cheat, and none of a cheat is missing",
			totals.operationCount, totals.keyCount, totals.violationCount),
		totals.g1.getResult("G1", "%d writes saved and read back, %d dropped with a conviction, %d delayed by a cheat",
			totals.savedCount, totals.droppedCount, totals.unsavedCount),
		c.checkDetection(&totals),
		c.checkHonestServer(totals.violationCount),
		c.checkFinalVerdicts(),
		c.checkAttestations(&totals),
		c.checkOutages(),
		c.checkAuditCost(),
		totals.g8.getResult("G8", "the %d confirmed operations are linearizable", totals.confirmedCount),
		totals.g9.getResult("G9", "none of the %d calls that started after a final conviction is confirmed", totals.afterConvictionCount),
	}
}

func (c *checker) checkKey(totals *keyTotals, key history.KeyHistory) {
	totals.keyCount++
	c.checkLinearizability(totals, key)
	c.checkVerdictDeadlines(totals, key)
	c.checkWrites(totals, key)
	c.checkCoverage(totals, key)
	c.checkConfirmations(totals, key)
}

// findVerdict returns the position of the first verdict whose epoch is at least epoch.
func (c *checker) findVerdict(epoch uint64) (index int, found bool) {
	return slices.BinarySearchFunc(c.verdicts, epoch, func(verdict history.Verdict, epoch uint64) int { return cmp.Compare(verdict.Epoch, epoch) })
}

// hasServerCheatBefore reports whether the server had started to cheat at instant.
func (c *checker) hasServerCheatBefore(instant history.Time) bool {
	return slices.ContainsFunc(c.Cheats, func(cheat history.Cheat) bool { return cheat.Kind.IsByServer() && cheat.Started <= instant })
}

// hasRunEvent is false for a history that another tool recorded. Such a history
// need not list its cheats, number its operations or read its keys back.
func (c *checker) hasRunEvent() bool { return len(c.Runs) > 0 }

// CompareExpectation compares the verdicts with a scenario's expect field.
func CompareExpectation(h *history.History, expect scenario.Expect) Result {
	isConvicted := len(h.Convictions) > 0
	isUnverified := slices.ContainsFunc(h.Verdicts, func(verdict history.Verdict) bool { return verdict.Outcome == protocol.Unverified })
	var found failures
	if expect.Convicted != nil && *expect.Convicted != isConvicted {
		found.addf("convicted is %t; expected %t", isConvicted, *expect.Convicted)
	}
	if expect.Unverified != nil && *expect.Unverified != isUnverified {
		found.addf("unverified is %t; expected %t", isUnverified, *expect.Unverified)
	}
	return found.getResult("expect", "convicted is %t and unverified is %t", isConvicted, isUnverified)
}

// CompareCompletion fails if the load completed less than minFraction of the offered operations.
func CompareCompletion(completedCount, offeredCount uint64, minFraction float64) Result {
	var found failures
	if float64(completedCount) < minFraction*float64(offeredCount) {
		found.addf("%d of %d offered operations completed; expect.completed_fraction is %g", completedCount, offeredCount, minFraction)
	}
	return found.getResult("completion", "%d of %d offered operations completed, at least the fraction %g", completedCount, offeredCount, minFraction)
}

package deterministic

import (
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	stepsPerSlot = 10
	stepMillis   = 50
	// recoveryEpochs is the timeout for progress after the last fault.
	recoveryEpochs = 10
	// maxEventsPerSlot ends a run whose messages multiply.
	maxEventsPerSlot = 30_000
)

// signatureCache only saves time, so sharing it between runs changes no result.
var signatureCache = protocol.NewSignatureCache(1 << 18)

// Property names what a violation breaks.
type Property string

// Properties. Each is a guarantee, except Rule.
const (
	Saved             Property = "G1"
	Detection         Property = "G2"
	NoFalseConviction Property = "G3"
	Finality          Property = "G4"
	NoGuess           Property = "G6"
	BoundedState      Property = "G7"
	Confirmation      Property = "G8"
	Suspension        Property = "G9"
	Progress          Property = "progress"
	// Conviction is the part of G2 by which a cheat is convicted if the server serves its log or receipts contradict it.
	Conviction Property = "G2-conviction"
	// Timeliness is the part of G2 by which every epoch has a final verdict within a bound.
	Timeliness Property = "G2-time"
	// Rule is a protocol rule on which a guarantee rests. Breaking it harms a guarantee only in some schedules.
	Rule Property = "rule"
)

// ViolationError is the first failed check of a run.
type ViolationError struct {
	Property Property
	Slot     uint64
	Message  string
}

func (v *ViolationError) Error() string {
	return fmt.Sprintf("%s violated in slot %d: %s", v.Property, v.Slot, v.Message)
}

// Options are the parameters of Run besides the seed. Only Workload changes the schedule.
type Options struct {
	// Workload, if set, replaces the workload that the seed selects.
	Workload Workload
	// Trace, if set, receives one line per fault, block, record and attestation.
	Trace io.Writer
	// Only, if set, ignores violations of other properties. It shows whether a broken Rule also breaks a guarantee.
	Only Property
}

// Result describes one run.
type Result struct {
	// Violation is nil if every check passed.
	Violation *ViolationError
	// EventCounts counts the faults, cheats and outcomes by name.
	EventCounts map[string]int
}

// world is the state of one run.
type world struct {
	options  Options
	result   Result
	random   *rand.Rand
	plan     plan
	genesis  *protocol.Genesis
	ledgerID protocol.Hash
	identity *protocol.Log
	contract *contract.Contract

	// step is nowMillis in steps. queue has the events by their time in milliseconds.
	step, nowMillis uint64
	queue           map[uint64][]event
	slotEventCount  int
	network         network
	faults          faultState
	observer        *observer

	validators  []*validator
	aggregators []*aggregator
	// byzantine is the faulty aggregator, or nil. It is not in aggregators.
	byzantine *byzantineAggregator
	// Exactly one of cluster and cheater is set.
	cluster       *cluster
	endpoints     []endpoint
	cheater       *cheater
	clients       []*client
	adversary     *adversary
	attestations  []*attestation
	serverSources []logSource
	// retirement is nil unless the owner retires the log.
	retirement *retirement
	// supersededSize is the size of the main log when the registration of its successor became final, or nil before that. The log may have been empty.
	supersededSize *uint64
	// serverSavedSize is the largest saved size that a server has seen at the ledger's tip.
	serverSavedSize uint64
	history
	stagingChecks
	memberReads memberReads

	// cheatedEpochs has the covering epochs of the cheated attestations that aggregators took.
	cheatedEpochs        map[uint64]bool
	confirmedOperations  []*operation
	hasFinalConfirmation bool
	handover             handoverRecord
	// convictionHeight, unless it is 0, is the height of the final block that must have a conviction.
	convictionHeight uint64
	// mutations has every write by the hash of its value. lastMutation is the last one in the first checkedSize entries of the main log.
	mutations    map[protocol.Hash]*mutation
	lastMutation *mutation
	checkedSize  uint64
	sentWrites   []protocol.WriteWithValue
	// appliedWrites are those of the checked entries, including an earlier log's.
	appliedWrites []*protocol.Write
}

// Run simulates seed.
func Run(seed uint64, options Options) Result { return newWorld(seed, options).run() }

func (w *world) run() Result {
	if w.plan.schedule != nil {
		defer w.cluster.stopSchedule()
	}
	for w.getSlot() < w.plan.faultSlots && !w.hasFailed() {
		w.runStep()
	}
	w.endFaults()
	timeoutSlot := w.getSlot() + recoveryEpochs*w.genesis.Ledger.EpochBlocks
	for !w.hasFailed() {
		missing := w.findMissingProgress()
		if missing == "" {
			break
		}
		if w.getSlot() >= timeoutSlot {
			if conviction := w.findMissingConviction(); conviction != "" {
				w.failf(Conviction, "%d epochs after the last fault, %s", recoveryEpochs, conviction)
			}
			w.failf(Progress, "%d epochs after the last fault, %s", recoveryEpochs, missing)
			break
		}
		w.requestFinalConfirmation()
		for range stepsPerSlot {
			w.runStep()
		}
	}
	w.result.EventCounts["slot"] = int(w.getSlot())
	return w.result
}

func newWorld(seed uint64, options Options) *world {
	w := &world{options: options, random: rand.New(rand.NewPCG(seed, 0)), queue: map[uint64][]event{}, result: Result{EventCounts: map[string]int{}}}
	w.plan = drawPlan(seed, cmp.Or(options.Workload, selectWorkload(seed)), w.random)
	w.genesis = w.plan.newGenesis()
	if bits.OnesCount64(seed)%2 == 1 { // Half of the seeds of each workload have entry format 2.
		w.genesis.Log.Descriptor.WriteNonce = 1<<52 + 1
	}
	w.ledgerID, w.identity = w.genesis.ID(), protocol.NewLog(w.genesis.Log.Descriptor, signatureCache)
	w.contract = contract.NewWithLimits(w.genesis, signatureCache, w.plan.contractLimits)
	w.tracef("seed %d: %+v", seed, w.plan)
	w.countEvent("finality " + string(w.plan.finality))
	for index := range w.plan.validatorCount {
		w.validators = append(w.validators, newValidator(w, index, index < w.plan.faultyValidatorCount))
	}
	for index := range w.plan.faultyValidatorCount {
		w.validators = append(w.validators, newValidator(w, index, true))
	}
	w.addLogNodes()
	if w.plan.replacedCount > 0 {
		addOwner(w)
	}
	if w.plan.retirementSlot > 0 {
		w.retirement = addRetirement(w)
	}
	for _, p := range w.network.processes {
		w.startProcess(p)
	}
	w.observer = newObserver(w)
	return w
}

// addLogNodes adds the provider and the aggregators of w.identity.
func (w *world) addLogNodes() {
	w.network.cutCounts = map[link]int{}
	w.main, w.values, w.adversary = w.addBranch(newBranch(w)), map[protocol.Hash][]byte{}, newAdversary(w)
	w.mutations, w.cheatedEpochs, w.stagingChecks = map[protocol.Hash]*mutation{}, map[uint64]bool{}, newStagingChecks()
	if w.plan.isProviderHonest() {
		w.cluster = addCluster(w)
	} else {
		w.cheater = addCheater(w)
	}
	for _, server := range w.endpoints {
		w.serverSources = append(w.serverSources, server)
	}
	for index := range groupSize + w.plan.replacedCount {
		if index == 0 && w.plan.hasFaultyAggregator {
			w.byzantine = newByzantineAggregator(w)
		} else {
			w.aggregators = append(w.aggregators, newAggregator(w, index))
		}
	}
}

// findAggregator returns the correct aggregator with key, or nil for the faulty one.
func (w *world) findAggregator(key protocol.PublicKey) *aggregator {
	if position := findAggregatorIndex(key) - w.aggregators[0].index; position >= 0 {
		return w.aggregators[position]
	}
	return nil
}

func (w *world) hasFailed() bool {
	return w.result.Violation != nil || w.slotEventCount > maxEventsPerSlot
}

func (w *world) getSlot() uint64 { return w.step / stepsPerSlot }

// runStep runs the events that are due, and then each running process's timers.
func (w *world) runStep() {
	for range stepMillis {
		w.runMillisecond()
	}
	if w.slotEventCount > maxEventsPerSlot {
		w.failf(Progress, "the nodes exchange over %d messages in one slot", maxEventsPerSlot)
	} else if w.step%stepsPerSlot == 0 {
		w.slotEventCount = 0
	}
	if w.step%stepsPerSlot == 0 && !w.faults.hasEnded {
		w.injectFaults()
	}
	if !w.faults.hasEnded && w.drawChance(w.plan.clientRate/stepsPerSlot) {
		w.startClient()
	}
	for _, p := range w.network.processes {
		if p.isRunning && w.nowMillis >= p.resumeMillis {
			p.node.tick()
		}
	}
	if w.cluster != nil {
		w.cluster.tick()
	}
	w.adversary.tick()
	if !w.faults.hasEnded && w.drawChance(0.02) {
		w.replayWrite()
	}
	w.checkWrites()
	w.tickStaging()
	w.tickMemberReads()
	w.checkVerdictDelay()
}

// event belongs to one incarnation of process, unless that is nil.
type event struct {
	process     *process
	incarnation uint64
	run         func()
}

func (w *world) runMillisecond() {
	w.nowMillis++
	w.step = w.nowMillis / stepMillis
	for _, due := range w.queue[w.nowMillis] {
		switch p := due.process; {
		case p != nil && (!p.isRunning || p.incarnation != due.incarnation):
		case p != nil && w.nowMillis < p.resumeMillis:
			w.queue[p.resumeMillis] = append(w.queue[p.resumeMillis], due)
		default:
			due.run()
		}
	}
	w.slotEventCount += len(w.queue[w.nowMillis])
	delete(w.queue, w.nowMillis)
	if w.cluster != nil && w.cluster.resumeSchedule != nil {
		w.cluster.resumeSchedule()
	}
}

// schedule calls run after delaySteps, which must be positive.
func (w *world) schedule(delaySteps uint64, run func()) { w.scheduleMillis(delaySteps*stepMillis, run) }

func (w *world) scheduleMillis(delayMillis uint64, run func()) {
	w.queue[w.nowMillis+delayMillis] = append(w.queue[w.nowMillis+delayMillis], event{run: run})
}

func (w *world) drawChance(probability float64) bool { return w.random.Float64() < probability }

// drawBetween returns a number from lowest to highest, inclusive.
func (w *world) drawBetween(lowest, highest uint64) uint64 {
	return lowest + w.random.Uint64N(highest-lowest+1)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (w *world) countEvent(name string) { w.result.EventCounts[name]++ }

func (w *world) tracef(format string, arguments ...any) {
	if w.options.Trace != nil {
		fmt.Fprintf(w.options.Trace, "%d+%03d %s\n", w.getSlot(), w.nowMillis%(stepsPerSlot*stepMillis), fmt.Sprintf(format, arguments...))
	}
}

func (w *world) failf(property Property, format string, arguments ...any) {
	if w.result.Violation == nil && (w.options.Only == "" || w.options.Only == property) {
		w.result.Violation = &ViolationError{Property: property, Slot: w.getSlot(), Message: fmt.Sprintf(format, arguments...)}
		w.tracef("%v", w.result.Violation)
	}
}

// must is for errors that only a bug in the simulator can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

package deterministic

// everySide is the side of a process that no partition cuts off.
const everySide = 0

// node is the program of a process.
type node interface {
	// start restores the node from its durable state.
	start()
	// tick runs the node's timers.
	tick()
}

// process is one endpoint of the network.
type process struct {
	name        string
	node        node
	isRunning   bool
	incarnation uint64
	side        int
	// crashDowntimeSlots, if positive, makes the process crash during its next synced write.
	crashDowntimeSlots uint64
	// resumeMillis is the end of a pause, until which the messages and timers of the process wait.
	resumeMillis uint64
	// isRemoved keeps the process from starting again.
	isRemoved bool
}

func (p *process) getProcess() *process { return p }

type link struct{ from, to *process }

// network delays every message, and loses some during faults.
type network struct {
	// processes are all except the clients.
	processes []*process
	// cutCounts counts the faults that cut each direction of a link.
	cutCounts       map[link]int
	extraDelaySteps uint64
	lossRate        float64
	// partitionsLedgerOnly exempts the links between processes that are not validators from the partition.
	partitionsLedgerOnly bool
	// isClusterCutOff cuts every link between a replica and another kind of process.
	isClusterCutOff bool
}

func (w *world) addProcess(name string, program node) *process {
	p := &process{name: name, node: program}
	w.network.processes = append(w.network.processes, p)
	return p
}

func (w *world) startProcess(p *process) {
	if p.crashDowntimeSlots = 0; !p.isRunning && !p.isRemoved {
		if !runsNode[*client](p) {
			w.tracef("%s starts", p.name)
		}
		p.isRunning = true
		p.incarnation++
		p.node.start()
	}
}

func (w *world) crashProcess(p *process, downtimeSlots uint64) {
	w.crashProcessFor(p, (downtimeSlots*stepsPerSlot+w.drawBetween(1, stepsPerSlot))*stepMillis)
}

func (w *world) crashProcessFor(p *process, downtimeMillis uint64) {
	w.tracef("%s crashes", p.name)
	p.isRunning, p.resumeMillis = false, 0
	w.scheduleMillis(downtimeMillis, func() { w.startProcess(p) })
}

// scheduleOn runs event after delayMillis and any pause of p, unless p has crashed by then.
func (w *world) scheduleOn(p *process, delayMillis uint64, run func()) {
	dueMillis := w.nowMillis + delayMillis
	w.queue[dueMillis] = append(w.queue[dueMillis], event{p, p.incarnation, run})
}

// repeat runs event every intervalMillis until p crashes.
func (w *world) repeat(p *process, intervalMillis uint64, event func()) {
	var run func()
	run = func() {
		event()
		w.scheduleOn(p, intervalMillis, run)
	}
	w.scheduleOn(p, w.drawBetween(1, intervalMillis), run)
}

// drawDelayMillis returns the time of a message. The replicas share a data center, validators are far from everybody,
// and the faulty aggregator is near.
func (w *world) drawDelayMillis(from, to *process) uint64 {
	extraMillis := w.network.extraDelaySteps * stepMillis
	switch {
	case runsNode[*validator](from) || runsNode[*validator](to):
		return w.drawBetween(stepMillis, 2*stepMillis+extraMillis)
	case runsNode[*byzantineAggregator](from) || runsNode[*byzantineAggregator](to):
		return w.drawBetween(1, 3)
	case runsNode[*serverReplica](from) && runsNode[*serverReplica](to):
		return w.drawBetween(1, w.plan.replicaDelayMillis+extraMillis/10)
	}
	return w.drawBetween(5, 40+extraMillis)
}

func runsNode[T node](p *process) bool {
	_, isMatch := p.node.(T)
	return isMatch
}

func (n *network) isConnected(from, to *process) bool {
	_, isFromValidator := from.node.(*validator)
	_, isToValidator := to.node.(*validator)
	isSeparated := from.side != to.side && from.side != everySide && to.side != everySide && (isFromValidator || isToValidator || !n.partitionsLedgerOnly)
	if n.isClusterCutOff && runsNode[*serverReplica](from) != runsNode[*serverReplica](to) {
		return false
	}
	return !isSeparated && (len(n.cutCounts) == 0 || n.cutCounts[link{from, to}] == 0)
}

// send runs receive after a random delay, unless the message is lost or the receiver has crashed by then.
func (w *world) send(from, to *process, receive func()) {
	if from == to {
		w.scheduleOn(to, stepMillis, receive)
	} else if w.network.isConnected(from, to) && (w.network.lossRate == 0 || !w.drawChance(w.network.lossRate)) {
		w.scheduleOn(to, w.drawDelayMillis(from, to), receive)
	}
}

// call runs answer on the callee, and then receive on the same incarnation of the caller. A false answer is a failed call.
func call[T any](w *world, caller, callee *process, answer func() (T, bool), receive func(T)) {
	incarnation := caller.incarnation
	w.send(caller, callee, func() {
		if response, isAnswered := answer(); isAnswered && caller.incarnation == incarnation {
			w.send(callee, caller, func() { receive(response) })
		}
	})
}

// callAndHold is call for a callee that may respond later, or never.
func callAndHold[T any](w *world, caller, callee *process, serve func(respond func(T)), receive func(T)) {
	reply := w.newReply(callee, caller)
	w.send(caller, callee, func() { serve(func(response T) { reply(func() { receive(response) }) }) })
}

// newReply returns send for a response to the current incarnation of caller.
func (w *world) newReply(callee, caller *process) func(receive func()) {
	incarnation := caller.incarnation
	return func(receive func()) {
		if caller.incarnation == incarnation {
			w.send(callee, caller, receive)
		}
	}
}

// submitTransactions sends each transaction to two running validators. The ledger client uses three, which would hide more losses.
func (w *world) submitTransactions(from *process, transactions [][]byte) {
	const fanout = 2
	for _, transaction := range transactions {
		sentCount := 0
		for _, index := range w.random.Perm(len(w.validators)) {
			if v := w.validators[index]; sentCount < fanout && v.isRunning && w.network.isConnected(from, v.process) {
				sentCount++
				w.send(from, v.process, func() { _ = v.submit(transaction) }) // Posters ignore refusals and resubmit.
			}
		}
	}
}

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
}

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
}

func (w *world) addProcess(name string, program node) *process {
	p := &process{name: name, node: program}
	w.network.processes = append(w.network.processes, p)
	return p
}

func (w *world) startProcess(p *process) {
	if p.crashDowntimeSlots = 0; !p.isRunning {
		w.tracef("%s starts", p.name)
		p.isRunning = true
		p.incarnation++
		p.node.start()
	}
}

func (w *world) crashProcess(p *process, downtimeSlots uint64) {
	w.tracef("%s crashes", p.name)
	p.isRunning = false
	w.schedule(downtimeSlots*stepsPerSlot+w.drawBetween(1, stepsPerSlot), func() { w.startProcess(p) })
}

func (n *network) isConnected(from, to *process) bool {
	_, isFromValidator := from.node.(*validator)
	_, isToValidator := to.node.(*validator)
	isSeparated := from.side != to.side && from.side != everySide && to.side != everySide && (isFromValidator || isToValidator || !n.partitionsLedgerOnly)
	return !isSeparated && (len(n.cutCounts) == 0 || n.cutCounts[link{from, to}] == 0)
}

// send runs receive after a random delay, unless the message is lost or the receiver has crashed by then.
func (w *world) send(from, to *process, receive func()) {
	delaySteps := uint64(1)
	if from != to {
		if !w.network.isConnected(from, to) || (w.network.lossRate > 0 && w.drawChance(w.network.lossRate)) {
			return
		}
		delaySteps = w.drawBetween(1, 2+w.network.extraDelaySteps)
	}
	incarnation := to.incarnation
	w.schedule(delaySteps, func() {
		if to.isRunning && to.incarnation == incarnation {
			receive()
		}
	})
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

// submitTransactions sends each transaction to two running validators. The ledger client uses three, which would hide more losses.
func (w *world) submitTransactions(from *process, transactions [][]byte) {
	const fanout = 2
	for _, transaction := range transactions {
		sentCount := 0
		for _, index := range w.random.Perm(len(w.validators)) {
			if v := w.validators[index]; sentCount < fanout && v.isRunning && w.network.isConnected(from, v.process) {
				sentCount++
				w.send(from, v.process, func() { v.submit(transaction) })
			}
		}
	}
}

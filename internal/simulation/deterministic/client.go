package deterministic

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// quorumTimeoutSlots is how long a client waits for acknowledgments before it settles for an outlier or posts to the ledger.
const quorumTimeoutSlots = 10

// client performs one operation, attests as the SDK does, and is offline once its attestation is covered.
type client struct {
	*process
	world           *world
	receipt         protocol.Observation
	uploadsReceipts bool
	// order lists the aggregators in the order of the attempts, and epochs their acknowledgments.
	order        []int
	epochs       map[int]uint64
	attemptCount int
	// direct is the sealed direct attestation, once there is one.
	direct     []byte
	directHash protocol.Hash

	isCovered, isDirect bool
	coveringEpoch       uint64
}

func (w *world) startClient() {
	c := &client{
		process: &process{name: fmt.Sprint("client", w.result.EventCounts["client"]), isRunning: true, side: w.drawSide()},
		world:   w, uploadsReceipts: w.drawChance(0.5), order: w.random.Perm(aggregatorCount), epochs: map[int]uint64{},
	}
	w.countEvent("client")
	call(w, c.process, w.server.process, func() (protocol.Observation, bool) { return w.server.serveClient(), true }, func(receipt protocol.Observation) {
		c.receipt, w.clients = receipt, append(w.clients, c)
		w.schedule(w.drawBetween(1, drawElement[uint64](w.random, 1, 1, epochBlocks*stepsPerSlot)), c.attest)
	})
}

// attest makes one attempt per slot. The first asks only a quorum.
func (c *client) attest() {
	w := c.world
	if c.attemptCount++; c.attemptCount > quorumTimeoutSlots && !c.isCovered {
		c.selectCoveringEpoch()
	}
	if c.isCovered {
		return
	}
	c.side = w.drawSide()
	for position, index := range c.order {
		_, isAcknowledged := c.epochs[index]
		if !isAcknowledged && (c.attemptCount > 1 || position < aggregatorQuorum) && !w.drawChance(w.plan.clientLossRate) {
			c.requestAcknowledgment(index)
		}
	}
	if c.attemptCount%quorumTimeoutSlots == 0 {
		c.postToLedger()
	}
	w.schedule(stepsPerSlot, c.attest)
}

func (c *client) requestAcknowledgment(index int) {
	w := c.world
	addEpoch := func(acknowledgment protocol.Acknowledgment) {
		if !c.isCovered {
			c.epochs[index] = acknowledgment.Epoch
			c.selectCoveringEpoch()
		}
	}
	if index == 0 && w.byzantine != nil {
		call(w, c.process, w.byzantine.process, w.byzantine.acknowledge, addEpoch)
		return
	}
	a := w.aggregators[index-w.aggregators[0].index]
	call(w, c.process, a.process, func() (protocol.Acknowledgment, bool) { return a.acknowledge(c) }, func(acknowledgment protocol.Acknowledgment) {
		if acknowledgment.RequestsReceipts && c.uploadsReceipts {
			w.send(c.process, a.process, func() { a.addReceipt(c) })
		}
		addEpoch(acknowledgment)
		if c.isCheated() {
			w.crashWitness(a)
		}
	})
}

// selectCoveringEpoch applies the SDK's rule to the acknowledgments so far.
func (c *client) selectCoveringEpoch() {
	epochs := slices.Sorted(maps.Values(c.epochs))
	count, hasOutlier := c.world.genesis.Log.AggregatorGroups[0].SelectAcknowledgments(epochs)
	if count > 0 && (!hasOutlier || c.attemptCount > quorumTimeoutSlots) {
		c.cover(epochs[count-1])
	}
}

func (c *client) postToLedger() {
	w := c.world
	if c.direct == nil {
		attestation := &protocol.Attestation{Log: w.identity.ID, Views: []protocol.Checkpoint{c.receipt.Checkpoint}}
		attestation.Sign(clientKey)
		c.direct, c.directHash = protocol.Transaction{DirectAttestation: attestation}.Seal(w.ledgerID, w.identity.ID, clientKey), attestation.Hash()
	}
	if epoch, found := w.observer.getFinal().getLog().FindDirectAttestation(c.directHash); found {
		c.isDirect = true
		w.countEvent("direct attestation")
		c.cover(epoch)
		return
	}
	w.submitTransactions(c.process, [][]byte{c.direct})
}

func (c *client) cover(epoch uint64) {
	w := c.world
	c.isCovered, c.coveringEpoch = true, epoch
	w.tracef("%s: view of size %d, cheated %t, covered by epoch %d, direct %t, acknowledgments %v", c.name, c.receipt.Checkpoint.Size, c.isCheated(), epoch, c.isDirect, c.epochs)
	if c.isCheated() {
		w.countEvent("cheated client attested")
	}
	for _, verdict := range w.observer.consistentVerdicts {
		w.observer.checkCoverage(c, verdict)
	}
}

// isCheated reports whether the client's view is not a valid prefix of the server's main log.
func (c *client) isCheated() bool {
	s, view := c.world.server, c.receipt.Checkpoint.TreeHead
	return s.findBranch(view) != s.main || !s.isValidPrefix(view, view)
}

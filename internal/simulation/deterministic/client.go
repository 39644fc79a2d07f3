package deterministic

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// quorumTimeoutSlots is how long a client waits for acknowledgments before it settles for an outlier or posts to the ledger.
const quorumTimeoutSlots = 10

// client performs one operation, attests as the SDK does, and is offline once its attestation is covered.
type client struct {
	*process
	world       *world
	attestation *attestation
	// configurations are the final ones that the client has learned. It refreshes them only when attempts fail.
	configurations []protocol.LogConfiguration
	// order lists a group's members in the order of the attempts. epochs has the acknowledgments by index in aggregatorKeys.
	order        []int
	epochs       map[int]uint64
	attemptCount int
	// direct is the sealed direct attestation, once there is one.
	direct    []byte
	isOffline bool
}

func (w *world) startClient() {
	c := &client{
		process: &process{name: fmt.Sprint("client", w.result.EventCounts["client"]), isRunning: true, side: w.drawSide()},
		world:   w, order: w.random.Perm(groupSize), epochs: map[int]uint64{},
	}
	c.configurations = w.observer.finalConfigurations[:1+w.random.IntN(len(w.observer.finalConfigurations))]
	w.countEvent("client")
	request := w.newRead(recordKey)
	w.sendRead(c.process, request, func(response *protocol.ReadResponse) {
		receipt := response.Observe(request, 0)
		signed := &protocol.Attestation{Log: w.identity.ID, Client: clientKey.Public(), Views: []protocol.Checkpoint{receipt.Checkpoint}}
		c.attestation, w.clients = w.addAttestation(c.name, signed, drawElement(w.random, nil, []protocol.Observation{receipt})), append(w.clients, c)
		w.schedule(w.drawBetween(1, drawElement[uint64](w.random, 1, 1, epochBlocks*stepsPerSlot)), c.attest)
	})
}

// attest makes one attempt per slot. The first asks only a quorum.
func (c *client) attest() {
	w := c.world
	if c.attemptCount++; c.attemptCount > quorumTimeoutSlots && !c.isOffline {
		c.selectCoveringEpoch()
	}
	if c.isOffline = c.isOffline || (w.plan.clientsLeave && c.attestation.isCovered); c.isOffline {
		return
	}
	c.side = w.drawSide()
	if c.attemptCount%(quorumTimeoutSlots/2) == 0 {
		c.configurations = w.observer.finalConfigurations
	}
	for _, configuration := range c.configurations {
		for position, index := range c.order {
			key := configuration.AggregatorGroups[0][index].PublicKey
			_, isAcknowledged := c.epochs[findAggregatorIndex(key)]
			isReachable := !w.drawChance(w.plan.clientLossRate)
			if w.plan.isolatesVictim && c.isCheated() && c.attemptCount < quorumTimeoutSlots {
				isReachable = index <= 1
			}
			if w.plan.withholdsFromWitnesses && c.isCheated() {
				isReachable = index < aggregatorQuorum
			}
			if !isAcknowledged && isReachable && (c.attemptCount > 1 || position < aggregatorQuorum) {
				c.requestAcknowledgment(key)
			}
		}
	}
	if c.attemptCount%quorumTimeoutSlots == 0 {
		c.postToLedger()
	}
	w.schedule(stepsPerSlot, c.attest)
}

func (c *client) requestAcknowledgment(key protocol.PublicKey) {
	w, a := c.world, c.world.findAggregator(key)
	addEpoch := func(acknowledgment protocol.Acknowledgment) {
		if acknowledgment.ConfigurationSequence >= uint64(len(c.configurations)) {
			c.configurations = w.observer.finalConfigurations
		} else if !c.isOffline {
			c.epochs[findAggregatorIndex(key)] = acknowledgment.Epoch
			c.selectCoveringEpoch()
		}
	}
	if a == nil {
		call(w, c.process, w.byzantine.process, w.byzantine.acknowledge, addEpoch)
		return
	}
	call(w, c.process, a.process, func() (protocol.Acknowledgment, bool) {
		acknowledgment, isAcknowledged := a.acknowledge(c.attestation)
		if isAcknowledged && c.isCheated() {
			w.disableWitness(a)
		}
		return acknowledgment, isAcknowledged
	}, func(acknowledgment protocol.Acknowledgment) {
		if acknowledgment.RequestsReceipts && c.attestation.receipts != nil {
			w.send(c.process, a.process, func() { a.addReceipts(c.attestation) })
		}
		addEpoch(acknowledgment)
	})
}

// selectCoveringEpoch applies the SDK's rule: a quorum of one group, for an epoch before the next known configuration.
func (c *client) selectCoveringEpoch() {
	for index, configuration := range c.configurations {
		var epochs []uint64
		group := configuration.AggregatorGroups[0]
		for _, member := range group {
			if epoch, found := c.epochs[findAggregatorIndex(member.PublicKey)]; found {
				epochs = append(epochs, epoch)
			}
		}
		slices.Sort(epochs)
		count, hasOutlier := group.SelectAcknowledgments(epochs)
		if count == 0 || (hasOutlier && c.attemptCount <= quorumTimeoutSlots) {
			continue
		}
		if epoch := epochs[count-1]; index+1 == len(c.configurations) || epoch < c.configurations[index+1].FirstEpoch {
			c.cover(epoch, false)
			return
		}
	}
}

func (c *client) postToLedger() {
	w := c.world
	if c.direct == nil {
		c.attestation.Sign(clientKey)
		c.direct = protocol.Transaction{DirectAttestation: c.attestation.Attestation}.Seal(w.ledgerID, w.identity.ID, clientKey)
	}
	if epoch, found := w.observer.getFinal().getLog().FindDirectAttestation(c.attestation.Hash()); found {
		w.countEvent("direct attestation")
		c.cover(epoch, true)
		return
	}
	w.submitTransactions(c.process, [][]byte{c.direct})
}

func (c *client) cover(epoch uint64, isDirect bool) {
	c.isOffline = true
	c.world.coverAttestation(c.attestation, epoch, isDirect)
}

func (c *client) isCheated() bool { return c.world.isCheated(c.attestation) }

func (c *client) isUsingDirectLane() bool {
	return !c.isOffline && c.attemptCount >= quorumTimeoutSlots-1
}

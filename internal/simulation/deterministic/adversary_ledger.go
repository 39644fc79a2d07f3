package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

func (d *adversary) submit(v *validator, transaction protocol.Transaction, key *protocol.PrivateKey) {
	_ = v.submit(transaction.Seal(d.world.ledgerID, d.world.identity.ID, key)) // The adversary needs no answer.
}

func (d *adversary) getNextLeader() *validator {
	return d.world.validators[d.world.genesis.GetLeader(d.world.getSlot()+1)]
}

// precedeDirectAttestation runs just before v receives a client's attestation.
func (d *adversary) precedeDirectAttestation(v *validator) {
	if d.usesTactic(tacticDirectLane, 1) {
		d.fillDirectLane(v)
	}
}

func (d *adversary) fillDirectLane(v *validator) {
	w := d.world
	for _, receipt := range d.drawReceipts(drawElement(w.random, w.receipts, d.listRecentReceipts()))[:floodSize/2] {
		posted := d.newAttestation(receipt)
		posted.Sign(clientKey)
		d.submit(v, protocol.Transaction{DirectAttestation: posted}, clientKey)
	}
}

// replayTransactions posts the bodies of an earlier block again, anonymously or as the faulty aggregator.
func (d *adversary) replayTransactions() {
	w, key := d.world, d.drawSenderKey()
	for _, transaction := range drawElement(w.random, w.observer.finalChain...).transactions {
		d.submit(d.getNextLeader(), *transaction, key)
	}
}

func (d *adversary) drawSenderKey() *protocol.PrivateKey {
	if d.world.byzantine != nil && d.world.drawChance(0.5) {
		return aggregatorKeys[0]
	}
	return clientKey
}

// relayCommitment collects the server's commitments as an aggregator does, and posts the oldest that the ledger lacks.
// Each one that a block takes invalidates the proofs of the newer ones in flight.
func (d *adversary) relayCommitment() {
	w, leader := d.world, d.getNextLeader()
	for index := range uint64(3) {
		w.scheduleOn(w.endpoints[0].getProcess(), 1+index*3*stepMillis, func() {
			if commitment, isServed := w.endpoints[0].getCommitment(); isServed {
				d.commitments = append(d.commitments, commitment)
			}
		})
	}
	_, state := leader.core.GetTip()
	tip := getLogState(state)
	d.commitments = slices.DeleteFunc(d.commitments, func(commitment *protocol.Commitment) bool { return !tip.NeedsCommitment(commitment) })
	if len(d.commitments) > 0 {
		proven := &protocol.ProvenCommitment{Commitment: *d.commitments[0], Proof: w.main.prove(d.commitments[0].Checkpoint.Size, tip.LatestCommitment().Size)}
		if w.byzantine != nil {
			d.submit(leader, protocol.Transaction{Commitment: proven}, aggregatorKeys[0])
		}
		d.submit(leader, protocol.Transaction{Commitment: proven}, clientKey)
	}
}

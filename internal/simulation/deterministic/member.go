package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// logSource is a node that serves the log's entries and proofs.
type logSource interface {
	getProcess() *process
	// getSource returns the log that the aggregator at aggregatorIndex may read.
	getSource(aggregatorIndex int) (source logCopy, isServed bool)
}

// member is the public port of a correct aggregator or of the faulty one. A false result is a failed call.
type member interface {
	logSource
	// acknowledge returns an acknowledgment without its signature.
	acknowledge(sent *attestation) (protocol.Acknowledgment, bool)
	takeReceipts(receipts *audit.Receipts) bool
	// answerReport and answerPush call respond at most once, now or later.
	answerReport(report reportCall, respond func(*protocol.ReportAnswer))
	answerPush(source logCopy, start uint64, respond func(*api.CosignResponse))
	signViolation(query *session.ViolationQuery) (protocol.ViolationNotice, bool)
	answerBoundary() (protocol.EpochResponse, bool)
	compareLog(request api.CompareRequest) (*api.LogComparison, bool)
	// retire takes the owner's sealed retirement and returns the last head.
	retire(sealed []byte) (*protocol.RetireResponse, bool)
}

func (w *world) findMember(key protocol.PublicKey) member {
	if a := w.findAggregator(key); a != nil {
		return a
	}
	return w.byzantine
}

// requestAcknowledgment asks the aggregator with key for its signed acknowledgment of sent.
func (w *world) requestAcknowledgment(sender *process, key protocol.PublicKey, sent *attestation, isRelayed bool, receive func(protocol.Acknowledgment)) {
	target := w.findMember(key)
	call(w, sender, target.getProcess(), func() (protocol.Acknowledgment, bool) {
		acknowledgment, isAcknowledged := target.acknowledge(sent)
		if !isAcknowledged {
			return acknowledgment, false
		}
		leaf := protocol.HashAcknowledgmentLeaf(sent.hash, acknowledgment.Statuses)
		statement := w.identity.AcknowledgmentStatement(acknowledgment.Epoch, leaf)
		if isRelayed {
			statement = w.identity.RelayedAcknowledgmentStatement(w.ledgerID, acknowledgment.ConfigurationSequence, acknowledgment.Epoch, leaf)
		}
		acknowledgment.Signature = aggregatorKeys[findAggregatorIndex(key)].Sign(statement)
		if a := w.findAggregator(key); a != nil && w.isCheated(sent.Views) {
			w.disableWitness(a)
		}
		return acknowledgment, true
	}, receive)
}

// relayAttestation forwards sent from a server to group, and responds once a quorum has acknowledged it.
func (w *world) relayAttestation(server *process, group protocol.AggregatorGroup, sent *attestation, respond func(*protocol.RelayedAcknowledgments)) {
	var acknowledgments []protocol.RelayedAcknowledgment
	for index, aggregator := range group {
		w.requestAcknowledgment(server, aggregator.PublicKey, sent, true, func(acknowledgment protocol.Acknowledgment) {
			acknowledgments = append(acknowledgments, protocol.RelayedAcknowledgment{Member: uint64(index), Acknowledgment: acknowledgment})
			if len(acknowledgments) == min(len(group), aggregatorQuorum) {
				respond(&protocol.RelayedAcknowledgments{Acknowledgments: acknowledgments})
			}
		})
	}
}

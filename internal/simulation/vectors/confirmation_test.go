package vectors

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func newCosigners(log *protocoltest.Log) *protocol.Cosigners {
	genesis := protocoltest.NewGenesis(1)
	return protocol.NewCosigners(genesis.ID(), log.Log, &genesis.Log)
}

func getMemberKey(member int) *protocol.PrivateKey {
	return protocoltest.NewKey(fmt.Sprint("aggregator", member))
}

// confirmView returns the cosignatures of members on the present log. The first signs its head, and each later one a longer log.
func confirmView(log *protocoltest.Log, members ...int) *protocol.DetachedConfirmation {
	viewSize := log.Size()
	var cosignatures []protocol.Cosignature
	for _, member := range members {
		cosignatures = append(cosignatures, newCosigners(log).Cosign(log.Checkpoint().TreeHead, member, getMemberKey(member)))
		takeViews(log, 3, false)
	}
	return must(protocol.NewDetachedConfirmation(viewSize, cosignatures, log.ReadNode))
}

var memberLists = [][]int{{3, 0, 1}, {0, 1}, {0, 1, 1}, {0, 1, 2, 2}, {0, 1, 4}}

func buildConfirmationVectors() (vectors []vector) {
	for _, members := range memberLists {
		log := newLog()
		view, cosigners := log.Checkpoint().TreeHead, newCosigners(log)
		judged := verifyMessage(fmt.Sprint("members ", members), confirmView(log, members...), func(detached *protocol.DetachedConfirmation) error {
			signers, err := cosigners.VerifyDetachedConfirmation(view, detached)
			if err == nil && !cosigners.IsQuorum(signers) {
				return errors.New("confirmation has no quorum")
			}
			return err
		})
		judged["view"] = view
		vectors = append(vectors, judged)
	}
	return vectors
}

// buildReportAnswerVectors returns reports with the answer of member 0. The last has another member's signature.
func buildReportAnswerVectors() (vectors []vector) {
	for index, status := range []protocol.ViewStatus{protocol.ViewMatched, protocol.ViewUnknown, protocol.ViewConflicting} {
		log := newLog()
		cosigners := newCosigners(log)
		report := &protocol.ViewReport{Log: log.ID, View: log.Checkpoint(), Receipts: [][]byte{wire.Encode(listObservations()[index])}, NeedsForwarding: true}
		answer := protocol.ReportAnswer{Acknowledgments: []protocol.ReportAcknowledgment{cosigners.AcknowledgeReport(report, 0, status, true, getMemberKey(index/2))}}
		if status == protocol.ViewMatched {
			answer.Acknowledgments[0].Confirmation = confirmView(log, 0)
		}
		if status == protocol.ViewConflicting {
			answer.Evidence = listEvidence()[0].evidence
		}
		judged := verifyMessage(fmt.Sprint("status ", index+1), &answer, func(answer *protocol.ReportAnswer) error {
			for _, acknowledgment := range answer.Acknowledgments {
				if err := cosigners.VerifyReportAcknowledgment(report, &acknowledgment); err != nil {
					return err
				}
			}
			return nil
		})
		judged["report"] = encode(report)
		vectors = append(vectors, judged)
	}
	return vectors
}

// buildLogStatusVectors returns proofs of statuses, each with the signs of its comparisons with all.
func buildLogStatusVectors() (vectors []vector) {
	genesis := protocoltest.NewGenesis(1)
	scheduled := genesis.Log
	scheduled.Sequence, scheduled.FirstEpoch = 1, 9
	inForce := []protocol.LogConfiguration{genesis.Log}
	proofs := []*protocol.LogStatusProof{
		protocoltest.ProveLogStatus(genesis, protocol.LogStatus{Configurations: inForce, DecidedEpochs: 4, Unverified: true, Convicted: true, ConvictionIndex: 7}),
		protocoltest.ProveLogStatus(listGenesisFiles()[1], protocol.LogStatus{Configurations: []protocol.LogConfiguration{genesis.Log, scheduled}}),
		protocoltest.ProveLogStatus(genesis, protocol.LogStatus{Configurations: inForce, DecidedEpochs: 4, Convicted: true, Retired: true}),
		protocoltest.ProveLogStatus(genesis, protocol.LogStatus{Configurations: inForce, DecidedEpochs: 5}),
	}
	proofs[2].Signatures, proofs[3].Signatures[1] = proofs[2].Signatures[1:], proofs[3].Signatures[0]
	for index, name := range []string{"convicted", "another ledger", "too few signatures", "repeated validator"} {
		judged := verifyMessage(name, proofs[index], func(proof *protocol.LogStatusProof) error { return proof.Verify(genesis, nil) })
		var comparisons []int
		for _, other := range proofs {
			comparisons = append(comparisons, proofs[index].Status.Compare(&other.Status))
		}
		judged["status"], judged["comparisons"] = proofs[index].Status, comparisons
		vectors = append(vectors, judged)
	}
	return vectors
}

// buildConfirmedReadVectors has a read of three leaves with shared trie nodes, and an observation from each leaf.
func buildConfirmedReadVectors() []vector {
	log, request := newLog(), new(protocol.ReadRequest)
	for index := range 2*protocol.MaxReadKeys + 1 {
		key := fmt.Sprint("acme/", index)
		if request.Queries = append(request.Queries, protocol.KeyQuery{Key: key}); index%16 == 0 {
			log.AppendWrite(log.NewWrite("acme", key, []byte(key)))
		}
	}
	response := log.Read(request)
	var observations []protocol.Bytes
	for index := 0; index < len(request.Queries); index += protocol.MaxReadKeys {
		observations = append(observations, encode(new(response.Observe(request, index))))
	}
	response.OmitSharedNodes(request)
	confirmed := &protocol.ConfirmedResponse{Receipt: response, Confirmation: &confirmView(log, 0, 1, 2).Confirmation}
	return []vector{{"request": encode(request), "response": encode(confirmed), "observations": observations}}
}

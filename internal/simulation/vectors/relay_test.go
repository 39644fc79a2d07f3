package vectors

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
)

func buildRelayedAcknowledgmentVectors() (vectors []vector) {
	log := newLog()
	cosigners, statuses := newCosigners(log), []protocol.ViewStatus{protocol.ViewMatched}
	attestation := &protocol.Attestation{Log: log.ID, Views: takeViews(log, 1, false).Checkpoints}
	root := protocol.HashAcknowledgmentLeaf(attestation.Hash(), statuses)
	for index, statement := range [][]byte{log.RelayedAcknowledgmentStatement(cosigners.Ledger, 3, 200, root), log.AcknowledgmentStatement(200, root)} {
		acknowledgment := protocol.Acknowledgment{Epoch: 200, Statuses: statuses, ConfigurationSequence: 3, Signature: getMemberKey(2).Sign(statement)}
		relayed := &protocol.RelayedAcknowledgments{Acknowledgments: []protocol.RelayedAcknowledgment{{Member: 2, Acknowledgment: acknowledgment}}}
		judged := verifyMessage(fmt.Sprint("statement ", index), relayed, func(relayed *protocol.RelayedAcknowledgments) (err error) {
			for _, element := range relayed.Acknowledgments {
				err = errors.Join(err, log.VerifyRelayedAcknowledgment(cosigners.Ledger, cosigners.Group, attestation, &element))
			}
			return err
		})
		judged["attestation"] = encode(attestation)
		vectors = append(vectors, judged)
	}
	return vectors
}

func buildRelayedBoundaryVectors() (vectors []vector) {
	cosigners, nonce := newCosigners(newLog()), protocol.Hash{5}
	tree := protocol.NewBatchTree([]protocol.Hash{{1}, protocol.HashBoundaryLeaf(nonce), {2}})
	for _, members := range memberLists {
		relayed := new(protocol.RelayedBoundaries)
		tree.ExtendPath(&relayed.Path, 1)
		for _, member := range members {
			boundary := protocol.EpochResponse{Epoch: 7, MillisToBoundary: 900, ConfigurationSequence: 1}
			relayed.Boundaries = append(relayed.Boundaries, cosigners.SignBoundary(tree.Root(), boundary, member, getMemberKey(member)))
		}
		judged := verifyMessage(fmt.Sprint("members ", members), relayed, func(relayed *protocol.RelayedBoundaries) error {
			return cosigners.VerifyBoundaries(nonce, relayed)
		})
		judged["nonce"] = nonce
		vectors = append(vectors, judged)
	}
	return vectors
}

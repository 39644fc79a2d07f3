package protocol_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestExpandAcknowledgmentsReturnsOnlyValidOnes(t *testing.T) {
	log := newCosignedLog(protocol.Hash{1})
	ledger, group := log.cosigners.Ledger, log.cosigners.Group
	var request protocol.AttestationBatch
	var hashes []protocol.Hash
	for index := range uint64(7) {
		request.Attestations = append(request.Attestations, protocol.Attestation{RejectedCount: index, Views: []protocol.Checkpoint{log.Checkpoint()}})
		hashes = append(hashes, request.Attestations[index].Hash())
	}
	signTree := func(statusCount int, indexes ...uint64) (tree protocol.AcknowledgmentTree) {
		for _, index := range indexes {
			tree.Leaves = append(tree.Leaves, protocol.AcknowledgedAttestation{Index: index, Statuses: slices.Repeat([]protocol.ViewStatus{protocol.ViewMatched}, statusCount)})
		}
		log.SignAcknowledgmentTree(ledger, &tree, append(hashes, protocol.Hash{}), getMemberKey(2))
		return tree
	}
	changedEpoch := signTree(1, 0)
	changedEpoch.Epoch++
	for name, test := range map[string]struct {
		secondTree    protocol.AcknowledgmentTree
		expectedCount int
	}{
		"valid":                         {signTree(1, 0), 6},
		"repeated index":                {signTree(1, 1), 5},
		"no leaves":                     {protocol.AcknowledgmentTree{}, 5},
		"index beyond the request":      {signTree(1, 0, 7), 5},
		"two statuses for one view":     {signTree(2, 0), 5},
		"more leaves than attestations": {signTree(1, 0, 0, 0), 5},
		"invalid signature":             {changedEpoch, 5},
	} {
		response, count := &protocol.AcknowledgmentBatch{Trees: []protocol.AcknowledgmentTree{signTree(1, 6, 1, 2, 3, 4), test.secondTree}}, 0
		for index, acknowledgment := range log.ExpandAcknowledgments(ledger, group[2].PublicKey, &request, hashes, response) {
			if acknowledgment == nil {
				continue
			}
			count++
			if err := log.VerifyRelayedAcknowledgment(ledger, group, &request.Attestations[index], &protocol.RelayedAcknowledgment{Member: 2, Acknowledgment: *acknowledgment}); err != nil {
				t.Errorf("%s: acknowledgment %d: %v", name, index, err)
			}
		}
		if count != test.expectedCount {
			t.Errorf("%s: %d acknowledgments; expected %d", name, count, test.expectedCount)
		}
	}
}

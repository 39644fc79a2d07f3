package aggregator

import (
	"context"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxBundleProofCalls = 512

func (a *aggregator) handleBundleProof(ctx context.Context, request *protocol.BundleProofRequest) (wire.Message, error) {
	recordIndex, found, err := a.database.getIndex(makeVerdictKey(request.Epoch))
	if err != nil {
		return nil, err
	} else if !found {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no final verdict lists a retained bundle of this aggregator for epoch %d", request.Epoch)
	}
	tree, err := a.bundleTrees.loadTree(a.archive, request.Epoch)
	if err != nil {
		return nil, err
	}
	proof, err := tree.proveAttestation(a.archive, request.AttestationHash)
	if err != nil {
		return nil, err
	}
	verdict := tree.verdict.Load()
	if verdict == nil {
		if verdict, err = a.ledger.GetRecordProof(ctx, recordIndex); err != nil {
			return nil, err
		}
		tree.verdict.Store(verdict)
	}
	proof.Verdict = *verdict
	return proof, nil
}

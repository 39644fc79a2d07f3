package aggregator

import (
	"context"
	"os"
	"slices"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const maxBundleProofCalls = 512

// proofSource has the stores of one log that the proof of an attestation needs.
type proofSource struct {
	logID       protocol.Hash
	store       *directory.Store
	database    *database
	archive     *archive
	bundleTrees bundleTreeCache
}

// handleBundleProof searches every log with a file for the epoch, because the request names no log.
func (a *aggregator) handleBundleProof(ctx context.Context, request *protocol.BundleProofRequest) (wire.Message, error) {
	proveBundle := func(source *proofSource) (wire.Message, error) {
		return source.proveBundle(ctx, a.ledger, a.node.Key.Public(), request)
	}
	proof, err := proveBundle(a.proofs)
	for _, earlier := range a.earlierLogs {
		if !protocol.HasCode(err, protocol.CodeNotFound) {
			break
		}
		if _, statErr := os.Stat(earlier.archive.getFilePath(request.Epoch)); statErr == nil {
			proof, err = earlier.readSource(proveBundle)
		}
	}
	return proof, err
}

func (a *aggregator) handleLogProof(ctx context.Context, request *protocol.LogProofRequest) (wire.Message, error) {
	isFound := false
	proveRanges := func(source *proofSource) (proof wire.Message, err error) {
		if isFound = source.logID == request.Log; !isFound {
			return nil, protocol.Errorf(protocol.CodeNotFound, "this aggregator does not have log %s", request.Log)
		}
		err = source.store.RetryWithHashes(ctx, func() (err error) {
			proof, err = source.store.AnswerProof(&request.ProofRequest, protocol.Checkpoint{})
			return err
		})
		return proof, err
	}
	proof, err := proveRanges(a.proofs)
	for index := 0; index < len(a.earlierLogs) && !isFound; index++ {
		proof, err = a.earlierLogs[index].readSource(proveRanges)
	}
	return proof, err
}

func (s *proofSource) proveBundle(ctx context.Context, ledger *rpc.Client, self protocol.PublicKey, request *protocol.BundleProofRequest) (wire.Message, error) {
	recordIndex, found, err := s.database.getIndex(makeVerdictKey(request.Epoch))
	if err != nil {
		return nil, err
	} else if !found {
		return nil, protocol.Errorf(protocol.CodeNotFound, "no final verdict lists a retained bundle of this aggregator for epoch %d", request.Epoch)
	}
	tree, err := s.bundleTrees.loadTree(s.archive, request.Epoch)
	if err != nil {
		return nil, err
	}
	verdict := tree.verdict.Load()
	if verdict == nil {
		if verdict, err = ledger.GetRecordProof(ctx, recordIndex); err != nil {
			return nil, err
		}
		var record protocol.Record
		if err := wire.Decode(verdict.Record, &record); err != nil {
			return nil, err
		}
		// A scan ends at the first damaged frame, and no proof can be built without every leaf.
		if !slices.ContainsFunc(record.Verdict.Bundles, func(bundle protocol.PostedBundle) bool {
			return bundle.Aggregator == self && bundle.Epoch == request.Epoch && bundle.Attestations.Size == uint64(len(tree.prefixes))
		}) {
			return nil, newDamagedBundleError(request.Epoch)
		}
		tree.verdict.Store(verdict)
	}
	proof, err := tree.proveAttestation(s.archive, request.AttestationHash)
	if err != nil {
		return nil, err
	}
	proof.Verdict = *verdict
	return proof, nil
}

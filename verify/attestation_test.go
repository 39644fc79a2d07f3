package verify_test

import (
	"encoding/json"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

func FuzzCheckAttestation(f *testing.F) {
	genesis, log := protocoltest.NewGenesis(1), protocoltest.NewLog()
	operation := protocol.Operation{Key: "alice/key", Version: 3}
	attestation := protocol.Attestation{Log: log.ID, Operations: protocol.TreeHead{Size: 1, Root: operation.LeafHash()}}
	attestation.Sign(protocoltest.NewKey("reader"))
	bundle := protocol.PostedBundle{BundleSummary: protocol.BundleSummary{Attestations: protocol.TreeHead{Size: 1, Root: attestation.Hash()}}}
	verdict := protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Consistent, Bundles: []protocol.PostedBundle{bundle}}}
	proveOnlyLeaf := func(leaf protocol.Hash) protocol.RangeProof {
		return protocol.RangeProof{Cuts: []uint64{1}, Hashes: []protocol.Hash{leaf}}
	}
	file, err := verify.AttestationFile{FormatVersion: 1, Operation: operation, OperationProof: proveOnlyLeaf(operation.LeafHash()), Attestation: attestation}.
		WithBundleProof(genesis, &protocol.BundleProof{Proof: proveOnlyLeaf(attestation.Hash()), Verdict: *protocoltest.ProveRecords(genesis, verdict)[0]})
	if err != nil {
		f.Fatal(err)
	}
	valid, _ := json.Marshal(file)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		checked, err := verify.CheckAttestation(genesis, data)
		if err == nil && checked.Operation != operation {
			t.Fatalf("accepted operation %+v; only %+v was attested", checked.Operation, operation)
		}
		if err != nil && string(data) == string(valid) {
			t.Fatal(err)
		}
	})
}

package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// AttestationFile proves that the server signed for a client's operation, that the operation is in the
// client's signed attestation, that a bundle holds the attestation, and that a final verdict lists the
// bundle. If the verdict is consistent, it also proves that the operation is on the audited log.
type AttestationFile struct {
	FormatVersion uint64             `json:"format_version"`
	Operation     protocol.Operation `json:"operation"`
	// OperationProof shows Operation at OperationIndex under Attestation.Operations.
	OperationIndex uint64               `json:"operation_index"`
	OperationProof protocol.RangeProof  `json:"operation_proof"`
	Attestation    protocol.Attestation `json:"attestation"`
	// AttestationProof shows Attestation at AttestationIndex of a bundle of Verdict.
	AttestationIndex uint64              `json:"attestation_index"`
	AttestationProof protocol.RangeProof `json:"attestation_proof"`
	Verdict          ProvenRecord        `json:"verdict"`
	// Receipt is nil in a file of the first release, which therefore fails with ErrNoReceipt.
	Receipt *OperationReceipt `json:"receipt,omitempty"`
}

// WithBundleProof returns f with AttestationIndex, AttestationProof and Verdict taken from proof, after verifying the whole chain.
func (f AttestationFile) WithBundleProof(genesis *protocol.Genesis, proof *protocol.BundleProof) (*AttestationFile, error) {
	f.AttestationIndex, f.AttestationProof, f.Verdict = proof.Index, proof.Proof, ProvenRecord{Proof: proof.Verdict}
	if err := wire.Decode(proof.Verdict.Record, &f.Verdict.Record); err != nil {
		return nil, err
	}
	// Decoding enforces the limits, and rejects two JSON forms of one signed encoding.
	operation, attestation := wire.Encode(&f.Operation), wire.Encode(&f.Attestation)
	f.Operation, f.Attestation = protocol.Operation{}, protocol.Attestation{}
	if err := errors.Join(wire.Decode(operation, &f.Operation), wire.Decode(attestation, &f.Attestation)); err != nil {
		return nil, err
	}
	if err := f.verify(genesis); err != nil {
		return nil, err
	}
	receipt, err := f.verifyReceipt()
	if err != nil {
		return nil, err
	}
	f.Receipt = receipt
	return &f, nil
}

func (f *AttestationFile) verify(genesis *protocol.Genesis) error {
	attestation, record := &f.Attestation, &f.Verdict.Record
	if err := verifyLeaf(&f.OperationProof, attestation.Operations, f.OperationIndex, f.Operation.LeafHash()); err != nil {
		return fmt.Errorf("the attestation does not contain the operation: %w", err)
	}
	if attestation.Client.Validate() != nil || !attestation.Client.Verify(attestation.Statement(), attestation.Signature) {
		return errors.New("the attestation is not signed by its client")
	}
	if record.Verdict == nil || record.Log != attestation.Log {
		return fmt.Errorf("the record is not a verdict on log %s", attestation.Log)
	}
	if f.findBundle() == nil {
		return errors.New("no bundle of the verdict contains the attestation")
	}
	return f.Verdict.verify(genesis)
}

// verifyLeaf accepts only the minimal proof, so that no field of a file can be changed.
func verifyLeaf(proof *protocol.RangeProof, head protocol.TreeHead, index uint64, leaf protocol.Hash) error {
	if expected := protocol.NormalizeCuts(head.Size, index, index+1); !slices.Equal(proof.Cuts, expected) {
		return fmt.Errorf("proof has cuts %v; expected %v", proof.Cuts, expected)
	}
	return proof.VerifyInclusion(head, index, leaf)
}

func (f *AttestationFile) findBundle() *protocol.PostedBundle {
	hash, bundles := f.Attestation.Hash(), f.Verdict.Record.Verdict.Bundles
	for index := range bundles {
		if verifyLeaf(&f.AttestationProof, bundles[index].Attestations, f.AttestationIndex, hash) == nil {
			return &bundles[index]
		}
	}
	return nil
}

// IsAttestationFile reports whether data is meant for CheckAttestation rather than for Check.
func IsAttestationFile(data []byte) bool {
	var fields map[string]json.RawMessage
	return len(data) <= MaxFileBytes && protocol.DecodeJSON(data, &fields) == nil && fields["attestation"] != nil
}

// CheckAttestation verifies the JSON attestation file in data against genesis.
func CheckAttestation(genesis *protocol.Genesis, data []byte) (*AttestationFile, error) {
	if len(data) > MaxFileBytes {
		return nil, fmt.Errorf("attestation file has %d bytes; the limit is %d", len(data), MaxFileBytes)
	}
	var stated AttestationFile
	if err := protocol.DecodeVersionedJSON(data, &stated); err != nil {
		return nil, fmt.Errorf("cannot be read as an attestation file: %w", err)
	}
	file, err := stated.WithBundleProof(genesis, &protocol.BundleProof{Index: stated.AttestationIndex, Proof: stated.AttestationProof, Verdict: stated.Verdict.Proof})
	if err != nil {
		return nil, err
	}
	if err := compareJSON(data, file); err != nil {
		return nil, err
	}
	return file, nil
}

// Explain returns what a verified file shows, in plain sentences.
func (f *AttestationFile) Explain() []string {
	return slices.Concat(f.explainAttestation(), ExplainRecord(&f.Verdict.Record), f.explainReceipt())
}

func (f *AttestationFile) explainAttestation() []string {
	operation, bundle, action := &f.Operation, f.findBundle(), "read"
	if operation.IsWrite {
		action = "wrote"
	}
	content := "value hash " + operation.ValueHash.String()
	if operation.ValueHash == (protocol.Hash{}) {
		content = "no value"
	}
	return []string{
		fmt.Sprintf("Client %s attested that it %s key %q version %d (%s) at log size %d.",
			f.Attestation.Client, action, operation.Key, operation.Version, content, operation.Head.Size),
		fmt.Sprintf("Aggregator %s included that attestation in its bundle for epoch %d, which the following verdict lists.", bundle.Aggregator, bundle.Epoch),
		fmt.Sprintf("The verdict is final on the ledger, as record %d of the block at height %d.", f.Verdict.Proof.Index, f.Verdict.Proof.Block.Height),
	}
}

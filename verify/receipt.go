package verify

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ErrNoReceipt reports an attestation file in which only the client vouches for the operation.
var ErrNoReceipt = errors.New("the file has no receipt that links the operation to the audited log")

// OperationReceipt is the server's signature on an operation, and its link to the audited log.
type OperationReceipt struct {
	// Descriptor hashes to the attestation's log ID, and has the server's key.
	Descriptor  protocol.LogDescriptor `json:"descriptor"`
	Observation protocol.Observation   `json:"observation"`
	// AuditProof shows the observation's checkpoint as a prefix of the audited
	// log. It is nil unless the verdict is consistent, because no other has such a log.
	AuditProof *protocol.RangeProof `json:"audit_proof,omitempty"`
}

// Code implements wire.Message.
func (r *OperationReceipt) Code(c *wire.Codec) {
	r.Descriptor.Code(c)
	r.Observation.Code(c)
	wire.Optional(c, &r.AuditProof)
}

// verifyReceipt checks the receipt of a file whose other fields are verified, and returns its canonical form.
func (f *AttestationFile) verifyReceipt() (*OperationReceipt, error) {
	if f.Receipt == nil {
		return nil, fmt.Errorf("%w.\nIt proves only the client's own statement:\n  %s\n"+
			"It does not prove that the server performed the operation, or that the audit covered it.\n"+
			"For a complete proof, read the key again and run 'tallyrod attestation prove' with this release",
			ErrNoReceipt, strings.Join(f.explainAttestation(), "\n  "))
	}
	receipt := new(OperationReceipt)
	if err := wire.Decode(wire.Encode(f.Receipt), receipt); err != nil {
		return nil, err
	}
	log := protocol.NewLog(receipt.Descriptor, nil)
	if log.ID != f.Attestation.Log {
		return nil, fmt.Errorf("the receipt is of log %s, and the attestation of log %s", log.ID, f.Attestation.Log)
	}
	observation, err := log.VerifyObservation(&receipt.Observation)
	if err != nil {
		return nil, fmt.Errorf("the server did not sign the receipt: %w", err)
	}
	if receipt.Observation = *observation; !showsOperation(observation, &f.Operation) {
		return nil, errors.New("the receipt shows another operation than the attested one")
	}
	if !f.Operation.IsWrite && observation.Index != observation.Checkpoint.Size-1 {
		return nil, fmt.Errorf("the server answered the read at entry %d, and not at the attested log size %d", observation.Index, observation.Checkpoint.Size)
	}
	if err := verifyRecordSigner(log, observation.Record()); err != nil {
		return nil, fmt.Errorf("a client rejects this receipt: %w", err)
	}
	if !slices.ContainsFunc(f.Attestation.Views, func(view protocol.Checkpoint) bool {
		return view.Size >= f.Operation.Head.Size && log.VerifyCheckpoint(view) == nil
	}) {
		return nil, fmt.Errorf("the attestation has no server-signed view of at least the operation's log size %d", f.Operation.Head.Size)
	}
	return receipt, verifyAuditProof(receipt.AuditProof, f.Operation.Head, f.Verdict.Record.Verdict)
}

func showsOperation(observation *protocol.Observation, operation *protocol.Operation) bool {
	observed := protocol.Operation{IsWrite: operation.IsWrite, Key: observation.Key, Head: observation.Checkpoint.TreeHead, Salt: operation.Salt}
	record := observation.Record()
	if record != nil {
		observed.Version, observed.ValueHash = record.Version, record.ValueHash
	}
	if operation.IsWrite {
		return observed == *operation && record != nil
	}
	return observed == *operation && observation.Read != nil
}

// verifyRecordSigner leaves a publisher's registration and the owner policies, which a file lacks, to the verdict.
func verifyRecordSigner(log *protocol.Log, record *protocol.Write) error {
	if record == nil {
		return nil
	}
	if _, isDelegable := protocol.GetRegistrationKey(record.Key); (isDelegable && record.RegistrationVersion > 0) || log.NeedsPolicies(record, nil) {
		return log.VerifyWriteSignature(record)
	}
	return log.VerifyRecord(record, nil)
}

func verifyAuditProof(proof *protocol.RangeProof, head protocol.TreeHead, verdict *protocol.Verdict) error {
	if (verdict.Outcome == protocol.Consistent) != (proof != nil) {
		return errors.New("audit_proof must be present if and only if the verdict is consistent")
	}
	if proof == nil {
		return nil
	}
	proven, err := proof.Verify(verdict.Audited)
	if err != nil {
		return fmt.Errorf("audit_proof is not of the audited log: %w", err)
	}
	if prefix, _ := proven.PrefixHead(head.Size); prefix != head || !slices.Equal(proof.Cuts, protocol.NormalizeCuts(verdict.Audited.Size, head.Size)) {
		return fmt.Errorf("the audited log of size %d is not shown to contain the operation's checkpoint of size %d", verdict.Audited.Size, head.Size)
	}
	return nil
}

func (f *AttestationFile) explainReceipt() []string {
	signed := "The server signed that it answered a read of this key with this version."
	if f.Operation.IsWrite {
		signed = fmt.Sprintf("The server signed that its log holds this write, whose signer is %s.", f.Receipt.Observation.Record().Signer)
	}
	if verdict := f.Verdict.Record.Verdict; verdict.Outcome != protocol.Consistent {
		return []string{signed, fmt.Sprintf("The verdict is %s, so the file does not prove that the operation is on a valid log.", verdict.Outcome)}
	}
	return []string{signed, "The checkpoint of that receipt is a prefix of the audited log, so the verdict covers the operation."}
}

package client

import (
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// Query is one key of a read.
type Query struct {
	Key string
	// KnownVersion, if it is the current version, makes the server omit the value, except on a successor log.
	// [protocol.AnyVersion] always does.
	KnownVersion uint64
}

// Item is the verified state of one key.
type Item struct {
	Key string `json:"key"`
	// Found is false for a key that was deleted or never written.
	Found bool `json:"found"`
	// Version is 0 for a key that was never written. A deleted key keeps its version.
	Version uint64 `json:"version"`
	// ValueHash is the SHA-256 of the value, and zero unless Found.
	ValueHash protocol.Hash `json:"value_hash,omitzero"`
	// Signer wrote this version, also if it is a deletion. It is zero for a key that was never written.
	Signer protocol.PublicKey `json:"signer,omitzero"`
	// RegistrationVersion is the version of the publisher's registration under which Signer wrote, and 0 for the owner.
	RegistrationVersion uint64 `json:"registration_version"`
	// Unchanged says that Version is the query's KnownVersion, so Value is nil.
	Unchanged bool   `json:"unchanged,omitempty"`
	Value     []byte `json:"value,omitempty"`
	// Confirmed says that 2f+1 aggregators have cosigned the read's log, so it misses no confirmed write.
	Confirmed bool `json:"confirmed"`
	// FromAggregators says that they have answered instead of the provider. Head, ProofByteCount and Operation are then zero.
	FromAggregators bool `json:"from_aggregators,omitempty"`
	// Head is the log position of the read.
	Head protocol.TreeHead `json:"head"`
	// Generation counts the migrations before the read's log. A version identifies a value only within one generation.
	Generation uint64 `json:"generation"`
	// OriginGeneration is that of the log in which this version was first written. If it is lower, a migration may have lost a later write of the key.
	OriginGeneration uint64 `json:"-"`
	// ProofByteCount is the size of the whole response without its values.
	ProofByteCount int `json:"proof_byte_count"`
	// Operation numbers this read in the client's operation log, from 1.
	Operation uint64 `json:"operation"`
}

// Mutation is one write of a batch.
type Mutation struct {
	Key   string
	Value []byte
	// Delete writes a tombstone; Value must be empty.
	Delete bool
	// Conditional applies the write only if the key's version is ExpectedVersion.
	Conditional     bool
	ExpectedVersion uint64
}

// WriteState is the stage that a write has reached.
type WriteState string

// Write states. A write normally goes from pending to receipted to saved.
const (
	// WritePending is in the outbox and has no receipt.
	WritePending WriteState = "pending"
	// WriteReceipted is in a log that the server signed.
	WriteReceipted WriteState = "receipted"
	// WriteSaved is in a final commitment that 2f+1 aggregators hold.
	WriteSaved WriteState = "saved"
	// WriteDropped has a receipt that a final commitment contradicts.
	WriteDropped WriteState = "dropped"
	// WriteFailed was pending and is proven never to apply: another write took
	// its version or that of an earlier pending write, its publisher's registration changed first, or it was canceled.
	WriteFailed WriteState = "failed"
	// WriteSuperseded may or may not have been applied: no node of the current log retains the entry of a version that it may hold.
	// After a restart, those include the lower versions that a queued write could have got.
	WriteSuperseded WriteState = "superseded"
	// WriteWithdrawn is no longer sent, because it was canceled, or refused for its size, for lack of space or for a replaced owner key. A server that
	// kept it can apply it until its key has another version, which [Client.CancelWrite] brings about.
	WriteWithdrawn WriteState = "withdrawn"
)

// WriteStatus describes one write at one time.
type WriteStatus struct {
	Key     string     `json:"key"`
	Version uint64     `json:"version"`
	State   WriteState `json:"state"`
	// Confirmed says that this Client saw 2f+1 aggregators cosign the receipt's log, or that the write is saved.
	Confirmed bool `json:"confirmed"`
	// Replacement says that CancelWrite made this write, to take the version of a canceled one.
	Replacement bool `json:"replacement,omitempty"`
	// Reason may say why the write has no receipt. It does not outlast the Client.
	Reason string `json:"reason,omitempty"`
	// ValueHash is zero for a deletion.
	ValueHash   protocol.Hash        `json:"value_hash,omitzero"`
	OperationID protocol.OperationID `json:"operation_id"`
	// Receipt is zero while the write is pending.
	Receipt WriteReceipt `json:"receipt,omitzero"`
	// Operation numbers the write in the client's operation log, from 1. It is 0 without a receipt.
	Operation uint64 `json:"operation,omitempty"`
}

// WriteReceipt locates the entry that shows a write in a signed log.
type WriteReceipt struct {
	Log      protocol.Hash     `json:"log"`
	Head     protocol.TreeHead `json:"head"`
	Index    uint64            `json:"index"`
	LeafHash protocol.Hash     `json:"leaf_hash"`
}

// WriteResult is the outcome of one Mutation.
type WriteResult struct {
	WriteStatus
	Err error
}

// AttestationResult describes an attestation that has been handed over.
type AttestationResult struct {
	Hash protocol.Hash `json:"hash"`
	// The attestation covers the operations numbered from FirstOperation to FirstOperation+OperationCount-1.
	FirstOperation uint64 `json:"first_operation"`
	OperationCount uint64 `json:"operation_count"`
	RejectedCount  uint64 `json:"rejected_count"`
	// ViewCount is at most protocol.MaxViews. Further views follow in an attestation without operations.
	ViewCount int `json:"view_count"`
	// SignedAt is the client's Clock when it signed the attestation. It is zero for one from the Store.
	SignedAt time.Time `json:"signed_at,omitzero"`
	// Scheduled says that this client's schedule signed it, and not a call of Attest or Close.
	Scheduled bool `json:"scheduled,omitempty"`
	// SentAt is the client's Clock at the start of this delivery.
	SentAt time.Time `json:"sent_at"`
	// ByteCount is the size of the encoded attestation.
	ByteCount int `json:"byte_count"`
	// Direct says that the attestation went to the ledger, so it has no acknowledgments.
	Direct bool `json:"direct,omitempty"`
	// Covered is false for a direct attestation that a validator has merely accepted. It
	// then has no Epoch, stays in the outbox, and is reported again once it is covered.
	Covered bool `json:"covered"`
	// Epoch is the covering epoch: the largest in Acknowledgments.
	Epoch           uint64           `json:"epoch"`
	Acknowledgments []Acknowledgment `json:"acknowledgments,omitempty"`
}

// Acknowledgment is one aggregator's verified promise to bundle an attestation.
type Acknowledgment = session.Acknowledgment

package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// Routes of the server. Each takes a POST of the named request and returns its response.
const (
	RouteRead       = "/v1/read"       // ReadRequest, ReadResponse
	RouteWrite      = "/v1/write"      // WriteRequest, WriteResponse
	RouteCommitment = "/v1/commitment" // empty or CommitmentRequest, Commitment
	// RouteServerState is for an aggregator that starts while the validators do not answer.
	RouteServerState = "/v1/server-state" // empty, the latest final block with its state, and the latest Checkpoint
)

// Routes of every holder of the log: servers and aggregators.
const (
	RouteEntries = "/v1/entries" // EntriesRequest, EntriesResponse
	RouteProof   = "/v1/proof"   // ProofRequest, ProofResponse
	RouteRecords = "/v1/records" // RecordsRequest, RecordsResponse
	RouteHolder  = "/v1/holder"  // HolderRequest, IndexedEntry
)

// Routes of an aggregator.
const (
	RouteAttest      = "/v1/attest"       // Attestation, Acknowledgment
	RouteReceipts    = "/v1/receipts"     // ReceiptUpload, empty
	RouteEpoch       = "/v1/epoch"        // empty, EpochResponse
	RouteProgress    = "/v1/progress"     // ProgressRequest, ProgressResponse
	RouteBundleProof = "/v1/bundle-proof" // BundleProofRequest, BundleProof
	// RouteDiskLow tells a server that the aggregator is about to pause for lack of space.
	RouteDiskLow = "/v1/disk-low" // empty, bool
)

// Routes of a validator.
const (
	RouteSubmit      = "/v1/submit" // Transaction, empty
	RouteRecordProof = "/v1/record" // RecordRequest, RecordProof
)

// MaxTransactionBytes bounds a ledger transaction. The largest evidence fits.
const MaxTransactionBytes = 80 * LedgerWriteBytes

// RecordRequest asks a validator for the proof of a final ledger record.
type RecordRequest struct {
	Index uint64
}

// Code implements wire.Message.
func (r *RecordRequest) Code(c *wire.Codec) { c.Uint(&r.Index) }

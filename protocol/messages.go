package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// MaxPageItems bounds the entries or records in one response.
const MaxPageItems = 8192

// EntriesRequest asks for the log from index Start. A node that has none yet waits briefly for some.
type EntriesRequest struct {
	Start      uint64
	WithValues bool
	// WithInlineValues, unless WithValues is set, asks only for the values that are stored with their entries, as on RouteCosign.
	// For a larger one the response has its availability certificate or nothing.
	WithInlineValues bool
}

// Code implements wire.Message.
func (r *EntriesRequest) Code(c *wire.Codec) {
	const allValues, inlineValues = 1, 2
	selection := 0
	if r.WithValues {
		selection = allValues
	} else if r.WithInlineValues {
		selection = inlineValues
	}
	c.Uint(&r.Start)
	if selection = c.Count(selection, inlineValues); c.Decoding() {
		r.WithValues, r.WithInlineValues = selection == allValues, selection == inlineValues
	}
}

// EntriesResponse holds consecutive entries from the requested Start, under the node's latest checkpoint.
type EntriesResponse struct {
	Checkpoint Checkpoint
	// Entries are encoded, because a dishonest server's may not decode.
	Entries []Bytes
	// Proof has cuts at Start, at Start+len(Entries) and at Checkpoint.Size.
	Proof RangeProof
	// Values has one element per entry if the request asked for values.
	Values []Bytes
}

// Code implements wire.Message.
func (r *EntriesResponse) Code(c *wire.Codec) {
	r.Checkpoint.Code(c)
	wire.Slice(c, &r.Entries, MaxPageItems, CodeEntryBytes)
	r.Proof.Code(c)
	wire.Slice(c, &r.Values, MaxPageItems, func(c *wire.Codec, value *Bytes) { wire.Bytes(c, value, MaxValueBytes) })
}

// ProofRequest asks for a range proof with cuts at Positions.
type ProofRequest struct {
	// Size is the tree size to prove under; 0 selects the node's latest checkpoint.
	Size      uint64
	Positions []uint64
}

// Code implements wire.Message.
func (r *ProofRequest) Code(c *wire.Codec) {
	c.Uint(&r.Size)
	wire.Uints(c, &r.Positions, MaxProofCuts-1)
}

// ProofResponse answers a ProofRequest.
type ProofResponse struct {
	// Checkpoint is the node's latest.
	Checkpoint Checkpoint
	Proof      RangeProof
}

// Code implements wire.Message.
func (r *ProofResponse) Code(c *wire.Codec) {
	r.Checkpoint.Code(c)
	r.Proof.Code(c)
}

// HolderRequest asks for the entry that wrote Version of Key. The answer is
// unproven until a range proof includes it.
type HolderRequest struct {
	Key     string
	Version uint64
}

// Code implements wire.Message.
func (r *HolderRequest) Code(c *wire.Codec) {
	c.String(&r.Key, MaxKeyBytes)
	c.Uint(&r.Version)
}

// RecordsRequest asks for current records in key-hash order, after the key hash After.
type RecordsRequest struct {
	After      Hash
	WithValues bool
}

// Code implements wire.Message.
func (r *RecordsRequest) Code(c *wire.Codec) {
	r.After.Code(c)
	c.Bool(&r.WithValues)
}

// RecordsResponse is one page of records; an empty page is the last. Pages are
// not one snapshot. A reader applies the entries that were appended while it
// paged, keeps each key's highest version, and compares the state root.
type RecordsResponse struct {
	Records []WriteWithValue
	// Registrations are the publisher registrations, current or not, that Records were written under.
	Registrations []Write
}

// Code implements wire.Message.
func (r *RecordsResponse) Code(c *wire.Codec) {
	wire.List(c, &r.Records, MaxPageItems)
	wire.List(c, &r.Registrations, MaxPageItems)
}

// EpochResponse tells a client when to attest.
type EpochResponse struct {
	// Epoch contains the aggregator's ledger tip.
	Epoch uint64
	// MillisToBoundary is the expected time until Epoch ends.
	MillisToBoundary uint64
	// ConfigurationSequence is that of the latest final LogConfiguration.
	ConfigurationSequence uint64
}

// Code implements wire.Message.
func (r *EpochResponse) Code(c *wire.Codec) {
	c.Uint(&r.Epoch)
	c.Uint(&r.MillisToBoundary)
	c.Uint(&r.ConfigurationSequence)
}

// ProgressRequest asks for the latest final Progress record of the log.
type ProgressRequest struct {
	// MinimumIndex makes the aggregator wait a few seconds for a record with at least this index.
	MinimumIndex uint64
	// Positions are the cuts that the client needs, such as the sizes of its write receipts.
	Positions []uint64
}

// Code implements wire.Message.
func (r *ProgressRequest) Code(c *wire.Codec) {
	c.Uint(&r.MinimumIndex)
	wire.Uints(c, &r.Positions, MaxProofCuts-1)
}

// ProgressResponse answers a ProgressRequest.
type ProgressResponse struct {
	Record RecordProof
	// Proof is under the record's Saved head.
	Proof RangeProof
}

// Code implements wire.Message.
func (r *ProgressResponse) Code(c *wire.Codec) {
	r.Record.Code(c)
	r.Proof.Code(c)
}

// BundleProofRequest asks an aggregator to prove an attestation that it acknowledged for Epoch.
type BundleProofRequest struct {
	Epoch           uint64
	AttestationHash Hash
}

// Code implements wire.Message.
func (r *BundleProofRequest) Code(c *wire.Codec) {
	c.Uint(&r.Epoch)
	r.AttestationHash.Code(c)
}

// BundleProof shows an attestation at Index of a bundle that a final verdict lists.
type BundleProof struct {
	Index   uint64      `json:"index"`
	Proof   RangeProof  `json:"proof"`
	Verdict RecordProof `json:"verdict"`
}

// Code implements wire.Message.
func (p *BundleProof) Code(c *wire.Codec) {
	c.Uint(&p.Index)
	p.Proof.Code(c)
	p.Verdict.Code(c)
}

package protocol

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Limits of one request.
const (
	MaxViews = 16
	// MaxRequestKeys bounds a read, and MaxReadKeys one leaf of it.
	MaxRequestKeys   = 1024
	MaxReadKeys      = 64
	MaxRequestWrites = 128
	// MaxMessageBytes bounds a request or response. Its values total at most MaxValueBytes.
	MaxMessageBytes = MaxValueBytes + 2<<20
)

// ViewList names the checkpoints that a response must extend.
type ViewList struct {
	// Sizes is ascending. Two conflicting views may have the same size.
	Sizes []uint64
	// HoldsPrefix says that the client has the frontier at Sizes[0], so the proof omits that range.
	HoldsPrefix bool
}

// Code implements wire.Message.
func (v *ViewList) Code(c *wire.Codec) {
	wire.Uints(c, &v.Sizes, MaxViews)
	c.Bool(&v.HoldsPrefix)
}

func (v *ViewList) omitsPrefix(cuts []uint64) bool {
	return v.HoldsPrefix && len(v.Sizes) > 0 && len(cuts) > 0 && cuts[0] == v.Sizes[0]
}

// Prove builds the proof of a receipt: under the tree of the given size, it
// links the named views and includes the leaves at indexes.
func (v *ViewList) Prove(size uint64, indexes []uint64, readNode NodeReader) (RangeProof, error) {
	return v.ProveReusing(RangeProof{}, size, indexes, readNode)
}

// ProveReusing is Prove that overwrites the lists of an earlier proof instead of allocating.
func (v *ViewList) ProveReusing(earlier RangeProof, size uint64, indexes []uint64, readNode NodeReader) (RangeProof, error) {
	var buffer [MaxViews + 2]uint64
	positions := append(buffer[:0], v.Sizes...)
	for _, index := range indexes {
		positions = append(positions, index, index+1)
	}
	cuts := normalizeCutsInto(earlier.Cuts, size, positions)
	if v.omitsPrefix(cuts) {
		return proveRangesFrom(earlier.Hashes, cuts[0], cuts, readNode)
	}
	return proveRangesFrom(earlier.Hashes, 0, cuts, readNode)
}

// Views is what a client knows when it sends a request.
type Views struct {
	// Checkpoints is ascending by size and has at most MaxViews elements.
	Checkpoints []Checkpoint
	// Prefix is the frontier of Checkpoints[0], or nil.
	Prefix []Hash
}

// List returns the part of v that a request carries.
func (v Views) List() ViewList {
	list := ViewList{Sizes: make([]uint64, len(v.Checkpoints)), HoldsPrefix: v.Prefix != nil}
	for index, view := range v.Checkpoints {
		list.Sizes[index] = view.Size
	}
	return list
}

// verifyExtension restores an omitted prefix in proof and checks that checkpoint extends every view.
func (l *Log) verifyExtension(views Views, list *ViewList, checkpoint Checkpoint, proof *RangeProof) (ProvenRanges, error) {
	if err := l.VerifyCheckpoint(checkpoint); err != nil {
		return ProvenRanges{}, err
	}
	if list.omitsPrefix(proof.Cuts) {
		proof.Hashes = slices.Insert(proof.Hashes, 0, views.Prefix...)
	}
	proven, err := proof.Verify(checkpoint.TreeHead)
	if err != nil {
		return ProvenRanges{}, err
	}
	for _, view := range views.Checkpoints {
		if head, _ := proven.PrefixHead(view.Size); head != view.TreeHead {
			return ProvenRanges{}, fmt.Errorf("checkpoint of size %d is not shown to extend the view of size %d", checkpoint.Size, view.Size)
		}
	}
	return proven, nil
}

// DeriveNonce returns a read nonce that cannot have existed before view was
// signed. salt is fresh and random; a client without a view passes the zero Checkpoint.
func DeriveNonce(salt Hash, view Checkpoint) Hash {
	return wire.Transform(Layout(func(c *wire.Codec) {
		codePurpose(c, "nonce")
		salt.Code(c)
		view.Code(c)
	}), HashBytes)
}

// HashReadLeaf returns the leaf of up to MaxReadKeys keys of a read request. See HashReadRequest.
func HashReadLeaf(nonce Hash, keyHashes ...Hash) Hash {
	var buffer [128]byte
	input := append(buffer[:0], nonce[:]...)
	for index := range keyHashes {
		input = append(input, keyHashes[index][:]...)
	}
	return hashPrefixed(prefixBatchLeaf, input)
}

// AnyVersion is the KnownVersion of a query for the record alone, without its value.
const AnyVersion = wire.MaxUint

// KeyQuery is one key of a read.
type KeyQuery struct {
	Key string
	// KnownVersion, if it is the current version or AnyVersion, makes the server omit the value.
	KnownVersion uint64
}

// OmitsValue reports whether the answer to q has no value if the key's record is record, which may be nil.
func (q *KeyQuery) OmitsValue(record *Write) bool {
	return record == nil || record.Tombstone || q.KnownVersion == record.Version || q.KnownVersion == AnyVersion
}

// Code implements wire.Message.
func (q *KeyQuery) Code(c *wire.Codec) {
	c.String(&q.Key, MaxKeyBytes)
	c.Uint(&q.KnownVersion)
}

// ReadRequest reads several keys at one log position.
type ReadRequest struct {
	Nonce   Hash
	Queries []KeyQuery
	Views   ViewList
}

// Code implements wire.Message.
func (r *ReadRequest) Code(c *wire.Codec) {
	r.Nonce.Code(c)
	wire.List(c, &r.Queries, MaxRequestKeys)
	r.Views.Code(c)
}

// HashKeys returns the hash of each queried key.
func (r *ReadRequest) HashKeys() []Hash {
	keyHashes := make([]Hash, len(r.Queries))
	for index, query := range r.Queries {
		keyHashes[index] = HashKey(query.Key)
	}
	return keyHashes
}

// ReadResult answers one KeyQuery.
type ReadResult struct {
	State StateProof
	// Endorsement is nil unless a publisher signed the record.
	Endorsement *Endorsement
	// Value is empty if the query's OmitsValue says so.
	Value Bytes
}

// Code implements wire.Message.
func (r *ReadResult) Code(c *wire.Codec) {
	r.State.Code(c)
	codeEndorsement(c, &r.Endorsement)
	wire.Bytes(c, &r.Value, MaxValueBytes)
}

// ReadResponse is the receipt of a read. Tick is the last entry under Checkpoint.
type ReadResponse struct {
	Checkpoint Checkpoint
	Tick       Entry
	Path       BatchPath
	Proof      RangeProof
	Results    []ReadResult
	// witnesses saves Observe hashing all keys of a request with several leaves for each of them.
	witnesses []ReadWitness
	// narrowedProof shows only the tick. VerifyRead sets it if Proof is long.
	narrowedProof *RangeProof
}

// Code implements wire.Message.
func (r *ReadResponse) Code(c *wire.Codec) {
	r.Checkpoint.Code(c)
	r.Tick.Code(c)
	r.Path.Code(c)
	r.Proof.Code(c)
	wire.List(c, &r.Results, MaxRequestKeys)
}

// VerifyRead checks the whole receipt of a request that was made with views,
// completes its range proof and state proofs, and returns the frontier of response.Checkpoint.
func (l *Log) VerifyRead(views Views, request *ReadRequest, response *ReadResponse) (Frontier, error) {
	if proofs := response.sortProofs(request); proofs != nil {
		restoreSharedNodes(proofs, 0)
	}
	proven, err := l.verifyExtension(views, &request.Views, response.Checkpoint, &response.Proof)
	if err != nil {
		return Frontier{}, err
	}
	if err := proven.CheckLeaf(response.Checkpoint.Size-1, response.Tick.LeafHash()); err != nil {
		return Frontier{}, err
	}
	if depth := len(response.Path.Siblings) + getRequestTreeDepth(len(request.Queries)); depth > MaxBatchDepth {
		return Frontier{}, fmt.Errorf("the batch path of an observation would have %d siblings; the limit is %d", depth, MaxBatchDepth)
	}
	witness := ReadWitness{Nonce: request.Nonce, KeyHashes: request.HashKeys(), Path: response.Path}
	if err := witness.verify(&response.Tick); err != nil {
		return Frontier{}, err
	}
	if len(response.Results) != len(request.Queries) {
		return Frontier{}, fmt.Errorf("response has %d results; expected %d", len(response.Results), len(request.Queries))
	}
	for index, query := range request.Queries {
		if err := l.verifyResult(query, &response.Results[index], response.Tick.StateRoot); err != nil {
			return Frontier{}, err
		}
	}
	// Every observation repeats the proof, so further cuts could make the receipts too large to upload.
	if response.narrowedProof = nil; len(response.Proof.Hashes) > 2*MaxTreeHeight {
		narrowed, err := proven.Narrow(response.Checkpoint.Size - 1)
		if err != nil {
			return Frontier{}, err
		}
		response.narrowedProof = &narrowed
	}
	return proven.Frontier, nil
}

func (l *Log) verifyResult(query KeyQuery, result *ReadResult, stateRoot Hash) error {
	if err := result.State.Verify(stateRoot, query.Key); err != nil {
		return err
	}
	record := result.State.Record
	if query.OmitsValue(record) {
		if len(result.Value) > 0 {
			return fmt.Errorf("response has an unexpected value for key %q", query.Key)
		}
	} else if HashBytes(result.Value) != record.ValueHash {
		return fmt.Errorf("value of key %q does not match the hash in version %d", query.Key, record.Version)
	}
	if record == nil {
		return nil
	}
	return l.VerifyRecord(record, result.Endorsement)
}

// Observe returns what the response shows about request.Queries[index].
// response.Proof must be complete, as it is after VerifyRead.
func (r *ReadResponse) Observe(request *ReadRequest, index int) Observation {
	return Observation{
		Checkpoint: r.Checkpoint, Index: r.Checkpoint.Size - 1, Entry: r.Tick, Proof: *cmp.Or(r.narrowedProof, &r.Proof),
		Key: request.Queries[index].Key, State: &r.Results[index].State,
		Read: r.getWitness(request, index),
	}
}

// WriteWithValue is a signed write and the value that it hashes.
type WriteWithValue struct {
	Write Write
	Value Bytes
}

// Code implements wire.Message.
func (w *WriteWithValue) Code(c *wire.Codec) {
	w.Write.Code(c)
	wire.Bytes(c, &w.Value, MaxValueBytes)
}

// CheckValue returns an error unless Value is what Write names.
func (w *WriteWithValue) CheckValue() error {
	if (w.Write.Tombstone && len(w.Value) > 0) || (!w.Write.Tombstone && HashBytes(w.Value) != w.Write.ValueHash) {
		return Errorf(CodeInvalid, "value of key %q does not match the hash in version %d", w.Write.Key, w.Write.Version)
	}
	return nil
}

// WriteRequest submits writes, which succeed or fail independently, in order.
type WriteRequest struct {
	Writes []WriteWithValue
	Views  ViewList
}

// Code implements wire.Message.
func (r *WriteRequest) Code(c *wire.Codec) {
	wire.List(c, &r.Writes, MaxRequestWrites)
	r.Views.Code(c)
}

// IndexedEntry is an entry and its position in the log.
type IndexedEntry struct {
	Index uint64
	Entry Entry
}

// Code implements wire.Message.
func (e *IndexedEntry) Code(c *wire.Codec) {
	c.Uint(&e.Index)
	e.Entry.Code(c)
}

// WriteResult answers one write; either Holder or Refusal is set.
type WriteResult struct {
	// Holder is the entry that holds the write's key and version. If it holds
	// the submitted write, this is its receipt, also for a retry. If it holds
	// another, it proves a conflict: the submitted write can never be applied.
	Holder *IndexedEntry
	// Refusal is unsigned, so it leaves the outcome unknown.
	Refusal *Refusal
	// Latest may follow the Holder of another write if the submitted one has entry format 2. It is a later entry
	// of the key, normally its last one under the checkpoint, so the next attempt needs no read.
	Latest *IndexedEntry `sample:"-"`
}

// Code implements wire.Message.
func (r *WriteResult) Code(c *wire.Codec) {
	if wire.Union(c, wire.Case(&r.Holder), wire.Case(&r.Refusal), wire.Case(&r.Latest)); r.Latest != nil {
		wire.Required(c, &r.Holder)
	}
}

// WriteResponse is the receipt of a WriteRequest.
type WriteResponse struct {
	Checkpoint Checkpoint
	Proof      RangeProof
	Results    []WriteResult
}

// Code implements wire.Message.
func (r *WriteResponse) Code(c *wire.Codec) {
	r.Checkpoint.Code(c)
	r.Proof.Code(c)
	wire.List(c, &r.Results, MaxRequestWrites)
}

// VerifyWrite checks the whole receipt of a request that was made with views,
// completes response.Proof, and returns the frontier of response.Checkpoint.
func (l *Log) VerifyWrite(views Views, request *WriteRequest, response *WriteResponse) (Frontier, error) {
	proven, err := l.verifyExtension(views, &request.Views, response.Checkpoint, &response.Proof)
	if err != nil {
		return Frontier{}, err
	}
	if len(response.Results) != len(request.Writes) {
		return Frontier{}, fmt.Errorf("response has %d results; expected %d", len(response.Results), len(request.Writes))
	}
	for index, result := range response.Results {
		if result.Holder == nil {
			continue
		}
		submitted, held := &request.Writes[index].Write, result.Holder.Entry.Write
		if held == nil || held.Key != submitted.Key || !held.HoldsVersion(submitted.Version) {
			return Frontier{}, fmt.Errorf("receipt does not hold key %q version %d", submitted.Key, submitted.Version)
		}
		if err := proven.CheckLeaf(result.Holder.Index, result.Holder.Entry.LeafHash()); err != nil {
			return Frontier{}, err
		}
		if result.Latest == nil {
			continue
		}
		if latest := result.Latest.Entry.Write; latest == nil || latest.Key != held.Key || latest.Version <= held.Version {
			return Frontier{}, fmt.Errorf("the latest entry does not hold key %q above version %d", held.Key, held.Version)
		}
		if err := proven.CheckLeaf(result.Latest.Index, result.Latest.Entry.LeafHash()); err != nil {
			return Frontier{}, err
		}
	}
	return proven.Frontier, nil
}

// Observe returns what Results[index], which must have a Holder, shows about its key.
func (r *WriteResponse) Observe(index int) Observation {
	holder := r.Results[index].Holder
	return Observation{Checkpoint: r.Checkpoint, Index: holder.Index, Entry: holder.Entry, Proof: r.Proof, Key: holder.Entry.Write.Key}
}

// ReadWitness shows that a tick answered a read request.
type ReadWitness struct {
	Nonce     Hash      `json:"nonce"`
	KeyHashes []Hash    `json:"key_hashes"`
	Path      BatchPath `json:"path"`
}

// Code implements wire.Message.
func (w *ReadWitness) Code(c *wire.Codec) {
	w.Nonce.Code(c)
	wire.List(c, &w.KeyHashes, MaxReadKeys)
	w.Path.Code(c)
}

func (w *ReadWitness) verify(tick *Entry) error {
	if tick.Write != nil || w.Path.ComputeRoot(HashReadRequest(w.Nonce, w.KeyHashes...)) != tick.ReadsRoot {
		return errors.New("entry is not a tick that contains this read request")
	}
	return nil
}

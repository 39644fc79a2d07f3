package api

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Public routes of a validator, besides protocol.RouteSubmit and protocol.RouteRecordProof.
const (
	RouteHeads      = "/v1/ledger/heads"   // HeadsRequest, Heads
	RouteState      = "/v1/ledger/state"   // block hash, encoded state
	RouteFinal      = "/v1/ledger/final"   // block hash, FinalState
	RouteRecords    = "/v1/ledger/records" // protocol.RecordRequest, RecordPage
	RouteStatus     = "/v1/ledger/status"  // empty or JSON StatusRequest, JSON Status
	RouteFindRecord = "/v1/ledger/find"    // LabelRequest, protocol.RecordProof
)

// Limits of the messages.
const (
	// MaxVouchedHeaders bounds Heads.Tips and Heads.Finals.
	MaxVouchedHeaders = 8
	// MaxSeenBlocks bounds Heads.Blocks.
	MaxSeenBlocks = 1024
	// MaxSeenWrites ends Heads.Blocks: the blocks before the last have fewer ledger writes.
	MaxSeenWrites = 2048
	maxListLength = 1 << 20
)

// LabelRequest asks for the final record with a label; see Application.LabelRecord.
type LabelRequest struct {
	Label string
}

// Code implements wire.Message.
func (r *LabelRequest) Code(c *wire.Codec) { c.String(&r.Label, MaxLabelBytes) }

// HeadsRequest waits until the validator's sequence number differs from
// Sequence, or for about one second. The first request has Sequence 0.
type HeadsRequest struct {
	Sequence uint64
	// OmitsBlocks asks for Heads without Blocks. The first answer otherwise has every retained block.
	OmitsBlocks bool
}

// Code implements wire.Message.
func (r *HeadsRequest) Code(c *wire.Codec) {
	c.Uint(&r.Sequence)
	c.Bool(&r.OmitsBlocks)
}

// Heads is what one validator vouches for.
type Heads struct {
	// Sequence is the value for the next request.
	Sequence uint64
	// Tips is the tip followed by its nearest ancestors, and Finals the same for
	// the final block. Both are empty while more Blocks remain to be fetched.
	Tips, Finals []protocol.Header
	// Blocks are the retained blocks with application transactions, on any
	// branch, that the validator imported after the request's Sequence.
	Blocks []SeenBlock
}

// Code implements wire.Message.
func (h *Heads) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&h.Sequence)
	wire.List(c, &h.Tips, MaxVouchedHeaders)
	wire.List(c, &h.Finals, MaxVouchedHeaders)
	wire.List(c, &h.Blocks, MaxSeenBlocks)
}

// SeenBlock is a block without its unrelated writes. It is one validator's
// unproven claim, so its transactions must be treated as untrusted input.
type SeenBlock struct {
	Header       protocol.Header
	Transactions [][]byte
}

// Code implements wire.Message.
func (b *SeenBlock) Code(c *wire.Codec) {
	b.Header.Code(c)
	CodeTransactions(c, &b.Transactions)
}

// CodeTransactions codes a list of transactions.
func CodeTransactions(c *wire.Codec, transactions *[][]byte) {
	wire.Slice(c, transactions, maxListLength, func(c *wire.Codec, transaction *[]byte) {
		wire.Bytes(c, transaction, protocol.MaxTransactionBytes)
	})
}

// FinalState is the encoded state after a final block, with its proof.
type FinalState struct {
	Proof protocol.FinalityProof
	State []byte
}

// Code implements wire.Message.
func (s *FinalState) Code(c *wire.Codec) {
	s.Proof.Code(c)
	wire.Bytes(c, &s.State, MaxStateBytes)
}

// Verify checks the proof, and the state against it. cache may be nil.
func (s *FinalState) Verify(genesis *protocol.Genesis, cache *protocol.SignatureCache) error {
	if err := s.Proof.Verify(genesis, cache); err != nil {
		return err
	}
	return CheckState(&s.Proof.Header, s.State)
}

// CheckState returns an error unless state is the encoded state that header commits to.
func CheckState(header *protocol.Header, state []byte) error {
	if root := protocol.HashBytes(state); root != header.StateRoot {
		return fmt.Errorf("state has root %s; the block at height %d commits to %s", root, header.Height, header.StateRoot)
	}
	return nil
}

// Record is one element of the final record list.
type Record struct {
	Index uint64
	// Block is the header of the block that emitted the record.
	Block protocol.Header
	Data  []byte
}

// Code implements wire.Message.
func (r *Record) Code(c *wire.Codec) {
	c.Uint(&r.Index)
	r.Block.Code(c)
	wire.Bytes(c, &r.Data, protocol.MaxLedgerRecordBytes)
}

// RecordPage holds consecutive final records up to the end of a block. It is
// empty if the requested index is not final.
type RecordPage struct {
	Records []Record
	// Range has cuts at the first index and after the last. It is empty for an empty page.
	Range    protocol.RangeProof
	Finality protocol.FinalityProof
}

// Code implements wire.Message.
func (p *RecordPage) Code(c *wire.Codec) {
	wire.List(c, &p.Records, maxListLength)
	p.Range.Code(c)
	p.Finality.Code(c)
}

// Verify checks that the page starts at firstIndex and that every record and
// header in it is final. It returns the frontier of the list before the page,
// or an empty one for an empty page.
func (p *RecordPage) Verify(genesis *protocol.Genesis, cache *protocol.SignatureCache, firstIndex uint64) (protocol.Frontier, error) {
	if err := p.Finality.Verify(genesis, cache); err != nil {
		return protocol.Frontier{}, err
	}
	final := p.Finality.Header.Records
	if len(p.Records) == 0 && firstIndex >= final.Size {
		return protocol.Frontier{}, nil
	}
	endIndex := firstIndex + uint64(len(p.Records))
	if len(p.Records) == 0 || endIndex > final.Size || !slices.Equal(p.Range.Cuts, protocol.NormalizeCuts(final.Size, firstIndex, endIndex)) {
		return protocol.Frontier{}, fmt.Errorf("page of %d records with cuts %v does not start at index %d of %d", len(p.Records), p.Range.Cuts, firstIndex, final.Size)
	}
	proven, err := p.Range.Verify(final)
	if err != nil {
		return protocol.Frontier{}, err
	}
	before := protocol.Frontier{Size: firstIndex}
	for range protocol.RangeNodes(0, firstIndex) {
		before.Hashes = append(before.Hashes, p.Range.Hashes[len(before.Hashes)])
	}
	after, err := p.appendRecords(before.Clone())
	if err != nil {
		return protocol.Frontier{}, err
	}
	if head, _ := proven.PrefixHead(endIndex); head != after.Head() {
		return protocol.Frontier{}, fmt.Errorf("records %d to %d are not in the final list", firstIndex, endIndex-1)
	}
	return before, nil
}

// appendRecords appends the page's leaves and checks each header's Records
// head, the only field that the leaves do not cover.
func (p *RecordPage) appendRecords(frontier protocol.Frontier) (protocol.Frontier, error) {
	for offset := range p.Records {
		record := &p.Records[offset]
		isValid := record.Index == frontier.Size
		frontier.Append(record.Block.HashRecord(record.Data))
		if offset+1 < len(p.Records) && frontier.Size < record.Block.Records.Size {
			isValid = isValid && record.Block == p.Records[offset+1].Block
		} else {
			isValid = isValid && record.Block.Records == frontier.Head()
		}
		if !isValid {
			return frontier, fmt.Errorf("record %d has a wrong index or header", frontier.Size-1)
		}
	}
	return frontier, nil
}

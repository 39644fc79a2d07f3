package consensus

import (
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Message is what validators send each other. Exactly one field is set.
type Message struct {
	Block       *Block
	Vote        *Vote
	Forward     *Forward
	StatusQuery *StatusQuery
	StatusReply *StatusReply
	SyncRequest *SyncRequest
	Blocks      *Blocks
	Snapshot    *Snapshot
	Endorsement *Endorsement
	SlotReport  *SlotReport
}

// Code implements wire.Message.
func (m *Message) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	wire.Union(c, wire.Case(&m.Block), wire.Case(&m.Vote), wire.Case(&m.Forward), wire.Case(&m.StatusQuery),
		wire.Case(&m.StatusReply), wire.Case(&m.SyncRequest), wire.Case(&m.Blocks), wire.Case(&m.Snapshot),
		wire.Case(&m.Endorsement), wire.Case(&m.SlotReport))
}

// Block is a header, its leader's signature over Core.getLeaderStatement, and its transactions.
type Block struct {
	Header       protocol.Header
	Signature    protocol.Signature
	Transactions [][]byte
}

// Code implements wire.Message.
func (b *Block) Code(c *wire.Codec) {
	b.Header.Code(c)
	b.Signature.Code(c)
	api.CodeTransactions(c, &b.Transactions)
}

// Vote is the sender's signature over protocol.VoteStatement.
type Vote struct {
	Target       protocol.Header
	SourceHeight uint64
	Signature    protocol.Signature
}

// Code implements wire.Message.
func (v *Vote) Code(c *wire.Codec) {
	v.Target.Code(c)
	c.Uint(&v.SourceHeight)
	v.Signature.Code(c)
}

// Certificate is a quorum of votes for one target, in ascending validator
// order. It justifies the target. If every source is the target's parent, it
// also locks that parent.
type Certificate struct {
	Target protocol.Header
	Votes  []CertifiedVote
}

// Code implements wire.Message.
func (e *Certificate) Code(c *wire.Codec) {
	e.Target.Code(c)
	wire.List(c, &e.Votes, protocol.MaxValidators)
}

// CertifiedVote is one vote of a Certificate.
type CertifiedVote struct {
	protocol.ValidatorSignature
	SourceHeight uint64
}

// Code implements wire.Message.
func (v *CertifiedVote) Code(c *wire.Codec) {
	v.ValidatorSignature.Code(c)
	c.Uint(&v.SourceHeight)
}

// Forward carries submitted transactions to the leader of a coming slot.
type Forward struct {
	Transactions [][]byte
}

// Code implements wire.Message.
func (f *Forward) Code(c *wire.Codec) { api.CodeTransactions(c, &f.Transactions) }

// StatusQuery asks a peer for its tip and for certificates later than the sender's.
type StatusQuery struct {
	Incarnation   uint64
	JustifiedSlot uint64
	// LockingSlot is the target slot of the sender's last locking certificate.
	LockingSlot uint64
	FinalHeight uint64
	FinalHash   protocol.Hash
}

// Code implements wire.Message.
func (q *StatusQuery) Code(c *wire.Codec) {
	c.Uint(&q.Incarnation)
	c.Uint(&q.JustifiedSlot)
	c.Uint(&q.LockingSlot)
	c.Uint(&q.FinalHeight)
	q.FinalHash.Code(c)
}

// StatusReply answers the StatusQuery with the same Incarnation.
type StatusReply struct {
	Incarnation  uint64
	Tip          protocol.Header
	Certificates []Certificate
	// HasConflict is true if the sender's chain has another block at the query's FinalHeight.
	HasConflict bool
}

// Code implements wire.Message.
func (r *StatusReply) Code(c *wire.Codec) {
	c.Uint(&r.Incarnation)
	r.Tip.Code(c)
	wire.List(c, &r.Certificates, 2)
	c.Bool(&r.HasConflict)
}

// SyncRequest asks for the blocks above AfterHeight on the chain that ends in
// Target. If they are pruned, the answer is a Snapshot whose records start at RecordCount.
type SyncRequest struct {
	Target      protocol.Hash
	AfterHeight uint64
	RecordCount uint64
}

// Code implements wire.Message.
func (r *SyncRequest) Code(c *wire.Codec) {
	r.Target.Code(c)
	c.Uint(&r.AfterHeight)
	c.Uint(&r.RecordCount)
}

// Blocks answers a SyncRequest with consecutive blocks.
type Blocks struct {
	Target protocol.Hash
	Blocks []*Block
}

// Code implements wire.Message.
func (b *Blocks) Code(c *wire.Codec) {
	b.Target.Code(c)
	wire.Slice(c, &b.Blocks, maxSyncBlocks, wire.Required[Block])
}

// Snapshot answers a SyncRequest with a page of final records. State is the
// state after Page.Finality.Header; only the last page has it.
type Snapshot struct {
	Target protocol.Hash
	Page   api.RecordPage
	State  []byte
}

// Code implements wire.Message.
func (s *Snapshot) Code(c *wire.Codec) {
	s.Target.Code(c)
	s.Page.Code(c)
	wire.Bytes(c, &s.State, api.MaxStateBytes)
}

// Topic is the kind of statement that an Endorsement signs.
type Topic uint8

// Topics.
const (
	// TopicLogStatus is the statement of the protocol.LogStatus after the sender's final block.
	TopicLogStatus Topic = iota + 1
	// TopicRulesVersion is the api.UpgradeStatement of the latest rules that the sender can execute.
	TopicRulesVersion

	lastTopic = TopicRulesVersion
)

// Endorsement is the sender's signature on its current statement of a topic.
type Endorsement struct {
	Topic Topic
	// Digest is the hash of the statement.
	Digest    protocol.Hash
	Signature protocol.Signature
	// RequestsReply asks for the receiver's endorsement of the topic.
	RequestsReply bool
}

// Code implements wire.Message.
func (e *Endorsement) Code(c *wire.Codec) {
	wire.Enum(c, &e.Topic, lastTopic)
	e.Digest.Code(c)
	e.Signature.Code(c)
	c.Bool(&e.RequestsReply)
}

// SlotReport is the sender's current slot or its last vote's, whichever is later, and the one that its clock shows.
type SlotReport struct {
	Slot, ClockSlot uint64
	// RequestsReply asks for the receiver's report.
	RequestsReply bool
}

// Code implements wire.Message.
func (r *SlotReport) Code(c *wire.Codec) {
	c.Uint(&r.Slot)
	c.Uint(&r.ClockSlot)
	c.Bool(&r.RequestsReply)
}

package protocol

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Transaction is one input of the audit contract. Exactly one body field is
// set. It is idempotent and has no nonce, so it is valid on every branch.
type Transaction struct {
	Ledger Hash
	Log    Hash
	Sender PublicKey

	Bundle            *Bundle
	DirectAttestation *Attestation
	Commitment        *ProvenCommitment
	CrossCheck        *CrossCheck
	Report            *Report
	Evidence          *Evidence
	// Configure is sent by the directory owner. Log is the ID of its descriptor.
	Configure *LogConfiguration
	// Retire is sent by the directory owner before a migration.
	Retire *Retirement
	// Confirmed is sent by an aggregator of a retired log.
	Confirmed *ConfirmedCheckpoint
	// Policy replaces the owner policy. Log is the ID of the latest log.
	Policy *SignedPolicy

	// Approvals sign the ApprovalStatement of a Configure or a Retire under an owner policy.
	Approvals []Approval `sample:"-"`
	Signature Signature
}

// approvalList is the last variant of a transaction. The approved Configure or Retire follows it.
type approvalList []Approval

// Code implements wire.Message.
func (a *approvalList) Code(c *wire.Codec) {
	if wire.List(c, (*[]Approval)(a), MaxRootKeys); len(*a) == 0 {
		c.Failf("transaction has an empty list of approvals")
	}
}

func (t *Transaction) codeSigned(c *wire.Codec) {
	var approvals *approvalList
	if len(t.Approvals) > 0 {
		approvals = new(approvalList(t.Approvals))
	}
	c.Version(FormatVersion)
	t.Ledger.Code(c)
	t.Log.Code(c)
	t.Sender.Code(c)
	wire.Union(c, wire.Case(&t.Bundle), wire.Case(&t.DirectAttestation), wire.Case(&t.Commitment), wire.Case(&t.CrossCheck),
		wire.Case(&t.Report), wire.Case(&t.Evidence), wire.Case(&t.Configure), wire.Case(&t.Retire), wire.Case(&t.Confirmed),
		wire.Case(&t.Policy), wire.Case(&approvals))
	if approvals != nil {
		if wire.Union(c, wire.Case(&t.Configure), wire.Case(&t.Retire)); c.Decoding() {
			t.Approvals = *approvals
		}
	}
}

// Code implements wire.Message.
func (t *Transaction) Code(c *wire.Codec) {
	t.codeSigned(c)
	t.Signature.Code(c)
}

// Seal returns the encoding of t, addressed to ledger and log and signed by senderKey.
func (t Transaction) Seal(ledger, log Hash, senderKey *PrivateKey) []byte {
	t.Ledger, t.Log, t.Sender = ledger, log, senderKey.Public()
	t.Signature = senderKey.Sign(Statement("transaction", Layout(t.codeSigned)))
	return wire.Encode(&t)
}

// OpenTransaction decodes data and checks its size, ledger and sender signature.
func OpenTransaction(data []byte, ledger Hash, cache *SignatureCache) (*Transaction, error) {
	if len(data) > MaxTransactionBytes {
		return nil, fmt.Errorf("transaction has %d bytes; the limit is %d", len(data), MaxTransactionBytes)
	}
	transaction := new(Transaction)
	if err := wire.Decode(data, transaction); err != nil {
		return nil, err
	}
	if transaction.Ledger != ledger {
		return nil, fmt.Errorf("transaction is for ledger %s; this is ledger %s", transaction.Ledger, ledger)
	}
	if !cache.Verify(transaction.Sender, Statement("transaction", Layout(transaction.codeSigned)), transaction.Signature) {
		return nil, errors.New("transaction has an invalid sender signature")
	}
	return transaction, nil
}

// Retirement fixes a log's saved head for good, so that a successor can contain every saved write.
type Retirement struct{}

// Code implements wire.Message.
func (*Retirement) Code(*wire.Codec) {}

// BundleSummary is what an aggregator acknowledged for one epoch.
type BundleSummary struct {
	Epoch uint64 `json:"epoch"`
	// Attestations is the head of the RFC 6962 tree over the attestations, in acknowledgment order.
	Attestations   TreeHead `json:"attestations"`
	OperationCount uint64   `json:"operation_count"`
	RejectedCount  uint64   `json:"rejected_count"`
}

// Code implements wire.Message.
func (b *BundleSummary) Code(c *wire.Codec) {
	c.Uint(&b.Epoch)
	b.Attestations.Code(c)
	c.Uint(&b.OperationCount)
	c.Uint(&b.RejectedCount)
}

// Bundle is an aggregator's one statement per epoch about its clients' views.
type Bundle struct {
	BundleSummary
	// Folded extends every view that the aggregator found in its replayed log.
	Folded *Checkpoint
	// Unknown is the largest view that it did not find there.
	Unknown *Checkpoint
}

// Code implements wire.Message.
func (b *Bundle) Code(c *wire.Codec) {
	b.BundleSummary.Code(c)
	wire.Optional(c, &b.Folded)
	wire.Optional(c, &b.Unknown)
}

// Commitment is the server's statement that Checkpoint is its log as of Epoch.
type Commitment struct {
	Epoch      uint64
	Checkpoint Checkpoint
	Signature  Signature
}

// Code implements wire.Message.
func (m *Commitment) Code(c *wire.Codec) {
	c.Uint(&m.Epoch)
	m.Checkpoint.Code(c)
	m.Signature.Code(c)
}

func (l *Log) commitmentStatement(ledger Hash, commitment *Commitment) []byte {
	return Statement("commitment", &ledger, &l.ID, Uint(commitment.Epoch), &commitment.Checkpoint.TreeHead)
}

// SignCommitment commits to a checkpoint that is already signed.
func (l *Log) SignCommitment(ledger Hash, epoch uint64, checkpoint Checkpoint, serverKey *PrivateKey) Commitment {
	commitment := Commitment{Epoch: epoch, Checkpoint: checkpoint}
	commitment.Signature = serverKey.Sign(l.commitmentStatement(ledger, &commitment))
	return commitment
}

// VerifyCommitment checks the server's signatures on the commitment and on its checkpoint.
func (l *Log) VerifyCommitment(ledger Hash, commitment *Commitment) error {
	if !l.Cache.Verify(l.ServerKey, l.commitmentStatement(ledger, commitment), commitment.Signature) {
		return errors.New("commitment is not signed by the server")
	}
	return l.VerifyCheckpoint(commitment.Checkpoint)
}

// ProvenCommitment is a commitment with a proof that has a cut at the previous
// commitment's size. The server does not sign the proof, so a relay can rebuild it for any branch.
type ProvenCommitment struct {
	Commitment
	Proof RangeProof
}

// Code implements wire.Message.
func (p *ProvenCommitment) Code(c *wire.Codec) {
	p.Commitment.Code(c)
	p.Proof.Code(c)
}

// ConfirmedCheckpoint counts as a commitment of a retired log. Confirmation shows that
// Checkpoint precedes the retirement, and Proof has a cut at the previous commitment's size.
type ConfirmedCheckpoint struct {
	Checkpoint   Checkpoint
	Confirmation DetachedConfirmation
	Proof        RangeProof
}

// Code implements wire.Message.
func (p *ConfirmedCheckpoint) Code(c *wire.Codec) {
	p.Checkpoint.Code(c)
	p.Confirmation.Code(c)
	p.Proof.Code(c)
}

// CrossCheck compares each open view whose size is a cut of Proof with a recent commitment.
type CrossCheck struct {
	Commitment TreeHead
	Proof      RangeProof
}

// Code implements wire.Message.
func (x *CrossCheck) Code(c *wire.Codec) {
	x.Commitment.Code(c)
	x.Proof.Code(c)
}

// Report is an aggregator's statement about its replayed log. Exactly one pointer is set.
type Report struct {
	OK      *OKReport
	Overdue *OverdueReport
	// Held is a commitment up to which the aggregator has durably replayed a valid log.
	Held *TreeHead
	// Start and Abort occur only in blocks of rules version 3.
	Start, Abort *StartReport
	// ProposalStart is the ID of a proposed configuration. It says that the aggregator runs, and holds the saved log with the values that it needs.
	ProposalStart *Hash
	// OmitsValues says that OK or Held covers only the entries. Such a report never makes a write saved.
	OmitsValues bool
}

// Code implements wire.Message.
func (r *Report) Code(c *wire.Codec) {
	var withValues, withoutValues Report
	if r.OmitsValues {
		withoutValues = *r
	} else {
		withValues = *r
	}
	wire.Union(c, wire.Case(&withValues.OK), wire.Case(&r.Overdue), wire.Case(&withValues.Held), wire.Case(&withoutValues.OK), wire.Case(&withoutValues.Held),
		wire.Case(&r.Start), wire.Case(&r.Abort), wire.Case(&r.ProposalStart))
	if c.Decoding() {
		r.OK, r.Held, r.OmitsValues = cmp.Or(withValues.OK, withoutValues.OK), cmp.Or(withValues.Held, withoutValues.Held), withoutValues != Report{}
	}
}

// StartReport names a scheduled configuration.
type StartReport struct {
	Sequence uint64
}

// Code implements wire.Message.
func (r *StartReport) Code(c *wire.Codec) { c.Uint(&r.Sequence) }

// OKReport says that the aggregator's replayed log is valid and contains
// Commitment and every view that it acknowledged or adopted through Epoch.
type OKReport struct {
	Epoch      uint64
	Commitment TreeHead
}

// Code implements wire.Message.
func (r *OKReport) Code(c *wire.Codec) {
	c.Uint(&r.Epoch)
	r.Commitment.Code(c)
}

// OverdueReport says that, with the tip at Height, the server has not accounted for the closed Epoch.
type OverdueReport struct {
	Epoch  uint64
	Height uint64
	Reason Reason
	// Unaccounted is the checkpoint that the aggregator cannot match, if there is one.
	Unaccounted *Checkpoint
}

// Code implements wire.Message.
func (r *OverdueReport) Code(c *wire.Codec) {
	c.Uint(&r.Epoch)
	c.Uint(&r.Height)
	codeReason(c, &r.Reason, func() bool {
		wire.Optional(c, &r.Unaccounted)
		return r.Unaccounted == nil
	})
}

package protocol

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Routes of the server that return a confirmation.
const (
	RouteConfirmedRead  = "/v1/confirmed-read"  // ReadRequest, ConfirmedResponse with a ReadResponse
	RouteConfirmedWrite = "/v1/confirmed-write" // WriteRequest, ConfirmedResponse with a WriteResponse
	RouteConfirmation   = "/v1/confirmation"    // TreeHead, DetachedConfirmation
)

// RouteView is a route of an aggregator of group 0.
const RouteView = "/v1/view" // ViewQuery, ViewAnswer

const (
	// MaxConfirmationHold is how long a node may hold a response while it waits for cosignatures.
	MaxConfirmationHold = 250 * time.Millisecond
	// ViewQueryDeadline is the time from an unconfirmed operation by which its client has sent a ViewQuery.
	ViewQueryDeadline = 1500 * time.Millisecond
)

// ConfirmedResponse is a receipt and the confirmation of its checkpoint.
type ConfirmedResponse struct {
	// Receipt is a *ReadResponse or a *WriteResponse. Set it before decoding.
	Receipt wire.Message
	// Confirmation is nil if the server had no quorum of cosignatures in time.
	Confirmation *Confirmation
}

// Code implements wire.Message.
func (r *ConfirmedResponse) Code(c *wire.Codec) {
	r.Receipt.Code(c)
	wire.Optional(c, &r.Confirmation)
}

// ViewQuery gives an aggregator a view for which the provider has sent no confirmation.
type ViewQuery struct {
	Log  Hash
	View Checkpoint
	// Observations are the view's receipts. A client adds them after an answer that does not match the view.
	Observations []Observation
	// OmitsEvidence says that the client already knows of a violation. Evidence is most of an answer's size.
	OmitsEvidence bool
}

// Code implements wire.Message.
func (q *ViewQuery) Code(c *wire.Codec) {
	q.Log.Code(c)
	q.View.Code(c)
	wire.List(c, &q.Observations, MaxUploadedReceipts)
	c.Bool(&q.OmitsEvidence)
}

// ViewAnswer is an aggregator's statement that it has adopted a view. It is sent after fsync.
type ViewAnswer struct {
	ConfigurationSequence uint64
	Status                ViewStatus
	// Signature covers the view and the two fields above.
	Signature Signature
	// Confirmation has the cosignatures that the aggregator holds on extensions of the view, which may be its own alone.
	Confirmation *DetachedConfirmation
	// Evidence is the aggregator's evidence against the log, if it holds any.
	Evidence *Evidence
	// IsStatusNormal says that the aggregator knows of no evidence, retirement, successor or unverified latest verdict.
	IsStatusNormal bool
}

// Code implements wire.Message.
func (a *ViewAnswer) Code(c *wire.Codec) {
	c.Uint(&a.ConfigurationSequence)
	wire.Enum(c, &a.Status, ViewConflicting)
	a.Signature.Code(c)
	wire.Optional(c, &a.Confirmation)
	wire.Optional(c, &a.Evidence)
	c.Bool(&a.IsStatusNormal)
}

// SignViewAnswer returns the signed part of an answer. It is the same for every client with that view.
func (g *Cosigners) SignViewAnswer(view TreeHead, status ViewStatus, key *PrivateKey) ViewAnswer {
	return ViewAnswer{ConfigurationSequence: g.ConfigurationSequence, Status: status, Signature: key.Sign(g.getStatement("view-answer", &view, Uint(status)))}
}

// VerifyViewAnswer checks the signed part of the answer of member.
func (g *Cosigners) VerifyViewAnswer(view TreeHead, member int, answer *ViewAnswer) error {
	return g.verifyStatement(answer.ConfigurationSequence, uint64(member), answer.Signature, "view-answer", &view, Uint(answer.Status))
}

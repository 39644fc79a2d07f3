package api

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteCosign is a route of an aggregator of group 0.
const RouteCosign = "/v4/cosign" // CosignRequest, CosignResponse

// PageRequest is a request of protocol.RouteEntries. Without AcceptsProposal it has the encoding of its EntriesRequest.
type PageRequest struct {
	protocol.EntriesRequest
	// AcceptsProposal asks for a Page, which may have entries beyond the node's checkpoint.
	AcceptsProposal bool
}

// Code implements wire.Message.
func (r *PageRequest) Code(c *wire.Codec) {
	r.EntriesRequest.Code(c)
	if r.AcceptsProposal || c.HasInput() {
		if c.Bool(&r.AcceptsProposal); !r.AcceptsProposal {
			c.Failf("accepts_proposal is present but false")
		}
	}
}

// Page has consecutive entries under Proposal, or under Checkpoint if that is nil. Beside a Proposal, Checkpoint is the
// sender's latest, or zero. Every EntriesResponse decodes as a Page, so a Page must be the last field of a message.
type Page struct {
	protocol.EntriesResponse
	Proposal *protocol.Proposal
}

// Code implements wire.Message.
func (p *Page) Code(c *wire.Codec) {
	p.EntriesResponse.Code(c)
	wire.Trailing(c, &p.Proposal)
}

// GetProposal returns the signed head that the page's proof is under.
func (p *Page) GetProposal() protocol.Proposal {
	if p.Proposal != nil {
		return *p.Proposal
	}
	return p.Checkpoint.AsProposal()
}

// VerifySignature checks the server's signature on the result of GetProposal.
func (p *Page) VerifySignature(log *protocol.Log) error {
	if p.Proposal != nil {
		return log.VerifyProposal(*p.Proposal)
	}
	return log.VerifyCheckpoint(p.Checkpoint)
}

// CosignRequest streams the log to an aggregator and asks for its cosignature.
type CosignRequest struct {
	// MinimumSize makes the aggregator wait up to protocol.MaxConfirmationHold for a cosigned head of at least this size.
	MinimumSize uint64
	// WithEvidence asks for CosignResponse.Evidence.
	WithEvidence bool
	// Start is the index of the first entry of Page.
	Start uint64
	// Page may be nil. One without entries carries only its checkpoint.
	Page *Page
}

// Code implements wire.Message.
func (r *CosignRequest) Code(c *wire.Codec) {
	c.Uint(&r.MinimumSize)
	c.Bool(&r.WithEvidence)
	c.Uint(&r.Start)
	wire.Optional(c, &r.Page)
}

// CosignResponse answers a CosignRequest. The server paces its writes by the sizes, which are unsigned.
type CosignResponse struct {
	// ReplayedSize is the size of the aggregator's replayed log.
	ReplayedSize uint64
	// Checkpoint is the latest of the aggregator's log, or zero.
	Checkpoint protocol.Checkpoint
	// Cosignature is the aggregator's latest, also during a suspension, or nil.
	Cosignature *protocol.Cosignature
	// Evidence is the aggregator's evidence against the log, or nil.
	Evidence *protocol.Evidence
	// Deletions are the forced ones that the aggregator's log lacks, oldest first.
	Deletions []protocol.Write
}

// Code implements wire.Message.
func (r *CosignResponse) Code(c *wire.Codec) {
	c.Uint(&r.ReplayedSize)
	r.Checkpoint.Code(c)
	wire.Optional(c, &r.Cosignature)
	wire.Optional(c, &r.Evidence)
	CodeDeletions(c, &r.Deletions)
}

// NewPage converts the result of a function that returns a page under a checkpoint.
func NewPage(response *protocol.EntriesResponse, err error) (*Page, error) {
	if err != nil {
		return nil, err
	}
	return &Page{EntriesResponse: *response}, nil
}

package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// RouteReport is a route of an aggregator of group 0.
const RouteReport = "/v1/report" // ViewReport, ReportAnswer

// maxReceiptBytes exceeds the size of the largest Observation with a narrow proof, which is about 17 KiB.
const maxReceiptBytes = 64 << 10

// ViewReport gives the aggregators a view for which the provider has sent no confirmation, and receipts under that view.
type ViewReport struct {
	Log  Hash
	View Checkpoint
	// Receipts are encoded Observations. A member whose log contains View does not decode them.
	Receipts [][]byte
	// NeedsForwarding asks the member to give the report to its peers, and to return their acknowledgments too.
	NeedsForwarding bool
	// OmitsEvidence says that the sender already knows of a violation. A matched view is then not forwarded.
	OmitsEvidence bool
}

// Code implements wire.Message.
func (r *ViewReport) Code(c *wire.Codec) {
	r.Log.Code(c)
	r.View.Code(c)
	r.codeReceipts(c)
	c.Bool(&r.NeedsForwarding)
	c.Bool(&r.OmitsEvidence)
}

func (r *ViewReport) codeReceipts(c *wire.Codec) {
	wire.Slice(c, &r.Receipts, MaxUploadedReceipts, func(c *wire.Codec, receipt *[]byte) { wire.Bytes(c, receipt, maxReceiptBytes) })
}

// ReportAcknowledgment is a member's statement that it has synced the view of a report, and compared each receipt with its log.
type ReportAcknowledgment struct {
	Member uint64
	Status ViewStatus
	// KeepsReceipts says that the member also compares the receipts with later entries, or that they need no comparison.
	KeepsReceipts bool
	// Signature is that of a ViewAnswer if Status is ViewMatched, and so serves every report of the view.
	Signature Signature
	// Confirmation has the cosignatures that the member holds on extensions of the view, which may be its own alone.
	Confirmation *DetachedConfirmation
}

// Code implements wire.Message.
func (a *ReportAcknowledgment) Code(c *wire.Codec) {
	c.Uint(&a.Member)
	wire.Enum(c, &a.Status, ViewConflicting)
	c.Bool(&a.KeepsReceipts)
	a.Signature.Code(c)
	wire.Optional(c, &a.Confirmation)
}

// ReportAnswer has the acknowledgment of the member that received a report, and then those of its peers.
type ReportAnswer struct {
	Acknowledgments []ReportAcknowledgment
	// Evidence is that member's evidence against the log, if it holds any.
	Evidence *Evidence
}

// Code implements wire.Message.
func (a *ReportAnswer) Code(c *wire.Codec) {
	wire.List(c, &a.Acknowledgments, MaxGroupSize)
	wire.Optional(c, &a.Evidence)
}

func (g *Cosigners) getReportStatement(report *ViewReport, acknowledgment *ReportAcknowledgment) []byte {
	view, status := &report.View.TreeHead, Uint(acknowledgment.Status)
	if acknowledgment.Status == ViewMatched {
		return g.getStatement("view-answer", view, status)
	}
	receiptsHash := wire.Transform(Layout(report.codeReceipts), HashBytes)
	return g.getStatement("report-answer", view, status, &receiptsHash, Layout(func(c *wire.Codec) { c.Bool(&acknowledgment.KeepsReceipts) }))
}

// AcknowledgeReport returns the acknowledgment of member, without a confirmation.
func (g *Cosigners) AcknowledgeReport(report *ViewReport, member int, status ViewStatus, keepsReceipts bool, key *PrivateKey) ReportAcknowledgment {
	acknowledgment := ReportAcknowledgment{Member: uint64(member), Status: status, KeepsReceipts: keepsReceipts}
	acknowledgment.Signature = key.Sign(g.getReportStatement(report, &acknowledgment))
	return acknowledgment
}

// VerifyReportAcknowledgment checks the signature of acknowledgment. It does not cover KeepsReceipts of a matched view.
func (g *Cosigners) VerifyReportAcknowledgment(report *ViewReport, acknowledgment *ReportAcknowledgment) error {
	return g.verifyEncodedStatement(g.ConfigurationSequence, acknowledgment.Member, acknowledgment.Signature, "report-answer", g.getReportStatement(report, acknowledgment))
}

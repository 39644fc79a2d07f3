package protocol

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteRetire gives an aggregator the owner's retirement of the log.
const RouteRetire = "/v1/retire" // a sealed Transaction with Retire, RetireResponse

// LastHead is an aggregator's statement that it has durably stopped
// cosigning the log, and that Head extends every head that it has cosigned.
type LastHead Cosignature

// Code implements wire.Message.
func (h *LastHead) Code(c *wire.Codec) { (*Cosignature)(h).Code(c) }

// PendingDeletion is a forced deletion that a member holds.
type PendingDeletion struct {
	Write
	// WithheldSize, unless it is 0, is the size of the member's log when the deletion became overdue. It has cosigned no larger head.
	WithheldSize uint64
	// RecordVersion is the argument of Write.TargetsRecord.
	RecordVersion uint64 `sample:"-"`
}

// Code implements wire.Message. The RecordVersion is in the second part of the trailer.
func (d *PendingDeletion) Code(c *wire.Codec) {
	d.Write.Code(c)
	c.Uint(&d.WithheldSize)
}

// RetireResponse has the forced deletions that no confirmed head has applied. The signature of LastHead covers every field.
type RetireResponse struct {
	LastHead
	Deletions []PendingDeletion
	// IsUncertain says that the signer has not caught up with its peers since its start, so that an old disk may have cost it a confirmed write.
	IsUncertain bool
	// PolicyWithheldSize, unless it is 0, says that the signer's log lacks the final owner policy. It has cosigned no larger head, and served no later record.
	PolicyWithheldSize uint64
	// Cosignatures are, after a conviction, the latest of each member on the signer's log. They can prove which branch of a split was confirmed.
	Cosignatures []Cosignature
}

// Code implements wire.Message.
func (r *RetireResponse) Code(c *wire.Codec) {
	r.LastHead.Code(c)
	r.codeTrailer(c)
}

// codeTrailer has two parts. It codes no byte for the last ones if their fields are zero.
func (r *RetireResponse) codeTrailer(c *wire.Codec) {
	hasSecondPart := func() bool {
		return r.PolicyWithheldSize > 0 || len(r.Cosignatures) > 0 || slices.ContainsFunc(r.Deletions, func(deletion PendingDeletion) bool { return deletion.RecordVersion > 0 })
	}
	hasFirstPart := func() bool { return len(r.Deletions) > 0 || r.IsUncertain || hasSecondPart() }
	if !hasFirstPart() && !c.HasInput() {
		return
	}
	wire.List(c, &r.Deletions, MaxHeldDeletions)
	c.Bool(&r.IsUncertain)
	codesSecondPart := hasSecondPart() || c.HasInput()
	if codesSecondPart {
		c.Uint(&r.PolicyWithheldSize)
		for index := range r.Deletions {
			c.Uint(&r.Deletions[index].RecordVersion)
		}
		wire.List(c, &r.Cosignatures, MaxGroupSize)
	}
	if !hasFirstPart() || codesSecondPart != hasSecondPart() {
		c.Failf("a part of the trailer of a last head is present but empty")
	}
}

// SignRetireResponse sets the configuration, member and signature of response. key is that of member.
func (g *Cosigners) SignRetireResponse(response *RetireResponse, member int, key *PrivateKey) {
	response.ConfigurationSequence, response.Member = g.ConfigurationSequence, uint64(member)
	response.Signature = key.Sign(g.getStatement("last-head", &response.Head, Layout(response.codeTrailer)))
}

// VerifyLastHead checks that last is of this configuration and signed by the member that it names.
func (g *Cosigners) VerifyLastHead(last *LastHead) error {
	return g.verifyStatement(last.ConfigurationSequence, last.Member, last.Signature, "last-head", &last.Head)
}

// VerifySigner checks that key signed r, under any configuration of log. It ignores Member.
func (r *RetireResponse) VerifySigner(ledger Hash, log *Log, key PublicKey) error {
	signer := Cosigners{Ledger: ledger, Log: log, ConfigurationSequence: r.ConfigurationSequence, Group: AggregatorGroup{{PublicKey: key}}}
	return signer.verifyStatement(r.ConfigurationSequence, 0, r.Signature, "last-head", &r.Head, Layout(r.codeTrailer))
}

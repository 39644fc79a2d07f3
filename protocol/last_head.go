package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// RouteRetire gives an aggregator the owner's retirement of the log.
const RouteRetire = "/v1/retire" // a sealed Transaction with Retire, RetireResponse

// LastHead is an aggregator's statement that it has durably stopped
// cosigning the log, and that Head extends every head that it has cosigned.
type LastHead Cosignature

// Code implements wire.Message.
func (h *LastHead) Code(c *wire.Codec) { (*Cosignature)(h).Code(c) }

// maxRetiredDeletions exceeds what a member holds from its clients and from all peers.
const maxRetiredDeletions = 1 << 14

// RetireResponse has the forced deletions that no confirmed head has applied. The signature of LastHead covers them.
type RetireResponse struct {
	LastHead
	Deletions []Write
}

// Code implements wire.Message.
func (r *RetireResponse) Code(c *wire.Codec) {
	r.LastHead.Code(c)
	layOutDeletions(&r.Deletions)(c)
}

// layOutDeletions codes no byte for an empty list.
func layOutDeletions(deletions *[]Write) Layout {
	return func(c *wire.Codec) {
		if len(*deletions) > 0 || c.HasInput() {
			if wire.List(c, deletions, maxRetiredDeletions); len(*deletions) == 0 {
				c.Failf("list of deletions is present but empty")
			}
		}
	}
}

// SignLastHead signs head and the deletions of a RetireResponse with the key of member.
func (g *Cosigners) SignLastHead(head TreeHead, member int, key *PrivateKey, deletions ...Write) LastHead {
	return LastHead{g.ConfigurationSequence, uint64(member), head, key.Sign(g.getStatement("last-head", &head, layOutDeletions(&deletions)))}
}

// VerifyLastHead checks that last is of this configuration and signed by the member that it names.
func (g *Cosigners) VerifyLastHead(last *LastHead) error {
	return g.verifyStatement(last.ConfigurationSequence, last.Member, last.Signature, "last-head", &last.Head)
}

// VerifySigner checks that key signed r, under any configuration of log. It ignores Member.
func (r *RetireResponse) VerifySigner(ledger Hash, log *Log, key PublicKey) error {
	signer := Cosigners{Ledger: ledger, Log: log, ConfigurationSequence: r.ConfigurationSequence, Group: AggregatorGroup{{PublicKey: key}}}
	return signer.verifyStatement(r.ConfigurationSequence, 0, r.Signature, "last-head", &r.Head, layOutDeletions(&r.Deletions))
}

package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// RouteRetire gives an aggregator the owner's retirement of the log.
const RouteRetire = "/v1/retire" // a sealed Transaction with Retire, LastHead

// LastHead is an aggregator's statement that it has durably stopped
// cosigning the log, and that Head extends every head that it has cosigned.
type LastHead Cosignature

// Code implements wire.Message.
func (h *LastHead) Code(c *wire.Codec) { (*Cosignature)(h).Code(c) }

// SignLastHead signs head with the key of member.
func (g *Cosigners) SignLastHead(head TreeHead, member int, key *PrivateKey) LastHead {
	return LastHead{g.ConfigurationSequence, uint64(member), head, key.Sign(g.getStatement("last-head", &head))}
}

// VerifyLastHead checks that last is of this configuration and signed by the member that it names.
func (g *Cosigners) VerifyLastHead(last *LastHead) error {
	return g.verifyStatement(last.ConfigurationSequence, last.Member, last.Signature, "last-head", &last.Head)
}

// VerifySigner checks that key signed h, under any configuration of log. It ignores Member.
func (h *LastHead) VerifySigner(ledger Hash, log *Log, key PublicKey) error {
	signer := Cosigners{Ledger: ledger, Log: log, ConfigurationSequence: h.ConfigurationSequence, Group: AggregatorGroup{{PublicKey: key}}}
	return signer.verifyStatement(h.ConfigurationSequence, 0, h.Signature, "last-head", &h.Head)
}

package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// MaxCommitmentRequestBytes bounds a CommitmentRequest. A header with its signature has under 320 bytes.
const MaxCommitmentRequestBytes = (MaxFinalityDescendants + 2) * 320

// CommitmentRequest asks a server that does not know the ledger's tip for a commitment in Epoch.
type CommitmentRequest struct {
	// Epoch is that of the tip of Aggregator, which signs it.
	Epoch      uint64
	Aggregator PublicKey
	Signature  Signature
	// Final proves the latest final block. It is nil at height 0.
	Final *FinalityProof
}

// Code implements wire.Message.
func (r *CommitmentRequest) Code(c *wire.Codec) {
	c.Uint(&r.Epoch)
	r.Aggregator.Code(c)
	r.Signature.Code(c)
	wire.Optional(c, &r.Final)
}

func (l *Log) makeTipEpochStatement(ledger Hash, epoch uint64) []byte {
	return Statement("tip-epoch", &ledger, &l.ID, Uint(epoch))
}

// SignCommitmentRequest states that the ledger's tip has reached epoch.
func (l *Log) SignCommitmentRequest(ledger Hash, epoch uint64, aggregatorKey *PrivateKey) CommitmentRequest {
	return CommitmentRequest{Epoch: epoch, Aggregator: aggregatorKey.Public(), Signature: aggregatorKey.Sign(l.makeTipEpochStatement(ledger, epoch))}
}

// VerifyCommitmentRequest reports whether request.Aggregator has signed request.Epoch. It does not check request.Final.
func (l *Log) VerifyCommitmentRequest(ledger Hash, request *CommitmentRequest) bool {
	return l.Cache.Verify(request.Aggregator, l.makeTipEpochStatement(ledger, request.Epoch), request.Signature)
}

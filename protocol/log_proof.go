package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// RouteLogProof is RouteProof of an aggregator, for its own log or an earlier one whose attestations it retains.
const RouteLogProof = "/v1/log-proof" // LogProofRequest, ProofResponse

// LogProofRequest is a ProofRequest for the log with ID Log.
type LogProofRequest struct {
	Log Hash
	ProofRequest
}

// Code implements wire.Message.
func (r *LogProofRequest) Code(c *wire.Codec) {
	r.Log.Code(c)
	r.ProofRequest.Code(c)
}

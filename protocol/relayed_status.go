package protocol

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteRelayStatus is a route of edges, servers and aggregators: StatusRequest, StatusResponse.
const RouteRelayStatus = "/v1/relay/status"

// statusVersion leads a StatusRequest, so that a later release can answer each client in the encoding that it decodes.
const statusVersion = 1

// StatusRequest asks for a status that is signed after the request was made.
type StatusRequest struct {
	// Challenge is the leaf of a client's nonce, or the root of a relay's batch of challenges.
	Challenge Hash
}

// NewStatusRequest returns the request of a client with a random nonce.
func NewStatusRequest(nonce Hash) StatusRequest {
	return StatusRequest{Challenge: hashPrefixed(prefixBatchLeaf, nonce[:])}
}

// Code implements wire.Message.
func (r *StatusRequest) Code(c *wire.Codec) {
	c.Version(statusVersion)
	r.Challenge.Code(c)
}

// StatusResponse answers RouteRelayStatus.
type StatusResponse struct {
	// Fresh is nil if too few validators signed one status for the relay in time.
	Fresh *FreshStatus
}

// Code implements wire.Message.
func (r *StatusResponse) Code(c *wire.Codec) {
	c.Version(statusVersion)
	wire.Optional(c, &r.Fresh)
}

// FreshStatus proves that Status was the final status of more than a third of the validators after a challenge was chosen.
type FreshStatus struct {
	// Path leads from the challenge to the signed root.
	Path   BatchPath
	Status LogStatus
	// Signatures has exactly Genesis.GetValidatorWitnessCount entries, in ascending validator order.
	Signatures []ValidatorSignature
}

// Code implements wire.Message.
func (f *FreshStatus) Code(c *wire.Codec) {
	f.Path.Code(c)
	f.Status.Code(c)
	wire.List(c, &f.Signatures, MaxValidators)
}

// FreshStatement returns the bytes that a validator signs if s is its final status when it receives challengeRoot.
func (s *LogStatus) FreshStatement(ledgerID, challengeRoot Hash) []byte {
	return Statement("fresh-log-status", &ledgerID, &challengeRoot, s)
}

// Verify checks that f answers request on the ledger of genesis, whose ID is ledgerID. cache may be nil.
func (f *FreshStatus) Verify(genesis *Genesis, ledgerID Hash, request StatusRequest, cache *SignatureCache) error {
	statement := f.Status.FreshStatement(ledgerID, f.Path.ComputeRoot(request.Challenge))
	if err := genesis.VerifyValidatorSignatures(cache, statement, f.Signatures, genesis.GetValidatorWitnessCount()); err != nil {
		return fmt.Errorf("relayed log status: %w", err)
	}
	return nil
}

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

// FreshStatus proves that Status was the final status of its signers after a challenge was chosen. They are more than a third
// of the validators, each with a recent final block, or else a quorum, whose answers on RouteLogStatus would have no age either.
type FreshStatus struct {
	// Path leads from the challenge to the signed root.
	Path   BatchPath
	Status LogStatus
	// Signatures has exactly Genesis.GetValidatorWitnessCount or Genesis.GetValidatorQuorum entries, in ascending validator order.
	Signatures []StatusSignature
}

// Code implements wire.Message.
func (f *FreshStatus) Code(c *wire.Codec) {
	f.Path.Code(c)
	f.Status.Code(c)
	wire.List(c, &f.Signatures, MaxValidators)
}

// StatusSignature is one validator's signature on a FreshStatement.
type StatusSignature struct {
	ValidatorSignature
	// LagSlots is the age of the validator's final block beyond the confirmation depth. The status lacks what became final in that time.
	// GetMaxStatusLag stands for any greater or unknown age.
	LagSlots uint64
}

// Code implements wire.Message.
func (s *StatusSignature) Code(c *wire.Codec) {
	s.ValidatorSignature.Code(c)
	c.Uint(&s.LagSlots)
}

// GetMaxStatusLag returns the StatusSignature.LagSlots that counts only in a quorum. Any lower one leaves a status a quarter of an epoch of validity.
func (p *LedgerParameters) GetMaxStatusLag() uint64 {
	return min(p.ConfirmationDepth+p.EpochBlocks/2, p.EpochBlocks*3/4)
}

// FreshStatement returns the bytes that a validator signs if s is its final status when it receives challengeRoot.
func (s *LogStatus) FreshStatement(ledgerID, challengeRoot Hash, lagSlots uint64) []byte {
	return Statement("fresh-log-status", &ledgerID, &challengeRoot, s, Uint(lagSlots))
}

// GetLagSlots returns the largest LagSlots, which is at least that of an honest signer. It is 0 if a quorum of g has signed.
func (f *FreshStatus) GetLagSlots(g *Genesis) (lagSlots uint64) {
	if len(f.Signatures) == g.GetValidatorQuorum() {
		return 0
	}
	for _, signed := range f.Signatures {
		lagSlots = max(lagSlots, signed.LagSlots)
	}
	return lagSlots
}

// VerifyStatusSignature checks one signature on status for challengeRoot. cache may be nil.
func (g *Genesis) VerifyStatusSignature(cache *SignatureCache, ledgerID, challengeRoot Hash, status *LogStatus, signed StatusSignature) error {
	if maxLag := g.Ledger.GetMaxStatusLag(); signed.LagSlots > maxLag {
		return fmt.Errorf("validator %d lags by %d slots; expected at most %d", signed.Validator, signed.LagSlots, maxLag)
	}
	return g.VerifyValidatorSignatures(cache, status.FreshStatement(ledgerID, challengeRoot, signed.LagSlots), []ValidatorSignature{signed.ValidatorSignature}, 1)
}

// Verify checks that f answers request on the ledger of genesis, whose ID is ledgerID. cache may be nil.
func (f *FreshStatus) Verify(genesis *Genesis, ledgerID Hash, request StatusRequest, cache *SignatureCache) error {
	if len(f.Signatures) != genesis.GetValidatorWitnessCount() && len(f.Signatures) != genesis.GetValidatorQuorum() {
		return fmt.Errorf("relayed log status: %d validators have signed; expected %d or %d", len(f.Signatures), genesis.GetValidatorWitnessCount(), genesis.GetValidatorQuorum())
	}
	if lagSlots, maxLag := f.GetLagSlots(genesis), genesis.Ledger.GetMaxStatusLag(); lagSlots >= maxLag {
		return fmt.Errorf("relayed log status: a validator lags by %d slots; expected fewer than %d, or a quorum of signers", lagSlots, maxLag)
	}
	challengeRoot := f.Path.ComputeRoot(request.Challenge)
	for index, signed := range f.Signatures {
		if index > 0 && signed.Validator <= f.Signatures[index-1].Validator {
			return fmt.Errorf("relayed log status: signature %d names validator %d; expected ascending indexes", index, signed.Validator)
		} else if err := genesis.VerifyStatusSignature(cache, ledgerID, challengeRoot, &f.Status, signed); err != nil {
			return fmt.Errorf("relayed log status: %w", err)
		}
	}
	return nil
}

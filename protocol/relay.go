package protocol

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Routes on which the provider forwards a client's request to the aggregators. It forwards RouteProgress unchanged.
const (
	RouteRelayAttest   = "/v1/relay/attest"   // Attestation, RelayedAcknowledgments
	RouteRelayBoundary = "/v1/relay/boundary" // a random Hash as the nonce, RelayedBoundaries
)

// Routes of an aggregator whose responses are signed in full, so that the provider can relay them.
const (
	RouteAttestBatch = "/v1/attest-batch" // AttestationBatch, AcknowledgmentBatch
	RouteBoundary    = "/v1/boundary"     // the root Hash of a batch of nonces, SignedBoundary
)

// MaxBatchAttestations bounds an AttestationBatch.
const MaxBatchAttestations = 256

// AttestationBatch holds attestations for one aggregator group.
type AttestationBatch struct {
	Attestations []Attestation
}

// Code implements wire.Message.
func (b *AttestationBatch) Code(c *wire.Codec) { wire.List(c, &b.Attestations, MaxBatchAttestations) }

// RelayedAcknowledgment is the acknowledgment of the aggregator at index Member of the client's group.
// Its RequestsReceipts has no meaning: a client whose view is not matched goes to the aggregators itself.
type RelayedAcknowledgment struct {
	Member         uint64
	Acknowledgment Acknowledgment
}

// Code implements wire.Message.
func (a *RelayedAcknowledgment) Code(c *wire.Codec) {
	c.Uint(&a.Member)
	a.Acknowledgment.Code(c)
}

// RelayedAcknowledgments answers RouteRelayAttest. The provider may repeat a member, which counts once.
type RelayedAcknowledgments struct {
	Acknowledgments []RelayedAcknowledgment
}

// Code implements wire.Message.
func (r *RelayedAcknowledgments) Code(c *wire.Codec) { wire.List(c, &r.Acknowledgments, MaxGroupSize) }

// RelayedAcknowledgmentStatement is AcknowledgmentStatement that also covers the ledger and the configuration sequence.
func (l *Log) RelayedAcknowledgmentStatement(ledger Hash, configurationSequence, epoch uint64, batchRoot Hash) []byte {
	return l.getConfigurationStatement("relayed-acknowledgment", ledger, configurationSequence, Uint(epoch), &batchRoot)
}

// VerifyRelayedAcknowledgment checks that the named member of group acknowledged attestation.
func (l *Log) VerifyRelayedAcknowledgment(ledger Hash, group AggregatorGroup, attestation *Attestation, relayed *RelayedAcknowledgment) error {
	if relayed.Member >= uint64(len(group)) {
		return fmt.Errorf("acknowledgment names member %d of a group of %d", relayed.Member, len(group))
	}
	acknowledgment := &relayed.Acknowledgment
	return l.verifyAcknowledgment(group[relayed.Member].PublicKey, attestation, acknowledgment, func(epoch uint64, batchRoot Hash) []byte {
		return l.RelayedAcknowledgmentStatement(ledger, acknowledgment.ConfigurationSequence, epoch, batchRoot)
	})
}

// HashBoundaryLeaf returns the leaf of a client's nonce in a batch of boundary queries.
func HashBoundaryLeaf(nonce Hash) Hash { return hashPrefixed(prefixBatchLeaf, nonce[:]) }

// SignedBoundary is the EpochResponse of a member of group 0. It signs the queries' nonces, so it cannot be replayed.
type SignedBoundary struct {
	Member    uint64
	Boundary  EpochResponse
	Signature Signature
}

// Code implements wire.Message.
func (b *SignedBoundary) Code(c *wire.Codec) {
	c.Uint(&b.Member)
	b.Boundary.Code(c)
	b.Signature.Code(c)
}

// SignBoundary answers the queries under nonceRoot with the key of member.
func (g *Cosigners) SignBoundary(nonceRoot Hash, boundary EpochResponse, member int, key *PrivateKey) SignedBoundary {
	return SignedBoundary{uint64(member), boundary, key.Sign(g.getStatement("boundary", &nonceRoot, &boundary))}
}

// VerifyBoundary checks that the member that signed names has answered the queries under nonceRoot.
func (g *Cosigners) VerifyBoundary(nonceRoot Hash, signed *SignedBoundary) error {
	return g.verifyStatement(g.ConfigurationSequence, signed.Member, signed.Signature, "boundary", &nonceRoot, &signed.Boundary)
}

// RelayedBoundaries answers RouteRelayBoundary.
type RelayedBoundaries struct {
	// Path leads from HashBoundaryLeaf to the root that each boundary signs.
	Path       BatchPath
	Boundaries []SignedBoundary
}

// Code implements wire.Message.
func (r *RelayedBoundaries) Code(c *wire.Codec) {
	r.Path.Code(c)
	wire.List(c, &r.Boundaries, MaxGroupSize)
}

// VerifyBoundaries checks that relayed holds the answers of a quorum of distinct members to the query with nonce.
func (g *Cosigners) VerifyBoundaries(nonce Hash, relayed *RelayedBoundaries) error {
	nonceRoot := relayed.Path.ComputeRoot(HashBoundaryLeaf(nonce))
	var members MemberSet
	for _, signed := range relayed.Boundaries {
		if err := g.VerifyBoundary(nonceRoot, &signed); err != nil {
			return err
		}
		members |= 1 << signed.Member
	}
	if members.Count() != len(relayed.Boundaries) || !g.IsQuorum(members) {
		return fmt.Errorf("%d boundaries are from %d members; expected one each from at least %d", len(relayed.Boundaries), members.Count(), g.Group.Quorum())
	}
	return nil
}

package protocol

import (
	"math/bits"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// AcknowledgedAttestation names an attestation by its index in an AttestationBatch.
type AcknowledgedAttestation struct {
	Index    uint64
	Statuses []ViewStatus
}

// Code implements wire.Message.
func (a *AcknowledgedAttestation) Code(c *wire.Codec) {
	c.Uint(&a.Index)
	codeStatuses(c, &a.Statuses)
}

// AcknowledgmentTree is the acknowledgments under one signature. It has no paths, because the relay can compute them.
type AcknowledgmentTree struct {
	Epoch, ConfigurationSequence uint64
	Leaves                       []AcknowledgedAttestation
	// Signature is over RelayedAcknowledgmentStatement.
	Signature Signature
}

// Code implements wire.Message.
func (t *AcknowledgmentTree) Code(c *wire.Codec) {
	c.Uint(&t.Epoch)
	c.Uint(&t.ConfigurationSequence)
	wire.List(c, &t.Leaves, MaxBatchAttestations)
	t.Signature.Code(c)
}

func (t *AcknowledgmentTree) buildTree(attestationHashes []Hash) BatchTree {
	leaves := make([]Hash, len(t.Leaves))
	for position, leaf := range t.Leaves {
		leaves[position] = HashAcknowledgmentLeaf(attestationHashes[leaf.Index], leaf.Statuses)
	}
	return NewBatchTree(leaves)
}

// AcknowledgmentBatch answers an AttestationBatch. It omits the attestations that were refused.
// It has several trees only for duplicates, or if the epoch or the configuration has changed meanwhile.
type AcknowledgmentBatch struct {
	Trees []AcknowledgmentTree
}

// Code implements wire.Message.
func (b *AcknowledgmentBatch) Code(c *wire.Codec) { wire.List(c, &b.Trees, MaxBatchAttestations) }

// SignAcknowledgmentTree sets the signature of tree, which must have a leaf. attestationHashes are those of the whole AttestationBatch.
func (l *Log) SignAcknowledgmentTree(ledger Hash, tree *AcknowledgmentTree, attestationHashes []Hash, key *PrivateKey) {
	tree.Signature = key.Sign(l.RelayedAcknowledgmentStatement(ledger, tree.ConfigurationSequence, tree.Epoch, tree.buildTree(attestationHashes).Root()))
}

// ExpandAcknowledgments returns for each attestation of request the acknowledgment in response that
// passes VerifyRelayedAcknowledgment, or nil. attestationHashes are those of request.
func (l *Log) ExpandAcknowledgments(ledger Hash, aggregator PublicKey, request *AttestationBatch, attestationHashes []Hash, response *AcknowledgmentBatch) []*Acknowledgment {
	expanded, leafCount := make([]*Acknowledgment, len(attestationHashes)), 0
	for _, signed := range response.Trees {
		if leafCount += len(signed.Leaves); leafCount > len(expanded) || !request.hasLeaves(signed.Leaves) {
			continue
		}
		tree := signed.buildTree(attestationHashes)
		if !aggregator.Verify(l.RelayedAcknowledgmentStatement(ledger, signed.ConfigurationSequence, signed.Epoch, tree.Root()), signed.Signature) {
			continue
		}
		depth := bits.Len(uint(len(signed.Leaves) - 1))
		acknowledgments, siblings := make([]Acknowledgment, len(signed.Leaves)), make([]Hash, depth*len(signed.Leaves))
		for position, leaf := range signed.Leaves {
			next := &acknowledgments[position]
			*next = Acknowledgment{Epoch: signed.Epoch, Statuses: leaf.Statuses, Signature: signed.Signature, ConfigurationSequence: signed.ConfigurationSequence}
			next.Path.Siblings, expanded[leaf.Index] = siblings[depth*position:][:0:depth], next
			tree.ExtendPath(&next.Path, position)
		}
	}
	return expanded
}

// hasLeaves reports whether there are leaves, and each has one status for each view of an attestation in b.
func (b *AttestationBatch) hasLeaves(leaves []AcknowledgedAttestation) bool {
	for _, leaf := range leaves {
		if leaf.Index >= uint64(len(b.Attestations)) || len(leaf.Statuses) != len(b.Attestations[leaf.Index].Views) {
			return false
		}
	}
	return len(leaves) > 0
}

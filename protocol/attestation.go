package protocol

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Limits of an attestation and of the receipts that may follow it.
const (
	MaxAttestedOperations = 1 << 24
	MaxUploadedReceipts   = 64
)

// Operation is one leaf of a client's operation log.
type Operation struct {
	IsWrite bool   `json:"is_write"`
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	// ValueHash is zero for an absent key or a tombstone.
	ValueHash Hash `json:"value_hash"`
	// Head is that of the receipt's checkpoint.
	Head TreeHead `json:"head"`
	// Salt is secret and random, so that the root of the operation log hides the keys.
	Salt Hash `json:"salt"`
}

// Code implements wire.Message.
func (o *Operation) Code(c *wire.Codec) {
	c.Version(FormatVersion)
	c.Bool(&o.IsWrite)
	c.String(&o.Key, MaxKeyBytes)
	c.Uint(&o.Version)
	o.ValueHash.Code(c)
	o.Head.Code(c)
	o.Salt.Code(c)
}

// LeafHash returns the operation's hash in the operation log.
func (o *Operation) LeafHash() Hash { return wire.Transform(o, HashLeaf) }

// Attestation is a client's signed commitment to its operations since its previous attestation.
type Attestation struct {
	Log    Hash      `json:"log"`
	Client PublicKey `json:"client"`
	// Operations is the head of the RFC 6962 tree over those operations.
	Operations    TreeHead     `json:"operations"`
	RejectedCount uint64       `json:"rejected_count"`
	Views         []Checkpoint `json:"views"`
	Signature     Signature    `json:"signature"`
}

func (a *Attestation) codeSigned(c *wire.Codec) {
	c.Version(FormatVersion)
	a.Log.Code(c)
	a.Client.Code(c)
	a.Operations.Code(c)
	c.Uint(&a.RejectedCount)
	wire.List(c, &a.Views, MaxViews)
	if max(a.Operations.Size, a.RejectedCount) > MaxAttestedOperations {
		c.Failf("attestation counts more than %d operations", MaxAttestedOperations)
	}
}

// Code implements wire.Message.
func (a *Attestation) Code(c *wire.Codec) {
	a.codeSigned(c)
	a.Signature.Code(c)
}

// Statement returns the bytes that the client signs.
func (a *Attestation) Statement() []byte { return Statement("attestation", Layout(a.codeSigned)) }

// Sign sets Client and Signature.
func (a *Attestation) Sign(clientKey *PrivateKey) {
	a.Client = clientKey.Public()
	a.Signature = clientKey.Sign(a.Statement())
}

// Hash returns the attestation's identity, which is also its leaf hash in a bundle.
func (a *Attestation) Hash() Hash { return wire.Transform(a, HashLeaf) }

// ViewStatus is an aggregator's unproven opinion of a view.
type ViewStatus uint8

// View statuses.
const (
	// ViewMatched is a prefix of the aggregator's replayed log.
	ViewMatched ViewStatus = iota + 1
	// ViewUnknown is larger than the replayed log.
	ViewUnknown
	// ViewConflicting differs from the replayed log at its size.
	ViewConflicting
)

var viewStatusNames = enumNames[ViewStatus]{"matched", "unknown", "conflicting"}

func (s ViewStatus) String() string { return viewStatusNames.format(s) }

// Acknowledgment is an aggregator's promise to bundle an attestation in Epoch. It is sent after fsync.
type Acknowledgment struct {
	Epoch uint64
	// Statuses has one element per view.
	Statuses []ViewStatus
	// Path leads from HashAcknowledgmentLeaf to the signed batch root.
	Path      BatchPath
	Signature Signature
	// RequestsReceipts asks for a ReceiptUpload. It is not signed.
	RequestsReceipts bool
	// ConfigurationSequence is that of the final configuration under which the aggregator acknowledges.
	// A client that does not know it yet must not count the acknowledgment. It is not signed.
	ConfigurationSequence uint64
}

func codeStatuses(c *wire.Codec, statuses *[]ViewStatus) {
	wire.Slice(c, statuses, MaxViews, func(c *wire.Codec, status *ViewStatus) { wire.Enum(c, status, ViewConflicting) })
}

// Code implements wire.Message.
func (a *Acknowledgment) Code(c *wire.Codec) {
	c.Uint(&a.Epoch)
	codeStatuses(c, &a.Statuses)
	a.Path.Code(c)
	a.Signature.Code(c)
	c.Bool(&a.RequestsReceipts)
	c.Uint(&a.ConfigurationSequence)
}

// HashAcknowledgmentLeaf returns an attestation's leaf in a batch of acknowledgments.
func HashAcknowledgmentLeaf(attestationHash Hash, statuses []ViewStatus) Hash {
	return wire.Transform(Layout(func(c *wire.Codec) {
		attestationHash.Code(c)
		codeStatuses(c, &statuses)
	}), func(encoded []byte) Hash { return hashPrefixed(prefixBatchLeaf, encoded) })
}

// AcknowledgmentStatement returns the bytes that an aggregator signs for one batch.
func (l *Log) AcknowledgmentStatement(epoch uint64, batchRoot Hash) []byte {
	return Statement("acknowledgment", &l.ID, Uint(epoch), &batchRoot)
}

// VerifyAcknowledgment checks that aggregator acknowledged attestation.
func (l *Log) VerifyAcknowledgment(aggregator PublicKey, attestation *Attestation, acknowledgment *Acknowledgment) error {
	return l.verifyAcknowledgment(aggregator, attestation, acknowledgment, l.AcknowledgmentStatement)
}

func (l *Log) verifyAcknowledgment(aggregator PublicKey, attestation *Attestation, acknowledgment *Acknowledgment, getStatement func(epoch uint64, batchRoot Hash) []byte) error {
	if len(acknowledgment.Statuses) != len(attestation.Views) {
		return fmt.Errorf("acknowledgment has %d statuses for %d views", len(acknowledgment.Statuses), len(attestation.Views))
	}
	root := acknowledgment.Path.ComputeRoot(HashAcknowledgmentLeaf(attestation.Hash(), acknowledgment.Statuses))
	if !l.Cache.Verify(aggregator, getStatement(acknowledgment.Epoch, root), acknowledgment.Signature) {
		return errors.New("acknowledgment has an invalid signature")
	}
	return nil
}

// ReceiptUpload gives an aggregator the receipts behind an attestation whose views it could not match.
type ReceiptUpload struct {
	AttestationHash Hash
	Observations    []Observation
}

// Code implements wire.Message.
func (u *ReceiptUpload) Code(c *wire.Codec) {
	u.AttestationHash.Code(c)
	wire.List(c, &u.Observations, MaxUploadedReceipts)
}

package api

import (
	"fmt"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteStage is a route of an aggregator's public port and of a server's peer port.
const RouteStage = "/v4/stage" // StageRequest, StageResponse

// MaxCertificateBytes bounds an encoded Certificate.
const MaxCertificateBytes = 1 << 10

// StagingTerms are what a node signs together with a write: it has synced that write's value of ValueBytes,
// and keeps it for as long as the write can get a log index below ExpiryIndex.
type StagingTerms struct {
	ConfigurationSequence, ValueBytes, ExpiryIndex uint64
}

// Code implements wire.Message.
func (t *StagingTerms) Code(c *wire.Codec) {
	c.Uint(&t.ConfigurationSequence)
	c.Uint(&t.ValueBytes)
	c.Uint(&t.ExpiryIndex)
}

// makeStatement includes the key and the version, because a node deletes a staged value once another write has taken them.
func (t *StagingTerms) makeStatement(purpose string, ledger protocol.Hash, log *protocol.Log, write *protocol.Write) []byte {
	return protocol.Statement(purpose, &ledger, &log.ID, t, new(protocol.HashKey(write.Key)), protocol.Uint(write.Version), &write.ValueHash)
}

// Sign returns a member's signature for a Certificate.
func (t *StagingTerms) Sign(ledger protocol.Hash, log *protocol.Log, write *protocol.Write, key *protocol.PrivateKey) protocol.Signature {
	return key.Sign(t.makeStatement("availability", ledger, log, write))
}

// VerifySignature checks that signed is the result of Sign by a member of cosigners.
func (t *StagingTerms) VerifySignature(cosigners *protocol.Cosigners, write *protocol.Write, signed AvailabilitySignature) error {
	switch {
	case t.ConfigurationSequence != cosigners.ConfigurationSequence:
		return fmt.Errorf("availability signature has configuration sequence %d; expected %d", t.ConfigurationSequence, cosigners.ConfigurationSequence)
	case signed.Member >= uint64(len(cosigners.Group)):
		return fmt.Errorf("availability signature names member %d of a group of %d", signed.Member, len(cosigners.Group))
	case !cosigners.Log.Cache.Verify(cosigners.Group[signed.Member].PublicKey, t.makeStatement("availability", cosigners.Ledger, cosigners.Log, write), signed.Signature):
		return fmt.Errorf("availability signature of member %d is invalid", signed.Member)
	}
	return nil
}

// AvailabilitySignature is the signature of the member with index Member in group 0.
type AvailabilitySignature struct {
	Member    uint64
	Signature protocol.Signature
}

// Code implements wire.Message.
func (s *AvailabilitySignature) Code(c *wire.Codec) {
	c.Uint(&s.Member)
	s.Signature.Code(c)
}

// Certificate is an availability certificate. If Verify accepts it, the value of its write is on f + 1 honest members' disks.
// A server that signs unconfirmed heads may store one with fewer signatures.
type Certificate struct {
	StagingTerms
	Signatures []AvailabilitySignature
}

// Code implements wire.Message.
func (f *Certificate) Code(c *wire.Codec) {
	f.StagingTerms.Code(c)
	wire.List(c, &f.Signatures, protocol.MaxGroupSize)
}

// DecodeCertificate decodes what an entry holds in place of a large value.
func DecodeCertificate(encoded []byte) (*Certificate, error) {
	certificate := new(Certificate)
	return certificate, wire.Decode(encoded, certificate)
}

// Verify checks that a quorum of cosigners keeps the value of write, which has the log index entryIndex.
func (f *Certificate) Verify(cosigners *protocol.Cosigners, write *protocol.Write, entryIndex uint64) error {
	if entryIndex >= f.ExpiryIndex {
		return fmt.Errorf("certificate of entry %d has expiry index %d", entryIndex, f.ExpiryIndex)
	}
	var members protocol.MemberSet
	for _, signed := range f.Signatures {
		if err := f.VerifySignature(cosigners, write, signed); err != nil {
			return err
		}
		members |= 1 << signed.Member
	}
	if !cosigners.IsQuorum(members) {
		return fmt.Errorf("certificate is from %d members; expected at least %d", members.Count(), cosigners.Group.Quorum())
	}
	return nil
}

// StageRequest asks a node to keep the value of a write that is yet to be submitted.
// With an empty Value it extends the terms of a value that the node already has.
type StageRequest struct {
	StagingTerms
	// ServerSignature keeps anyone but the provider from spending a publisher's quota.
	ServerSignature protocol.Signature
	protocol.WriteWithValue
}

// Code implements wire.Message.
func (r *StageRequest) Code(c *wire.Codec) {
	r.StagingTerms.Code(c)
	r.ServerSignature.Code(c)
	r.WriteWithValue.Code(c)
}

// MakeServerStatement returns what ServerSignature signs.
func (r *StageRequest) MakeServerStatement(ledger protocol.Hash, log *protocol.Log) []byte {
	return r.makeStatement("stage-request", ledger, log, &r.Write)
}

// StageResponse answers a StageRequest.
type StageResponse struct {
	// IsStaged is false if the request had no value and the node needs it.
	IsStaged bool
	// Signature is a member's on the request's terms. A server leaves it zero.
	Signature protocol.Signature
}

// Code implements wire.Message.
func (r *StageResponse) Code(c *wire.Codec) {
	c.Bool(&r.IsStaged)
	r.Signature.Code(c)
}

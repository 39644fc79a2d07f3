package protocol

import "github.com/tallyrod/tallyrod/protocol/wire"

// RouteVoidedDeletions is a route of an aggregator of group 0.
const RouteVoidedDeletions = "/v1/voided-deletions" // VoidedDeletionsRequest, VoidedDeletionsResponse

// MaxHeldDeletions bounds the forced deletions that a member holds from its clients and from all peers.
const MaxHeldDeletions = 1 << 14

// TargetsRecord reports whether the forced deletion w, whose signer has lost its authority, was meant to replace the value in current.
// recordVersion is that of the key's record while w was last valid. A later record counts only if that authority has written it, and so precedes the change.
func (w *Write) TargetsRecord(current *Write, recordVersion uint64) bool {
	return current != nil && !current.Tombstone && w.canSkipFrom(current.Version) && w.CheckReplacedRecord(current) == nil &&
		(current.Version == recordVersion || (current.Signer == w.Signer && current.RegistrationVersion == w.RegistrationVersion))
}

// VoidedDeletion is a record whose forced deletion never applied, because a registration or an owner policy replaced the signer first.
type VoidedDeletion struct {
	Key string `json:"key"`
	// Version is that of the record.
	Version uint64 `json:"version"`
}

// Code implements wire.Message.
func (d *VoidedDeletion) Code(c *wire.Codec) {
	c.String(&d.Key, MaxKeyBytes)
	c.Uint(&d.Version)
}

// VoidedDeletionsRequest asks a member whose log has MinSize entries for the voided deletions that Publisher has signed, or the owner if that is empty.
type VoidedDeletionsRequest struct {
	Log, Nonce Hash
	Publisher  string
	MinSize    uint64
}

// Code implements wire.Message.
func (r *VoidedDeletionsRequest) Code(c *wire.Codec) {
	r.Log.Code(c)
	r.Nonce.Code(c)
	c.String(&r.Publisher, MaxKeyBytes)
	c.Uint(&r.MinSize)
}

// VoidedDeletionsResponse is a member's signed answer to a VoidedDeletionsRequest.
type VoidedDeletionsResponse struct {
	Deletions []VoidedDeletion
	Signature Signature
}

func (r *VoidedDeletionsResponse) codeSigned(c *wire.Codec) {
	wire.List(c, &r.Deletions, MaxHeldDeletions)
}

// Code implements wire.Message.
func (r *VoidedDeletionsResponse) Code(c *wire.Codec) {
	r.codeSigned(c)
	r.Signature.Code(c)
}

// SignVoidedDeletions sets the Signature of response.
func (g *Cosigners) SignVoidedDeletions(request *VoidedDeletionsRequest, response *VoidedDeletionsResponse, key *PrivateKey) {
	response.Signature = key.Sign(g.getStatement("voided-deletions", request, Layout(response.codeSigned)))
}

// VerifyVoidedDeletions checks that member has signed response for request.
func (g *Cosigners) VerifyVoidedDeletions(request *VoidedDeletionsRequest, response *VoidedDeletionsResponse, member int) error {
	return g.verifyStatement(g.ConfigurationSequence, uint64(member), response.Signature, "voided-deletions", request, Layout(response.codeSigned))
}

// JudgeVoidedDeletion takes how many of the responseCount members that have answered hold a voided deletion. Anyone with the replaced key can sign one
// afterwards, so only f+1 holders prove that it was once valid. It is possible if the silent members would make up the difference.
func (g AggregatorGroup) JudgeVoidedDeletion(holderCount, responseCount int) (isProven, isPossible bool) {
	faultCount := len(g) - g.Quorum()
	return holderCount > faultCount, holderCount > 0 && holderCount+len(g)-responseCount > faultCount
}

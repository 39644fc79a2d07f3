package protocol

import (
	"cmp"
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteForce is a route of an aggregator of group 0.
const RouteForce = "/v1/force" // ForceRequest, ForceResponse

// MaxForcedSkip bounds the difference between the version of a forced deletion and that of the record that it replaces.
const MaxForcedSkip = 1 << 20

// SelectForcedVersion returns a version for the forced deletion of a key at about currentVersion.
// It is random, so that nobody can sign its successor ahead, and stays valid if currentVersion is off by MaxForcedSkip/4.
func SelectForcedVersion(currentVersion uint64, random *rand.Rand) uint64 {
	return min(currentVersion+MaxForcedSkip/4+random.Uint64N(MaxForcedSkip/2), wire.MaxUint)
}

// GetPreviousVersion returns the version of the record that w has replaced.
func (w *Write) GetPreviousVersion() uint64 {
	if w.IsForced {
		return w.ReplacedVersion
	}
	return w.Version - 1
}

// HoldsVersion reports whether the entry of w has taken or skipped version, so that no other write of the log has it.
func (w *Write) HoldsVersion(version uint64) bool {
	return version == w.Version || (w.GetPreviousVersion() < version && version < w.Version)
}

// canSkipFrom reports whether the version of the forced deletion w lets it replace a record of currentVersion.
func (w *Write) canSkipFrom(currentVersion uint64) bool {
	return 0 < currentVersion && currentVersion < w.Version && w.Version-currentVersion <= MaxForcedSkip
}

// SetReplacedVersion completes a forced deletion that is about to replace a record of currentVersion. It changes no other write.
func (w *Write) SetReplacedVersion(currentVersion uint64) {
	if w.IsForced {
		w.ReplacedVersion = currentVersion
	}
}

// CheckReplacedRecord is the part of the transition rule that needs the key's record, which may be nil. Only a forced deletion can fail it.
// The ordinary deletion has no version below MaxChainStart. So it has not applied, unless it is current or lies below the chain of current.
func (w *Write) CheckReplacedRecord(current *Write) error {
	if w.MaxChainStart == 0 || current == nil {
		return nil
	}
	if current.OperationID == w.OperationID || current.Version > w.MaxChainStart+current.ChainDepth {
		return Errorf(CodeConflict, "forced deletion of key %q with max_chain_start %d cannot replace version %d with chain_depth %d, since its operation may have applied",
			w.Key, w.MaxChainStart, current.Version, current.ChainDepth)
	}
	return nil
}

// CheckForcedDeletion is the transition rule for a forced deletion whose ReplacedVersion is not set yet, apart from its signature.
func (l *Log) CheckForcedDeletion(deletion Write, current, registration *Write) error {
	if !deletion.IsForced {
		return Errorf(CodeInvalid, "write of key %q is not a forced deletion", deletion.Key)
	}
	deletion.SetReplacedVersion(current.GetVersion())
	return l.CheckTransition(&deletion, current, registration)
}

// CheckTransition is CheckWrite and CheckReplacedRecord, for a caller that has the key's record.
func (l *Log) CheckTransition(write, current, registration *Write) error {
	return cmp.Or(l.CheckWrite(write, current.GetVersion(), current.Hash(), registration), write.CheckReplacedRecord(current))
}

// ForceRequest asks a member for the state of Key, and to enforce Deletion.
type ForceRequest struct {
	Log   Hash
	Nonce Hash
	Key   string
	// Version, unless it is 0, asks whether the write of OperationID holds it. That is the ordinary deletion, or a write that precedes it.
	Version     uint64
	OperationID OperationID
	// Deletion is nil, or a forced deletion of Key.
	Deletion *Write
}

// Code implements wire.Message.
func (r *ForceRequest) Code(c *wire.Codec) {
	r.Log.Code(c)
	r.Nonce.Code(c)
	c.String(&r.Key, MaxKeyBytes)
	c.Uint(&r.Version)
	c.Fixed(r.OperationID[:])
	wire.Optional(c, &r.Deletion)
}

// KeyState is what a client needs to sign a forced deletion, at the head of one member's log.
type KeyState struct {
	// Version is that of the key's record, and RegistrationVersion that of its publisher's. Each is 0 if there is none.
	Version, RegistrationVersion uint64
	IsTombstone                  bool
	// WriteNonce is that of the log's current Binding.
	WriteNonce uint64
}

// ForceResponse is a member's signed answer to a ForceRequest.
type ForceResponse struct {
	ConfigurationSequence uint64
	KeyState
	// HasOperation says that the request's operation may hold its Version: the member's log has it there, or
	// the holder is pruned and no longer the key's record. If Deletion has that operation ID, a holder that is neither signed nor confirmed counts too.
	HasOperation bool
	// IsAcknowledged says that the member has synced the request's deletion, and keeps it until a confirmed
	// head has made it invalid. Without one in the request, it says that the log lacks a forced deletion of the key.
	IsAcknowledged bool
	Signature      Signature
}

func (r *ForceResponse) codeSigned(c *wire.Codec) {
	c.Uint(&r.Version)
	c.Uint(&r.RegistrationVersion)
	c.Bool(&r.IsTombstone)
	c.Uint(&r.WriteNonce)
	c.Bool(&r.HasOperation)
	c.Bool(&r.IsAcknowledged)
}

// Code implements wire.Message.
func (r *ForceResponse) Code(c *wire.Codec) {
	c.Uint(&r.ConfigurationSequence)
	r.codeSigned(c)
	r.Signature.Code(c)
}

// SignForceResponse sets the ConfigurationSequence and the Signature of response.
func (g *Cosigners) SignForceResponse(request *ForceRequest, response *ForceResponse, key *PrivateKey) {
	response.ConfigurationSequence, response.Signature = g.ConfigurationSequence, key.Sign(g.getStatement("force", request, Layout(response.codeSigned)))
}

// VerifyForceResponse checks that member has signed response for request.
func (g *Cosigners) VerifyForceResponse(request *ForceRequest, response *ForceResponse, member int) error {
	return g.verifyStatement(response.ConfigurationSequence, uint64(member), response.Signature, "force", request, Layout(response.codeSigned))
}

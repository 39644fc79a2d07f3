// Package enforcement decides how a client forces one deletion through the aggregators (journal/forced-deletions.md).
// It has no clock or network. Its owner sends each request to every member of group 0, and verifies the responses.
package enforcement

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Delay is how long the provider may take to confirm a deletion before the client forces it.
const Delay = 3 * time.Second

// State is the progress of a Deletion.
type State uint8

// States.
const (
	// Unsent needs a query of the key's state.
	Unsent State = iota
	// Signed may have reached some members.
	Signed
	// Acknowledged is held by 2f+1 members, so no quorum cosigns for long without it.
	Acknowledged
	// Finished has applied in either form, or needs no enforcement: the key is deleted or absent, or the log has entry format 1.
	Finished
)

// Deletion is the enforcement of one deletion in one log.
type Deletion struct {
	Log        *protocol.Log
	Key        string
	SigningKey *protocol.PrivateKey
	IsOwner    bool
	// OperationID is that of the ordinary deletion.
	OperationID protocol.OperationID
	Random      *rand.Rand
	// IsResent says that the call has ended, so the deletion must not replace a record that the outbox does not know.
	IsResent bool
	// IsOnlyForm says that the ordinary deletion was never signed and never will be, so the forced one needs no limit.
	IsOnlyForm bool

	State State
	// write is nil until it is first signed. Its version then stays, so that at most one of its copies applies.
	write *protocol.Write
	// requested is the ordinary deletion at the latest request.
	requested Ordinary
}

// Ordinary is the state of the ordinary deletion. It is zero if that is not signed.
type Ordinary struct {
	// Version is that of its signature. It has not applied with another, and gets none up to KnownVersion.
	Version, KnownVersion uint64
}

// GetVersion returns the version of the forced deletion, or 0 if that is not signed.
func (d *Deletion) GetVersion() uint64 { return d.write.GetVersion() }

// AbandonOrdinary sets IsOnlyForm, and signs an unfinished deletion again without its limit.
func (d *Deletion) AbandonOrdinary() {
	if d.IsOnlyForm = true; d.write != nil && d.State != Finished {
		d.write, d.State = new(*d.write), Signed
		d.write.MaxChainStart = 0
		d.Log.SignBoundWrite(d.write, d.SigningKey)
	}
}

// NewRequest returns the next request.
func (d *Deletion) NewRequest(nonce protocol.Hash, ordinary Ordinary) *protocol.ForceRequest {
	d.requested = ordinary
	return &protocol.ForceRequest{Log: d.Log.ID, Nonce: nonce, Key: d.Key, Version: ordinary.Version, OperationID: d.OperationID, Deletion: d.write}
}

func countResponses(responses []protocol.ForceResponse, matches func(*protocol.ForceResponse) bool) (count int) {
	for index := range responses {
		if matches(&responses[index]) {
			count++
		}
	}
	return count
}

func (d *Deletion) isFinishedAt(response *protocol.ForceResponse) bool {
	if d.write != nil {
		return response.HasOperation || response.Version >= d.write.Version
	}
	return response.HasOperation || (d.IsResent && response.Version > d.requested.KnownVersion) ||
		response.Version == 0 || response.IsTombstone || !(protocol.Binding{Nonce: response.WriteNonce}).HasFormat2()
}

func (d *Deletion) isEnforcedAt(response *protocol.ForceResponse) bool {
	return (d.write != nil && response.IsAcknowledged) || d.isFinishedAt(response)
}

// IsDecided reports whether no further member's response to the latest request is worth waiting for.
// A signature waits for all, because the first 2f+1 may be faulty members and ones from which the provider withholds its log.
func (d *Deletion) IsDecided(responses []protocol.ForceResponse, quorum int) bool {
	return countResponses(responses, d.isEnforcedAt) >= quorum
}

// IsPending takes the responses to a request without a deletion. It reports whether a member holds a forced deletion of the key, and no quorum denies that.
func IsPending(responses []protocol.ForceResponse, quorum int) bool {
	holderCount := countResponses(responses, func(response *protocol.ForceResponse) bool { return response.IsAcknowledged })
	return holderCount > 0 && len(responses)-holderCount < quorum
}

// AddResponses takes those of distinct members to the latest request, and the present state of the ordinary deletion.
// It reports whether the next request has a new signature.
func (d *Deletion) AddResponses(responses []protocol.ForceResponse, quorum int, ordinary Ordinary) (isSigned bool) {
	switch {
	case countResponses(responses, d.isFinishedAt) >= quorum:
		d.State = Finished
	case countResponses(responses, d.isEnforcedAt) >= quorum:
		d.State = Acknowledged
	case len(responses) >= quorum && ordinary.Version == d.requested.Version: // The responses say nothing about another version.
		return d.signWrite(responses, quorum)
	}
	return false
}

// signWrite takes each number from the (f+1)th largest claim, which lies between two honest ones.
func (d *Deletion) signWrite(responses []protocol.ForceResponse, quorum int) (isSigned bool) {
	selectClaim := func(getClaim func(*protocol.ForceResponse) uint64) uint64 {
		claims := make([]uint64, len(responses))
		for index := range responses {
			claims[index] = getClaim(&responses[index])
		}
		slices.Sort(claims)
		return claims[len(claims)-1-quorum/2]
	}
	write := &protocol.Write{Key: d.Key, Version: d.write.GetVersion(), Tombstone: true, IsForced: true, OperationID: d.OperationID}
	write.Binding = protocol.Binding{Nonce: selectClaim(func(r *protocol.ForceResponse) uint64 { return r.WriteNonce }), OriginGeneration: d.Log.Generation}
	version := selectClaim(func(r *protocol.ForceResponse) uint64 { return r.Version })
	if version == 0 || !write.Binding.HasFormat2() {
		return false
	}
	if d.write == nil {
		write.Version = protocol.SelectForcedVersion(version, d.Random)
	}
	// The ordinary deletion cannot get a version that a member's log has passed without it.
	passedVersion := selectClaim(func(r *protocol.ForceResponse) uint64 {
		if r.HasOperation || d.IsResent {
			return 0
		}
		return r.Version
	})
	if write.MaxChainStart = max(passedVersion, d.requested.KnownVersion) + 1; d.write != nil {
		write.MaxChainStart = max(write.MaxChainStart, d.write.MaxChainStart)
	}
	if d.IsOnlyForm {
		write.MaxChainStart = 0
	}
	if !d.IsOwner {
		write.RegistrationVersion = selectClaim(func(r *protocol.ForceResponse) uint64 { return r.RegistrationVersion })
	}
	d.Log.SignBoundWrite(write, d.SigningKey)
	if isSigned = d.write == nil || *d.write != *write; isSigned {
		d.write, d.State = write, Signed
	}
	return isSigned
}

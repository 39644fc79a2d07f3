package staging

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// StepInterval is the longest time between two calls of Upload.Step.
	StepInterval = 50 * time.Millisecond
	// A node is called again after each failure, with a growing delay, until retryDuration after its first.
	retryDuration = 1500 * time.Millisecond
	// certificateTimeout is how long after the voters' majority a server that needs no certificate waits for one.
	certificateTimeout = 2 * time.Second
)

// A pin lasts for lifetimeSeconds of the log's recent growth, but from MinLifetime to maxLifetime entries.
const (
	MinLifetime     = 4096
	maxLifetime     = 1 << 20
	lifetimeSeconds = 60
)

// AdaptLifetime returns the next Environment.Lifetime after a second in which the log has gained entryCount entries.
func AdaptLifetime(previous, entryCount uint64) uint64 {
	return min(maxLifetime, max(MinLifetime, lifetimeSeconds*entryCount, previous*9/10))
}

// Environment is the uploading replica's current state. Any part may change between two steps.
type Environment struct {
	Self      protocol.PublicKey
	Voters    []protocol.PublicKey
	Cosigners *protocol.Cosigners
	// A certificate expires at least half of Lifetime entries after LogSize.
	LogSize, Lifetime uint64
	// SignsUnconfirmed says that the server serves without a quorum of members, and so needs no certificate.
	SignsUnconfirmed bool
}

// Call is a request on api.RouteStage. To has no URL for a replica.
type Call struct {
	To       protocol.Endpoint
	IsMember bool
	Terms    api.StagingTerms
	HasValue bool
}

// Effects are the result of a step. The upload has ended if Certificate or Err is set.
type Effects struct {
	Calls       []Call
	Certificate *api.Certificate
	Err         error
}

type holderID struct {
	key      protocol.PublicKey
	isMember bool
}

// holder is the state of the value on one node.
type holder struct {
	isCalling, needsValue bool
	// terms are the latest that the node has accepted, and signature is a member's on them.
	terms     api.StagingTerms
	signature protocol.Signature
	// err is the latest failure since the node last accepted terms.
	err                         error
	firstFailureTime, retryTime time.Duration
}

func (h *holder) hasFailed() bool {
	return h.err != nil && h.retryTime > h.firstFailureTime+retryDuration
}

// Upload stages the value of one write on a majority of the voters and a quorum of the members.
type Upload struct {
	write     *protocol.Write
	terms     api.StagingTerms
	cosigners *protocol.Cosigners
	holders   map[holderID]*holder
	// lifetime is the number of entries for which terms were valid when they were made.
	lifetime uint64
	// certificateDeadline is zero until a majority of the voters has had the value.
	certificateDeadline time.Duration
}

// NewUpload returns the upload of the value of write, which has valueBytes.
func NewUpload(write *protocol.Write, valueBytes int) *Upload {
	return &Upload{write: write, terms: api.StagingTerms{ValueBytes: uint64(valueBytes)}, holders: map[holderID]*holder{}}
}

// tally counts the nodes of one role.
type tally struct {
	stagedCount, failedCount int
	err                      error
}

// Step is called at the start, after each RecordResult, and every StepInterval.
func (u *Upload) Step(now time.Duration, environment *Environment) (effects Effects) {
	u.renewTerms(environment)
	var voters, members tally
	for _, key := range environment.Voters {
		u.advanceHolder(now, Call{To: protocol.Endpoint{PublicKey: key}}, &voters, &effects)
	}
	if !slices.Contains(environment.Voters, environment.Self) { // A read replica would otherwise fetch the value that it has sent.
		u.advanceHolder(now, Call{To: protocol.Endpoint{PublicKey: environment.Self}}, new(tally), &effects)
	}
	group, certificate := u.cosigners.Group, &api.Certificate{StagingTerms: u.terms}
	for index, member := range group {
		if held := u.advanceHolder(now, Call{To: member, IsMember: true}, &members, &effects); held.terms == u.terms && len(certificate.Signatures) < group.Quorum() {
			certificate.Signatures = append(certificate.Signatures, api.AvailabilitySignature{Member: uint64(index), Signature: held.signature})
		}
	}
	majority := len(environment.Voters)/2 + 1
	hasMajority, lacksMembers := voters.stagedCount >= majority, len(group)-members.failedCount < group.Quorum()
	if hasMajority && u.certificateDeadline == 0 {
		u.certificateDeadline = now + certificateTimeout
	}
	switch {
	case hasMajority && members.stagedCount >= group.Quorum():
		return Effects{Certificate: certificate}
	case hasMajority && environment.SignsUnconfirmed && (lacksMembers || now >= u.certificateDeadline):
		return Effects{Certificate: certificate}
	case len(environment.Voters)-voters.failedCount < majority:
		return Effects{Err: u.makeError("voters", voters, majority)}
	case lacksMembers && !environment.SignsUnconfirmed:
		return Effects{Err: u.makeError("aggregators", members, group.Quorum())}
	}
	return effects
}

// renewTerms replaces terms that are about to expire or belong to another configuration. A node that has the value accepts the new ones without a transfer.
func (u *Upload) renewTerms(environment *Environment) {
	u.cosigners, u.terms.ConfigurationSequence = environment.Cosigners, environment.Cosigners.ConfigurationSequence
	if u.terms.ExpiryIndex <= environment.LogSize+u.lifetime/2 {
		u.lifetime = max(environment.Lifetime, 2*u.lifetime) // However slow the links are, some terms outlast a transfer.
		u.terms.ExpiryIndex = environment.LogSize + u.lifetime
	}
}

// advanceHolder counts the recipient of call, and adds call to effects if it is due.
// The value is sent only to a node that has asked for it, and so is up, has quota, and lacks it.
func (u *Upload) advanceHolder(now time.Duration, call Call, counts *tally, effects *Effects) *holder {
	id := holderID{call.To.PublicKey, call.IsMember}
	held := cmp.Or(u.holders[id], new(holder))
	switch u.holders[id] = held; {
	case held.terms == u.terms:
		counts.stagedCount++
	case held.hasFailed():
		counts.failedCount, counts.err = counts.failedCount+1, held.err
	case !held.isCalling && now >= held.retryTime:
		call.Terms, call.HasValue = u.terms, held.needsValue
		held.isCalling, effects.Calls = true, append(effects.Calls, call)
	}
	return held
}

func (u *Upload) makeError(role string, counts tally, requiredCount int) error {
	return protocol.Errorf(protocol.CodeUnavailable, "the value of key %q must be on %d %s, but %d did not store it: %v", u.write.Key, requiredCount, role, counts.failedCount, counts.err)
}

// RecordResult takes the response to call, or its error.
func (u *Upload) RecordResult(now time.Duration, call Call, response api.StageResponse, err error) {
	held := u.holders[holderID{call.To.PublicKey, call.IsMember}]
	if err == nil {
		err = u.checkResponse(call, response)
	}
	held.isCalling, held.needsValue = false, err == nil && !response.IsStaged
	if err != nil {
		if held.err == nil {
			held.firstFailureTime = now
		}
		held.err, held.retryTime = err, now+max(StepInterval, (now-held.firstFailureTime)/2)
	} else if response.IsStaged && call.Terms == u.terms {
		held.terms, held.signature, held.err = call.Terms, response.Signature, nil
	}
}

func (u *Upload) checkResponse(call Call, response api.StageResponse) error {
	if call.HasValue && !response.IsStaged {
		return errors.New("the node asks for the value that it was sent")
	} else if !call.IsMember || !response.IsStaged || call.Terms != u.terms {
		return nil
	}
	member := slices.IndexFunc(u.cosigners.Group, func(member protocol.Endpoint) bool { return member.PublicKey == call.To.PublicKey })
	return u.terms.VerifySignature(u.cosigners, u.write, api.AvailabilitySignature{Member: uint64(member), Signature: response.Signature})
}

package session

import (
	"context"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// The times of a RelaySchedule are in sixteenths of the attestation window, which is 0.5 s by default and at most maxRelayStep.
// Those of a deferrable request, and the retry delays, grow by a random share of up to the second number.
const (
	maxRelayStep = 500 * time.Millisecond
	// An urgent request has reached f+1 members after urgentRelaySteps, and the first member has at least minMemberSteps of those.
	urgentRelaySteps, minMemberSteps = 7, 3
	// A provider that is busy keeps a deferrable request from dialing a member for busyProviderSteps.
	busyProviderSteps, busyProviderJitterSteps = 8, 8
	// The first f members then share memberSteps, which include the wait for a handshake.
	memberSteps, memberJitterSteps = 8, 4
	// An application that waits for a deferrable request does so for at most maxAwaitedSteps. The last member and the direct step have the final 4.
	maxAwaitedSteps, lastAwaitedSteps = 24, 4
	// The delay after a busy answer starts at one step and doubles up to maxRetrySteps. While the members are overloaded it is overloadRetrySteps.
	maxRetrySteps, overloadRetrySteps = 4, 8
)

// ErrRelaysSilent ends a request that f+1 members have left unanswered, or that can wait for the end of their overload or outage.
// The driver then checks the status, because they may have been replaced.
var ErrRelaysSilent = fmt.Errorf("%w: no aggregator relays the request: %w", clienterror.ErrUnavailable, context.DeadlineExceeded)

// RelayProvider is the relay of the edge or server to which the client is connected.
// Relay n is that of the nth member of group 0, in the order of the client's reports and status checks.
const RelayProvider = 0

// RelayFailure is how a request to a relay has ended without a result.
type RelayFailure uint8

// The failures.
const (
	// RelayInvalid is an answer that does not suffice, or a permanent refusal.
	RelayInvalid RelayFailure = iota
	// RelayBusy is status 429 or 503, or a connection that the relay has closed.
	RelayBusy
	// RelayUnreachable had no connection.
	RelayUnreachable
)

// RelayConfig holds the parameters of a RelaySchedule.
type RelayConfig struct {
	Ledger *protocol.LedgerParameters
	// Group is group 0.
	Group protocol.AggregatorGroup
	// Jitter is random, from 0 to 1.
	Jitter float64
	// ProviderTimeout is how long the provider may be silent, with the round trips.
	ProviderTimeout time.Duration
	// DirectTimeout is the duration of the direct step. The last of f+1 silent members has as long.
	DirectTimeout time.Duration
	// Timeout is the time that the caller has left, or Never. The turns of the relays take at most half of it.
	Timeout time.Duration
	// IsMemberConnected reports whether the first member needs no further dial.
	IsMemberConnected func() bool
	// AreMembersOverloaded reports whether the session's latest dial to a member was slow or dropped, although they accept connections.
	AreMembersOverloaded func() bool
}

// RelaySchedule decides when one attestation or boundary query goes to the provider's relay, to a member's relay, and to the members
// directly. Those steps cost no handshake, at most one, and two or more. No step ends an earlier one: a request stays pending, and a
// busy relay is asked again, until any step succeeds or the last has failed. Times are durations since the start.
//
// The direct step needs a member that has answered or failed. A silent one may have the client's dial in its queue, which further dials
// would lengthen, so the next member's relay follows it. f+1 include an honest one, and no quorum is left without them.
// Only receipts that no report carries take the direct step even then, because any f+1 members can keep them.
// While the members are overloaded, one that is busy or unreachable counts as silent, and a deferrable request goes to none unless the provider has failed for good.
// Once the provider is busy, a deferrable request passes over such members at once, and ends with the last: its session must not stay for the outage.
type RelaySchedule struct {
	RelayConfig
	// HasBusyRelay says that the provider's relay has been overloaded or has lacked a quorum, which all sessions then experience. A member's can be so by itself.
	HasBusyRelay bool
	// HasOverload says that the request has ended with ErrRelaysSilent while the members were overloaded.
	HasOverload bool

	step time.Duration
	// isDeferrable says that no verdict waits for the request.
	isDeferrable bool
	// needsDirect says that the request has receipts, which no relay takes, and that no report carries them.
	// While the members are overloaded, that counts only with isPosted, because many restored sessions then have some.
	needsDirect, isPosted bool
	// relays are those that have been asked.
	relays []relayState
	// The next member is asked at memberAt. The first waits until dialAt if it needs a dial, which is 0 unless the provider may still answer a deferrable request.
	memberAt, dialAt time.Duration
	// turnsEndAt is when the direct step may start, and endAt when the schedule fails without it. It fails at deadline even with it.
	turnsEndAt, endAt, deadline       time.Duration
	hasMemberAnswer, hasStartedDirect bool
}

type relayState struct {
	// dueAt is Never while the relay has the request, and after its final failure.
	dueAt, retryDelay time.Duration
}

func newRelaySchedule(config RelayConfig, isDeferrable bool) *RelaySchedule {
	s := &RelaySchedule{
		RelayConfig: config, isDeferrable: isDeferrable, relays: []relayState{{}},
		step:     min(time.Duration(config.Ledger.WindowBlocks)*config.Ledger.BlockInterval()/16, maxRelayStep),
		memberAt: min(config.ProviderTimeout, config.Timeout/3), turnsEndAt: config.Timeout / 2, endAt: Never, deadline: Never,
	}
	if isDeferrable {
		s.deferDial(0)
	} else {
		s.turnsEndAt = min(s.turnsEndAt, max(urgentRelaySteps*s.step, config.ProviderTimeout+minMemberSteps*s.step))
	}
	return s
}

// NewRelaySchedule returns the schedule of q, which is urgent.
func (q *BoundaryQuery) NewRelaySchedule(config RelayConfig) *RelaySchedule {
	return newRelaySchedule(config, false)
}

// NewRelaySchedule returns the schedule of steps 1 and 2. If those fail, the driver passes it to ReceiveRelaySchedule.
func (d *Delivery) NewRelaySchedule(config RelayConfig) *RelaySchedule {
	s := newRelaySchedule(config, d.isDeferrable || (d.isProtected && d.isHinted && config.AreMembersOverloaded()))
	s.needsDirect, s.isPosted = !d.isDeferrable && len(d.Attestation.Receipts) > 0 && !d.Attestation.hasReports, d.IsPosted
	if d.isDeferrable && !d.isScheduled && config.Timeout == Never {
		s.deadline = max(maxAwaitedSteps*s.step, config.DirectTimeout+maxAwaitedSteps*s.step/2)
		s.turnsEndAt = s.deadline - lastAwaitedSteps*s.step
	}
	return s
}

func (s *RelaySchedule) addJitter(base, maxJitter time.Duration) time.Duration {
	return base + time.Duration(s.Jitter*float64(maxJitter))
}

// deferDial gives the provider, which is asked at sentAt, two to three ProviderTimeout to answer.
func (s *RelaySchedule) deferDial(sentAt time.Duration) {
	busyEndAt := s.addJitter(busyProviderSteps*s.step, busyProviderJitterSteps*s.step)
	s.dialAt = min(sentAt+s.addJitter(2*s.ProviderTimeout, s.ProviderTimeout), busyEndAt, s.Timeout/3)
}

// Advance returns the relays to ask at now, and whether the direct step starts. Each relay that fails needs RecordFailure.
// The error is ErrRelaysSilent, and ends the request. Otherwise the end of the direct step does.
func (s *RelaySchedule) Advance(now time.Duration) (relays []int, startsDirect bool, err error) {
	if now >= s.memberAt && now < s.endAt {
		s.addMember(now)
	}
	if startsDirect = s.hasMemberAnswer && now >= s.turnsEndAt && !s.hasStartedDirect; startsDirect {
		s.hasStartedDirect, s.endAt = true, Never
	}
	if now >= min(s.endAt, s.deadline) {
		s.HasOverload = s.AreMembersOverloaded()
		return nil, false, ErrRelaysSilent
	}
	for relay := range s.relays {
		if now >= s.relays[relay].dueAt {
			relays, s.relays[relay].dueAt = append(relays, relay), Never
		}
	}
	return relays, startsDirect, nil
}

func (s *RelaySchedule) addMember(now time.Duration) {
	if len(s.relays) == 1 {
		if s.isDeferrable && s.dialAt > 0 && s.AreMembersOverloaded() {
			s.memberAt, s.endAt = Never, s.dialAt
			return
		}
		if now < s.dialAt && !s.IsMemberConnected() {
			s.memberAt = s.dialAt
			return
		}
		if s.isDeferrable {
			s.turnsEndAt = min(s.turnsEndAt, now+s.addJitter(memberSteps*s.step, memberJitterSteps*s.step))
		}
	}
	s.relays = append(s.relays, relayState{})
	if remainingCount := len(s.Group) - s.Group.Quorum() + 2 - len(s.relays); remainingCount > 0 {
		s.memberAt = now + (s.turnsEndAt-now)/time.Duration(remainingCount)
	} else {
		s.memberAt, s.endAt = Never, max(now, s.turnsEndAt)+min(s.DirectTimeout, s.Timeout/3)
		s.hasMemberAnswer = s.hasMemberAnswer || (s.needsDirect && (s.isPosted || !s.AreMembersOverloaded()))
	}
}

// GetWakeTime returns when Advance has work next, or Never.
func (s *RelaySchedule) GetWakeTime() time.Duration {
	earliest := min(s.memberAt, s.endAt, s.deadline)
	if s.hasMemberAnswer && !s.hasStartedDirect {
		earliest = min(earliest, s.turnsEndAt)
	}
	for _, relay := range s.relays {
		earliest = min(earliest, relay.dueAt)
	}
	return earliest
}

// RecordFailure ends a request to relay.
func (s *RelaySchedule) RecordFailure(now time.Duration, relay int, failure RelayFailure) {
	failed, isOverloaded := &s.relays[relay], s.AreMembersOverloaded()
	if failure == RelayBusy {
		if failed.retryDelay = min(max(2*failed.retryDelay, s.step), maxRetrySteps*s.step); isOverloaded {
			failed.retryDelay = overloadRetrySteps * s.step
		}
		failed.dueAt, s.HasBusyRelay = now+s.addJitter(failed.retryDelay, failed.retryDelay), s.HasBusyRelay || relay == RelayProvider
	}
	switch {
	case relay != RelayProvider && failure != RelayInvalid && s.isDeferrable && s.HasBusyRelay && !s.hasMemberAnswer && !isOverloaded:
		if relay == len(s.relays)-1 && s.memberAt != Never {
			s.memberAt = max(now, s.dialAt)
		} else if relay == len(s.relays)-1 {
			s.endAt = now
		}
	case relay != RelayProvider && (failure == RelayInvalid || !isOverloaded):
		if s.hasMemberAnswer, s.memberAt = true, Never; failure != RelayBusy {
			s.turnsEndAt = now
		}
	case len(s.relays) == 1:
		if s.memberAt, s.dialAt, s.endAt = now, 0, Never; failure == RelayBusy && s.isDeferrable {
			s.deferDial(failed.dueAt)
		}
	case relay == RelayProvider && failure == RelayBusy && s.isDeferrable:
		s.deferDial(failed.dueAt)
	}
}

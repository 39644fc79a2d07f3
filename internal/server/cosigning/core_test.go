package cosigning

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	tickInterval = 5 * time.Millisecond
	roundTrip    = 20 * time.Millisecond
	replicaCount = 3
)

type testLog struct {
	*protocoltest.Log
	heads map[uint64]protocol.TreeHead
}

func (l testLog) HeadAt(size uint64) (protocol.TreeHead, error) { return l.heads[size], nil }

// testSystem is a leader, two followers and aggregators in virtual time. The last follower holds a response of each tick.
type testSystem struct {
	*testing.T
	log              testLog
	replicas         [replicaCount]*Core[heldResponse]
	leader, follower *Core[heldResponse]
	cosigners        *protocol.Cosigners
	now              time.Duration
	answers          map[time.Duration][]func()
	// faults change a member's answer, and return its delay. An answer with ReplayedSize 0 is a failed call.
	faults map[int]func(*api.CosignResponse) time.Duration
	// partitions has the delay after which every push of a replica fails, or 0.
	partitions [replicaCount]time.Duration
	isLagging  [replicaCount]bool
	// congestedSize, unless 0, is the answer to every progress query, while the other pushes time out.
	congestedSize uint64
}

type heldResponse struct {
	head protocol.TreeHead
	time time.Duration
}

type outcome struct {
	confirmedCount, unconfirmedCount, maxBytes int
	longestHold                                time.Duration
	pushedEntryCounts                          [replicaCount]uint64
}

func newTestSystem(t *testing.T) *testSystem {
	s := &testSystem{
		T: t, log: testLog{protocoltest.NewLog(), map[uint64]protocol.TreeHead{}},
		answers: map[time.Duration][]func(){}, faults: map[int]func(*api.CosignResponse) time.Duration{},
	}
	for index := range s.replicas {
		s.replicas[index] = New[heldResponse](Config{Key: protocol.PublicKey{byte(index + 1)}, Identity: s.log.Log.Log, SigningKey: protocoltest.NewKey("server"), Log: s.log})
		s.replicas[index].SetLeader(0, protocol.PublicKey{1})
	}
	s.leader, s.follower = s.replicas[0], s.replicas[replicaCount-1]
	s.configure(0)
	return s
}

// configure gives the replicas a configuration for each sequence. The aggregators cosign under the last.
func (s *testSystem) configure(sequences ...uint64) {
	var configurations []protocol.LogConfiguration
	for _, sequence := range sequences {
		next := protocoltest.NewGenesis(1).Log
		next.Sequence = sequence
		configurations, s.cosigners = append(configurations, next), protocol.NewCosigners(protocol.Hash{}, s.log.Log.Log, &next)
	}
	for _, core := range s.replicas {
		core.SetConfigurations(configurations)
	}
}

func (s *testSystem) runFor(duration time.Duration) (result outcome) {
	for end := s.now + duration; s.now < end; s.now += tickInterval {
		for _, answer := range s.answers[s.now] {
			answer()
		}
		checkpoint := s.log.AppendTick(protocol.Hash{})
		s.log.heads[checkpoint.Size] = checkpoint.TreeHead
		for index, core := range s.replicas {
			if !s.isLagging[index] {
				core.AddHead(s.now, checkpoint.TreeHead)
			}
			if s.now%TimerInterval == 0 {
				core.Tick(s.now)
			}
		}
		s.follower.Hold(s.now, checkpoint.Size, heldResponse{checkpoint.TreeHead, s.now})
		for index := range s.replicas {
			s.performEffects(&result, index)
		}
	}
	return result
}

func (s *testSystem) performEffects(result *outcome, sender int) {
	effects := s.replicas[sender].TakeEffects()
	for _, push := range effects.Pushes {
		result.pushedEntryCounts[sender] += push.Proposal.Head.Size - push.Start
		s.scheduleAnswer(sender, push)
	}
	for index, core := range s.replicas {
		if index != sender {
			core.ReceiveAnnouncement(s.now, effects.Announcement)
		}
	}
	for _, release := range effects.Releases {
		s.recordRelease(result, release)
	}
}

func (s *testSystem) cosign(head protocol.TreeHead, member int) *protocol.Cosignature {
	return new(s.cosigners.Cosign(head, member, protocoltest.NewKey(fmt.Sprint("aggregator", member))))
}

func (s *testSystem) scheduleAnswer(sender int, push Push) {
	member, head, delay := slices.Index(s.cosigners.Group, push.To), push.Proposal.Head, roundTrip
	answer := &api.CosignResponse{ReplayedSize: head.Size, Cosignature: s.cosign(head, member)}
	if fault := s.faults[member]; fault != nil {
		if delay = fault(answer); answer.ReplayedSize == 0 {
			answer = nil
		}
	}
	if s.congestedSize > 0 {
		if answer = (&api.CosignResponse{ReplayedSize: s.congestedSize}); !push.IsProgressQuery {
			answer, delay = nil, PushTimeout
		}
	}
	if s.partitions[sender] > 0 {
		answer, delay = nil, s.partitions[sender]
	}
	s.answers[s.now+delay] = append(s.answers[s.now+delay], func() { s.replicas[sender].AddAnswer(s.now, push, answer) })
}

func (s *testSystem) recordRelease(result *outcome, release Release[heldResponse]) {
	if result.longestHold = max(result.longestHold, s.now-release.Held.time); release.Cosignatures == nil {
		result.unconfirmedCount++
		return
	}
	detached, err := protocol.NewDetachedConfirmation(release.Held.head.Size, release.Cosignatures, s.log.ReadNode)
	testutil.RequireNoError(s, err)
	cosigners := *s.cosigners
	cosigners.ConfigurationSequence = detached.Confirmation.ConfigurationSequence
	if members, err := cosigners.VerifyDetachedConfirmation(release.Held.head, detached); err != nil || !cosigners.IsQuorum(members) {
		s.Fatalf("confirmation has members %b and error %v", members, err)
	}
	result.confirmedCount, result.maxBytes = result.confirmedCount+1, max(result.maxBytes, len(wire.Encode(&detached.Confirmation)))
}

func refuseCall(answer *api.CosignResponse) time.Duration {
	answer.ReplayedSize = 0
	return tickInterval
}

func TestOneFaultyAggregatorDelaysAndSpoilsNothing(t *testing.T) {
	var s *testSystem
	for name, fault := range map[string]func(*api.CosignResponse) time.Duration{
		"dead":   refuseCall,
		"paused": func(answer *api.CosignResponse) time.Duration { answer.ReplayedSize = 0; return PushTimeout },
		"slow":   func(*api.CosignResponse) time.Duration { return 10 * roundTrip },
		"invalid signature": func(answer *api.CosignResponse) time.Duration {
			answer.Cosignature.Signature[0] ^= 1
			return tickInterval
		},
		"other branch": func(answer *api.CosignResponse) time.Duration {
			answer.Cosignature = s.cosign(protocol.TreeHead{Size: answer.ReplayedSize}, 0)
			return tickInterval
		},
		"other member's cosignature and false sizes": func(answer *api.CosignResponse) time.Duration {
			*answer = api.CosignResponse{ReplayedSize: 1 << 40, Cosignature: s.cosign(answer.Cosignature.Head, 1)}
			return tickInterval
		},
	} {
		s = newTestSystem(t)
		s.faults[0] = fault
		if result := s.runFor(500 * time.Millisecond); result.confirmedCount == 0 || result.unconfirmedCount > 0 || result.longestHold != roundTrip || result.maxBytes > 220 {
			t.Errorf("%s: outcome is %+v; expected confirmations of one head after %s", name, result, roundTrip)
		}
		if status := s.leader.GetStatus(); status.ReplayedSize != status.ConfirmedSize {
			t.Errorf("%s: status is %+v; expected the sizes of the other three", name, status)
		}
	}
}

// The late cosignatures of member 0 are on confirmed sizes, so they are stored unverified. Member 1 then lags behind them.
func TestLyingMemberNeitherJoinsAQuorumNorOutpacesTwoHonestOnes(t *testing.T) {
	s := newTestSystem(t)
	s.faults[0] = func(answer *api.CosignResponse) time.Duration {
		answer.ReplayedSize, answer.Cosignature.Signature = 1<<40, protocol.Signature{}
		return 2 * roundTrip
	}
	s.runFor(200 * time.Millisecond)
	s.faults[1] = func(*api.CosignResponse) time.Duration { return 5 * roundTrip }
	if result := s.runFor(500 * time.Millisecond); result.confirmedCount == 0 || result.unconfirmedCount > 0 {
		t.Errorf("outcome is %+v; expected only valid confirmations", result)
	}
	stalledSize := s.log.Size()
	for _, member := range []int{1, 2} {
		s.faults[member] = func(answer *api.CosignResponse) time.Duration {
			*answer = api.CosignResponse{ReplayedSize: stalledSize}
			return roundTrip
		}
	}
	s.runFor(time.Second)
	if status := s.leader.GetStatus(); status.ReplayedSize != stalledSize || status.IsUnreachable {
		t.Errorf("status is %+v; expected the writes to be paced by size %d", status, stalledSize)
	}
}

func TestNothingIsHeldWithoutAQuorum(t *testing.T) {
	s := newTestSystem(t)
	s.runFor(100 * time.Millisecond)
	s.faults[0], s.faults[1] = refuseCall, refuseCall
	if result := s.runFor(300 * time.Millisecond); result.unconfirmedCount == 0 || result.longestHold > protocol.MaxConfirmationHold {
		t.Errorf("outcome of the quorum's loss is %+v", result)
	}
	if result := s.runFor(100 * time.Millisecond); result.confirmedCount > 0 || result.longestHold > 0 {
		t.Errorf("outcome without a quorum is %+v; expected no hold", result)
	}
	if lag := s.follower.GetStatus().Lag; lag != 400*time.Millisecond-tickInterval {
		t.Errorf("lag is %s; expected the time since the faults", lag)
	}
	delete(s.faults, 1)
	s.runFor(2 * retryInterval)
	if result := s.runFor(100 * time.Millisecond); result.confirmedCount == 0 || result.unconfirmedCount > 0 {
		t.Errorf("outcome after the quorum's return is %+v", result)
	}
}

func TestConfirmationsContinueUnderTheNextConfiguration(t *testing.T) {
	s := newTestSystem(t)
	s.runFor(100 * time.Millisecond)
	s.configure(0, 1)
	if result := s.runFor(300 * time.Millisecond); result.unconfirmedCount > 0 || s.follower.findQuorum(1)[0].ConfigurationSequence != 1 {
		t.Errorf("outcome is %+v, and the first view has cosignatures %v", result, s.follower.findQuorum(1))
	}
}

// longerLog has maxResentEntries further entries.
type longerLog struct{ Log }

func (l longerLog) Size() uint64 { return l.Log.Size() + maxResentEntries }

func TestOverloadedAggregatorsAreNoOutage(t *testing.T) {
	s := newTestSystem(t)
	s.runFor(time.Second)
	s.faults[0], s.faults[1] = refuseCall, refuseCall
	if s.runFor(answerTimeout); !s.leader.GetStatus().IsUnreachable {
		t.Fatal("IsUnreachable is false after two aggregators without a lag have stopped")
	}
	s.leader.config.Log = longerLog{s.log}
	replayedSize := s.leader.GetStatus().ReplayedSize
	for member := range s.cosigners.Group {
		s.faults[member] = func(answer *api.CosignResponse) time.Duration {
			*answer = api.CosignResponse{ReplayedSize: replayedSize + uint64(s.now/time.Second)}
			return PushTimeout - tickInterval
		}
	}
	s.runFor(2 * PushTimeout)
	initialSize := s.leader.GetStatus().ReplayedSize
	for range laggingTimeout / TimerInterval {
		if s.runFor(TimerInterval); s.leader.GetStatus().IsUnreachable {
			t.Fatalf("IsUnreachable is true at %s, although all aggregators answer", s.now)
		}
	}
	if size := s.leader.GetStatus().ReplayedSize; size <= initialSize {
		t.Errorf("ReplayedSize is %d; expected more than %d", size, initialSize)
	}
	s.faults[0], s.faults[1] = refuseCall, refuseCall
	if s.runFor(laggingTimeout + 2*PushTimeout); !s.leader.GetStatus().IsUnreachable {
		t.Error("IsUnreachable is false after two lagging aggregators have stopped")
	}
}

func TestCongestedStreamsAreNoOutage(t *testing.T) {
	s := newTestSystem(t)
	s.runFor(time.Second)
	s.congestedSize = s.log.Size()
	s.runFor(answerTimeout + 2*TimerInterval + 2*roundTrip)
	for s.congestedSize = s.log.Size(); s.now < laggingTimeout+2*PushTimeout; {
		if s.runFor(TimerInterval); s.leader.GetStatus().IsUnreachable {
			t.Fatalf("IsUnreachable is true at %s, although all aggregators answer on another connection", s.now)
		}
	}
	if size := s.leader.GetStatus().ReplayedSize; size != s.congestedSize {
		t.Errorf("ReplayedSize is %d; expected %d", size, s.congestedSize)
	}
	s.partitions[0] = PushTimeout
	if s.runFor(laggingTimeout + PushTimeout); !s.leader.GetStatus().IsUnreachable {
		t.Error("IsUnreachable is false after the aggregators have stopped answering")
	}
}

func TestNewLeaderPushesEntriesDespiteFailuresInAnEarlierTerm(t *testing.T) {
	s := newTestSystem(t)
	setLeader := func(key protocol.PublicKey) {
		for _, core := range s.replicas {
			core.SetLeader(s.now, key)
		}
	}
	s.partitions[0] = roundTrip
	s.runFor(time.Second)
	setLeader(protocol.PublicKey{2})
	s.runFor(time.Second)
	s.partitions[0] = 0
	setLeader(protocol.PublicKey{1})
	if result := s.runFor(tickInterval); result.pushedEntryCounts[0] == 0 {
		t.Error("the first pushes have no entries, so the aggregators would hold them until their timeout")
	}
}

package session_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// The model is a 200th of Woodvale on the machines of journal/time-budget.md: four members that together complete 10,000 handshakes a
// second and hold 72,000 connections, and 108,000 sessions that last 30 s and read every 1.8 s. The provider relays and confirms nothing.
const (
	modelSessionCount, modelConnectionLimit = 540, 90
	modelHandshakeTime, modelAcceptTime     = 80 * time.Millisecond, 10 * time.Millisecond
	modelSessionTime, modelReadInterval     = 30 * time.Second, 1800 * time.Millisecond
	modelQueueTimeout, modelCallTimeout     = 8 * time.Second, 10 * time.Second
	modelStep                               = 20 * time.Millisecond
)

type modelSession struct {
	*harness
	endAt, readAt, callStartedAt time.Duration
	call                         *session.Call
	connections                  [4]*modelConnection
}

type modelConnection struct {
	owner                 *modelSession
	member                int
	requests              []*session.ReportRequest
	activeAt              time.Duration
	isEstablished, isGone bool
}

// modelMember has the queue and the eviction of package inbound.
type modelMember struct {
	queue, established []*modelConnection
	busyUntil          time.Duration
}

type withholdingModel struct {
	shared   *harness
	random   *rand.Rand
	now      time.Duration
	members  [4]modelMember
	sessions []*modelSession
	// sendsHints names the view of each report in its dial.
	sendsHints bool
	// delays has the start of each read and the time until its report was answered, or modelCallTimeout.
	delays                                  [][2]time.Duration
	sessionCount, dialCount, handshakeCount int
}

func (m *withholdingModel) drawTime(mean time.Duration) time.Duration {
	return m.now + time.Duration(m.random.ExpFloat64()*float64(mean))
}

func (m *withholdingModel) startSession() *modelSession {
	h, seed := *m.shared, m.random.Uint64()
	random := rand.New(rand.NewPCG(seed, 0))
	h.config.GenerateHash = func() protocol.Hash { return protocol.Hash{byte(random.Uint32()), byte(random.Uint32())} }
	h.Core, h.now = session.New(h.config, m.shared.GetLog()), m.now
	m.sessionCount++
	return &modelSession{harness: &h, endAt: m.drawTime(modelSessionTime), readAt: m.drawTime(modelReadInterval)}
}

// closeConnection fails its requests with result.
func (m *withholdingModel) closeConnection(c *modelConnection, result session.ReportResult) {
	c.isGone, c.owner.connections[c.member], c.owner.now = true, nil, m.now
	for _, request := range c.requests {
		c.owner.FinishReport(m.now, request, result)
	}
}

func (m *withholdingModel) dialMember(s *modelSession, index int) *modelConnection {
	member, dialed := &m.members[index], &modelConnection{owner: s, member: index, activeAt: m.now}
	m.dialCount, member.busyUntil = m.dialCount+1, max(member.busyUntil, m.now)+modelAcceptTime
	isGone := func(c *modelConnection) bool { return c.isGone }
	if member.queue, member.established = slices.DeleteFunc(member.queue, isGone), slices.DeleteFunc(member.established, isGone); len(member.queue)+len(member.established) >= modelConnectionLimit {
		if len(member.established) > 0 {
			m.closeConnection(slices.MinFunc(member.established, func(a, b *modelConnection) int { return int(a.activeAt - b.activeAt) }), session.ReportResult{})
		} else {
			m.closeConnection(member.queue[len(member.queue)-1], session.ReportResult{IsDropped: true})
		}
	}
	member.queue, s.connections[index] = append(member.queue, dialed), dialed
	return dialed
}

func (m *withholdingModel) stepMember(member *modelMember) {
	for len(member.queue) > 0 && (member.busyUntil <= m.now || m.now-member.queue[0].activeAt > modelQueueTimeout) {
		next := member.queue[0]
		switch member.queue = member.queue[1:]; {
		case next.isGone:
		case m.now-next.activeAt > modelQueueTimeout:
			m.closeConnection(next, session.ReportResult{IsDropped: true})
		default:
			m.handshakeCount, member.busyUntil = m.handshakeCount+1, max(member.busyUntil, m.now-modelStep)+modelHandshakeTime-modelAcceptTime
			next.isEstablished, member.established = true, append(member.established, next)
		}
	}
}

func (m *withholdingModel) stepSession(s *modelSession) {
	s.advanceClock(m.now - s.now)
	for ; len(s.requests.Reports) > 0; s.collectRequests() {
		request := s.takeReport()
		connection := s.connections[request.Member]
		if connection == nil {
			connection = m.dialMember(s, request.Member)
		}
		if connection.requests = append(connection.requests, request); m.sendsHints && !connection.isEstablished {
			s.RecordHint(m.now, request)
		}
	}
	for _, c := range s.connections {
		if c != nil && !c.isEstablished && !s.NeedsReports() {
			m.closeConnection(c, session.ReportResult{})
		}
		for c != nil && c.isEstablished && len(c.requests) > 0 {
			request := takeFirst(s.t, &c.requests)
			answer := buildAnswer(request, protocol.ViewMatched)
			answer.Acknowledgments[0].Confirmation, c.activeAt = s.confirmView(request.Message.View.TreeHead, 0, 1, 2), m.now
			s.finishReport(request, answer)
		}
	}
	if s.call != nil && (s.call.IsFinished || m.now-s.callStartedAt >= modelCallTimeout) {
		m.delays, s.call = append(m.delays, [2]time.Duration{s.callStartedAt, m.now - s.callStartedAt}), nil
	}
	if s.call == nil && m.now >= s.readAt {
		if s.readAt = m.drawTime(modelReadInterval); !errors.Is(s.startRequiredRead(), session.ErrReadsPaused) {
			s.call, s.callStartedAt = s.readKey(session.PolicyRequire, "key"), m.now
		}
	}
}

func (m *withholdingModel) runUntil(end time.Duration) {
	for ; m.now < end; m.now += modelStep {
		for index := range m.members {
			m.stepMember(&m.members[index])
		}
		for index, s := range m.sessions {
			if m.stepSession(s); m.now >= s.endAt && s.call == nil {
				for _, c := range s.connections {
					if c != nil {
						m.closeConnection(c, session.ReportResult{})
					}
				}
				m.sessions[index] = m.startSession()
			}
		}
	}
}

// getSlowestDelay returns the 99th percentile of the delays of the reads that started from start to end.
func (m *withholdingModel) getSlowestDelay(start, end time.Duration) time.Duration {
	var delays []time.Duration
	for _, read := range m.delays {
		if read[0] >= start && read[0] < end {
			delays = append(delays, read[1])
		}
	}
	slices.Sort(delays)
	return delays[len(delays)*99/100]
}

// A victim's report waits as long as any other.
func TestWithholdingFromEverySessionLetsTheMembersQueuesDrain(t *testing.T) {
	t.Parallel()
	m := &withholdingModel{shared: newHarness(t, manualConfig), random: rand.New(rand.NewPCG(1, 0))}
	for range modelSessionCount {
		m.sessions = append(m.sessions, m.startSession())
	}
	m.runUntil(15 * time.Second)
	handshakes, dials := float64(m.handshakeCount)/float64(m.sessionCount), float64(m.dialCount)/float64(m.sessionCount)
	m.runUntil(30 * time.Second)
	// The first dial of every session takes 11 s of handshakes.
	if early, late := m.getSlowestDelay(10*time.Second, 15*time.Second), m.getSlowestDelay(20*time.Second, 25*time.Second); early > 7*time.Second || late > 3*time.Second {
		t.Errorf("the slowest reports take %v after 10 s and %v after 20 s; expected at most 7 s and 3 s", early, late)
	}
	if handshakes > 1.5 || dials > 2.75 {
		t.Errorf("a session costs %.2f handshakes and %.2f dials in 15 s; expected at most 1.5 and 2.75", handshakes, dials)
	}
}

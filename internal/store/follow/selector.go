package follow

import (
	"cmp"
	"slices"
)

const (
	// backlogMillis is how long a full page shows that this node, not its sources, limits the transfer.
	backlogMillis = 2000
	// backlogDelayFactor lengthens the hedge and comparison delays while pages are full.
	backlogDelayFactor = 5
	// A source that fails is skipped for minBackoffMillis, doubled up to maxBackoffDoublings times.
	minBackoffMillis    = 125
	maxBackoffDoublings = 3
	// serverWeight prefers a server, because a peer is one hop further from the log.
	serverWeight = 4
	// busyWeight keeps noise in the measurements from interrupting a pipelined transfer.
	busyWeight = 2
)

// Demand says how much a transfer needs from its sources.
type Demand uint8

// Demands.
const (
	// DemandNone asks no source.
	DemandNone Demand = iota
	// DemandPoll asks for whatever is new.
	DemandPoll
	// DemandMissing says that data is known to exist, so all sources are compared.
	DemandMissing
	// DemandAwaited is DemandMissing while clients wait, so a server is asked twice per poll interval.
	DemandAwaited
)

// Outcome classifies the answer to one request.
type Outcome uint8

// Outcomes.
const (
	// OutcomeDrained is a valid answer with all that the source claims to have.
	OutcomeDrained Outcome = iota
	// OutcomeFull is a valid answer that the page limit has cut short.
	OutcomeFull
	// OutcomeFailed is an error, a timeout or wrong data.
	OutcomeFailed
	// OutcomePruned says that the source no longer has the data.
	OutcomePruned
	// OutcomeRedundant says that the request was canceled, because another source was further with the page.
	OutcomeRedundant
)

// Result is the answer to one request.
type Result struct {
	Outcome Outcome
	// ByteCount counts the verified bytes, even if another source delivered them first.
	ByteCount      uint64
	DurationMillis uint64
}

// Timing paces a Selector.
type Timing struct {
	// PollMillis is the time between requests while pages are not full.
	PollMillis uint64
	// HedgeMillis is how long a source may take before the next is asked too.
	HedgeMillis uint64
}

type sourceState struct {
	isServer, isBusy, wasAsked bool
	startMillis, retryMillis   uint64
	bytesPerSecond             uint64
	// failureCount counts the failures since the source's last valid answer.
	failureCount uint64
	// isRedundant says that retryMillis waits for another source.
	isRedundant bool
}

func (s *sourceState) getScore() uint64 {
	score := s.bytesPerSecond
	if s.isServer {
		score *= serverWeight
	}
	if s.isBusy {
		score = score*busyWeight + 1
	}
	return score
}

// Selector decides which sources a transfer asks. It has no clock, network or randomness, and is not safe for concurrent use.
//
// It asks the source with the highest measured throughput. No answer cancels or postpones the measurement
// of another source, so one that answers quickly with little data cannot keep a node from the others.
type Selector[Source comparable] struct {
	timing Timing
	// sources are those of the latest Select, servers first.
	sources []Source
	states  map[Source]*sourceState

	nextPollMillis, backlogEndMillis uint64
	// prunedMillis is when IsPruned becomes true, or 0.
	prunedMillis uint64
}

// NewSelector returns a Selector that assumes a backlog until its first source has answered.
func NewSelector[Source comparable](nowMillis uint64, timing Timing) *Selector[Source] {
	return &Selector[Source]{timing: timing, states: map[Source]*sourceState{}, backlogEndMillis: nowMillis + backlogMillis}
}

// Select returns the sources to ask now. The caller passes each one's answer or timeout to Record.
func (s *Selector[Source]) Select(nowMillis uint64, demand Demand, servers, peers []Source) (selected []Source) {
	if s.setSources(servers, peers); demand == DemandNone {
		s.backlogEndMillis, s.prunedMillis = 0, 0
		return nil
	}
	hedgeMillis := s.timing.HedgeMillis
	if s.HasBacklog(nowMillis) {
		hedgeMillis *= backlogDelayFactor
	}
	isStale := func(state *sourceState) bool {
		return !state.wasAsked || nowMillis >= state.startMillis+hedgeMillis*5/2
	}
	needsRequest := nowMillis >= s.nextPollMillis
	isUrgent := demand == DemandAwaited && !s.HasBacklog(nowMillis)
	needsServer := !slices.ContainsFunc(servers, func(server Source) bool {
		state := s.states[server]
		return !isStale(state) && (!isUrgent || state.isBusy || nowMillis < state.startMillis+s.timing.PollMillis/3)
	})
	for _, source := range s.rankSources() {
		state := s.states[source]
		if state.isBusy {
			needsRequest = needsRequest && nowMillis >= state.startMillis+hedgeMillis
		} else if nowMillis >= state.retryMillis && (needsRequest || (needsServer && state.isServer) || (demand >= DemandMissing && isStale(state))) {
			state.isBusy, state.wasAsked, state.startMillis = true, true, nowMillis
			selected, needsRequest, needsServer = append(selected, source), false, needsServer && !state.isServer
		}
	}
	return selected
}

func (s *Selector[Source]) setSources(servers, peers []Source) {
	s.sources = append(append(s.sources[:0], servers...), peers...)
	for index, source := range s.sources {
		if s.states[source] == nil {
			s.states[source] = &sourceState{isServer: index < len(servers)}
		}
	}
	for source, state := range s.states {
		if len(s.states) > len(s.sources) && !state.isBusy && !slices.Contains(s.sources, source) {
			delete(s.states, source)
		}
	}
}

// rankSources returns the sources from the fastest to the slowest. Equal ones take turns.
func (s *Selector[Source]) rankSources() []Source {
	return slices.SortedStableFunc(slices.Values(s.sources), func(left, right Source) int {
		leftState, rightState := s.states[left], s.states[right]
		return cmp.Or(cmp.Compare(rightState.getScore(), leftState.getScore()), cmp.Compare(leftState.startMillis, rightState.startMillis))
	})
}

// Record ends the request to source.
func (s *Selector[Source]) Record(nowMillis uint64, source Source, result Result) {
	state, wasFastest := s.states[source], s.isFastest(source)
	state.isBusy = false
	// The end of a long download ends the backoff of the sources that it made redundant.
	if result.Outcome != OutcomeRedundant && nowMillis >= state.startMillis+uint64(comparisonDelay.Milliseconds()) {
		for _, other := range s.states {
			if other.isRedundant {
				other.isRedundant, other.retryMillis = false, 0
			}
		}
	}
	switch result.Outcome {
	case OutcomeRedundant:
		state.isRedundant, state.retryMillis = true, nowMillis+redundantBackoffMillis
	case OutcomeFull:
		state.bytesPerSecond, state.failureCount = 1000*result.ByteCount/max(1, result.DurationMillis), 0
		s.nextPollMillis, s.backlogEndMillis, s.prunedMillis = 0, nowMillis+backlogMillis, 0
		return
	case OutcomeDrained:
		state.bytesPerSecond, state.failureCount = 1000*result.ByteCount/max(1, result.DurationMillis, s.timing.PollMillis), 0
		if state.isServer && result.ByteCount > 0 {
			s.prunedMillis = 0
		}
		if wasFastest || !s.HasBacklog(nowMillis) {
			s.nextPollMillis = state.startMillis + s.timing.PollMillis
		}
	case OutcomeFailed, OutcomePruned:
		state.retryMillis = nowMillis + minBackoffMillis<<min(state.failureCount, maxBackoffDoublings)
		state.bytesPerSecond, state.failureCount = 0, state.failureCount+1
		if result.Outcome == OutcomePruned && s.prunedMillis == 0 && (state.isServer || s.HaveServersFailed()) {
			s.prunedMillis = nowMillis + backlogDelayFactor*s.timing.HedgeMillis
		}
	}
	if wasFastest && result.Outcome == OutcomeDrained {
		s.backlogEndMillis = 0
	}
}

// Continue starts another request to source, just after Record, unless another source is much faster.
func (s *Selector[Source]) Continue(nowMillis uint64, source Source) bool {
	state := s.states[source]
	state.isBusy = true // for busyWeight
	if state.isBusy = s.isFastest(source); state.isBusy {
		state.startMillis = nowMillis
	}
	return state.isBusy
}

func (s *Selector[Source]) isFastest(source Source) bool {
	score := s.states[source].getScore()
	return !slices.ContainsFunc(s.sources, func(other Source) bool { return s.states[other].getScore() > score })
}

// hasFailedMore limits the failures of other that count, so that a source which keeps failing cancels nothing in the end.
func (s *Selector[Source]) hasFailedMore(source, other Source) bool {
	const maxFailureCount = 16
	return s.states[source] == nil || s.states[other] == nil || s.states[source].failureCount > min(s.states[other].failureCount, maxFailureCount)
}

// HasBacklog reports whether the sources have more than this node has had time to take.
func (s *Selector[Source]) HasBacklog(nowMillis uint64) bool { return nowMillis < s.backlogEndMillis }

// HaveServersFailed reports whether the latest answer of every server was a failure.
func (s *Selector[Source]) HaveServersFailed() bool {
	return len(s.sources) > 0 &&
		!slices.ContainsFunc(s.sources, func(source Source) bool { return s.states[source].isServer && s.states[source].failureCount == 0 })
}

// IsExhausted reports whether the latest answer of every source was a failure, and none points to a listing.
func (s *Selector[Source]) IsExhausted() bool {
	return len(s.sources) > 0 && s.prunedMillis == 0 && !slices.ContainsFunc(s.sources, func(source Source) bool { return s.states[source].failureCount == 0 })
}

// IsPruned reports whether the data is gone from the servers, and no peer has delivered it in full pages since.
func (s *Selector[Source]) IsPruned(nowMillis uint64) bool {
	return s.prunedMillis > 0 && nowMillis >= s.prunedMillis
}

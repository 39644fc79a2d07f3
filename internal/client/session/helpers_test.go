package session_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var errTimeout = errors.New("timeout")

// harness runs a Core in virtual time. It collects the requests, and a test answers them.
type harness struct {
	*session.Core
	t       *testing.T
	config  session.Config
	genesis *protocol.Genesis
	// log is the one that the aggregators hold, and served the one that answers the client.
	log, served *protocoltest.Log
	now         time.Duration
	requests    session.Effects
	store       map[string][]byte
	// minReadSize is that of the cosignatures of member 0.
	minReadSize uint64
	// relaysNotices leaves the ViolationQueries to the test. Otherwise the provider refuses them at once.
	relaysNotices bool
}

func newHarness(t *testing.T, config session.Config) *harness {
	h := &harness{t: t, genesis: protocoltest.NewGenesis(1), log: protocoltest.NewLog(), store: map[string][]byte{}}
	var random protocol.Hash
	config.GenerateHash = func() protocol.Hash { random = protocol.HashBytes(random[:]); return random }
	config.Ledger, config.Limits, config.IsDurable = &h.genesis.Ledger, new(session.DefaultLimits), true
	h.config, h.served = config, h.log
	h.Core = session.New(config, h.getGenesisStatus().Merge(session.LogFacts{IsChecked: true}, nil))
	return h
}

func (h *harness) getGenesisStatus() *session.LogStatus {
	return session.NewLogStatus(h.genesis.ID(), []protocol.LogConfiguration{h.genesis.Log}, protocol.NewSignatureCache(64))
}

func expectEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v; expected %v", name, actual, expected)
	}
}

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v; expected %v", err, expected)
	}
}

// collectRequests returns the requests that have no result yet.
func (h *harness) collectRequests() *session.Effects {
	effects, r := h.TakeEffects(), &h.requests
	if r.ViolationQueries = append(r.ViolationQueries, effects.ViolationQueries...); len(r.ViolationQueries) > 0 && !h.relaysNotices {
		defer h.collectRequests()
		for len(r.ViolationQueries) > 0 {
			h.FinishViolationQuery(h.now, takeFirst(h.t, &r.ViolationQueries))
		}
	}
	r.TickAt, r.QueryStatus = effects.TickAt, r.QueryStatus || effects.QueryStatus
	r.ConfirmationQueries, r.Reports = append(r.ConfirmationQueries, effects.ConfirmationQueries...), append(r.Reports, effects.Reports...)
	r.LinkQueries, r.Deliveries = append(r.LinkQueries, effects.LinkQueries...), append(r.Deliveries, effects.Deliveries...)
	if effects.BoundaryQuery != nil {
		r.BoundaryQuery = effects.BoundaryQuery
	}
	return r
}

func (h *harness) advanceClock(duration time.Duration) {
	end := h.now + duration
	for h.collectRequests().TickAt <= end {
		h.now = max(h.now, h.requests.TickAt)
		h.Tick(h.now)
	}
	h.now = end
}

func takeFirst[T any](t *testing.T, requests *[]T) (first T) {
	t.Helper()
	if len(*requests) == 0 {
		t.Fatalf("there is no request of type %T", first)
	}
	first, *requests = (*requests)[0], (*requests)[1:]
	return first
}

func getAggregatorKey(member int) *protocol.PrivateKey {
	return protocoltest.NewKey(fmt.Sprint("aggregator", member))
}

func (h *harness) confirmView(view protocol.TreeHead, members ...int) *protocol.DetachedConfirmation {
	var cosignatures []protocol.Cosignature
	for _, member := range members {
		minReadSize := map[int]uint64{0: h.minReadSize}[member]
		cosignatures = append(cosignatures, h.getGenesisStatus().GetCosigners().CosignWithMinReadSize(h.log.Checkpoint().TreeHead, minReadSize, member, getAggregatorKey(member)))
	}
	confirmation, err := protocol.NewDetachedConfirmation(view.Size, cosignatures, h.log.ReadNode)
	expectError(h.t, err, nil)
	return confirmation
}

// readKey makes one read. If the call requests a confirmation, the response has the cosignatures of members.
func (h *harness) readKey(policy session.Policy, key string, members ...int) *session.Call {
	h.t.Helper()
	call, err := h.StartCall(h.now, policy, false)
	expectError(h.t, err, nil)
	request := call.NewReadRequest(h.config.GenerateHash(), []protocol.KeyQuery{{Key: key}})
	response := h.served.Read(&request)
	var confirmation *protocol.Confirmation
	if call.RequestsConfirmation && len(members) > 0 {
		confirmation = &h.confirmView(response.Checkpoint.TreeHead, members...).Confirmation
	}
	call.VerifyRead(&request, response, confirmation)
	expectError(h.t, h.ReceiveResponse(h.now, call), nil)
	if call.IsFinished && call.Err == nil {
		h.LogOperation(h.now, &protocol.Operation{Key: key, Head: response.Checkpoint.TreeHead})
	}
	return call
}

func (h *harness) readConfirmed() {
	h.t.Helper()
	expectEqual(h.t, "outcome", describeOutcome(h.readKey(session.PolicyWait, "confirmed", 0, 1, 2)), "confirmed")
}

func describeOutcome(call *session.Call) string {
	switch {
	case !call.IsFinished:
		return "waiting"
	case call.Err != nil:
		return "failed"
	case call.IsConfirmed:
		return "confirmed"
	}
	return "unconfirmed"
}

// buildAnswer returns an acknowledgment without a cosignature for each of statuses, from member 0 on.
func buildAnswer(request *session.ReportRequest, statuses ...protocol.ViewStatus) *protocol.ReportAnswer {
	answer := new(protocol.ReportAnswer)
	for member, status := range statuses {
		answer.Acknowledgments = append(answer.Acknowledgments, request.Cosigners.AcknowledgeReport(&request.Message, member, status, true, getAggregatorKey(member)))
	}
	return answer
}

func (h *harness) takeReport() *session.ReportRequest {
	h.t.Helper()
	return takeFirst(h.t, &h.collectRequests().Reports)
}

func (h *harness) finishReport(request *session.ReportRequest, answer *protocol.ReportAnswer) {
	h.FinishReport(h.now, request, request.VerifyAnswer(answer))
	h.TrustReport(h.now, request)
}

// answerReport answers each report with statuses until the next one needs a backoff, and returns the last.
// Fewer than 2f+1 unmatched statuses mean a busy member, so they go on for the timeouts of all members.
func (h *harness) answerReport(statuses ...protocol.ViewStatus) (request *session.ReportRequest) {
	h.t.Helper()
	end := h.now
	if len(statuses) < len(unknownQuorum) && slices.Contains(statuses, protocol.ViewUnknown) {
		end += 4 * 2800 * time.Millisecond
	}
	for request == nil || len(h.collectRequests().Reports) > 0 || h.now < end {
		if request != nil && len(h.requests.Reports) == 0 {
			h.advanceClock(10 * time.Millisecond)
			continue
		}
		request = h.takeReport()
		h.finishReport(request, buildAnswer(request, statuses...))
	}
	return request
}

func (h *harness) decodeReceipts(request *session.ReportRequest) []protocol.Observation {
	var report protocol.ViewReport
	expectError(h.t, wire.Decode(wire.Encode(&request.Message), &report), nil)
	observations := make([]protocol.Observation, len(report.Receipts))
	for index, encoded := range report.Receipts {
		expectError(h.t, wire.Decode(encoded, &observations[index]), nil)
	}
	return observations
}

func (h *harness) listOfferedKeys(request *session.ReportRequest) (keys []string) {
	for _, observation := range h.decodeReceipts(request) {
		keys = append(keys, observation.Key)
	}
	return keys
}

func (h *harness) answerStatusQuery(facts session.LogFacts, err error) {
	h.t.Helper()
	expectEqual(h.t, "status is queried", h.collectRequests().QueryStatus, true)
	h.requests.QueryStatus, facts.IsChecked = false, err == nil
	h.UpdateLog(h.now, h.GetLog().Merge(facts, nil))
	h.FinishStatusQuery(h.now, err)
}

// restartCore replaces the Core by one that has only its committed changes.
func (h *harness) restartCore() {
	for _, change := range h.TakeChanges() {
		if h.store[change.Key] = change.Value; change.Value == nil {
			delete(h.store, change.Key)
		}
	}
	stored := session.Stored{State: new(session.State)}
	expectError(h.t, wire.Decode(h.store[session.StateKey], stored.State), nil)
	for _, key := range slices.Sorted(maps.Keys(h.store)) {
		if strings.HasPrefix(key, session.ReceiptPrefix) {
			stored.Receipts = append(stored.Receipts, session.Change{Key: key, Value: h.store[key]})
		} else if strings.HasPrefix(key, session.MatchedPrefix) {
			stored.MatchedHashes = append(stored.MatchedHashes, protocol.Hash(h.store[key]))
		} else if key == session.ScheduleKey {
			stored.Schedule = new(session.ScheduledAttestation)
			expectError(h.t, wire.Decode(h.store[key], stored.Schedule), nil)
		} else if attestation := new(session.Attestation); strings.HasPrefix(key, session.AttestationPrefix) {
			expectError(h.t, wire.Decode(h.store[key], attestation), nil)
			stored.Attestations = append(stored.Attestations, attestation)
		}
	}
	h.Core, h.requests = session.New(h.config, h.GetLog()), session.Effects{}
	h.Restore(h.now, stored)
}

// sealSession returns the deliveries of the whole outbox.
func (h *harness) sealSession() []*session.Delivery {
	h.t.Helper()
	_, err := h.Seal(h.now)
	expectError(h.t, err, nil)
	deliveries := h.StartDeliveries()
	for _, delivery := range deliveries {
		delivery.SetLog(h.GetLog())
	}
	return deliveries
}

// relayAcknowledgments gives delivery one acknowledgment with status for each of epochs.
func (h *harness) relayAcknowledgments(delivery *session.Delivery, status protocol.ViewStatus, sequence uint64, epochs ...uint64) {
	var relayed protocol.RelayedAcknowledgments
	for member, epoch := range epochs {
		acknowledgment := protocol.Acknowledgment{Epoch: epoch, ConfigurationSequence: sequence, Statuses: slices.Repeat([]protocol.ViewStatus{status}, len(delivery.Attestation.Views))}
		leaf := protocol.HashAcknowledgmentLeaf(delivery.Attestation.Hash(), acknowledgment.Statuses)
		acknowledgment.Signature = getAggregatorKey(member).Sign(h.log.RelayedAcknowledgmentStatement(h.genesis.ID(), sequence, epoch, leaf))
		relayed.Acknowledgments = append(relayed.Acknowledgments, protocol.RelayedAcknowledgment{Member: uint64(member), Acknowledgment: acknowledgment})
	}
	delivery.SetLog(h.GetLog())
	delivery.ReceiveRelayed(&relayed)
}

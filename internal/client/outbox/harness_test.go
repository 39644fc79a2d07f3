package outbox_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// harness drives an Outbox with the owner's key against a model of the servers and of a store.
type harness struct {
	testDriver
	config outbox.Config
	woken  []outbox.CallID

	// log has each key's writes by version, and contents each value by its hash.
	log      map[string][]protocol.Write
	contents map[protocol.Hash]string
	// prunedVersions has each key's last version that an inspection does not find.
	prunedVersions map[string]uint64
	// received are the writes that have left the client, applied or not.
	received                  []protocol.Write
	requestCount              int
	isBlocked, losesResponses bool
	maxRequestBytes           int
	oversizeCode              protocol.ErrorCode
	policyErr                 error
	refusingReplicas          map[string]protocol.ErrorCode
	// replacedSigner is an owner's key that a policy has replaced.
	replacedSigner protocol.PublicKey
}

func newHarness(t *testing.T) *harness {
	h := &harness{
		testDriver: newTestDriver(t), log: map[string][]protocol.Write{}, prunedVersions: map[string]uint64{"key": math.MaxUint64},
		config:   outbox.Config{Limits: outbox.DefaultLimits(), Log: newLog(0, false), Signer: protocol.PublicKey{1}, IsOwner: true, HasStore: true},
		contents: map[protocol.Hash]string{{}: "deleted"}, maxRequestBytes: protocol.MaxValueBytes,
	}
	h.config.MinVersionSkip = 100
	h.onEffects = func(effects *outbox.Effects) { h.woken = append(h.woken, effects.Woken...) }
	h.restart()
	return h
}

func (h *harness) restart() { h.open(h.config) }

// newPut returns a deletion if value is "deleted".
func (h *harness) newPut(key, value string) outbox.Mutation {
	if value == "deleted" {
		return outbox.Mutation{OperationID: h.createOperationID(), Key: key}
	}
	digest := protocol.HashBytes([]byte(value))
	hash := protocol.Hash{digest[0], digest[1], digest[2], digest[3]}
	h.contents[hash] = value
	return outbox.Mutation{OperationID: h.createOperationID(), Key: key, Value: []byte(value), ValueHash: hash}
}

func (h *harness) writeAsOtherClient(key, value string) {
	h.log[key] = append(h.log[key], protocol.Write{Key: key, Version: uint64(len(h.log[key]) + 1), ValueHash: h.newPut(key, value).ValueHash, Binding: h.config.Log.Binding})
}

func (h *harness) put(key, value string) outbox.Result { return h.runCall(h.newPut(key, value))[0] }

func (h *harness) submit(mutations ...outbox.Mutation) outbox.CallID {
	call := h.createCallID()
	h.handle(outbox.Submit{Call: call, Mutations: mutations, RequiresConfirmation: true})
	return call
}

func (h *harness) runCall(mutations ...outbox.Mutation) []outbox.Result {
	return h.finishCall(h.submit(mutations...))
}

func (h *harness) cancel(id protocol.OperationID) outbox.Result {
	call := h.createCallID()
	h.handle(outbox.Cancel{Call: call, OperationID: id, ReplacementID: h.createOperationID()})
	return h.finishCall(call)[0]
}

func (h *harness) poll(call outbox.CallID) outbox.Effects { return h.handle(outbox.Poll{Call: call}) }

func (h *harness) finishCall(call outbox.CallID) []outbox.Result {
	if !h.runFor(call, 10*time.Second) {
		h.handle(outbox.Detach{Call: call, Cause: errTimeout})
		h.commit()
	}
	return h.handle(outbox.Collect{Call: call}).Results
}

func (h *harness) resendFor(duration time.Duration) { h.runFor(outbox.Background, duration) }

// runFor performs the requests of call, and reports whether it is done within duration.
func (h *harness) runFor(call outbox.CallID, duration time.Duration) bool {
	defer h.commit()
	for deadline := h.now + duration; h.now < deadline; {
		switch polled := h.poll(call); {
		case polled.IsDone:
			return true
		case polled.Request != nil:
			h.performRequest(call, polled.Request)
		default:
			h.now = max(h.now+10*time.Millisecond, polled.WakeAt)
		}
	}
	return false
}

func (h *harness) performRequest(call outbox.CallID, request *outbox.Request) {
	h.commit()
	switch h.now += 10 * time.Millisecond; request.Kind {
	case outbox.Send:
		h.sendWrites(call, request)
	case outbox.FetchValue:
		writes := h.log[request.Keys[0]]
		hash := writes[len(writes)-1].ValueHash
		h.handle(outbox.ValueFetched{Call: call, Value: []byte(h.contents[hash]), ValueHash: hash})
	default:
		h.handle(outbox.ReadFinished{Call: call, Holders: listHolders(request, h.config.Log, h.log, h.prunedVersions)})
	}
}

func (h *harness) sendWrites(call outbox.CallID, request *outbox.Request) {
	h.requestCount++
	requestBytes := 0
	for _, sent := range request.Writes {
		var stored outbox.Record
		h.expectError(wire.Decode(h.records[sent.Sequence], &stored), nil)
		if sent.Write.Predecessor.IsZero() {
			h.expectEqual("stored record of a sent write", fmt.Sprint(stored.Write, stored.IsQueued), fmt.Sprint(sent.Write, false))
		} else if h.isBlocked { // Otherwise an earlier response may have decided it.
			h.expectEqual("last stored chained version", stored.ChainedVersions.Last, sent.Write.Version)
		}
		h.expectEqual("the value of a sent write is stored", sent.Write.Tombstone || string(h.values[sent.Sequence]) == h.contents[sent.Write.ValueHash], true)
		h.received, requestBytes = append(h.received, sent.Write), requestBytes+int(sent.ValueBytes)
	}
	if h.isBlocked {
		h.handle(outbox.RequestFailed{Call: call, Err: errTimeout})
		return
	} else if requestBytes > h.maxRequestBytes {
		h.handle(outbox.RequestFailed{Call: call, Err: protocol.Errorf(cmp.Or(h.oversizeCode, protocol.CodeTooLarge), "too large")})
		return
	}
	replicas := []string{"a", "b", "c"}
	answer := outbox.SendAnswered{Call: call, Refusals: make([]error, len(request.Writes))}
	answer.Replica = replicas[max(0, slices.IndexFunc(replicas, func(name string) bool { return !slices.Contains(request.RefusedBy, name) }))]
	for index, sent := range request.Writes {
		if code := h.refusingReplicas[answer.Replica]; code != 0 {
			answer.Refusals[index] = &protocol.Error{Code: code}
		} else if sent.Write.Signer == h.replacedSigner {
			answer.Refusals[index] = &protocol.Error{Code: protocol.CodeForbidden}
		} else if h.applyWrite(sent.Write); sent.Write.Version > uint64(len(h.log[sent.Write.Key])) {
			answer.Refusals[index] = &protocol.Error{Code: protocol.CodeConflict}
		} else {
			holder := &h.log[sent.Write.Key][sent.Write.Version-1]
			answer.Holders = append(answer.Holders, outbox.Holder{Write: *holder, Receipt: newReceipt(h.config.Log, holder), Operation: uint64(h.requestCount)})
			if latest := &h.log[holder.Key][len(h.log[holder.Key])-1]; sent.Write.Binding.HasFormat2() && *holder != sent.Write && latest != holder {
				answer.Holders = append(answer.Holders, outbox.Holder{Write: *latest, Receipt: newReceipt(h.config.Log, latest)})
			}
		}
	}
	if h.losesResponses {
		h.handle(outbox.RequestFailed{Call: call, Err: errTimeout})
		return
	}
	h.handle(answer)
	h.handle(outbox.SendFinished{Call: call, IsConfirmed: h.policyErr == nil, PolicyErr: h.policyErr})
}

func (h *harness) applyWrite(write protocol.Write) {
	written := h.log[write.Key]
	if write.Version == uint64(len(written)+1) && write.Signer != h.replacedSigner && write.Binding.Nonce == h.config.Log.Binding.Nonce && (len(written) == 0 || write.CanReplace(written[len(written)-1].Hash())) {
		h.log[write.Key] = append(h.log[write.Key], write)
	}
}

// replayReceived is a server that applies every write that it has ever seen, as far as the versions allow.
func (h *harness) replayReceived() {
	for _, write := range h.received {
		h.applyWrite(write)
	}
}

func (h *harness) listValues(key string) (values []string) {
	for _, write := range h.log[key] {
		values = append(values, h.contents[write.ValueHash])
	}
	return values
}

func (h *harness) listStates() (states []outbox.State) {
	for write := range h.ListWrites() {
		states = append(states, write.State)
	}
	return states
}

func (h *harness) expectEqual(name string, actual, expected any) {
	if h.t.Helper(); fmt.Sprint(actual) != fmt.Sprint(expected) {
		h.t.Fatalf("%s is %v; expected %v", name, actual, expected)
	}
}

func (h *harness) expectError(err, expected error) {
	if h.t.Helper(); !errors.Is(err, expected) {
		h.t.Fatalf("error is %v; expected %v", err, expected)
	}
}

package outbox_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var (
	errTimeout = errors.New("timeout")
	testLog    = protocoltest.NewLog().Log
	ownerKey   = protocoltest.NewKey("owner")
)

// harness drives an Outbox with the owner's key against a model of the servers and of a store.
type harness struct {
	*outbox.Outbox
	t      *testing.T
	config outbox.Config
	now    time.Duration
	// records and values are the store.
	records, values map[uint64][]byte
	woken           []*outbox.Call

	// log has each key's writes by version, and contents each value by its hash.
	log      map[string][]protocol.Write
	contents map[protocol.Hash]string
	// received are the writes that have left the client, applied or not.
	received                  []protocol.Write
	requestCount              int
	isBlocked, losesResponses bool
	maxRequestBytes           int
	policyErr                 error
	refusingReplicas          map[string]protocol.ErrorCode
}

func newHarness(t *testing.T) *harness {
	h := &harness{
		t: t, config: outbox.Config{Limits: outbox.DefaultLimits(), Log: testLog, SigningKey: ownerKey, HasStore: true},
		records: map[uint64][]byte{}, values: map[uint64][]byte{}, log: map[string][]protocol.Write{},
		contents: map[protocol.Hash]string{{}: "deleted"}, maxRequestBytes: protocol.MaxValueBytes,
	}
	h.restart()
	return h
}

func (h *harness) restart() {
	h.config.Seed = protocol.HashBytes(h.config.Seed[:])
	h.Outbox = outbox.New(h.config)
	for _, sequence := range slices.Sorted(maps.Keys(h.records)) {
		var record outbox.Record
		h.expectError(wire.Decode(h.records[sequence], &record), nil)
		h.Restore(record)
	}
}

func (h *harness) commit() {
	h.FinishCommit(h.CountChanges())
	effects := h.TakeEffects()
	h.woken = append(h.woken, effects.Woken...)
	storeEffects(&effects, h.records, h.values)
}

func storeEffects(effects *outbox.Effects, records, values map[uint64][]byte) {
	for _, value := range effects.Values {
		if values[value.Sequence] = value.Bytes; value.Bytes == nil {
			delete(values, value.Sequence)
		}
	}
	for _, record := range effects.Stored {
		records[record.Sequence] = wire.Encode(&record)
	}
	for _, record := range effects.Removed {
		delete(records, record.Sequence)
		delete(values, record.Sequence)
	}
}

// newPut returns a deletion if value is "deleted".
func (h *harness) newPut(key, value string) outbox.Mutation {
	if value == "deleted" {
		return outbox.Mutation{Key: key}
	}
	hash := protocol.HashBytes([]byte(value))
	h.contents[hash] = value
	return outbox.Mutation{Key: key, Value: []byte(value), ValueHash: hash}
}

func (h *harness) writeAsOtherClient(key, value string) {
	h.log[key] = append(h.log[key], protocol.Write{Key: key, Version: uint64(len(h.log[key]) + 1), ValueHash: h.newPut(key, value).ValueHash, Binding: h.config.Log.GetBinding()})
}

func (h *harness) put(key, value string) outbox.Result { return h.runCall(h.newPut(key, value))[0] }

func (h *harness) runCall(mutations ...outbox.Mutation) []outbox.Result {
	return h.finishCall(h.Submit(mutations, h.now))
}

func (h *harness) finishCall(call *outbox.Call) []outbox.Result {
	defer h.commit()
	for deadline := h.now + 10*time.Second; !call.IsDone(); {
		if h.now >= deadline {
			h.Detach(call, errTimeout)
		} else if step := h.NextStep(call, h.now); step != nil {
			if cause := h.performStep(step); cause != nil {
				h.Detach(call, cause)
			}
		}
	}
	return call.Results
}

// resendFor performs the background steps until none is left or duration has passed.
func (h *harness) resendFor(duration time.Duration) {
	defer h.commit()
	for deadline := h.now + duration; h.now < deadline; {
		step := h.NextResend(h.now)
		if step == nil {
			return
		}
		_ = h.performStep(step)
	}
}

func (h *harness) performStep(step *outbox.Step) error {
	h.commit()
	switch h.now += 10 * time.Millisecond; {
	case len(step.Writes) > 0:
		return h.sendWrites(step)
	case len(step.Keys) > 0:
		records := map[string]*protocol.Write{}
		for _, key := range step.Keys {
			if records[key] = nil; len(h.log[key]) > 0 {
				if records[key] = new(h.log[key][len(h.log[key])-1]); step.IsInspecting() {
					h.RecordHolder(records[key], outbox.Proof{Receipt: outbox.Receipt{Index: 1}, IsConfirmed: true, IsInspected: true}, h.now)
				}
			}
		}
		h.FinishRead(step, records, h.now)
	default:
		h.now = max(h.now, step.WakeAt)
	}
	return nil
}

func (h *harness) sendWrites(step *outbox.Step) error {
	h.requestCount++
	requestBytes := 0
	for _, sent := range step.Writes {
		h.expectEqual("stored record of a sent write", h.records[sent.Sequence], wire.Encode(&sent.Record))
		h.expectError((&protocol.WriteWithValue{Write: sent.Write, Value: h.values[sent.Sequence]}).CheckValue(), nil)
		h.received, requestBytes = append(h.received, sent.Write), requestBytes+int(sent.ValueBytes)
	}
	if h.isBlocked {
		return h.FailSend(step, errTimeout, h.now)
	} else if requestBytes > h.maxRequestBytes {
		return h.FailSend(step, protocol.Errorf(protocol.CodeTooLarge, "too large"), h.now)
	}
	replicas := []string{"a", "b", "c"}
	replica := replicas[max(0, slices.IndexFunc(replicas, func(name string) bool { return !slices.Contains(step.RefusedBy, name) }))]
	results := make([]protocol.WriteResult, len(step.Writes))
	for index, sent := range step.Writes {
		if code := h.refusingReplicas[replica]; code != 0 {
			results[index].Refusal = &protocol.Refusal{Error: protocol.Error{Code: code}}
		} else if h.applyWrite(sent.Write); sent.Write.Version > uint64(len(h.log[sent.Write.Key])) {
			results[index].Refusal = &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeConflict}}
		} else {
			results[index].Holder = &protocol.IndexedEntry{Entry: protocol.Entry{Write: new(h.log[sent.Write.Key][sent.Write.Version-1])}}
		}
	}
	if h.losesResponses {
		return h.FailSend(step, errTimeout, h.now)
	}
	for _, result := range results {
		if result.Holder != nil {
			h.RecordHolder(result.Holder.Entry.Write, outbox.Proof{Receipt: outbox.Receipt{Index: 1}}, h.now)
		}
	}
	h.FinishSend(step, outbox.SendResult{Replica: replica, Results: results, IsConfirmed: h.policyErr == nil, PolicyErr: h.policyErr})
	return nil
}

func (h *harness) applyWrite(write protocol.Write) {
	if write.Version == uint64(len(h.log[write.Key])+1) && h.config.Log.CheckBinding(&write) == nil {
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

package protocol_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// buildSampleMessages returns at least one value of every message that a node or client decodes.
func buildSampleMessages() []wire.Message {
	log, genesis := newPopulatedLog(), protocoltest.NewGenesis(1)
	request := newReadRequest(protocol.Views{Checkpoints: []protocol.Checkpoint{log.Checkpoint()}}, "acme/1", "absent")
	response, proof := log.Read(request), log.Prove(log.Size(), 3)
	checkpoint, write := log.Checkpoint(), log.NewWrite("acme", "acme/1", []byte("value"))
	attestation := &protocol.Attestation{Views: []protocol.Checkpoint{checkpoint}}
	verdict := protocol.Record{Verdict: &protocol.Verdict{Outcome: protocol.Unverified, Reason: protocol.ReasonWriteWithheld, Bundles: make([]protocol.PostedBundle, 1)}}
	recordProof := protocoltest.ProveRecords(genesis, verdict)[0]
	messages := []wire.Message{
		request, response, attestation, &verdict, recordProof, &response.Tick, &protocol.Operation{Key: "key"},
		&protocol.Frontier{Size: 2, Hashes: make([]protocol.Hash, 1)}, &protocol.Commitment{Checkpoint: checkpoint},
		&protocol.WriteRequest{Writes: []protocol.WriteWithValue{{Write: *write, Value: []byte("value")}}},
		&protocol.WriteResponse{Proof: proof, Results: []protocol.WriteResult{
			{Holder: &protocol.IndexedEntry{Entry: protocol.Entry{Write: write}}},
			{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeForbidden, Message: "refused"}}},
		}},
		&protocol.Acknowledgment{Statuses: []protocol.ViewStatus{protocol.ViewUnknown}, Path: response.Path},
		&protocol.ReceiptUpload{Observations: []protocol.Observation{response.Observe(request, 0)}},
		&protocol.EntriesRequest{Start: 300}, &protocol.EntriesResponse{Entries: log.Entries[:2], Proof: proof},
		&protocol.ProofRequest{Positions: proof.Cuts}, &protocol.ProofResponse{Proof: proof},
		&protocol.HolderRequest{Key: "key", Version: 1}, &protocol.Transaction{Configure: &genesis.Log},
		&protocol.RecordsRequest{}, &protocol.RecordsResponse{Registrations: []protocol.Write{*write}},
		&protocol.EpochResponse{Epoch: 1}, &protocol.ProgressRequest{Positions: proof.Cuts}, &protocol.ProgressResponse{Record: *recordProof},
		&protocol.BundleProofRequest{}, &protocol.BundleProof{Verdict: *recordProof}, &protocol.RecordRequest{Index: 1},
		&protocol.Record{Progress: &protocol.Progress{Convicted: true}}, &protocol.Record{Configuration: &genesis.Log},
		&protocol.Transaction{Bundle: &protocol.Bundle{Folded: &checkpoint}}, &protocol.Transaction{DirectAttestation: attestation},
		&protocol.Transaction{Commitment: &protocol.ProvenCommitment{Proof: proof}}, &protocol.Transaction{CrossCheck: &protocol.CrossCheck{Proof: proof}},
		&protocol.Transaction{Report: &protocol.Report{Overdue: &protocol.OverdueReport{Reason: protocol.ReasonWriteWithheld}}},
		&protocol.Transaction{Report: &protocol.Report{OK: &protocol.OKReport{Epoch: 2}}},
	}
	evidence := buildTrueEvidence()
	for _, name := range []string{"diverging checkpoints", "later, lower version", "padded branch", "revoked publisher"} {
		messages = append(messages, &protocol.Transaction{Evidence: evidence[name]})
	}
	return messages
}

func newMessageLike(sample wire.Message) wire.Message {
	message, _ := reflect.New(reflect.TypeOf(sample).Elem()).Interface().(wire.Message)
	return message
}

func TestMessagesRoundTripAndRejectTruncation(t *testing.T) {
	for _, sample := range buildSampleMessages() {
		encoded, decoded := wire.Encode(sample), newMessageLike(sample)
		if err := wire.Decode(encoded, decoded); err != nil || !reflect.DeepEqual(decoded, sample) {
			t.Errorf("%T does not round-trip: %v", sample, err)
		}
		if shared := newMessageLike(sample); wire.DecodeShared(encoded, shared) != nil || !reflect.DeepEqual(shared, sample) {
			t.Errorf("DecodeShared returned %+v; expected %+v", shared, sample)
		}
		for length := range encoded {
			if wire.Decode(encoded[:length], newMessageLike(sample)) == nil {
				t.Errorf("%T decodes from %d of %d bytes", sample, length, len(encoded))
			}
		}
	}
}

func TestDecodeNamesUnknownFormatVersion(t *testing.T) {
	encoded := wire.Encode(&protocol.Entry{})
	encoded[0] = 2
	if err := wire.Decode(encoded, new(protocol.Entry)); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("Decode returned %v", err)
	}
}

// Whatever decodes must be the only encoding of its value.
func TestJSONOfAnotherVersionIsRefusedByVersion(t *testing.T) {
	_, err := protocol.ParseGenesis([]byte(`{"new_field": 1, "ledger": [], "format_version": 2}`))
	if err == nil || !strings.Contains(err.Error(), "format_version is 2") {
		t.Fatalf("error is %v; expected one that names format_version 2", err)
	}
}

func FuzzDecode(f *testing.F) {
	samples := buildSampleMessages()
	for index, sample := range samples {
		f.Add(uint8(index), wire.Encode(sample))
	}
	f.Fuzz(func(t *testing.T, index uint8, data []byte) {
		message := newMessageLike(samples[int(index)%len(samples)])
		if wire.Decode(data, message) == nil && !bytes.Equal(wire.Encode(message), data) {
			t.Fatalf("%T has a second encoding", message)
		}
	})
}

func TestParseGenesisRefusesUnsafeParameters(t *testing.T) {
	for expected, edit := range map[string]func(*protocol.Genesis){
		"confirmation_depth is 6": func(genesis *protocol.Genesis) { genesis.Ledger.ConfirmationDepth = 6 },
		"epoch_blocks is 45":      func(genesis *protocol.Genesis) { genesis.Ledger.EpochBlocks = 45 },
		"writes_per_block is 10":  func(genesis *protocol.Genesis) { genesis.Ledger.WritesPerBlock = 10 },
		"listed twice":            func(genesis *protocol.Genesis) { genesis.Validators[1] = genesis.Validators[0] },
		"large order":             func(genesis *protocol.Genesis) { genesis.Log.Descriptor.ServerKey = protocol.PublicKey{1} },
		"expected 3f+1":           func(genesis *protocol.Genesis) { genesis.Log.AggregatorGroups[0] = genesis.Log.AggregatorGroups[0][:3] },
		"confirmation_depth is 513": func(genesis *protocol.Genesis) {
			genesis.Ledger.ConfirmationDepth, genesis.Ledger.EpochBlocks = 513, 2000
		},
		"format_version is 2": func(genesis *protocol.Genesis) { genesis.FormatVersion = 2 },
	} {
		genesis := protocoltest.NewGenesis(1)
		edit(genesis)
		data, err := json.Marshal(genesis)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := protocol.ParseGenesis(data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseGenesis returned %v; expected an error with %q", err, expected)
		}
	}
}

func FuzzParseGenesis(f *testing.F) {
	seed, err := json.Marshal(protocoltest.NewGenesis(1))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		genesis, err := protocol.ParseGenesis(data)
		if err != nil {
			return
		}
		saved, err := json.Marshal(genesis)
		if err != nil {
			return // a start_time that RFC 3339 cannot express
		}
		if reopened, err := protocol.ParseGenesis(saved); err != nil || reopened.ID() != genesis.ID() {
			t.Fatalf("saving the genesis changed its ID: %v", err)
		}
	})
}

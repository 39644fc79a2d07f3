package protocol_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// buildEntryEvidence runs appendEntry on a fork of log and returns evidence against the entry that it appended.
func buildEntryEvidence(log *protocoltest.Log, key string, appendEntry func(*protocoltest.Log)) *protocol.Evidence {
	branch, index := log.Fork(), log.Size()
	appendEntry(branch)
	evidence := &protocol.InvalidEntry{
		Checkpoint: branch.Checkpoint(), Index: index, Entry: branch.Entries[index],
		Proof: branch.Prove(branch.Size(), index-1, index, index+1), Key: log.ProveState(key),
	}
	if index > 0 {
		evidence.Previous = log.Entries[index-1]
	}
	if registrationKey, delegable := protocol.GetRegistrationKey(key); delegable {
		evidence.Registration = log.ProveState(registrationKey)
	}
	return &protocol.Evidence{InvalidEntry: evidence}
}

func buildWriteEvidence(log *protocoltest.Log, write *protocol.Write) *protocol.Evidence {
	return buildEntryEvidence(log, write.Key, func(branch *protocoltest.Log) { branch.AppendWrite(write) })
}

func buildTrueEvidence() map[string]*protocol.Evidence {
	log := newPopulatedLog()
	skipped, unsigned := log.NewWrite("acme", "acme/1", nil), log.NewWrite("acme", "acme/1", nil)
	skipped.Version++
	log.SignWrite(skipped, protocoltest.NewKey("acme"))
	unsigned.Signature[0] ^= 1
	revoked := log.Fork()
	revoked.AppendWrite(revoked.NewWrite("owner", "_publishers/acme", nil))

	short, padded, twin, honest := log.Fork(), log.Fork(), log.Fork(), log.Fork()
	honest.AppendWrite(honest.NewWrite("acme", "acme/1", []byte("one")))
	twin.AppendWrite(twin.NewWrite("acme", "acme/1", []byte("another")))
	sameSize := &protocol.Equivocation{Smaller: twin.Checkpoint(), Larger: honest.Checkpoint()}
	for range 10 {
		padded.AppendTick(protocol.Hash{})
	}
	current, paddedView := honest.Observe("acme/1", protocol.Hash{}), padded.Checkpoint()
	return map[string]*protocol.Evidence{
		"diverging checkpoints":   honest.ProveEquivocation(short.AppendTick(protocol.Hash{})),
		"one size, two roots":     {Equivocation: sameSize},
		"later, lower version":    {StaleRead: &protocol.StaleRead{Served: *padded.Observe("acme/1", protocol.Hash{}), Current: *current}},
		"one version, two values": {StaleRead: &protocol.StaleRead{Served: *twin.Observe("acme/1", protocol.Hash{}), Current: *current}},
		"padded branch": {Rollback: &protocol.Rollback{
			View: paddedView, Salt: protocol.Hash{7}, Answer: *honest.Observe("any", protocol.DeriveNonce(protocol.Hash{7}, paddedView)),
		}},
		"version out of order":        buildWriteEvidence(log, skipped),
		"invalid signature":           buildWriteEvidence(log, unsigned),
		"unregistered signer's write": buildWriteEvidence(log, log.NewWrite("unregistered", "acme/1", nil)),
		"publisher's registration":    buildWriteEvidence(log, log.NewWrite("acme", "_publishers/acme", nil)),
		"revoked publisher":           buildWriteEvidence(revoked, log.NewWrite("acme", "acme/1", nil)),
		"malformed first entry":       buildEntryEvidence(protocoltest.NewLog(), "any", func(branch *protocoltest.Log) { branch.AppendBytes([]byte("malformed")) }),
		"tick changes the state": buildEntryEvidence(log, "any", func(branch *protocoltest.Log) {
			delete(branch.Records, "acme/7")
			branch.AppendTick(protocol.Hash{})
		}),
		"write changes another key": buildEntryEvidence(log, "acme/1", func(branch *protocoltest.Log) {
			delete(branch.Records, "acme/7")
			branch.AppendWrite(branch.NewWrite("acme", "acme/1", nil))
		}),
	}
}

// buildFalseEvidence returns evidence made only of one honest log's signatures.
func buildFalseEvidence() map[string]*protocol.Evidence {
	log := newPopulatedLog()
	before := log.Observe("acme/1", protocol.Hash{})
	write := log.NewWrite("acme", "acme/1", nil)
	validWrite, withoutProof, wrongProof := buildWriteEvidence(log, write), buildWriteEvidence(log, write), buildWriteEvidence(log, write)
	withoutProof.InvalidEntry.Registration = nil
	wrongProof.InvalidEntry.Registration = log.ProveState("_publishers/absent")
	log.AppendWrite(write)
	validTick := buildEntryEvidence(log, "any", func(branch *protocoltest.Log) { branch.AppendTick(protocol.Hash{}) })
	view := log.AppendTick(protocol.Hash{})
	after, otherKey := log.Observe("acme/1", protocol.DeriveNonce(protocol.Hash{}, view)), log.Observe("acme/2", protocol.Hash{})
	unsigned := before.Checkpoint
	unsigned.Root[0] ^= 1
	return map[string]*protocol.Evidence{
		"empty":                      {},
		"prefix":                     log.ProveEquivocation(view),
		"same checkpoint":            {Equivocation: &protocol.Equivocation{Smaller: view, Larger: view}},
		"different sizes, no proof":  {Equivocation: &protocol.Equivocation{Smaller: view, Larger: after.Checkpoint}},
		"swapped checkpoints":        {Equivocation: &protocol.Equivocation{Smaller: after.Checkpoint, Larger: view, Proof: log.Prove(view.Size)}},
		"unsigned checkpoint":        log.ProveEquivocation(unsigned),
		"earlier, lower version":     {StaleRead: &protocol.StaleRead{Served: *before, Current: *after}},
		"later, higher version":      {StaleRead: &protocol.StaleRead{Served: *after, Current: *before}},
		"different keys":             {StaleRead: &protocol.StaleRead{Served: *otherKey, Current: *after}},
		"answer after the view":      {Rollback: &protocol.Rollback{View: view, Answer: *after}},
		"nonce from another view":    {Rollback: &protocol.Rollback{View: otherKey.Checkpoint, Answer: *after}},
		"valid write":                validWrite,
		"valid tick":                 validTick,
		"missing registration proof": withoutProof,
		"wrong registration proof":   wrongProof,
	}
}

func TestVerifyEvidenceConvictsEveryViolation(t *testing.T) {
	log := protocoltest.NewLog()
	for name, evidence := range buildTrueEvidence() {
		var decoded protocol.Evidence
		if err := wire.Decode(wire.Encode(evidence), &decoded); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if err := log.VerifyEvidence(&decoded); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestVerifyEvidenceDoesNotConvictHonestServer(t *testing.T) {
	log := protocoltest.NewLog()
	for name, evidence := range buildFalseEvidence() {
		if log.VerifyEvidence(evidence) == nil {
			t.Errorf("%s convicted an honest server", name)
		}
	}
}

func TestHonestLogCannotBeJudgedUnderAnotherDescriptor(t *testing.T) {
	log := protocoltest.NewLog()
	evidence := buildWriteEvidence(log, log.NewWrite("owner", "key", nil))
	otherOwner, otherState := log.LogDescriptor, log.LogDescriptor
	otherOwner.Owner, otherState.InitialStateRoot = protocoltest.NewKey("unregistered").Public(), protocol.Hash{1}
	for _, descriptor := range []protocol.LogDescriptor{otherOwner, otherState} {
		if protocol.NewLog(descriptor, nil).VerifyEvidence(evidence) == nil {
			t.Errorf("convicted under %+v", descriptor)
		}
	}
}

func TestLargestEvidenceFitsInOneTransaction(t *testing.T) {
	hashes := slices.Repeat([]protocol.Hash{{1}}, protocol.MaxTrieDepth)
	key := strings.Repeat("k", protocol.MaxKeyBytes)
	write := &protocol.Write{Key: key, Version: wire.MaxUint, RegistrationVersion: wire.MaxUint}
	// A narrowed proof has at most one hash per level on each side of its adjacent cuts, plus two leaves.
	proof := protocol.RangeProof{Cuts: slices.Repeat([]uint64{protocol.MaxTreeSize}, 4), Hashes: hashes[:2*protocol.MaxTreeHeight+2]}
	state := &protocol.StateProof{Record: write, Siblings: hashes}
	observation := &protocol.Observation{
		Entry: protocol.Entry{Write: write}, Proof: proof, Key: key, State: state,
		Read: &protocol.ReadWitness{KeyHashes: hashes[:protocol.MaxReadKeys], Path: protocol.BatchPath{Siblings: hashes[:protocol.MaxBatchDepth]}},
	}
	entry := make(protocol.Bytes, protocol.MaxEntryBytes)
	for _, evidence := range []*protocol.Evidence{
		{Equivocation: &protocol.Equivocation{Proof: proof, Served: observation, Current: observation}},
		{InvalidEntry: &protocol.InvalidEntry{Previous: entry, Entry: entry, Proof: proof, Key: state, Registration: state}},
	} {
		if size := len(wire.Encode(&protocol.Transaction{Evidence: evidence})); size > protocol.MaxTransactionBytes {
			t.Errorf("%s evidence has %d bytes; the limit is %d", evidence.Kind(), size, protocol.MaxTransactionBytes)
		}
	}
	if size := len(wire.Encode(&observation.Entry)); size > protocol.MaxEntryBytes {
		t.Errorf("the largest valid entry has %d bytes; the limit is %d", size, protocol.MaxEntryBytes)
	}
}

// The corpus holds only an honest log's signatures, so no input may convict.
func FuzzVerifyEvidence(f *testing.F) {
	log := protocoltest.NewLog()
	log.Cache = protocol.NewSignatureCache(1024)
	for _, evidence := range buildFalseEvidence() {
		f.Add(wire.Encode(evidence))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var evidence protocol.Evidence
		if wire.Decode(data, &evidence) == nil && log.VerifyEvidence(&evidence) == nil {
			t.Fatalf("%s evidence %s convicted an honest server", evidence.Kind(), evidence.ID())
		}
	})
}

package verify_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

// attestedRead is what a client chooses to attest about one read, and the log that the verdict audits.
type attestedRead struct {
	operation   protocol.Operation
	observation protocol.Observation
	views       []protocol.Checkpoint
	outcome     protocol.Outcome
	// otherBranch diverges from auditedLog just before the read.
	auditedLog, otherBranch *protocoltest.Log
	editReceipt             func(*verify.OperationReceipt) *verify.OperationReceipt
}

func newAttestedRead() *attestedRead {
	log := protocoltest.NewLog()
	log.Register("alice")
	write := log.NewWrite("alice", "alice/key", []byte("value"))
	log.AppendWrite(write)
	read := &attestedRead{auditedLog: log, otherBranch: log.Fork(), outcome: protocol.Consistent}
	request := &protocol.ReadRequest{Queries: []protocol.KeyQuery{{Key: write.Key}}}
	read.observation = log.Read(request).Observe(request, 0)
	read.operation = protocol.Operation{Key: write.Key, Version: 1, ValueHash: write.ValueHash, Head: read.observation.Checkpoint.TreeHead}
	read.views = []protocol.Checkpoint{log.AppendTick(protocol.Hash{})}
	for range 3 {
		read.otherBranch.AppendTick(protocol.Hash{})
	}
	return read
}

func (r *attestedRead) buildFile(genesis *protocol.Genesis) (*verify.AttestationFile, error) {
	log := r.auditedLog
	attestation := protocol.Attestation{Log: log.ID, Operations: protocol.TreeHead{Size: 1, Root: r.operation.LeafHash()}, Views: r.views}
	attestation.Sign(protocoltest.NewKey("reader"))
	bundle := protocol.PostedBundle{BundleSummary: protocol.BundleSummary{Attestations: protocol.TreeHead{Size: 1, Root: attestation.Hash()}}}
	verdict := &protocol.Verdict{Outcome: r.outcome, Audited: log.Checkpoint().TreeHead, Reason: protocol.ReasonLogWithheld, Bundles: []protocol.PostedBundle{bundle}}
	receipt := &verify.OperationReceipt{Descriptor: log.LogDescriptor, Observation: r.observation}
	if r.outcome == protocol.Consistent {
		receipt.AuditProof = new(log.Prove(log.Size(), r.operation.Head.Size))
	}
	if r.editReceipt != nil {
		receipt = r.editReceipt(receipt)
	}
	proveOnlyLeaf := func(leaf protocol.Hash) protocol.RangeProof {
		return protocol.RangeProof{Cuts: []uint64{1}, Hashes: []protocol.Hash{leaf}}
	}
	verdictProof := protocoltest.ProveRecords(genesis, protocol.Record{Log: log.ID, Verdict: verdict})[0]
	return verify.AttestationFile{FormatVersion: 1, Operation: r.operation, OperationProof: proveOnlyLeaf(r.operation.LeafHash()), Attestation: attestation, Receipt: receipt}.
		WithBundleProof(genesis, &protocol.BundleProof{Proof: proveOnlyLeaf(attestation.Hash()), Verdict: *verdictProof})
}

func TestAttestationFileLinksTheOperationToTheAuditedLog(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	editReceipt := func(edit func(*verify.OperationReceipt)) func(*attestedRead) {
		return func(r *attestedRead) {
			r.editReceipt = func(receipt *verify.OperationReceipt) *verify.OperationReceipt { edit(receipt); return receipt }
		}
	}
	for name, test := range map[string]struct {
		edit         func(*attestedRead)
		isValid      bool
		expectedText string
	}{
		"consistent":         {func(*attestedRead) {}, true, "the verdict covers the operation"},
		"unverified":         {func(r *attestedRead) { r.outcome = protocol.Unverified }, true, "does not prove that the operation is on a valid log"},
		"invented version":   {func(r *attestedRead) { r.operation.Version++ }, false, "another operation"},
		"invented value":     {func(r *attestedRead) { r.operation.ValueHash[0]++ }, false, "another operation"},
		"invented key":       {func(r *attestedRead) { r.operation.Key = "alice/other" }, false, "another operation"},
		"invented position":  {func(r *attestedRead) { r.operation.Head = r.views[0].TreeHead }, false, "another operation"},
		"no read request":    {func(r *attestedRead) { r.observation.Read = nil }, false, "another operation"},
		"unsigned receipt":   {func(r *attestedRead) { r.observation.Checkpoint.Signature[0]++ }, false, "did not sign"},
		"no views":           {func(r *attestedRead) { r.views = nil }, false, "no server-signed view"},
		"unaudited branch":   {func(r *attestedRead) { r.auditedLog = r.otherBranch }, false, "not shown to contain"},
		"no audit proof":     {editReceipt(func(receipt *verify.OperationReceipt) { receipt.AuditProof = nil }), false, "audit_proof must be present"},
		"another descriptor": {editReceipt(func(receipt *verify.OperationReceipt) { receipt.Descriptor.Directory += "x" }), false, "the receipt is of log"},
		"no receipt": {func(r *attestedRead) {
			r.editReceipt = func(*verify.OperationReceipt) *verify.OperationReceipt { return nil }
		}, false, "does not prove that the server performed the operation"},
	} {
		read := newAttestedRead()
		test.edit(read)
		var text string
		file, err := read.buildFile(genesis)
		if err == nil {
			text = strings.Join(file.Explain(), "\n")
		} else {
			text = err.Error()
		}
		if (err == nil) != test.isValid || !strings.Contains(text, test.expectedText) {
			t.Errorf("%s: valid is %t with %q; expected %t with %q", name, err == nil, text, test.isValid, test.expectedText)
		}
	}
}

func TestAttestationFileFollowsTheRulesOfAClient(t *testing.T) {
	serveRecord := func(edit func(*protocoltest.Log, *protocol.Write)) func(*attestedRead) {
		return func(r *attestedRead) {
			edit(r.auditedLog, r.auditedLog.Records[r.operation.Key])
			r.observation, r.outcome = *r.auditedLog.Observe(r.operation.Key, protocol.Hash{}), protocol.Unverified
		}
	}
	for expectedText, edit := range map[string]func(*attestedRead){
		"answered the read at entry 2": func(r *attestedRead) {
			log := r.auditedLog
			log.AppendWrite(log.NewWrite("alice", r.operation.Key, nil))
			r.observation.Checkpoint, r.observation.Proof = log.Checkpoint(), log.Prove(log.Size(), r.observation.Index, r.observation.Index+1)
		},
		"exceeds the limit": func(r *attestedRead) { r.observation.State.Siblings = make([]protocol.Hash, protocol.MaxTrieDepth+1) },
		"invalid signature": serveRecord(func(_ *protocoltest.Log, record *protocol.Write) { record.Signature[0]++ }),
		"unauthorized": serveRecord(func(log *protocoltest.Log, record *protocol.Write) {
			record.RegistrationVersion = 0
			log.SignWrite(record, protocoltest.NewKey("server"))
		}),
	} {
		read := newAttestedRead()
		edit(read)
		read.operation.Head, read.views = read.observation.Checkpoint.TreeHead, []protocol.Checkpoint{read.observation.Checkpoint}
		if _, err := read.buildFile(protocoltest.NewGenesis(1)); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v; expected %q in it", err, expectedText)
		}
	}
}

func TestFilesOfTheFirstRelease(t *testing.T) {
	readFile := func(name string) []byte {
		content, err := os.ReadFile(filepath.Join("testdata", "released", name))
		testutil.RequireNoError(t, err)
		return content
	}
	genesis, err := protocol.ParseGenesis(readFile("verdicts/genesis.json"))
	testutil.RequireNoError(t, err)
	for name, expectedText := range map[string]string{"consistent.json": "consistent", "conviction.json": "convict"} {
		result, err := verify.Check(genesis, readFile("verdicts/"+name))
		testutil.RequireNoError(t, err)
		if text := strings.ToLower(strings.Join(result.Explain(), "\n")); !strings.Contains(text, expectedText) {
			t.Errorf("%s is explained as %q; expected %q in it", name, text, expectedText)
		}
	}
	genesis, err = protocol.ParseGenesis(readFile("attestation/genesis.json"))
	testutil.RequireNoError(t, err)
	_, err = verify.CheckAttestation(genesis, readFile("attestation/proof.json"))
	if !errors.Is(err, verify.ErrNoReceipt) || !strings.Contains(err.Error(), `attested that it wrote key "demo/key" version 1`) {
		t.Errorf("error is %v; expected ErrNoReceipt with what the file does prove", err)
	}
}

func FuzzCheckAttestation(f *testing.F) {
	genesis, read := protocoltest.NewGenesis(1), newAttestedRead()
	file, err := read.buildFile(genesis)
	if err != nil {
		f.Fatal(err)
	}
	valid, _ := json.Marshal(file)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		checked, err := verify.CheckAttestation(genesis, data)
		if err == nil && checked.Operation != read.operation {
			t.Fatalf("accepted operation %+v; only %+v was attested", checked.Operation, read.operation)
		}
		if err != nil && string(data) == string(valid) {
			t.Fatal(err)
		}
	})
}

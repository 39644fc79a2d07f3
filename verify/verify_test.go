package verify_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/verify"
)

// buildVerdictFiles returns a conviction for a stale read and one verdict of each outcome.
func buildVerdictFiles(t testing.TB, genesis *protocol.Genesis) map[string][]byte {
	t.Helper()
	log := protocoltest.NewLog()
	log.Register("acme")
	log.AppendWrite(log.NewWrite("acme", "acme/<key>", []byte("old")))
	branch := log.Fork()
	log.AppendWrite(log.NewWrite("acme", "acme/<key>", nil))
	served, current := branch.Observe("acme/<key>", protocol.Hash{1}), log.Observe("acme/<key>", protocol.Hash{2})
	evidence := log.ProveEquivocation(served.Checkpoint)
	evidence.Equivocation.Served, evidence.Equivocation.Current = served, current
	bundles := []protocol.PostedBundle{{Aggregator: protocol.PublicKey{1}, BundleSummary: protocol.BundleSummary{Epoch: 1, OperationCount: 5}}}
	proofs := protocoltest.ProveRecords(genesis,
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Consistent, Bundles: bundles, Audited: current.Checkpoint.TreeHead}},
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{
			Epoch: 1, Outcome: protocol.Unverified, Reason: protocol.ReasonViewUnresolved, Unaccounted: []protocol.Checkpoint{served.Checkpoint},
		}},
		protocol.Record{Log: log.ID, Conviction: &protocol.Conviction{Descriptor: log.LogDescriptor, Evidence: *evidence}},
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Epoch: 2, Outcome: protocol.Convicted, ConvictionIndex: 2}},
	)
	return map[string][]byte{
		"consistent": encodeVerdictFile(t, proofs[0], nil), "unverified": encodeVerdictFile(t, proofs[1], nil),
		"conviction": encodeVerdictFile(t, proofs[2], nil), "convicted": encodeVerdictFile(t, proofs[3], proofs[2]),
	}
}

func encodeVerdictFile(t testing.TB, proof, cause *protocol.RecordProof) []byte {
	t.Helper()
	file, err := verify.NewFile(proof, cause)
	if err != nil {
		t.Fatal(err)
	}
	data, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestCheckExplainsEachKindOfFile(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	files := buildVerdictFiles(t, genesis)
	for name, phrases := range map[string][]string{
		"consistent": {"Epoch 0 is consistent", "3 of 4 validators"},
		"unverified": {"view_unresolved", "not a conviction"},
		"conviction": {`read of key "acme/<key>" with version 1`, "version 2 (revoked)"},
		"convicted":  {"Epoch 2 is convicted", "version 2 (revoked)"},
	} {
		asSavedOnWindows := append([]byte("\ufeff"), bytes.ReplaceAll(files[name], []byte("\n"), []byte("\r\n"))...)
		result, err := verify.Check(genesis, asSavedOnWindows)
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		for _, phrase := range phrases {
			if explanation := strings.Join(result.Explain(), "\n"); !strings.Contains(explanation, phrase) {
				t.Errorf("%s: explanation lacks %q:\n%s", name, phrase, explanation)
			}
		}
	}
}

// mutateLeaves changes each scalar under node in turn, calls check, and restores it.
func mutateLeaves(node any, path string, replace func(any), check func(path string)) {
	var changed any
	switch value := node.(type) {
	case map[string]any:
		for key, child := range value {
			mutateLeaves(child, path+"."+key, func(replacement any) { value[key] = replacement }, check)
		}
		return
	case []any:
		for index, child := range value {
			mutateLeaves(child, fmt.Sprintf("%s[%d]", path, index), func(replacement any) { value[index] = replacement }, check)
		}
		return
	case string:
		changed = "0" + value[1:]
		if value[0] == '0' {
			changed = "1" + value[1:]
		}
	case float64:
		changed = value + 1
	case bool:
		changed = !value
	default:
		changed = []any{}
	}
	replace(changed)
	check(path)
	replace(node)
}

func TestCheckRejectsAnyChangedField(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	for name, data := range buildVerdictFiles(t, genesis) {
		var tree any
		if err := json.Unmarshal(data, &tree); err != nil {
			t.Fatal(err)
		}
		checkTree := func() error {
			encoded, err := json.Marshal(tree)
			if err != nil {
				t.Fatal(err)
			}
			_, err = verify.Check(genesis, encoded)
			return err
		}
		if err := checkTree(); err != nil {
			t.Fatalf("%s with sorted fields: %v", name, err)
		}
		mutateLeaves(tree, name, nil, func(path string) {
			if checkTree() == nil {
				t.Errorf("a change of %s was accepted", path)
			}
		})
	}
}

func TestCheckRejectsMisleadingFiles(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	log := protocoltest.NewLog()
	view := log.AppendTick(protocol.Hash{})
	log.AppendTick(protocol.Hash{})
	falseConviction := protocol.Record{Log: log.ID, Conviction: &protocol.Conviction{Descriptor: log.LogDescriptor, Evidence: *log.ProveEquivocation(view)}}
	withoutCause := protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Convicted}}
	proofs := protocoltest.ProveRecords(genesis, falseConviction, withoutCause)
	valid := buildVerdictFiles(t, genesis)["consistent"]
	for name, data := range map[string][]byte{
		"final record with false evidence": encodeVerdictFile(t, proofs[0], nil),
		"convicted verdict without cause":  encodeVerdictFile(t, proofs[1], nil),
		"repeated field":                   bytes.Replace(valid, []byte(`"outcome"`), []byte(`"outcome": "convicted", "outcome"`), 1),
		"data after the document":          append(bytes.Clone(valid), "} convicted"...),
		"another ledger":                   buildVerdictFiles(t, protocoltest.NewGenesis(2))["consistent"],
	} {
		if _, err := verify.Check(genesis, data); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func FuzzCheck(f *testing.F) {
	genesis := protocoltest.NewGenesis(1)
	provenRecords := map[string]bool{}
	for _, data := range buildVerdictFiles(f, genesis) {
		result, err := verify.Check(genesis, data)
		if err != nil {
			f.Fatal(err)
		}
		provenRecords[string(result.Proof.Record)] = true
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if result, err := verify.Check(genesis, data); err == nil && !provenRecords[string(result.Proof.Record)] {
			t.Fatalf("accepted a record that no validator signed: %q", result.Explain())
		}
	})
}

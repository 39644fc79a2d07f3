package vectors

import (
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
	"github.com/tallyrod/tallyrod/verify"
)

// listGenesisFiles returns a genesis in quorum mode and one in depth mode.
func listGenesisFiles() []*protocol.Genesis {
	depth := protocoltest.NewGenesis(1)
	depth.Devnet, depth.Ledger.Finality, depth.Ledger.ConfirmationDepth = true, protocol.FinalityDepth, 7
	depth.Log.Servers[0].PublicKey = protocol.PublicKey{}
	return []*protocol.Genesis{protocoltest.NewGenesis(1), depth}
}

// verifyEdits returns the result of judge for text after each replacement of a first occurrence.
func verifyEdits(text string, judge func([]byte) error, replacements ...[2]string) []vector {
	edits := []vector{}
	for _, pair := range replacements {
		if !strings.Contains(text, pair[0]) {
			panic(fmt.Sprintf("the document lacks %q", pair[0]))
		}
		edits = append(edits, vector{"from": pair[0], "to": pair[1], "isValid": judge([]byte(strings.Replace(text, pair[0], pair[1], 1))) == nil})
	}
	return edits
}

func buildGenesisVectors() (vectors []vector) {
	judge := func(data []byte) error {
		_, err := protocol.ParseGenesis(data)
		return err
	}
	formatTiming := func(confirmationDepth, epochBlocks uint64) string {
		return fmt.Sprintf(`"confirmation_depth":%d,"epoch_blocks":%d`, confirmationDepth, epochBlocks)
	}
	for _, genesis := range listGenesisFiles() {
		text, firstKey := string(must(json.Marshal(genesis))), genesis.Validators[0].PublicKey.String()
		timing := formatTiming(genesis.Ledger.ConfirmationDepth, genesis.Ledger.EpochBlocks)
		vectors = append(vectors, vector{"text": text, "id": genesis.ID(), "edits": verifyEdits(text, judge,
			[2]string{`{`, "\ufeff{\r\n"}, [2]string{firstKey, strings.ToUpper(firstKey)}, [2]string{`:00Z`, `:00.123456789+02:00`},
			[2]string{`"format_version":1`, `"format_version":2`}, [2]string{`"servers"`, `"extra":1,"servers"`}, [2]string{`"finality":"`, `"finality":"x`},
			[2]string{`"epoch_blocks":60`, `"epoch_blocks":40`}, [2]string{`"epoch_blocks":60`, `"epoch_blocks":"60"`}, [2]string{`"sequence":0`, `"sequence":1`},
			[2]string{`"writes_per_block":100`, `"writes_per_block":79`}, [2]string{`https:`, `ftp:`}, [2]string{`"test"`, `"Test"`},
			[2]string{timing, formatTiming(512, 1000)}, [2]string{timing, formatTiming(513, 1000)}, [2]string{`https://`, `https://a b`},
			[2]string{`:00Z`, `:00`}, [2]string{`:00Z`, `Z`}, [2]string{genesis.StartTime.Format(time.DateOnly), `2027-02-30`},
			[2]string{firstKey, genesis.Validators[1].PublicKey.String()}, [2]string{firstKey, protocol.PublicKey{1}.String()},
		)})
	}
	return vectors
}

func formatVerdictFile(proof, cause *protocol.RecordProof) string {
	return string(must(json.Marshal(must(verify.NewFile(proof, cause)))))
}

// signChain replaces the votes of proof by a chain of blockCount blocks, slotStep slots apart and signed by their leaders.
func signChain(genesis *protocol.Genesis, proof protocol.RecordProof, blockCount int, slotStep uint64) *protocol.RecordProof {
	proof.Finality = protocol.FinalityProof{Header: proof.Block}
	for header := proof.Block; len(proof.Finality.Descendants) < blockCount; {
		header = protocol.Header{Height: header.Height + 1, Slot: header.Slot + slotStep, Parent: header.Hash(), Records: header.Records}
		leader := genesis.GetLeader(header.Slot)
		signature := protocoltest.NewKey(fmt.Sprint("validator", leader)).Sign(protocol.BlockStatement(genesis.ID(), header.Hash()))
		proof.Finality.Descendants = append(proof.Finality.Descendants, header)
		proof.Finality.Signatures = append(proof.Finality.Signatures, protocol.ValidatorSignature{Validator: uint64(leader), Signature: signature})
	}
	return &proof
}

func buildVerdictFileVectors() (vectors []vector) {
	genesisFiles, log, evidence := listGenesisFiles(), newLog(), listEvidence()[:6]
	addFile := func(name string, genesisIndex int, text string, replacements ...[2]string) {
		judge := func(data []byte) error {
			_, err := verify.Check(genesisFiles[genesisIndex], data)
			return err
		}
		var toleratedFaultCount int
		if result, err := verify.Check(genesisFiles[genesisIndex], []byte(text)); err == nil {
			toleratedFaultCount = result.Proof.CountToleratedFaults(genesisFiles[genesisIndex])
		}
		vectors = append(vectors, vector{
			"toleratedFaultCount": toleratedFaultCount,
			"name":                name, "genesisIndex": genesisIndex, "text": text, "isValid": judge([]byte(text)) == nil, "edits": verifyEdits(text, judge, replacements...),
		})
	}
	var records []protocol.Record
	for _, named := range evidence {
		records = append(records, protocol.Record{Log: log.ID, Conviction: &protocol.Conviction{Descriptor: log.LogDescriptor, Evidence: *named.evidence}})
	}
	bundles := []protocol.PostedBundle{{Aggregator: protocol.PublicKey{1}, BundleSummary: protocol.BundleSummary{Epoch: 1, OperationCount: 5}}}
	proofs := protocoltest.ProveRecords(genesisFiles[0], append(records,
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Consistent, Bundles: bundles, Audited: log.Checkpoint().TreeHead}},
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Consistent}},
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Unverified, Reason: protocol.ReasonWriteWithheld}},
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Outcome: protocol.Unverified, Reason: 2, Unaccounted: []protocol.Checkpoint{log.Checkpoint()}}},
		protocol.Record{Log: log.ID, Progress: &protocol.Progress{}},
		protocol.Record{Log: protocol.Hash{1}, Conviction: records[0].Conviction},
		protocol.Record{Log: log.ID, Verdict: &protocol.Verdict{Epoch: 2, Outcome: protocol.Convicted}},
	)...)
	for index, proof := range proofs {
		addFile(fmt.Sprint("record ", index), 0, formatVerdictFile(proof, nil))
	}
	consistent, convicted := proofs[len(evidence)], proofs[len(proofs)-1]
	addFile("convicted", 0, formatVerdictFile(convicted, proofs[0]))
	addFile("another cause", 0, formatVerdictFile(convicted, proofs[2]))
	addFile("needless cause", 0, formatVerdictFile(consistent, proofs[2]))
	addFile("another ledger", 1, formatVerdictFile(consistent, nil))
	addFile("edited", 0, formatVerdictFile(consistent, nil),
		[2]string{`{`, "\ufeff {\r\n\t"}, [2]string{`"consistent"`, `"\u0063onsistent"`}, [2]string{`"outcome"`, `"outcome":"convicted","outcome"`},
		[2]string{`"epoch":0`, `"epoch":0.0`}, [2]string{`"epoch":0`, `"epoch":-0`}, [2]string{`"epoch":0,`, ``}, [2]string{`"epoch"`, `"Epoch"`},
		[2]string{`"epoch"`, `"note":1,"epoch"`}, [2]string{`"proof"`, `"cause":null,"proof"`}, [2]string{`"format_version":1`, `"format_version":2`},
		[2]string{`"total_writes"`, `"totalWrites"`}, [2]string{log.ID.String(), strings.ToUpper(log.ID.String())})
	for _, chain := range [][2]int{{7, 1}, {6, 1}, {8, 1}, {7, 4}} {
		addFile(fmt.Sprintf("depth %d, slot step %d", chain[0], chain[1]), 1, formatVerdictFile(signChain(genesisFiles[1], *consistent, chain[0], uint64(chain[1])), nil))
	}
	addFile("votes in depth mode", 1, formatVerdictFile(protocoltest.ProveRecords(genesisFiles[1], records[0])[0], nil))
	return vectors
}

// buildContractStateVectors returns a state in which every list and optional field is present.
func buildContractStateVectors() []vector {
	log, configuration := newLog(), protocoltest.NewGenesis(1).Log
	checkpoint := log.Checkpoint()
	progress := protocol.Progress{Saved: checkpoint.TreeHead, ConsistentSize: 3, DecidedEpochs: 4, Convicted: true, ConfigurationSequence: 5}
	state := &contract.State{Logs: []contract.LogState{{
		ID: log.ID, Configurations: []protocol.LogConfiguration{configuration}, Predecessor: &configuration,
		Slots: []contract.Slot{{
			Bundle: &protocol.BundleSummary{}, Overdue: &protocol.OverdueReport{Reason: protocol.ReasonLogWithheld, Unaccounted: &checkpoint},
		}},
		Aggregators: make([]contract.AggregatorState, 1), LateBundles: make([]protocol.PostedBundle, 1), Views: make([]contract.View, 1),
		Commitments: make([]contract.AcceptedCommitment, 1), ViolationIDs: make([]protocol.Hash, 1),
		DirectReceipts: []contract.DirectReceipt{{AttestationHash: protocol.Hash{8}, Epoch: 9}}, Progress: progress,
	}}}
	return []vector{{"state": encode(state), "progress": progress, "directReceiptEpoch": 9}}
}

// buildCoveringEpochVectors has a state that holds views in each way, and attestations of one or two of them.
func buildCoveringEpochVectors() []vector {
	log := newLog()
	views := takeViews(log, 7, false).Checkpoints
	var attestations []*protocol.Attestation
	for index := range views {
		for end := index + 1; end <= min(index+2, len(views)); end++ {
			attestations = append(attestations, &protocol.Attestation{Log: log.ID, Views: views[index:end]})
		}
	}
	encoded := encode(&contract.State{Logs: []contract.LogState{{
		ID: log.ID, Configurations: []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}, OpenEpoch: 5,
		Aggregators:    []contract.AggregatorState{{Key: protocol.PublicKey{1}, Held: views[5].TreeHead}, {NextLateEpoch: 2}, {Held: views[0].TreeHead, NextLateEpoch: 3}},
		Views:          []contract.View{{Epoch: 4, Checkpoint: views[2]}, {Epoch: 6, Checkpoint: views[4]}},
		Commitments:    []contract.AcceptedCommitment{{Checkpoint: views[1]}, {Checkpoint: views[3]}},
		DirectReceipts: []contract.DirectReceipt{{AttestationHash: attestations[len(attestations)-1].Hash(), Epoch: 1}},
	}}})
	var state contract.State
	must(0, wire.Decode(encoded, &state))
	var cases []vector
	for _, attestation := range attestations {
		judged := vector{"attestation": encode(attestation)}
		if epoch, found := state.Logs[0].FindCoveringEpoch(attestation); found {
			judged["epoch"] = epoch
		}
		cases = append(cases, judged)
	}
	return []vector{{"state": encoded, "cases": cases}}
}

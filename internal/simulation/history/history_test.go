package history

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const minimalLines = `{"type": "read", "client": 7, "key": "p1/k9", "version": 0, "value_hash": null, "invoked_ns": 1, "returned_ns": 2, "outcome": "ok"}
{"type": "write_status", "key": "p1/k9", "version": 5, "status": "saved", "observed_ns": 0}
{"type": "attestation", "client": 7, "epoch": 3, "invoked_ns": 5, "returned_ns": 6, "added_later": true}
{"type": "verdict", "validator": 0, "epoch": 3, "outcome": "consistent", "observed_ns": 0}
`

func collectKeys(h *History) map[string]KeyHistory {
	keys := map[string]KeyHistory{}
	for _, partial := range VisitKeys(h, func(list *[]KeyHistory, key KeyHistory) { *list = append(*list, key) }) {
		for _, key := range *partial {
			keys[key.Key] = key
		}
	}
	return keys
}

func newRun(shardIndex, shardCount int, origin int64) *Run {
	return &Run{FormatVersion: 1, Ledger: protocol.DefaultLedgerParameters(), ShardIndex: shardIndex, ShardCount: shardCount, OriginUnixNanos: origin}
}

func recordEvents(t *testing.T, events ...Event) (path string, recorded *History) {
	t.Helper()
	path = filepath.Join(t.TempDir(), FileName)
	recorder, err := NewRecorder(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, event := range events {
		recorder.Record(event)
	}
	if recorded, err = recorder.Close(); err != nil {
		t.Fatal(err)
	}
	return path, recorded
}

func TestFileHoldsWhatMemoryHolds(t *testing.T) {
	final := FinalRecord{Validator: 2, Index: 3, Height: 4, BlockHash: protocol.Hash{5}, Decided: 6, Observed: 7}
	const key = "p1/\"k\"\u2028<9>"
	events := []Event{
		newRun(0, 1, 5), &Load{Ended: 9, OfferedCount: 2},
		&Operation{Client: 1, Key: key, Version: 2, Invoked: 3, Returned: 4, Outcome: OutcomeOK, Delay: time.Second, Number: 6},
		&Operation{IsWrite: true, Key: key, Version: 1, ValueHash: &protocol.Hash{31: 1}, Outcome: OutcomeUnknown, Phase: PhaseExtra},
		&WriteStatus{Key: key, Version: 1, State: client.WriteDropped, Observed: 8, Client: 1, LogSize: 4},
		&Attestation{Client: 1, Epoch: 2, FirstOperation: 6, OperationCount: 1, EndsSession: true}, &Abandonment{Client: 1, LastOperation: 5},
		&DirectPost{Client: 1}, &AttestationBurst{Epoch: 1}, &Verdict{Outcome: protocol.Unverified, Reason: protocol.ReasonLogWithheld, FinalRecord: final},
		&Conviction{Number: 1, FinalRecord: final}, &Commitment{LogSize: 4, FinalRecord: final},
		&LedgerStatus{Reorganizations: []Reorganization{{1, 2}}}, &Fault{Kind: "kill", Ended: 1}, &Cheat{Kind: "rollback", Victims: []ClientID{1}},
	}
	if len(events) != len(eventConstructors) {
		t.Fatalf("the test has %d events; expected one of each of the %d types", len(events), len(eventConstructors))
	}
	path, recorded := recordEvents(t, events...)
	loaded, err := ReadFiles(path)
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(loaded, recorded) {
		t.Errorf("file has %+v; memory has %+v", collectKeys(loaded), collectKeys(recorded))
	}
	data, _ := os.ReadFile(path)
	if expected := `"version":2,"value_hash":null,"invoked_ns":3,"returned_ns":4,"outcome":"ok"`; !bytes.Contains(data, []byte(expected)) {
		t.Errorf("file is %s; expected %s in it", data, expected)
	}
}

func TestConcurrentRecordsAreGroupedByKeyAndVersion(t *testing.T) {
	const writerCount, rowsPerWriter = 4, 3 * chunkLength
	recorder, _ := NewRecorder("")
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			for index := range rowsPerWriter {
				recorder.Record(&Operation{Key: fmt.Sprint(index % 2), Version: uint32(rowsPerWriter - index), Outcome: OutcomeOK})
			}
		})
	}
	writers.Wait()
	recorded, _ := recorder.Close()
	recorder.Record(&Operation{Key: "after the end", Outcome: OutcomeOK})
	keys := collectKeys(recorded)
	if len(keys) != 2 || len(keys["1"].Operations) != writerCount*rowsPerWriter/2 {
		t.Fatalf("got %d keys and %d rows of key 1", len(keys), len(keys["1"].Operations))
	}
	for index, row := range keys["1"].Operations {
		if expected := uint32(index/writerCount*2 + 1); row.Version != expected {
			t.Fatalf("row %d has version %d; expected %d", index, row.Version, expected)
		}
	}
}

func TestReadFilesMapsTheClocksOfShards(t *testing.T) {
	first, _ := recordEvents(t, newRun(0, 2, 1000), &Operation{Key: "k", Version: 1, Invoked: 10, Returned: 20, Outcome: OutcomeOK})
	second, _ := recordEvents(t, newRun(1, 2, 1500), &Operation{Key: "k", Version: 2, Invoked: 10, Returned: 20, Outcome: OutcomeOK},
		&Verdict{Outcome: protocol.Consistent, FinalRecord: FinalRecord{Observed: 30}})
	merged, err := ReadFiles(first, second)
	if err != nil {
		t.Fatal(err)
	}
	if rows := collectKeys(merged)["k"].Operations; rows[0].Returned != 20 || rows[1].Invoked != 510 || merged.Verdicts[0].Observed != 530 {
		t.Errorf("rows are %+v and verdicts are %+v; expected the second shard's times plus 500", rows, merged.Verdicts)
	}
	otherRun := newRun(1, 2, 0)
	otherRun.LedgerID[0] = 1
	other, _ := recordEvents(t, otherRun)
	for expected, paths := range map[string][]string{"expected one per shard": {first}, "given twice": {first, first}, "ledger_id": {first, other}} {
		if _, err := ReadFiles(paths...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected %q in it", err, expected)
		}
	}
}

func TestReadAcceptsMinimalLinesWithByteOrderMarkAndCRLF(t *testing.T) {
	loaded := new(History)
	if err := loaded.Read(strings.NewReader("\ufeff" + strings.ReplaceAll(minimalLines, "\n", "\r\n\r\n"))); err != nil {
		t.Fatal(err)
	}
	if attestation, _ := NewCoverage(loaded).Find(&collectKeys(loaded)["p1/k9"].Operations[0]); attestation == nil || attestation.Epoch != 3 {
		t.Errorf("covering attestation is %+v; expected that of epoch 3", attestation)
	}
}

func TestReadNamesTheInvalidLine(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                     "no event",
		`{"type": "run", "format_version": 2}`: "line 1: format_version is 2",
		minimalLines + `{"type": "reed"}`:      `line 5: type "reed"`,
		minimalLines + `{"type": "read", "cli`: "line 5: invalid character",
		minimalLines + `{"type": "read", "outcome": "fine"}`:                `line 5: outcome is "fine"`,
		minimalLines + `{"type": "read", "outcome": "ok", "invoked_ns": 1}`: "line 5: returned_ns 0 is before",
		minimalLines + `{"type": "write_status", "status": "lost"}`:         `line 5: status is "lost"`,
		minimalLines + strings.Repeat("x", maxLineBytes+1):                  "line 5: bufio.Scanner: token too long",
		strings.Repeat(minimalLines, linesPerDecode) + "x":                  fmt.Sprintf("line %d:", 4*linesPerDecode+1),
	} {
		if err := new(History).Read(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected %q in it", err, expected)
		}
	}
}

func TestCoverageFindsAttestationAndAbandonment(t *testing.T) {
	h := new(History)
	h.Add(&Attestation{Client: 1, Epoch: 5, FirstOperation: 3, OperationCount: 3}, &Attestation{Client: 1, Epoch: 4, FirstOperation: 1, OperationCount: 2},
		&Attestation{Client: 2, Epoch: 9, FirstOperation: 1, OperationCount: 9}, &Abandonment{Client: 1, LastOperation: 4}, &Abandonment{Client: 1, LastOperation: 6})
	type result struct {
		epoch       uint64
		isAbandoned bool
	}
	coverage := NewCoverage(h)
	for number, expected := range map[uint32]result{1: {4, false}, 2: {4, false}, 3: {5, true}, 4: {5, true}, 5: {5, false}, 6: {0, true}, 7: {0, false}} {
		var actual result
		var attestation *Attestation
		if attestation, actual.isAbandoned = coverage.Find(&OperationRow{Client: 1, Number: number}); attestation != nil {
			actual.epoch = attestation.Epoch
		}
		if actual != expected {
			t.Errorf("operation %d has %+v; expected %+v", number, actual, expected)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add([]byte(minimalLines))
	f.Fuzz(func(t *testing.T, data []byte) {
		loaded := new(History)
		if loaded.Read(bytes.NewReader(data)) != nil {
			return
		}
		for _, key := range collectKeys(loaded) {
			for _, row := range key.Operations {
				if row.Returned < row.Invoked || row.GetOutcome() == "" {
					t.Errorf("accepted the invalid row %+v", row)
				}
			}
		}
	})
}

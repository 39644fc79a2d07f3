package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const minimalFile = `duration: 2m
keys: {count: 100}
publishers: {count: 2, writes_per_second: 4}
readers: {count: 30, reads_per_second: 60}
`

const completeFile = `name: example
seed: 7
duration: 3m   # comment
validators: 31
ledger: {finality: depth, block_interval: 250ms}
servers: {voters: 5, replicas: 2, tick_interval: 2ms}
aggregators: {groups: 2}
transport: stream
tls: false
retention: 1m
shared_signature_cache: false
keys:
  count: 1000000
  zipf: 0
  value_bytes: [{size: 64, weight: 90}, {size: 4096, weight: 1}]
publishers: {count: 2000, writes_per_second: 4000, delete_fraction: 0.01, zipf: 0.8}
readers: {count: 300000, online_fraction: 0.36, reads_per_second: 60000, attest: epoch_boundary, clock_skew: 30s}
bursts:
  - {at: 60s, duration: 20s, read_multiplier: 2, write_multiplier: 0, hot_keys: 5, hot_fraction: 0.8}
faults:
  - {at: 90s, kind: kill, role: server, duration: 10s}
  - at: 10s
    kind: fork
    every: epoch
    depth: [3, 6] # comment
cheats:
  - {at: 120s, kind: stale_read, count: 3, every: 5s, target: revoked_key, during_fork: true}
  - {at: 121s, kind: false_accusation}
expect: {convicted: true}
`

func parseText(t *testing.T, text string) *Scenario {
	t.Helper()
	scenario, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return scenario
}

func TestParseAppliesDefaults(t *testing.T) {
	expected := NewDefault()
	expected.Duration, expected.Keys.Count = 2*time.Minute, 100
	expected.Publishers = Publishers{Count: 2, WritesPerSecond: 4}
	expected.Readers.Count, expected.Readers.ReadsPerSecond = 30, 60
	if actual := parseText(t, minimalFile); !reflect.DeepEqual(actual, expected) {
		t.Errorf("scenario is %+v; expected %+v", actual, expected)
	}
}

func TestParseKeepsExplicitZerosAndNestedDefaults(t *testing.T) {
	s := parseText(t, completeFile)
	ledger := protocol.DefaultLedgerParameters()
	ledger.Finality, ledger.BlockIntervalMillis = protocol.FinalityDepth, 250
	if s.Ledger.GetParameters() != ledger || s.Aggregators != (Aggregators{Count: 4, Groups: 2}) || s.Keys.Zipf != 0 || s.TLS ||
		len(s.Keys.ValueBytes) != 2 || *s.Bursts[0].WriteMultiplier != 0 || s.Bursts[0].DeleteFraction != nil || s.Faults[0].Count != 1 {
		t.Errorf("scenario is %+v", s)
	}
}

func TestParseAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	saved := "\ufeff" + strings.ReplaceAll("\n"+completeFile+"\n", "\n", "\r\n")
	if !reflect.DeepEqual(parseText(t, saved), parseText(t, completeFile)) {
		t.Error("the file with a byte-order mark and CRLF gives another scenario")
	}
}

func TestParseReadsDepthInEveryYAMLStyle(t *testing.T) {
	for text, expected := range map[string]Range{"4": {4, 4}, "4 # comment": {4, 4}, "[3, 5]": {3, 5}, "\n      - 3\n      - 5": {3, 5}} {
		if actual := parseText(t, minimalFile+"faults:\n  - kind: fork\n    depth: "+text+"\n").Faults[0].Depth; actual != expected {
			t.Errorf("depth %q is %v; expected %v", text, actual, expected)
		}
	}
}

func TestParseNamesTheInvalidField(t *testing.T) {
	for addition, expected := range map[string]string{
		"valdators: 7":                                                          `unknown field "valdators"`,
		"ledger: {block_time: 1s}":                                              `unknown field "block_time"`,
		"faults: [{at: 1s, kind: kill, rol: server}]":                           `unknown field "rol"`,
		"faults: [{at: 1s, kind: meteor}]":                                      `faults[0]: kind is "meteor"`,
		"cheats: [{at: 1s, kind: Stale_Read}]":                                  `cheats[0]: kind is "Stale_Read"`,
		"cheats: [{kind: lying_aggregator}]\nfaults: [{kind: restart_cluster}]": "restart_cluster cannot follow",
		"cheats: [{kind: rollback, target: x}]":                                 `target is "x"`,
		"cheats: [{kind: rollback, count: 9, every: 1m}]":                       "last instance is 8m0s",
		"format_version: 2":                                                     "format_version is 2",
		"seed: 2\n---\nseed: 3":                                                 "more than one YAML document",
		"faults: [{at: 3m, kind: fork}]":                                        "at is 3m0s",
		"faults: [{kind: fork, depth: 12}]":                                     "depth is 12",
		"faults: [{kind: fork, depth: [6, 3]}]":                                 "depth is",
		"faults: [{kind: fork, every: often}]":                                  `every is "often"`,
		"faults: [{kind: kill, depth: 3}]":                                      "depth does not apply",
		"faults: [{kind: kill, role: server, count: 4}]":                        "count is 4",
		"bursts: [{duration: 9s, hot_fraction: 1}]":                             "hot_keys is 0",
		"bursts: [{duration: 9s}, {at: 5s, duration: 1s}]":                      "must not overlap",
		"bursts: [{duration: 9s, read_multiplier: .nan}]":                       "read_multiplier is NaN",
		"ledger: {epoch_blocks: 20}":                                            "epoch_blocks is 20",
		"transport: grpc":                                                       `transport is "grpc"`,
		"retention: 30":                                                         `line 5: retention is "30"`,
		"faults: [{kind: fork, depth: 3.5}]":                                    "depth is 3.5",
		"faults: [{kind: fork, depth: [3, 4.5]}]":                               "depth is [3 4.5]",
		"duration: 1m":                                                          `"duration" already defined`,
		"name: " + strings.Repeat("x", maxFileBytes):                            "the limit is",
		"name: " + strings.Repeat("[", 100_000):                                 "nest",
		"aggregators: {count: 5}":                                               `aggregators.count is "5"`,
		"servers: {voters: 3}\nservers2: {tick_interval: 1ms}":                  `unknown field "servers2"`,
	} {
		if _, err := Parse([]byte(minimalFile + addition + "\n")); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error for %.60q is %.200v; expected %q in it", addition, err, expected)
		}
	}
	if _, err := Parse(nil); err == nil || !strings.Contains(err.Error(), "duration is 0s") {
		t.Errorf("error for an empty file is %v; expected it to name duration", err)
	}
}

func TestListFaultsRepeatsAForkInEachEpoch(t *testing.T) {
	s := parseText(t, completeFile)
	faults := s.ListFaults()
	nextAt, depths := 10*time.Second, map[int]bool{}
	for index, fault := range faults {
		if index > 0 && fault.At < faults[index-1].At {
			t.Errorf("fault %d is out of order", index)
		}
		if depth := fault.Depth.Min; fault.Kind == FaultFork {
			if fault.At != nextAt || depth != fault.Depth.Max || depth < 3 || depth > 6 {
				t.Errorf("fork is %+v; expected one depth from 3 to 6 at %s", fault, nextAt)
			}
			nextAt, depths[depth] = nextAt+time.Duration(60+depth)*250*time.Millisecond, true
		}
	}
	if nextAt < s.Duration || len(depths) < 2 || !reflect.DeepEqual(faults, s.ListFaults()) {
		t.Errorf("faults are %+v; expected the same forks of several depths until the end", faults)
	}
}

func TestListCheatsSpreadsInstances(t *testing.T) {
	var times []float64
	for _, cheat := range parseText(t, completeFile).ListCheats() {
		times = append(times, cheat.At.Seconds())
	}
	if expected := []float64{120, 121, 125, 130}; !reflect.DeepEqual(times, expected) {
		t.Errorf("times are %v; expected %v", times, expected)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimalFile))
	f.Add([]byte(completeFile))
	f.Fuzz(func(t *testing.T, data []byte) {
		if scenario, err := Parse(data); err == nil {
			if err := scenario.Validate(); err != nil {
				t.Errorf("a parsed scenario is invalid: %v", err)
			}
		}
	})
}

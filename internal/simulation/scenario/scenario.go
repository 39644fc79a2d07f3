// Package scenario reads the YAML file that describes a simulated run: its
// cluster, traffic, faults and cheats. docs/scenarios.md is the reference.
package scenario

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/token"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/inputfile"
	"github.com/tallyrod/tallyrod/internal/platform/yamlfile"
	"github.com/tallyrod/tallyrod/protocol"
)

// Limits of a scenario file. The YAML parser takes quadratic time in the nesting depth.
const (
	maxFileBytes    = 256 << 10
	maxBracketDepth = 16
	maxColumn       = 2048
)

// Scenario is a scenario file with its defaults applied.
type Scenario struct {
	// FormatVersion may be omitted; it is then 1.
	FormatVersion uint64 `yaml:"format_version"`
	Name          string `yaml:"name"`
	Seed          uint64 `yaml:"seed"`
	// Duration is that of the load, without the preload and the drain.
	Duration    time.Duration    `yaml:"duration"`
	Validators  int              `yaml:"validators"`
	Ledger      Ledger           `yaml:"ledger"`
	Servers     Servers          `yaml:"servers"`
	Aggregators Aggregators      `yaml:"aggregators"`
	Transport   client.Transport `yaml:"transport"`
	TLS         bool             `yaml:"tls"`
	// Retention, if not zero, replaces every retention period of the servers and aggregators.
	Retention time.Duration `yaml:"retention"`
	// SharedSignatureCache lets the clients of one process verify each distinct signature once.
	SharedSignatureCache bool       `yaml:"shared_signature_cache"`
	Keys                 Keys       `yaml:"keys"`
	Publishers           Publishers `yaml:"publishers"`
	Readers              Readers    `yaml:"readers"`
	Bursts               []Burst    `yaml:"bursts"`
	Faults               []Fault    `yaml:"faults"`
	Cheats               []Cheat    `yaml:"cheats"`
	Expect               Expect     `yaml:"expect"`
}

// Ledger holds the fields of [protocol.LedgerParameters].
type Ledger struct {
	Finality          protocol.FinalityMode `yaml:"finality"`
	BlockInterval     time.Duration         `yaml:"block_interval"`
	WritesPerBlock    uint64                `yaml:"writes_per_block"`
	ConfirmationDepth uint64                `yaml:"confirmation_depth"`
	EpochBlocks       uint64                `yaml:"epoch_blocks"`
	WindowBlocks      uint64                `yaml:"window_blocks"`
	DeadlineBlocks    uint64                `yaml:"deadline_blocks"`
}

// GetParameters returns the parameters for a genesis file.
func (l Ledger) GetParameters() protocol.LedgerParameters {
	return protocol.LedgerParameters{
		Finality: l.Finality, BlockIntervalMillis: uint64(max(0, l.BlockInterval.Milliseconds())),
		WritesPerBlock: l.WritesPerBlock, ConfirmationDepth: l.ConfirmationDepth,
		EpochBlocks: l.EpochBlocks, WindowBlocks: l.WindowBlocks, DeadlineBlocks: l.DeadlineBlocks,
	}
}

// Servers describes the server cluster.
type Servers struct {
	// Voters is 3 or 5.
	Voters int `yaml:"voters"`
	// Replicas counts the read replicas, in addition to Voters.
	Replicas int `yaml:"replicas"`
	// Edges counts the front ends.
	Edges int `yaml:"edges"`
	// TickInterval is zero for the server's default.
	TickInterval time.Duration `yaml:"tick_interval"`
	// SignsUnconfirmed sets server.Config.SignsUnconfirmed.
	SignsUnconfirmed bool `yaml:"signs_unconfirmed"`
	// HavePriority runs the aggregators and the clients below the servers' scheduling priority during the
	// load. That about halves the slow reads at a boundary (journal/woodvale-tuning.md). It is off by default
	// because a machine without idle cores would starve the aggregators; turn it on to measure latency.
	HavePriority bool `yaml:"have_priority"`
}

// Aggregators describes the aggregator groups.
type Aggregators struct {
	// Count is the size of each group: 3f+1.
	Count  int `yaml:"count"`
	Groups int `yaml:"groups"`
}

// Keys describes the preloaded keys.
type Keys struct {
	Count int `yaml:"count"`
	// Zipf is the skew of reads across all keys, and of a publisher's writes across its keys.
	Zipf       float64     `yaml:"zipf"`
	ValueBytes []ValueSize `yaml:"value_bytes"`
}

// ValueSize is one element of the distribution of value sizes.
type ValueSize struct {
	Size   int     `yaml:"size"`
	Weight float64 `yaml:"weight"`
}

// Publishers describes the writes.
type Publishers struct {
	Count           int     `yaml:"count"`
	WritesPerSecond float64 `yaml:"writes_per_second"`
	DeleteFraction  float64 `yaml:"delete_fraction"`
	// Zipf is the skew of writes across publishers.
	Zipf float64 `yaml:"zipf"`
}

// AttestMode selects when and where simulated clients attest.
type AttestMode string

// Attestation modes. In each of them a session also attests when it ends.
const (
	// AttestOnClose follows the SDK's own schedule.
	AttestOnClose AttestMode = "on_close"
	// AttestEpochBoundary makes all online clients attest at the instant of each boundary.
	AttestEpochBoundary AttestMode = "epoch_boundary"
	// AttestDirect posts every attestation to the ledger, as a baseline.
	AttestDirect AttestMode = "direct"
)

// ConnectionMode says what the simulated clients of one process share.
type ConnectionMode string

// Connection modes.
const (
	// ConnectionsShared clients use one client.Network, as they would behind a load balancer.
	ConnectionsShared ConnectionMode = "shared"
	// ConnectionsIndependent clients share only the cache of verified signatures.
	ConnectionsIndependent ConnectionMode = "independent"
)

// Readers describes the reads and the sessions.
type Readers struct {
	Count              int           `yaml:"count"`
	OnlineFraction     float64       `yaml:"online_fraction"`
	ReadsPerSecond     float64       `yaml:"reads_per_second"`
	MissingKeyFraction float64       `yaml:"missing_key_fraction"`
	SessionDuration    time.Duration `yaml:"session_duration"`
	AbandonFraction    float64       `yaml:"abandon_fraction"`
	Attest             AttestMode    `yaml:"attest"`
	// BoundarySpread is the time after a boundary over which AttestEpochBoundary starts its attestations.
	BoundarySpread time.Duration `yaml:"boundary_spread"`
	// ClockSkew bounds the uniform offset of each client's clock.
	ClockSkew time.Duration `yaml:"clock_skew"`
	// FailsClosed gives the clients the SDK's default reaction to a violation, which ends their operations. Otherwise they set
	// ContinueAfterViolation, and require no confirmation after the first cheat by the server, so that the traffic continues.
	FailsClosed bool `yaml:"fails_closed"`
	// FailsClosed, Confirmation, Connections and RoundTrip apply to the publishers too.
	Confirmation client.ConfirmationPolicy `yaml:"confirmation"`
	Connections  ConnectionMode            `yaml:"connections"`
	// RoundTrip is empty, or the least and the greatest emulated round trip of an independent client.
	RoundTrip []time.Duration `yaml:"round_trip"`
	// HTTPSOnlyFraction has no effect: every client uses only HTTPS. Scenarios of the third release set it.
	HTTPSOnlyFraction float64 `yaml:"https_only_fraction"`
}

// Burst changes the traffic for a time. A nil field leaves its quantity unchanged.
type Burst struct {
	At              time.Duration `yaml:"at"`
	Duration        time.Duration `yaml:"duration"`
	ReadMultiplier  *float64      `yaml:"read_multiplier"`
	WriteMultiplier *float64      `yaml:"write_multiplier"`
	// HotFraction of the reads and HotWriteFraction of the writes go to the HotKeys most popular keys.
	HotKeys          int      `yaml:"hot_keys"`
	HotFraction      float64  `yaml:"hot_fraction"`
	HotWriteFraction float64  `yaml:"hot_write_fraction"`
	DeleteFraction   *float64 `yaml:"delete_fraction"`
}

// Expect states the result of a run. A nil field is not checked.
type Expect struct {
	Convicted  *bool `yaml:"convicted"`
	Unverified *bool `yaml:"unverified"`
	// CompletedFraction is the least share of the offered operations that must complete.
	CompletedFraction *float64 `yaml:"completed_fraction"`
}

// GetMinCompletedFraction returns expect.completed_fraction. The default is 0.999, or 0
// if a fault hits the servers, because any share of the load may then fall into an outage,
// or if the clients fail closed at a cheat.
func (s *Scenario) GetMinCompletedFraction() float64 {
	if s.Expect.CompletedFraction != nil {
		return *s.Expect.CompletedFraction
	}
	if slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Role == RoleServer || fault.Kind == FaultRestartCluster }) {
		return 0
	}
	if s.Readers.FailsClosed && slices.ContainsFunc(s.Cheats, func(cheat Cheat) bool { return cheat.Kind.IsByServer() }) {
		return 0
	}
	return 0.999
}

// NewDefault returns a scenario that has every default and none of the required fields.
func NewDefault() *Scenario {
	ledger := protocol.DefaultLedgerParameters()
	return &Scenario{
		Seed: 1, Validators: 7, Transport: client.TransportHTTP, TLS: true, SharedSignatureCache: true,
		Ledger: Ledger{
			Finality: ledger.Finality, BlockInterval: ledger.BlockInterval(), WritesPerBlock: ledger.WritesPerBlock,
			ConfirmationDepth: ledger.ConfirmationDepth, EpochBlocks: ledger.EpochBlocks,
			WindowBlocks: ledger.WindowBlocks, DeadlineBlocks: ledger.DeadlineBlocks,
		},
		Servers:     Servers{Voters: 3},
		Aggregators: Aggregators{Count: 4, Groups: 1},
		Keys:        Keys{Zipf: 0.99, ValueBytes: []ValueSize{{Size: 256, Weight: 1}}},
		Readers:     Readers{OnlineFraction: 1, SessionDuration: 30 * time.Second, Attest: AttestOnClose, Connections: ConnectionsShared, Confirmation: client.ConfirmationRequire},
	}
}

// Load reads and validates a scenario file. The default name is the file's, without its extension.
func Load(path string) (*Scenario, error) {
	data, err := inputfile.Read(path, yamlfile.MaxBytes)
	if err != nil {
		return nil, fmt.Errorf("scenario: %w", err)
	}
	scenario, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", path, err)
	}
	if scenario.Name == "" {
		scenario.Name = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return scenario, nil
}

// Parse decodes and validates the content of a scenario file.
func Parse(data []byte) (*Scenario, error) {
	if len(data) > maxFileBytes {
		return nil, fmt.Errorf("file has %d bytes; the limit is %d", len(data), maxFileBytes)
	}
	if err := checkNesting(string(data)); err != nil {
		return nil, err
	}
	scenario := NewDefault()
	if err := yamlfile.Decode(data, scenario); err != nil {
		return nil, err
	}
	if err := scenario.Validate(); err != nil {
		return nil, err
	}
	return scenario, nil
}

// checkNesting bounds the depth of brackets, and through the column that of indented blocks.
func checkNesting(text string) error {
	depth := 0
	for _, element := range lexer.Tokenize(text) {
		switch element.Type {
		case token.SequenceStartType, token.MappingStartType:
			depth++
		case token.SequenceEndType, token.MappingEndType:
			depth = max(0, depth-1)
		}
		if depth > maxBracketDepth || element.Position.Column > maxColumn {
			return fmt.Errorf("line %d has more than %d nested brackets or %d columns", element.Position.Line, maxBracketDepth, maxColumn)
		}
	}
	return nil
}

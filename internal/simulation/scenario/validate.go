package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// Limits of a scenario.
const (
	maxDuration          = 24 * time.Hour
	maxKeyCount          = 1_000_000_000
	maxClientCount       = 100_000_000
	maxRate              = 100_000_000.0
	maxMultiplier        = 100.0
	maxZipfExponent      = 2.0
	maxValueSizeCount    = 100
	maxCheatCount        = 10_000
	maxReplayCount       = 100_000
	minFaultInterval     = 100 * time.Millisecond
	defaultFaultDuration = 5 * time.Second
	minSessionDuration   = 10 * time.Millisecond
)

// checkRange also rejects NaN.
func checkRange[T int | float64 | time.Duration](name string, value, low, high T) error {
	if value >= low && value <= high {
		return nil
	}
	return fmt.Errorf("%s is %v; expected %v to %v", name, value, low, high)
}

func checkOptionalRange(name string, value *float64, high float64) error {
	if value == nil {
		return nil
	}
	return checkRange(name, *value, 0, high)
}

func checkChoice[T comparable](name string, value T, choices ...T) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%s is \"%v\"; expected one of %v", name, value, choices)
}

// checkEach validates the elements of a list, and prefixes an error with the element's index.
func checkEach[T any](name string, elements []T, check func(*T) error) error {
	for index := range elements {
		if err := check(&elements[index]); err != nil {
			return fmt.Errorf("%s[%d]: %w", name, index, err)
		}
	}
	return nil
}

// Validate applies the defaults of faults and cheats, and returns the first error in any field.
func (s *Scenario) Validate() error {
	if err := cmp.Or(s.validateTraffic(), s.validateCluster()); err != nil {
		return err
	}
	if err := cmp.Or(
		checkEach("bursts", s.Bursts, s.validateBurst),
		checkEach("faults", s.Faults, s.validateFault),
		checkEach("cheats", s.Cheats, s.validateCheat)); err != nil {
		return err
	}
	return checkEach("cheats", s.Cheats, s.validateRestarts)
}

// validateRestarts refuses a restart of all nodes once a cheat has replaced one of them for the rest of the run.
func (s *Scenario) validateRestarts(cheat *Cheat) error {
	if cheat.Kind != CheatLyingAggregator && cheat.Kind != CheatDropAttestation {
		return nil
	}
	for _, fault := range s.ListFaults() {
		if fault.Kind == FaultRestartCluster && fault.At >= cheat.At {
			return fmt.Errorf("kind %s replaces an aggregator from %s on, so %s cannot follow at %s", cheat.Kind, cheat.At, fault.Kind, fault.At)
		}
	}
	return nil
}

func (s *Scenario) validateCluster() error {
	if s.Ledger.BlockInterval%time.Millisecond != 0 {
		return fmt.Errorf("ledger.block_interval is %s; expected whole milliseconds", s.Ledger.BlockInterval)
	}
	if err := s.Ledger.GetParameters().Validate(); err != nil {
		return fmt.Errorf("ledger: %w", err)
	}
	return cmp.Or(
		checkRange("validators", s.Validators, protocol.MinValidators, protocol.MaxValidators),
		checkChoice("transport", s.Transport, client.TransportHTTP, client.TransportStream),
		checkChoice("servers.voters", s.Servers.Voters, 3, 5),
		checkRange("servers.edges", s.Servers.Edges, 0, protocol.MaxEdges),
		checkRange("servers.replicas", s.Servers.Replicas, 0, protocol.MaxServers-s.Servers.Voters),
		checkRange("servers.tick_interval", s.Servers.TickInterval, 0, time.Second),
		checkChoice("aggregators.count", s.Aggregators.Count, 1, 4, 7, protocol.MaxGroupSize),
		checkRange("aggregators.groups", s.Aggregators.Groups, 1, protocol.MaxAggregatorGroups),
		checkRange("retention", s.Retention, 0, 365*maxDuration))
}

func (s *Scenario) validateTraffic() error {
	minReaderCount := 0
	if s.Readers.ReadsPerSecond > 0 {
		minReaderCount = 1
	}
	return cmp.Or(
		checkRange("duration", s.Duration, time.Millisecond, maxDuration),
		checkRange("keys.count", s.Keys.Count, 1, maxKeyCount),
		checkRange("keys.zipf", s.Keys.Zipf, 0, maxZipfExponent),
		checkRange("the length of keys.value_bytes", len(s.Keys.ValueBytes), 1, maxValueSizeCount),
		checkEach("keys.value_bytes", s.Keys.ValueBytes, func(size *ValueSize) error {
			return cmp.Or(checkRange("size", size.Size, 0, protocol.MaxValueBytes), checkRange("weight", size.Weight, 1e-9, 1e9))
		}),
		checkRange("publishers.count", s.Publishers.Count, 1, maxClientCount),
		checkRange("publishers.writes_per_second", s.Publishers.WritesPerSecond, 0, maxRate),
		checkRange("publishers.delete_fraction", s.Publishers.DeleteFraction, 0, 1),
		checkRange("publishers.zipf", s.Publishers.Zipf, 0, maxZipfExponent),
		checkRange("readers.count", s.Readers.Count, minReaderCount, maxClientCount),
		checkRange("readers.online_fraction", s.Readers.OnlineFraction, 1e-6, 1),
		checkRange("readers.reads_per_second", s.Readers.ReadsPerSecond, 0, maxRate),
		checkRange("readers.missing_key_fraction", s.Readers.MissingKeyFraction, 0, 1),
		checkRange("readers.session_duration", s.Readers.SessionDuration, minSessionDuration, maxDuration),
		checkOptionalRange("expect.completed_fraction", s.Expect.CompletedFraction, 1),
		checkRange("readers.abandon_fraction", s.Readers.AbandonFraction, 0, 1),
		checkChoice("readers.attest", s.Readers.Attest, AttestOnClose, AttestEpochBoundary, AttestDirect),
		checkRange("readers.boundary_spread", s.Readers.BoundarySpread, 0, s.Ledger.GetParameters().EpochDuration()),
		checkChoice("readers.confirmation", s.Readers.Confirmation, client.ConfirmationRequire, client.ConfirmationWait, client.ConfirmationBackground),
		s.Readers.validateConnections(),
		checkRange("readers.clock_skew", s.Readers.ClockSkew, 0, 3650*maxDuration))
}

func (r *Readers) validateConnections() error {
	const maxRoundTrip = 2 * time.Second
	if err := checkChoice("readers.connections", r.Connections, ConnectionsShared, ConnectionsIndependent); err != nil || len(r.RoundTrip) == 0 {
		return err
	}
	if len(r.RoundTrip) != 2 || r.Connections != ConnectionsIndependent {
		return fmt.Errorf("readers.round_trip is %v with %s connections; expected two bounds such as [20ms, 300ms], with independent connections", r.RoundTrip, r.Connections)
	}
	return cmp.Or(checkRange("readers.round_trip[0]", r.RoundTrip[0], 0, maxRoundTrip), checkRange("readers.round_trip[1]", r.RoundTrip[1], r.RoundTrip[0], maxRoundTrip))
}

func (s *Scenario) validateBurst(burst *Burst) error {
	for index := range s.Bursts {
		if other := &s.Bursts[index]; other != burst && other.At <= burst.At && burst.At < other.At+other.Duration {
			return fmt.Errorf("at is %s, which is inside bursts[%d]; bursts must not overlap", burst.At, index)
		}
	}
	minHotKeys := 0
	if burst.HotFraction > 0 || burst.HotWriteFraction > 0 {
		minHotKeys = 1
	}
	return cmp.Or(
		checkRange("at", burst.At, 0, s.Duration),
		checkRange("duration", burst.Duration, time.Millisecond, maxDuration),
		checkOptionalRange("read_multiplier", burst.ReadMultiplier, maxMultiplier),
		checkOptionalRange("write_multiplier", burst.WriteMultiplier, maxMultiplier),
		checkRange("hot_keys", burst.HotKeys, minHotKeys, s.Keys.Count),
		checkRange("hot_fraction", burst.HotFraction, 0, 1),
		checkRange("hot_write_fraction", burst.HotWriteFraction, 0, 1),
		checkOptionalRange("delete_fraction", burst.DeleteFraction, 1))
}

// CountNodes returns the number of nodes that have role.
func (s *Scenario) CountNodes(role Role) int {
	switch role {
	case RoleServer:
		return s.Servers.Voters + s.Servers.Replicas
	case RoleEdge:
		return s.Servers.Edges
	case RoleAggregator:
		return s.Aggregators.Count * s.Aggregators.Groups
	default:
		return s.Validators
	}
}

func (s *Scenario) validateFault(fault *Fault) error {
	if err := cmp.Or(checkChoice("kind", fault.Kind, faultKinds...), checkRange("at", fault.At, 0, s.Duration)); err != nil {
		return err
	}
	switch {
	case fault.Every.Duration != 0 && fault.Every.Duration < minFaultInterval:
		return fmt.Errorf("every is %s; expected at least %s", fault.Every.Duration, minFaultInterval)
	case fault.Kind != FaultFork && fault.Depth != Range{}:
		return fmt.Errorf("depth does not apply to kind %s", fault.Kind)
	case fault.Kind != FaultLedgerOutage && fault.HaltBlocks:
		return fmt.Errorf("halt_blocks does not apply to kind %s", fault.Kind)
	case !fault.Kind.HasRole() && (fault.Role != "" || fault.Count != 0):
		return fmt.Errorf("role and count do not apply to kind %s", fault.Kind)
	case fault.Kind == FaultClockStep && cmp.Or(fault.Role, RoleValidator) != RoleValidator:
		return fmt.Errorf("role is %s; kind %s applies to validators", fault.Role, fault.Kind)
	case slices.Contains(serverFaultKinds, fault.Kind):
		if fault.Role = cmp.Or(fault.Role, RoleServer); fault.Role != RoleServer {
			return fmt.Errorf("role is %s; kind %s applies to servers", fault.Role, fault.Kind)
		}
	case fault.Kind == FaultFork && fault.Duration != 0:
		return errors.New("duration does not apply to kind fork; its depth determines it")
	case fault.Kind == FaultFork:
		fault.Depth = cmp.Or(fault.Depth, Range{protocol.MaxForkDepth, protocol.MaxForkDepth})
		maxDepth := int(s.Ledger.ConfirmationDepth) - 1
		return cmp.Or(checkRange("depth", fault.Depth.Min, 1, maxDepth), checkRange("depth", fault.Depth.Max, 1, maxDepth))
	}
	if fault.Kind != FaultPlannedRestart {
		fault.Duration = cmp.Or(fault.Duration, defaultFaultDuration)
	}
	if err := checkRange("duration", fault.Duration, 0, maxDuration); err != nil || !fault.Kind.HasRole() {
		return err
	}
	fault.Role, fault.Count = cmp.Or(fault.Role, RoleValidator), cmp.Or(fault.Count, 1)
	return cmp.Or(
		checkChoice("role", fault.Role, RoleValidator, RoleServer, RoleAggregator, RoleEdge),
		checkRange("count", fault.Count, 1, s.CountNodes(fault.Role)))
}

func (s *Scenario) validateCheat(cheat *Cheat) error {
	cheat.Count, cheat.Target = cmp.Or(cheat.Count, 1), cmp.Or(cheat.Target, TargetHotKey)
	maxCount := maxCheatCount
	if cheat.Kind == CheatReplayAttestation {
		maxCount = maxReplayCount
	}
	if cheat.Victim != "" && (cheat.Victim != VictimOnline || !cheat.Kind.HasVictim()) {
		return fmt.Errorf("victim is %q for kind %s; expected %s, for a kind that serves one client", cheat.Victim, cheat.Kind, VictimOnline)
	}
	if cheat.ForkDelay != 0 && (!cheat.DuringFork || cheat.Victim != VictimOnline) {
		return fmt.Errorf("fork_delay needs during_fork, and victim %s", VictimOnline)
	}
	if (cheat.Confirmation != "" || cheat.KillAfter != 0 || cheat.Delay != 0) && cheat.Victim != VictimOnline {
		return fmt.Errorf("confirmation, kill_after and delay need victim %s", VictimOnline)
	}
	if cheat.KillAfter != 0 && cheat.Kind != CheatStaleRead && cheat.Kind != CheatPaddedBranch {
		return fmt.Errorf("kill_after is set for kind %s; expected %s or %s", cheat.Kind, CheatStaleRead, CheatPaddedBranch)
	}
	return cmp.Or(
		checkChoice("kind", cheat.Kind, cheatKinds...),
		cheat.Confirmation.Validate(),
		checkRange("fork_delay", cheat.ForkDelay, 0, 2*protocol.ViewQueryDeadline),
		checkRange("kill_after", cheat.KillAfter, 0, s.Duration),
		checkRange("delay", cheat.Delay, 0, s.Duration-cheat.At),
		checkRange("jitter", cheat.Jitter, 0, s.Duration),
		checkChoice("target", cheat.Target, TargetHotKey, TargetColdKey, TargetRevokedKey),
		checkRange("at", cheat.At, 0, s.Duration),
		checkRange("count", cheat.Count, 1, maxCount),
		checkRange("every", cheat.Every.Duration, 0, maxDuration),
		checkRange("the time of the last instance", cheat.At+cheat.Jitter+time.Duration(cheat.Count-1)*s.getInterval(cheat.Every, 0), 0, s.Duration))
}

package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"github.com/tallyrod/tallyrod/client"
)

// FaultKind names a fault.
type FaultKind string

// Fault kinds.
const (
	FaultFork           FaultKind = "fork"
	FaultPartition      FaultKind = "partition"
	FaultPause          FaultKind = "pause"
	FaultKill           FaultKind = "kill"
	FaultWipeDisk       FaultKind = "wipe_disk"
	FaultRestoreOldDisk FaultKind = "restore_old_disk"
	FaultFullDisk       FaultKind = "full_disk"
	FaultClockStep      FaultKind = "clock_step"
	FaultLedgerOutage   FaultKind = "ledger_outage"
	FaultLedgerFlood    FaultKind = "ledger_flood"
	FaultRestartCluster FaultKind = "restart_cluster"
	FaultPlannedRestart FaultKind = "planned_restart"
	FaultSlowDisk       FaultKind = "slow_disk"
	FaultDelay          FaultKind = "delay"
	FaultLoss           FaultKind = "loss"
	FaultOutboundCut    FaultKind = "outbound_cut"
	FaultInboundCut     FaultKind = "inbound_cut"
	// FaultWithholdConfirmations is a fault, because an honest provider's outage looks the same.
	FaultWithholdConfirmations FaultKind = "withhold_confirmations"
)

var (
	serverFaultKinds = []FaultKind{FaultSlowDisk, FaultDelay, FaultLoss, FaultOutboundCut, FaultInboundCut}
	nodeFaultKinds   = append([]FaultKind{FaultPartition, FaultPause, FaultKill, FaultWipeDisk, FaultRestoreOldDisk, FaultFullDisk, FaultClockStep, FaultPlannedRestart}, serverFaultKinds...)
	faultKinds       = append([]FaultKind{FaultFork, FaultLedgerOutage, FaultLedgerFlood, FaultRestartCluster, FaultWithholdConfirmations}, nodeFaultKinds...)
)

// HasRole reports whether a fault of this kind hits some nodes of one role.
func (k FaultKind) HasRole() bool { return slices.Contains(nodeFaultKinds, k) }

// Role names a type of node.
type Role string

// Roles.
const (
	RoleValidator  Role = "validator"
	RoleServer     Role = "server"
	RoleEdge       Role = "edge"
	RoleAggregator Role = "aggregator"
)

// Fault is one element of faults.
type Fault struct {
	At   time.Duration `yaml:"at"`
	Kind FaultKind     `yaml:"kind"`
	// Every repeats the fault until the load ends.
	Every Period `yaml:"every"`
	Role  Role   `yaml:"role"`
	// Count is the number of nodes that are hit at once, or in turn by a planned restart.
	Count    int           `yaml:"count"`
	Duration time.Duration `yaml:"duration"`
	// Depth is that of a fork.
	Depth Range `yaml:"depth"`
	// HaltBlocks makes a ledger outage stop block production too.
	HaltBlocks bool `yaml:"halt_blocks"`
}

// Period is a duration, or the word "epoch". The zero value means no repetition.
type Period struct {
	Duration time.Duration
	IsEpoch  bool
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *Period) UnmarshalText(text []byte) error {
	duration, err := time.ParseDuration(string(text))
	*p = Period{Duration: duration, IsEpoch: string(text) == "epoch"}
	if !p.IsEpoch && (err != nil || duration <= 0) {
		return fmt.Errorf("every is %q; expected a positive duration such as 20s, or epoch", text)
	}
	return nil
}

// Range is an inclusive range of integers, written as 6 or as [3, 6].
type Range struct{ Min, Max int }

// UnmarshalYAML implements yaml.InterfaceUnmarshaler.
func (r *Range) UnmarshalYAML(decode func(any) error) error {
	var value any // yamlfile passes each scalar as text.
	if err := decode(&value); err != nil {
		return err
	}
	bounds, _ := value.([]any)
	if len(bounds) != 2 {
		bounds = []any{value, value}
	}
	lower, lowerErr := strconv.Atoi(fmt.Sprint(bounds[0]))
	upper, upperErr := strconv.Atoi(fmt.Sprint(bounds[1]))
	if lowerErr != nil || upperErr != nil || lower > upper {
		return fmt.Errorf("depth is %v; expected an integer or a range such as [3, 6]", value)
	}
	*r = Range{lower, upper}
	return nil
}

// CheatKind names a cheat.
type CheatKind string

// Cheats by the server.
const (
	CheatStaleRead              CheatKind = "stale_read"
	CheatRollback               CheatKind = "rollback"
	CheatSplitView              CheatKind = "split_view"
	CheatReorderWrites          CheatKind = "reorder_writes"
	CheatDropWrite              CheatKind = "drop_write"
	CheatFalseNotFound          CheatKind = "false_not_found"
	CheatForgeValue             CheatKind = "forge_value"
	CheatEquivocateCommitment   CheatKind = "equivocate_commitment"
	CheatWithholdLog            CheatKind = "withhold_log"
	CheatWithholdCommitment     CheatKind = "withhold_commitment"
	CheatPaddedBranch           CheatKind = "padded_branch"
	CheatInvalidStateRoot       CheatKind = "invalid_state_root"
	CheatHiddenRollback         CheatKind = "hidden_rollback"
	CheatLosingBranchCommitment CheatKind = "losing_branch_commitment"
	CheatOldCommitment          CheatKind = "old_commitment"
	CheatStallVictim            CheatKind = "stall_victim"
	CheatCensorWrite            CheatKind = "censor_write"
)

// Cheats by other parties, which must change no verdict.
const (
	CheatFalseEvidence     CheatKind = "false_accusation"
	CheatReplayAttestation CheatKind = "replay_attestation"
	CheatDropAttestation   CheatKind = "drop_attestation"
	CheatLyingAggregator   CheatKind = "lying_aggregator"
)

var (
	serverCheatKinds = []CheatKind{
		CheatStaleRead, CheatRollback, CheatSplitView, CheatReorderWrites, CheatDropWrite, CheatFalseNotFound,
		CheatForgeValue, CheatEquivocateCommitment, CheatWithholdLog, CheatWithholdCommitment, CheatPaddedBranch,
		CheatInvalidStateRoot, CheatHiddenRollback, CheatLosingBranchCommitment, CheatOldCommitment, CheatStallVictim, CheatCensorWrite,
	}
	cheatKinds = slices.Concat(serverCheatKinds,
		[]CheatKind{CheatFalseEvidence, CheatReplayAttestation, CheatDropAttestation, CheatLyingAggregator})
)

// IsByServer reports whether the server is the party that cheats.
func (k CheatKind) IsByServer() bool { return slices.Contains(serverCheatKinds, k) }

// StopsServers reports whether the cheat leaves a signed view beyond the log without a conviction, after which no replica signs.
func (c Cheat) StopsServers() bool { return c.Kind == CheatHiddenRollback && c.WithoutReceipts }

// StopsSaving reports whether the cheat keeps later writes from being saved.
func (k CheatKind) StopsSaving() bool {
	return k == CheatWithholdLog || k == CheatWithholdCommitment || k == CheatHiddenRollback || k == CheatOldCommitment
}

// Target selects the key of a cheat.
type Target string

// Targets.
const (
	TargetHotKey     Target = "hot_key"
	TargetColdKey    Target = "cold_key"
	TargetRevokedKey Target = "revoked_key"
)

// HasVictim reports whether the cheat serves one client from a branch.
func (k CheatKind) HasVictim() bool {
	return slices.Contains([]CheatKind{
		CheatStaleRead, CheatRollback, CheatSplitView, CheatReorderWrites, CheatDropWrite, CheatFalseNotFound,
		CheatForgeValue, CheatPaddedBranch, CheatHiddenRollback, CheatStallVictim,
	}, k)
}

// Victim says what a cheat's victim does. The zero value attests at once and goes offline.
type Victim string

// VictimOnline is in a session before the cheat, and stays online on the SDK's own schedule.
const VictimOnline Victim = "online"

// Cheat is one element of cheats.
type Cheat struct {
	At   time.Duration `yaml:"at"`
	Kind CheatKind     `yaml:"kind"`
	// Count is the number of instances. They are Every apart, or simultaneous without it.
	Count  int    `yaml:"count"`
	Every  Period `yaml:"every"`
	Target Target `yaml:"target"`
	Victim Victim `yaml:"victim"`
	// Confirmation is the policy of an online victim (default: the readers').
	Confirmation client.ConfirmationPolicy `yaml:"confirmation"`
	// Jitter bounds the uniform delay of each instance.
	Jitter time.Duration `yaml:"jitter"`
	// DuringFork puts the first transaction that exposes the cheat on a losing branch.
	DuringFork bool `yaml:"during_fork"`
	// ForkDelay is the time from the cheat to the last block before its fork.
	ForkDelay time.Duration `yaml:"fork_delay"`
	// DropsDatagrams has no effect: no client sends UDP. Scenarios of the third release set it.
	DropsDatagrams bool `yaml:"drop_datagrams"`
	// KillAfter is the time from the cheat to the end of an online victim's process.
	KillAfter time.Duration `yaml:"kill_after"`
	// Delay is the time from the set-up of an online victim to the cheat.
	Delay time.Duration `yaml:"delay"`
	// WithoutReceipts turns off the victim's upload of receipts, so a conviction cannot name the key.
	WithoutReceipts bool `yaml:"without_receipts"`
}

// getInterval returns the time between two repetitions. An epoch lasts
// lostBlocks slots longer than its nominal duration.
func (s *Scenario) getInterval(period Period, lostBlocks int) time.Duration {
	if period.IsEpoch {
		return time.Duration(int(s.Ledger.EpochBlocks)+lostBlocks) * s.Ledger.BlockInterval
	}
	return period.Duration
}

// ListFaults returns each instance of each fault in order of At, with no Every
// and with Depth.Min equal to Depth.Max. The seed determines the depths.
func (s *Scenario) ListFaults() []Fault {
	const depthStream = 0xfa
	random := rand.New(rand.NewPCG(s.Seed, depthStream))
	var instances []Fault
	for _, fault := range s.Faults {
		for at := fault.At; at <= s.Duration; {
			instance := fault
			depth := fault.Depth.Min + random.IntN(fault.Depth.Max-fault.Depth.Min+1)
			instance.At, instance.Every, instance.Depth = at, Period{}, Range{depth, depth}
			instances = append(instances, instance)
			if at += s.getInterval(fault.Every, depth); at == instance.At || at == s.Duration {
				break
			}
		}
	}
	slices.SortStableFunc(instances, func(left, right Fault) int { return cmp.Compare(left.At, right.At) })
	return instances
}

// ListCheats returns each instance of each cheat in order of At, with Count 1 and no Every.
// The replays of an attestation within one epoch form one instance, which keeps both fields.
func (s *Scenario) ListCheats() []Cheat {
	const jitterStream = 0xfb
	random := rand.New(rand.NewPCG(s.Seed, jitterStream))
	var instances []Cheat
	for _, cheat := range s.Cheats {
		interval, batchSize := s.getInterval(cheat.Every, 0), 1
		if cheat.Kind == CheatReplayAttestation {
			batchSize = max(1, int(s.getInterval(Period{IsEpoch: true}, 0)/max(1, interval)))
		}
		for index := 0; index < cheat.Count; index += batchSize {
			instance := cheat
			instance.At += time.Duration(index)*interval + time.Duration(random.Int64N(int64(cheat.Jitter)+1))
			if instance.Count, instance.Every = min(batchSize, cheat.Count-index), (Period{}); instance.Count > 1 {
				instance.Every.Duration = interval
			}
			instances = append(instances, instance)
		}
	}
	slices.SortStableFunc(instances, func(left, right Cheat) int { return cmp.Compare(left.At, right.At) })
	return instances
}

//go:build unix

package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupTesting, newFaultCommand) }

const defaultFaultDuration = 10 * time.Second

// faultFlags adds flags that set fields of fault.
type faultFlags func(set *pflag.FlagSet, fault *devnet.Fault)

func newFaultCommand() *cobra.Command {
	var directory string
	newSubcommand := func(name string, kind devnet.FaultKind, summary string, flags ...faultFlags) *cobra.Command {
		fault := devnet.Fault{Kind: kind}
		command := &cobra.Command{
			Use: name, Short: summary, Args: cobra.NoArgs,
			RunE: func(command *cobra.Command, _ []string) error { return runFault(command, directory, fault) },
		}
		if name != string(kind) {
			command.Aliases = []string{string(kind)}
		}
		for _, addFlags := range flags {
			addFlags(command.Flags(), &fault)
		}
		return command
	}
	command := newParentCommand("fault", "Inject a fault into a devnet",
		newSubcommand("fork", devnet.FaultFork, "Make two validator sets build competing branches", addForkFlags),
		newSubcommand("outage", devnet.FaultLedgerOutage, "Make the ledger refuse all writes", addDurationFlag, addOutageFlags),
		newSubcommand("flood", devnet.FaultLedgerFlood, "Submit unrelated writes at twice the ledger's capacity", addDurationFlag),
		newSubcommand("clock-step", devnet.FaultClockStep, "Step the clocks of validators, then correct them", addDurationFlag, addTargetFlags, addClockStepFlag),
		newSubcommand("partition", devnet.FaultPartition, "Cut nodes off from the others", addDurationFlag, addTargetFlags, addPartitionFlags),
		newSubcommand("block-routes", devnet.FaultBlockRoutes, "Block routes on all servers", addDurationFlag, addRouteFlags),
		newSubcommand("withhold-confirmations", devnet.FaultWithholdConfirmations, "Send every client to the aggregators", addDurationFlag),
		newSubcommand("censor-write", devnet.FaultCensorWrite, "Make the servers refuse every deletion of one key", addDurationFlag, addCensoredKeyFlag),
		newSubcommand("pause", devnet.FaultPause, "Stop nodes with SIGSTOP, then continue them", addDurationFlag, addTargetFlags),
		newSubcommand("kill", devnet.FaultKill, "Kill nodes with SIGKILL, then restart them", addDurationFlag, addTargetFlags),
		newSubcommand("wipe-disk", devnet.FaultWipeDisk, "Kill nodes and restart them with empty disks", addDowntimeFlag, addTargetFlags),
		newSubcommand("restore-old-disk", devnet.FaultRestoreOldDisk, "Kill nodes and restart them with earlier copies of their disks",
			addDowntimeFlag, addTargetFlags, addDiskAgeFlag),
		newSubcommand("full-disk", devnet.FaultFullDisk, "Fail every file write of nodes (Linux)", addDurationFlag, addTargetFlags),
		newSubcommand("slow-disk", devnet.FaultSlowDisk, "Limit the disks of servers to 20 operations a second", addDurationFlag, addTargetFlags),
		newSubcommand("planned-restart", devnet.FaultPlannedRestart, "Stop nodes with SIGTERM and restart them, one at a time", addDowntimeFlag, addTargetFlags),
		newSubcommand("restart", devnet.FaultRestart, "Kill all nodes at once, then restart them", addDowntimeFlag))
	command.Long = `Inject a fault, wait until it is over, and print what was observed. A fault
that did not take effect is an error.

--directory is that of a running 'tallyrod devnet', or the output of 'tallyrod
init --devnet' for a cluster on other machines, where only fork, outage, flood,
clock-step, partition, block-routes, withhold-confirmations and censor-write
work. Production nodes accept no fault.`
	command.Example = "  tallyrod fault fork --depth 6\n  tallyrod fault kill --role server --duration 5s\n  tallyrod fault partition --role validator --count 3"
	command.PersistentFlags().StringVar(&directory, "directory", defaultDevnetDirectory, "`directory` of the devnet")
	return command
}

func addDurationFlag(set *pflag.FlagSet, fault *devnet.Fault) {
	set.DurationVar(&fault.Duration, "duration", defaultFaultDuration, "how long the fault lasts")
}

func addDowntimeFlag(set *pflag.FlagSet, fault *devnet.Fault) {
	set.DurationVar(&fault.Duration, "duration", 0, "how long the nodes stay down")
}

func addTargetFlags(set *pflag.FlagSet, fault *devnet.Fault) {
	defaultRole := deployment.RoleValidator
	if fault.Kind == devnet.FaultSlowDisk {
		defaultRole = deployment.RoleServer
	}
	set.StringVar((*string)(&fault.Role), "role", string(defaultRole), "`role` of the targets: validator, server (the leader first), edge or aggregator")
	set.IntVar(&fault.Count, "count", 1, "number of targets")
	set.StringSliceVar(&fault.NodeNames, "nodes", nil, "`names` of the targets, such as server-2, instead of --role and --count")
}

func addForkFlags(set *pflag.FlagSet, fault *devnet.Fault) {
	set.Uint64Var(&fault.Depth, "depth", protocol.MaxForkDepth, "number of blocks that the losing set abandons")
}

func addClockStepFlag(set *pflag.FlagSet, fault *devnet.Fault) {
	set.DurationVar(&fault.ClockStep, "step", 0, "how far the clocks move; negative for backward (default 1h)")
}

func addOutageFlags(set *pflag.FlagSet, fault *devnet.Fault) {
	set.BoolVar(&fault.HaltBlocks, "halt-blocks", false, "also stop block production")
}

func addPartitionFlags(set *pflag.FlagSet, fault *devnet.Fault) {
	set.StringVar((*string)(&fault.Scope), "scope", string(devnet.ScopeNodes),
		"`whom` the targets lose: nodes (all other nodes), role (those of their role) or all (clients too)")
}

func addRouteFlags(set *pflag.FlagSet, fault *devnet.Fault) {
	set.StringSliceVar(&fault.InboundRoutes, "inbound", nil, "`routes` that the servers refuse, such as "+protocol.RouteEntries)
	set.StringSliceVar(&fault.OutboundRoutes, "outbound", nil, "`routes` that the servers do not call, such as "+protocol.RouteSubmit)
}

func addCensoredKeyFlag(set *pflag.FlagSet, fault *devnet.Fault) {
	set.StringVar(&fault.Key, "key", "", "`key` whose deletion is refused; "+protocol.RegistrationPrefix+"NAME for a publisher's revocation")
}

func addDiskAgeFlag(set *pflag.FlagSet, fault *devnet.Fault) {
	set.DurationVar(&fault.DiskAge, "age", 0, "time between the copy and its restoration (default 5s)")
}

func runFault(command *cobra.Command, directory string, fault devnet.Fault) error {
	if command.Flags().Changed("count") && fault.Count == 0 {
		return newUsageError("count is 0; expected at least 1")
	}
	if err := fault.Validate(); err != nil {
		return markUsageError(err)
	}
	printProgress(command, "injecting %s", fault.Kind)
	observation, err := devnet.InjectInDirectory(command.Context(), directory, fault)
	if err != nil {
		return markOptionsError(err)
	}
	return printResult(command, observation, describeObservation(observation))
}

func describeObservation(observation devnet.Observation) string {
	text := string(observation.Kind)
	if len(observation.Targets) > 0 {
		text += " of " + strings.Join(observation.Targets, ", ")
	}
	text += ": " + observation.Detail
	if observation.RecoverySeconds > 0 {
		text += fmt.Sprintf("; ready again after %.2f s", observation.RecoverySeconds)
	}
	return text
}

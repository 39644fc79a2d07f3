// Package devnet runs a whole cluster as child processes on loopback, and
// injects faults into it.
//
// A [Cluster] owns the processes. A [Controller] needs only the control key, so
// it also works on a devnet whose nodes run on other machines.
package devnet

import (
	"cmp"
	"fmt"
	"runtime"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

// Default sizes of a cluster.
const (
	DefaultValidatorCount = 7
	DefaultServerCount    = 3
	aggregatorGroupSize   = 4
	// readyTimeout bounds the wait for started and restarted nodes.
	readyTimeout = 2 * time.Minute
)

// Options configures [Start]. A zero field selects the default or, if
// Directory already holds a cluster, the value that it was created with.
type Options struct {
	// Directory holds keys, configuration and data, under nodes/. It is required.
	Directory string
	// LogDirectory receives NAME.log for each node (default: Directory/logs).
	LogDirectory string
	// Executable is the tallyrod binary (default: the running one).
	Executable string

	ValidatorCount int
	// ServerCount is the number of Raft voters: 3 or 5.
	ServerCount      int
	ReadReplicaCount int
	EdgeCount        int
	// AggregatorGroupCount is the number of groups, each of AggregatorGroupSize (default 4) aggregators.
	AggregatorGroupCount, AggregatorGroupSize int
	deployment.Settings
	// ProxiesServers passes every connection to a server through this process, which costs CPU time and two open files each.
	ProxiesServers bool

	// OnUnexpectedExit is called when a node exits although no fault explains
	// it. The error quotes the node's log. It must not block.
	OnUnexpectedExit func(error)
}

// OptionsError is an error in Options, or a conflict between them and Options.Directory.
type OptionsError struct{ error }

func (e OptionsError) Unwrap() error { return e.error }

// getMaxProcs divides the cores among the roles, since idle threads of 38
// runtimes would otherwise spin on all of them.
func getMaxProcs(role deployment.Role) int {
	coreCount := runtime.GOMAXPROCS(0)
	share := map[deployment.Role]int{deployment.RoleServer: coreCount / 4, deployment.RoleAggregator: coreCount / 8}[role]
	return min(coreCount, max(2, share))
}

// buildDescription gives each node three consecutive ports of block.
func (o *Options) buildDescription(block *portBlock) (deployment.Description, error) {
	validatorCount, serverCount := cmp.Or(o.ValidatorCount, DefaultValidatorCount), cmp.Or(o.ServerCount, DefaultServerCount)
	groupCount := cmp.Or(o.AggregatorGroupCount, 1)
	counts := []int{validatorCount, serverCount, o.ReadReplicaCount, groupCount, o.AggregatorGroupSize, o.EdgeCount}
	for index, name := range []string{"validator", "server", "read replica", "aggregator group", "aggregator", "edge"} {
		if counts[index] < 0 || counts[index] > portsPerBlock {
			return deployment.Description{}, fmt.Errorf("%s count %d is out of range", name, counts[index])
		}
	}
	nextPort := block.getFirstNodePort()
	newMembers := func(count int) (members []deployment.Member) {
		for range count {
			members = append(members, deployment.Member{Host: block.host, Port: nextPort, AdminPort: nextPort + 2})
			nextPort += 3
		}
		return members
	}
	description := deployment.Description{
		Name: "devnet", Devnet: true, Settings: o.Settings,
		Validators: newMembers(validatorCount), Servers: newMembers(serverCount), ReadReplicas: newMembers(o.ReadReplicaCount),
	}
	for range groupCount {
		description.AggregatorGroups = append(description.AggregatorGroups, newMembers(cmp.Or(o.AggregatorGroupSize, aggregatorGroupSize)))
	}
	description.Edges = newMembers(o.EdgeCount)
	if portCount := nextPort - block.getFirstNodePort(); portCount >= portsPerBlock {
		return description, fmt.Errorf("the nodes need %d ports; a devnet has %d", portCount, portsPerBlock-1)
	}
	return description, nil
}

// checkCompatible rejects an option that contradicts the existing cluster.
func (o *Options) checkCompatible(existing *deployment.Deployment) error {
	description := &existing.Description
	parameters, err := o.Ledger.ApplyTo(existing.Genesis.Ledger)
	if err != nil {
		return err
	}
	return cmp.Or(
		checkOption("validator count", o.ValidatorCount, len(description.Validators)),
		checkOption("server count", o.ServerCount, len(description.Servers)),
		checkOption("read replica count", o.ReadReplicaCount, len(description.ReadReplicas)),
		checkOption("edge count", o.EdgeCount, len(description.Edges)),
		checkOption("aggregator group count", o.AggregatorGroupCount, len(description.AggregatorGroups)),
		checkOption("aggregator group size", o.AggregatorGroupSize, len(description.AggregatorGroups[0])),
		checkOption("plaintext", o.Plaintext, description.Plaintext),
		checkOption("tick interval", o.TickInterval, description.TickInterval),
		checkOption("retention", o.Retention, description.Retention),
		checkOption("block interval", o.Ledger.BlockInterval, existing.Genesis.Ledger.BlockInterval()),
		checkOption("ledger parameters", parameters, existing.Genesis.Ledger))
}

func checkOption[T comparable](name string, requested, existing T) error {
	var zero T
	if requested != zero && requested != existing {
		return fmt.Errorf("the directory holds a cluster with %s %+v, not %+v; omit the option or use another directory", name, existing, requested)
	}
	return nil
}

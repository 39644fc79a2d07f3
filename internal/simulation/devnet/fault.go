package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/protocol"
)

// FaultKind names a fault, as in a scenario file.
type FaultKind string

// Faults that a Controller injects.
const (
	// FaultFork makes two validator sets build competing branches, and reorganizes the loser by exactly Depth.
	FaultFork FaultKind = "fork"
	// FaultLedgerOutage makes the validators refuse all writes.
	FaultLedgerOutage FaultKind = "ledger_outage"
	// FaultLedgerFlood submits unrelated writes at twice the ledger's capacity.
	FaultLedgerFlood FaultKind = "ledger_flood"
	// FaultClockStep moves the clocks of validators by ClockStep, and corrects them after Duration.
	FaultClockStep FaultKind = "clock_step"
	// FaultPartition cuts the targets off from those whom Scope selects.
	FaultPartition FaultKind = "partition"
	// FaultBlockRoutes makes all servers refuse InboundRoutes and not call OutboundRoutes.
	FaultBlockRoutes FaultKind = "block_routes"
	// FaultWithholdConfirmations makes all servers and edges give clients no confirmation and relay nothing. The aggregators fetch the log.
	FaultWithholdConfirmations FaultKind = "withhold_confirmations"
	// FaultCensorWrite makes all servers refuse every deletion of Key, also a forced one.
	FaultCensorWrite FaultKind = "censor_write"
)

// Faults that need the processes, and so a Cluster. Each ends when its targets are ready again.
const (
	// FaultPause sends SIGSTOP, and SIGCONT after Duration.
	FaultPause FaultKind = "pause"
	// FaultKill sends SIGKILL, and restarts the targets after Duration.
	FaultKill FaultKind = "kill"
	// FaultWipeDisk is FaultKill with the data directory deleted.
	FaultWipeDisk FaultKind = "wipe_disk"
	// FaultRestoreOldDisk is FaultKill with the data directory replaced by an earlier copy.
	FaultRestoreOldDisk FaultKind = "restore_old_disk"
	// FaultFullDisk fails every file write of the targets for Duration. It needs Linux.
	FaultFullDisk FaultKind = "full_disk"
	// FaultRestart is FaultKill for all nodes at once.
	FaultRestart FaultKind = "restart"
	// FaultPlannedRestart stops one target after the other with SIGTERM, and restarts it after Duration.
	FaultPlannedRestart FaultKind = "planned_restart"
	// FaultSlowDisk limits servers to 20 writes and syncs a second.
	FaultSlowDisk FaultKind = "slow_disk"
	// FaultDelay adds 200 ms to what servers send to their peers and clients, and FaultLoss drops 5% of it.
	FaultDelay FaultKind = "delay"
	FaultLoss  FaultKind = "loss"
	// FaultOutboundCut and FaultInboundCut stop one direction of those connections.
	FaultOutboundCut FaultKind = "outbound_cut"
	FaultInboundCut  FaultKind = "inbound_cut"
)

// Scope selects from whom a partition cuts its targets off.
type Scope string

// Scopes.
const (
	// ScopeNodes is all other nodes; clients reach both sides. It is the default.
	ScopeNodes Scope = "nodes"
	// ScopeRole is the other nodes of the targets' role; everyone else reaches both sides.
	ScopeRole Scope = "role"
	// ScopeAll is everyone: other nodes, other targets and clients.
	ScopeAll Scope = "all"
)

// Fault describes one fault. A kind ignores the fields that it does not need.
type Fault struct {
	Kind FaultKind `json:"kind"`
	// Duration is how long the fault lasts; for a restart, how long the targets stay down.
	Duration time.Duration `json:"duration_ns"`

	// Role and Count (default 1) select the targets among the nodes that no other
	// fault holds: the server leader first, and otherwise in index order.
	Role  deployment.Role `json:"role,omitempty"`
	Count int             `json:"count,omitempty"`
	// NodeNames selects the targets by name instead.
	NodeNames []string `json:"node_names,omitempty"`

	// Depth is the number of blocks that a fork orphans.
	Depth uint64 `json:"depth,omitempty"`
	// HaltBlocks makes a ledger outage also stop block production.
	HaltBlocks bool  `json:"halt_blocks,omitempty"`
	Scope      Scope `json:"scope,omitempty"`
	// ClockStep is one hour by default.
	ClockStep time.Duration `json:"clock_step_ns,omitempty"`
	// DiskAge applies to a target without a copy from [Cluster.SaveDisks]: its
	// disk is copied now and restored after DiskAge (default 5 s).
	DiskAge        time.Duration `json:"disk_age_ns,omitempty"`
	InboundRoutes  []string      `json:"inbound_routes,omitempty"`
	OutboundRoutes []string      `json:"outbound_routes,omitempty"`
	Key            string        `json:"key,omitempty"`

	// OnStart, if set, is called once the fault is in effect; for a fork, as
	// ledgerfault.ForkOptions.OnStart. It must not block.
	OnStart func() `json:"-"`
	// ForkStartLead is ledgerfault.ForkOptions.StartLead.
	ForkStartLead time.Duration `json:"-"`
	// IsForkComplete is ledgerfault.ForkOptions.IsComplete.
	IsForkComplete func(pendingTransactions [][]byte) bool `json:"-"`
}

// Observation is the evidence that a fault took effect.
type Observation struct {
	Kind    FaultKind `json:"kind"`
	Targets []string  `json:"targets,omitempty"`
	// Detail says what was observed.
	Detail string `json:"detail"`
	// ReorganizationDepth is the depth that the losers of a fork reported.
	ReorganizationDepth uint64 `json:"reorganization_depth,omitempty"`
	// RecoverySeconds is the time from the end of a process fault until its targets were ready.
	RecoverySeconds float64 `json:"recovery_seconds,omitempty"`
}

// Validate checks the fields that do not depend on the cluster.
func (f *Fault) Validate() error {
	hasTargets := f.Kind.isDegradation() ||
		slices.Contains([]FaultKind{FaultPartition, FaultPlannedRestart, FaultPause, FaultKill, FaultWipeDisk, FaultRestoreOldDisk, FaultFullDisk, FaultClockStep}, f.Kind)
	needsDuration := f.Kind.isDegradation() ||
		slices.Contains([]FaultKind{FaultLedgerOutage, FaultLedgerFlood, FaultPartition, FaultBlockRoutes, FaultWithholdConfirmations, FaultCensorWrite, FaultPause, FaultFullDisk, FaultClockStep}, f.Kind)
	roles := []deployment.Role{deployment.RoleValidator, deployment.RoleServer, deployment.RoleAggregator, deployment.RoleEdge}
	switch {
	case !hasTargets && !needsDuration && f.Kind != FaultFork && f.Kind != FaultRestart:
		return fmt.Errorf("unknown fault kind %q", f.Kind)
	case f.Duration < 0 || needsDuration && f.Duration == 0:
		return fmt.Errorf("duration is %s; expected more than 0", f.Duration)
	case f.DiskAge < 0:
		return fmt.Errorf("disk age is %s; expected more than 0", f.DiskAge)
	case f.Count < 0:
		return fmt.Errorf("count is %d; expected at least 1", f.Count)
	case hasTargets && len(f.NodeNames) == 0 && !slices.Contains(roles, f.Role):
		return fmt.Errorf("role is %q; expected one of %q", f.Role, roles)
	case f.Kind == FaultFork && f.Depth == 0:
		return errors.New("depth is 0; expected at least 1")
	case f.Kind == FaultBlockRoutes && len(f.InboundRoutes)+len(f.OutboundRoutes) == 0:
		return errors.New("no inbound or outbound route to block")
	case f.Kind == FaultCensorWrite && protocol.ValidateKey(f.Key) != nil:
		return protocol.ValidateKey(f.Key)
	case !slices.Contains([]Scope{"", ScopeNodes, ScopeRole, ScopeAll}, f.Scope):
		return fmt.Errorf("scope is %q; expected %q, %q or %q", f.Scope, ScopeNodes, ScopeRole, ScopeAll)
	}
	return nil
}

func (f *Fault) notifyStart() {
	if f.OnStart != nil {
		f.OnStart()
	}
}

// Inject runs a ledger or network fault and returns when it has ended. The
// error says why it failed or did not take effect. The end of ctx removes a
// network fault and stops a flood; a fork or an outage runs its course.
func (c *Controller) Inject(ctx context.Context, fault Fault) (Observation, error) {
	return runFault(ctx, fault, map[FaultKind]injector{
		FaultFork: c.injectFork, FaultLedgerOutage: c.injectOutage, FaultLedgerFlood: c.injectFlood,
		FaultPartition: c.injectPartition, FaultBlockRoutes: c.injectBlockRoutes, FaultClockStep: c.injectClockStep,
		FaultWithholdConfirmations: c.injectWithholding, FaultCensorWrite: c.injectCensorship,
	}[fault.Kind])
}

// Inject runs any fault, as [Controller.Inject] does. Faults may overlap. The
// end of ctx also resumes or restarts the targets, without waiting for readiness.
func (c *Cluster) Inject(ctx context.Context, fault Fault) (Observation, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(c.lifetime, func() { cancel(errClusterStopped) })()
	disrupt, isProcessFault := map[FaultKind]faultFunction{
		FaultPause: c.pauseNodes, FaultKill: c.killNodes, FaultRestart: c.killNodes, FaultWipeDisk: c.wipeDisks,
		FaultRestoreOldDisk: c.restoreOldDisks, FaultFullDisk: c.fillDisks, FaultPlannedRestart: c.restartInTurn,
	}[fault.Kind]
	if fault.Kind.isDegradation() {
		disrupt = c.degradeServers
	} else if !isProcessFault {
		return c.Controller.Inject(ctx, fault)
	}
	return runFault(ctx, fault, func(ctx context.Context, fault *Fault, observation *Observation) error {
		return c.injectProcessFault(ctx, fault, observation, disrupt)
	})
}

// injector runs a valid fault and fills in observation.
type injector func(ctx context.Context, fault *Fault, observation *Observation) error

func runFault(ctx context.Context, fault Fault, inject injector) (Observation, error) {
	observation := Observation{Kind: fault.Kind}
	err := fault.Validate()
	if err == nil && inject == nil {
		err = errors.New("needs the node processes, so it works only on a local devnet")
	}
	if err == nil {
		err = inject(ctx, &fault, &observation)
	}
	if err != nil {
		return observation, fmt.Errorf("fault %s: %w", fault.Kind, err)
	}
	return observation, nil
}

// listCandidates returns the nodes that fault may hit, in order, and how many of them it hits.
func (c *Controller) listCandidates(ctx context.Context, fault *Fault) (candidates []*deployment.Node, count int, err error) {
	if fault.Kind == FaultRestart {
		return c.Nodes, len(c.Nodes), nil
	}
	for _, name := range fault.NodeNames {
		index := slices.IndexFunc(c.Nodes, func(n *deployment.Node) bool { return n.Name == name })
		if index < 0 {
			return nil, 0, fmt.Errorf("no node is named %q; names run from %s to %s", name, c.Nodes[0].Name, c.Nodes[len(c.Nodes)-1].Name)
		}
		if !slices.Contains(candidates, c.Nodes[index]) {
			candidates = append(candidates, c.Nodes[index])
		}
	}
	if len(candidates) > 0 {
		return candidates, len(candidates), nil
	}
	candidates, count = c.ListNodes(fault.Role), cmp.Or(fault.Count, 1)
	if fault.Role == deployment.RoleServer && count < len(candidates) {
		// Another fault may have left the servers without a leader; the index order then applies.
		if leader, err := c.FindLeader(ctx); err == nil {
			candidates = slices.Insert(slices.DeleteFunc(candidates, func(n *deployment.Node) bool { return n == leader }), 0, leader)
		}
	}
	return candidates, count, context.Cause(ctx)
}

// claimTargets selects the targets of fault and keeps other faults from them until release is called.
func (c *Controller) claimTargets(ctx context.Context, fault *Fault, observation *Observation) (targets []*deployment.Node, release func(), err error) {
	candidates, count, err := c.listCandidates(ctx, fault)
	if err != nil {
		return nil, nil, err
	}
	c.claimMutex.Lock()
	defer c.claimMutex.Unlock()
	targets = slices.DeleteFunc(slices.Clone(candidates), func(n *deployment.Node) bool { return c.claimed[n] != "" })
	if len(targets) < count {
		return nil, nil, fmt.Errorf("count is %d, but there are %d such nodes and other faults hold %d of them", count, len(candidates), len(candidates)-len(targets))
	}
	targets = targets[:count]
	for _, n := range targets {
		c.claimed[n] = fault.Kind
		observation.Targets = append(observation.Targets, n.Name)
	}
	return targets, func() {
		c.claimMutex.Lock()
		defer c.claimMutex.Unlock()
		for _, n := range targets {
			delete(c.claimed, n)
		}
	}, nil
}

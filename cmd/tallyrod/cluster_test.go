package main

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// TestCluster covers the parts of package devnet that no command shows. It is
// here because the nodes need this package's executable.
func TestCluster(t *testing.T) {
	t.Parallel()
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: t.TempDir(), Executable: "tallyrod", ValidatorCount: 4, AggregatorGroupCount: 2,
		Settings: deployment.Settings{Plaintext: true, Ledger: deployment.Ledger{BlockInterval: 100 * time.Millisecond}},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	for _, check := range []func(*testing.T, *devnet.Cluster){
		checkLeaderIsHitFirst, checkCPUTimeOutlastsRestart, checkNetworkFaultOutlastsRestart, checkCancellationResumes, checkUnexpectedExit,
	} {
		check(t, cluster)
	}
}

func injectFault(t *testing.T, cluster *devnet.Cluster, fault devnet.Fault) devnet.Observation {
	t.Helper()
	observation, err := cluster.Inject(t.Context(), fault)
	if err != nil {
		t.Fatal(err)
	}
	return observation
}

func checkLeaderIsHitFirst(t *testing.T, cluster *devnet.Cluster) {
	leader, err := cluster.FindLeader(t.Context())
	if observation := injectFault(t, cluster, devnet.Fault{Kind: devnet.FaultKill, Role: deployment.RoleServer}); err != nil || observation.Targets[0] != leader.Name {
		t.Errorf("targets are %q, expected the leader %v (error %v)", observation.Targets, leader, err)
	}
}

func checkCPUTimeOutlastsRestart(t *testing.T, cluster *devnet.Cluster) {
	before := cluster.GetCPUSeconds()[deployment.RoleValidator]
	var during float64
	injectFault(t, cluster, devnet.Fault{Kind: devnet.FaultRestart, OnStart: func() { during = cluster.GetCPUSeconds()[deployment.RoleValidator] }})
	after := cluster.GetCPUSeconds()[deployment.RoleValidator]
	if before == 0 || during < before || after <= during {
		t.Errorf("CPU time before, during and after a restart is %g, %g and %g s", before, during, after)
	}
}

func checkNetworkFaultOutlastsRestart(t *testing.T, cluster *devnet.Cluster) {
	target := cluster.ListNodes(deployment.RoleAggregator)[0]
	caller, err := transport.NewClient(target.Endpoint, transport.ClientOptions{})
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	removeFaults, err := cluster.AddNetworkFaults(t.Context(), map[*deployment.Node]netfault.Faults{target: {BlockedInboundRoutes: []string{protocol.RouteEpoch}}})
	if err != nil {
		t.Fatal(err)
	}
	injectFault(t, cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: []string{target.Name}})
	_, blockedError := caller.Call(t.Context(), protocol.RouteEpoch, nil)
	blockedCount, removalError := removeFaults()
	if _, err := caller.Call(t.Context(), protocol.RouteEpoch, nil); blockedError == nil || blockedCount != 1 || removalError != nil || err != nil {
		t.Errorf("the calls returned %v and then %v; removeFaults returned %d, %v", blockedError, err, blockedCount, removalError)
	}
}

func checkCancellationResumes(t *testing.T, cluster *devnet.Cluster) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := cluster.Inject(ctx, devnet.Fault{Kind: devnet.FaultPause, Role: deployment.RoleValidator, Duration: time.Hour, OnStart: cancel})
	if state := getProcessState(cluster.GetPID(cluster.Nodes[0])); !errors.Is(err, context.Canceled) || state == "T" {
		t.Errorf("a cancelled pause returned %v and left state %q", err, state)
	}
}

func checkUnexpectedExit(t *testing.T, cluster *devnet.Cluster) {
	if err := cluster.CheckExits(); err != nil {
		t.Fatalf("an injected fault was reported as unexpected: %v", err)
	}
	if err := syscall.Kill(cluster.GetPID(cluster.Nodes[1]), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	testutil.WaitUntil(t, commandTimeout, "the exit is reported", func() bool { return cluster.CheckExits() != nil })
	if message := cluster.CheckExits().Error(); !strings.Contains(message, "validator-1 exited (signal: killed)") {
		t.Errorf("the report is %q", message)
	}
}

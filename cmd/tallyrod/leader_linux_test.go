package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestDegradedLeaderIsReplaced(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: t.TempDir(), Executable: "tallyrod", ValidatorCount: 4, ProxiesServers: true,
		Settings: deployment.Settings{Ledger: deployment.Ledger{BlockInterval: 100 * time.Millisecond}},
	})
	testutil.RequireNoError(t, err)
	defer cluster.Stop()
	for _, kind := range []devnet.FaultKind{devnet.FaultLoss, devnet.FaultDelay, devnet.FaultOutboundCut, devnet.FaultInboundCut} {
		leader, err := cluster.FindLeader(t.Context())
		testutil.RequireNoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		_, err = cluster.Inject(ctx, devnet.Fault{Kind: kind, NodeNames: []string{leader.Name}, Duration: time.Hour, OnStart: func() {
			testutil.WaitUntil(t, commandTimeout, "another server leads after "+string(kind), func() bool {
				successor, err := cluster.FindLeader(ctx)
				return err == nil && successor != leader
			})
			cancel()
		}})
		if cancel(); !errors.Is(err, context.Canceled) {
			t.Fatalf("the cancelled fault %s returned %v", kind, err)
		}
	}
	server := cluster.ListNodes(deployment.RoleServer)[0]
	previousPID := cluster.GetPID(server)
	injectFault(t, cluster, devnet.Fault{Kind: devnet.FaultPlannedRestart, Role: deployment.RoleServer, Count: 3})
	if err := cluster.CheckExits(); err != nil || cluster.GetPID(server) == previousPID {
		t.Errorf("%s kept its process, or a node exited unexpectedly: %v", server.Name, err)
	}
}

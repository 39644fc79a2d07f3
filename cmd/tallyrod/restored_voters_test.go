package main

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var voterRestoreCount = flag.Int("voter-restores", 3, "the number of restores in TestRestoredVotersResumeWithEveryConfirmedWrite")

// confirmedWrites records the values of the puts that have succeeded under the policy require.
type confirmedWrites struct {
	values sync.Map
	count  atomic.Int64
}

// putValues writes new keys until ctx ends. Every 50th value is large.
func (w *confirmedWrites) putValues(ctx context.Context, writer *client.Client, prefix string) {
	for index := 0; ctx.Err() == nil; index++ {
		key := fmt.Sprint(prefix, index)
		value := key
		if index%50 == 49 {
			value = strings.Repeat(key, 10_000)
		}
		if _, err := writer.Put(ctx, key, []byte(value)); err == nil {
			w.values.Store(key, value)
			w.count.Add(1)
		}
	}
}

func (w *confirmedWrites) checkValues(ctx context.Context, reader *client.Client) error {
	var reads errgroup.Group
	reads.SetLimit(64)
	for key, value := range w.values.Range {
		reads.Go(func() error {
			item, err := reader.Get(ctx, key.(string))
			if err == nil && string(item.Value) != value {
				return fmt.Errorf("confirmed key %q has version %d and value %.40q", key, item.Version, item.Value)
			}
			return err
		})
	}
	return reads.Wait()
}

// Each voter's backup is from another time, and every tenth restore, from the third on, has empty disks.
func TestRestoredVotersResumeWithEveryConfirmedWrite(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, options := startOwnerCluster(t, 0), client.Options{Confirmation: client.ConfirmationRequire}
	var confirmed confirmedWrites
	var writers sync.WaitGroup
	ctx, stopWriters := context.WithCancel(t.Context())
	defer stopWriters()
	writer := c.openClient("client.yaml", options)
	for index := range 8 {
		writers.Go(func() { confirmed.putValues(ctx, writer, fmt.Sprintf("demo/%d-", index)) })
	}
	for trial := range *voterRestoreCount {
		fault := devnet.Fault{Kind: devnet.FaultRestoreOldDisk, Role: deployment.RoleServer, Count: 3, DiskAge: 100*time.Millisecond + rand.N(time.Second)}
		if trial%10 == 2 {
			fault = devnet.Fault{Kind: devnet.FaultWipeDisk, Role: deployment.RoleServer, Count: 3}
		}
		var startTime time.Time
		fault.OnStart = func() { startTime = time.Now() }
		injectFault(t, c.cluster, fault)
		expectedCount := confirmed.count.Load() + 16
		testutil.WaitUntil(t, commandTimeout, "writes are confirmed again", func() bool { return confirmed.count.Load() >= expectedCount })
		t.Logf("%s %d: service resumed after %s, with %d confirmed writes", fault.Kind, trial, time.Since(startTime).Round(time.Millisecond), confirmed.count.Load())
	}
	stopWriters()
	writers.Wait()
	reader := c.openClient("client.yaml", options)
	c.expectNoError(confirmed.checkValues(t.Context(), reader))
	c.waitUntilConsistent(reader, 0)
	c.expectNoError(c.cluster.CheckExits())
}

func (c *ownerCluster) stopNodes(nodes ...*deployment.Node) (restartAll func()) {
	var restarts []func(context.Context) error
	for _, n := range nodes {
		restart, err := c.cluster.KillNode(c.Context(), n)
		c.expectNoError(err)
		restarts = append(restarts, restart)
	}
	return func() {
		for _, restart := range restarts {
			go func() { _ = restart(c.Context()) }() // A node of a split log never becomes ready.
		}
	}
}

func (c *ownerCluster) requireUnconfirmedRead() {
	ctx, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	if _, err := c.openClient("client.yaml", client.Options{}).Get(ctx, "demo/key"); err == nil {
		c.Fatal("a read has succeeded without a quorum of aggregators")
	}
}

// abandonBranch gives an unconfirmed tick only to holders, and stops those. It restores the voters, and restarts the other aggregators.
func (c *ownerCluster) abandonBranch(holders, others []*deployment.Node) (restartHolders func()) {
	c.expectNoError(c.cluster.SaveDisks(c.Context(), deployment.RoleServer))
	restartOthers := c.stopNodes(others...)
	c.requireUnconfirmedRead()
	restartHolders = c.stopNodes(holders...)
	injectFault(c.T, c.cluster, devnet.Fault{Kind: devnet.FaultRestoreOldDisk, Role: deployment.RoleServer, Count: 3, OnStart: restartOthers})
	return restartHolders
}

func TestVoterWithANewerDiskJoinsRestoredVoters(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	voters, newerPath := c.cluster.ListNodes(deployment.RoleServer), c.getPath("newer-disk")
	c.expectNoError(c.cluster.SaveDisks(t.Context(), deployment.RoleServer))
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")})
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: []string{voters[0].Name}, OnStart: func() {
		c.expectNoError(os.CopyFS(newerPath, os.DirFS(voters[0].DataDirectory())))
	}})
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultRestoreOldDisk, Role: deployment.RoleServer, Count: 3})
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 1, "saved")
	injectFault(t, c.cluster, devnet.Fault{Kind: devnet.FaultWipeDisk, NodeNames: []string{voters[0].Name}, OnStart: func() {
		c.expectNoError(os.Rename(newerPath, voters[0].DataDirectory()))
	}})
	testutil.WaitUntil(t, commandTimeout, "the voter serves", func() bool {
		item, err := reader.Get(client.WithServer(t.Context(), voters[0].Endpoint), "demo/key")
		return err == nil && string(item.Value) == "saved"
	})
	c.expectNoError(c.cluster.CheckExits())
}

func TestMemberOnAnAbandonedBranchCosignsAgain(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	members := c.cluster.ListNodes(deployment.RoleAggregator)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")})
	restartHolder := c.abandonBranch(members[:1], members[1:])
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("second")})
	restartHolder()
	testutil.WaitUntil(t, commandTimeout, "the member replaces its log", func() bool {
		content, _ := os.ReadFile(c.getPath("logs/" + members[0].Name + ".log"))
		return strings.Contains(string(content), "loaded the directory from a listing")
	})
	c.stopNodes(members[1])
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("third")})
	c.waitUntilConsistent(c.openClient("client.yaml", client.Options{}), 0)
}

// Member 1 reports a short log to the restored voters, and then fetches the abandoned branch from member 0.
func TestStatusNamesASplitAndMigrationEndsIt(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	members := c.cluster.ListNodes(deployment.RoleAggregator)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")})
	removeFaults, err := c.cluster.AddNetworkFaults(t.Context(), map[*deployment.Node]netfault.Faults{
		members[1]: {BlockedInboundRoutes: []string{api.RouteCosign}, BlockedOutboundRoutes: []string{protocol.RouteEntries}},
	})
	c.expectNoError(err)
	restartHolder := c.abandonBranch(members[:1], members[2:])
	sourceFaults := map[*deployment.Node]netfault.Faults{}
	for _, n := range append(c.cluster.ListNodes(deployment.RoleServer), members[2:]...) {
		sourceFaults[n] = netfault.Faults{BlockedInboundRoutes: []string{protocol.RouteEntries}, BlockedOutboundRoutes: []string{api.RouteCosign}}
	}
	c.requireUnconfirmedRead()
	removeSourceFaults, err := c.cluster.AddNetworkFaults(t.Context(), sourceFaults)
	c.expectNoError(err)
	restartHolder()
	_, err = removeFaults()
	c.expectNoError(err)
	testutil.WaitUntil(t, commandTimeout, "status names the split", func() bool {
		output, _ := c.newCommand("status").Output()
		return strings.Contains(string(output), recovery.RefusalSplit)
	})
	_, err = removeSourceFaults()
	c.expectNoError(err)
	c.describeSuccessor()
	c.startSuccessor("")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 1, "saved")
}

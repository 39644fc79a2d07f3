package main

import (
	"context"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// postSecondPolicy submits a policy with the key in online.yaml to the ledger alone.
func (c *ownerCluster) postSecondPolicy() *protocol.SignedPolicy {
	c.runCommand("owner propose second.json --online-key " + c.generateKey("online"))
	c.signRequests("second.json")
	policy, err := readSignedPolicy([]string{c.getPath("second.json"), c.getPath("second.json-copy.json")})
	c.expectNoError(err)
	genesis := c.cluster.Genesis
	remote, err := mirror.Connect(c.Context(), genesis, nil)
	c.expectNoError(err)
	defer remote.Close()
	logID := remote.GetFinalState().LatestLog().ID
	c.expectNoError(remote.Ledger.Submit(c.Context(), protocol.Transaction{Policy: policy}.Seal(genesis.ID(), logID, protocol.GenerateKey())))
	return policy
}

func (c *ownerCluster) waitForSuspension(nodes []*deployment.Node, suspension string) {
	for _, n := range nodes {
		testutil.WaitUntil(c.T, commandTimeout, n.Name+" has the suspension "+suspension, func() bool {
			status, _ := transport.Get(c.Context(), n.Endpoint, aggregator.StatusPath)
			return strings.Contains(string(status), suspension)
		})
	}
}

// The servers miss the final block of a policy, and then no validator can provide it.
func TestLongPolicyIsStoredDuringALedgerOutage(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for _, fault := range []string{"pause", "restart"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			c := startOwnerCluster(t, 0)
			c.applyFirstPolicy()
			resumeServers := func() { c.signalRole(deployment.RoleServer, syscall.SIGCONT) }
			if fault == "pause" {
				c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
			} else {
				resumeServers = c.stopNodes(c.cluster.ListNodes(deployment.RoleServer)...)
			}
			policy := c.postSecondPolicy()
			c.waitForSuspension(c.cluster.ListNodes(deployment.RoleAggregator), "policy_withheld")
			c.killNodes(deployment.RoleValidator)
			resumeServers()
			c.waitForPolicy(policy)
			c.runWithCode(0, "online", "put by-online-key --config online.yaml")
		})
	}
}

// The thief of the replaced key starts writes after the policy is final, which wait for the servers.
func TestLongReplacedKeyCannotWriteWhenTheServersReturn(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.applyFirstPolicy()
	thief := c.openClient("stolen.yaml", client.Options{})
	for _, key := range []string{"deleted", "overwritten"} {
		_, err := thief.Put(t.Context(), key, []byte("first"))
		c.expectNoError(err)
	}
	restartServers := c.stopNodes(c.cluster.ListNodes(deployment.RoleServer)...)
	policy := c.postSecondPolicy()
	c.waitPastFinality(policy)
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	var writes sync.WaitGroup
	writes.Go(func() { _, _ = thief.Delete(ctx, "deleted") })
	writes.Go(func() { _, _ = thief.Put(ctx, "overwritten", []byte("second")) })
	time.Sleep(5 * time.Second) // The client forces a deletion after 3 s.
	restartServers()
	c.waitForPolicy(policy)
	writes.Wait()
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "deleted", 1, "first")
	c.expectItem(reader, "overwritten", 1, "first")
}

// The successor's aggregators suspend before they have cosigned anything, so its leader has no checkpoint.
func TestLongPolicyIsStoredBeforeTheFirstCheckpoint(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.applyFirstPolicy()
	c.describeSuccessor()
	for range 2 {
		c.runWithCode(1, "", migrateArguments+" --config stolen.yaml")
		c.signRequests("owner-requests/*[0-9a-f].json")
	}
	c.runCommand(migrateArguments + " --config stolen.yaml")
	successor, err := deployment.Load(c.getPath("tallyrod-successor"))
	c.expectNoError(err)
	c.startSuccessorNodes(successor.ListNodes(deployment.RoleAggregator))
	policy := c.postSecondPolicy()
	c.waitForSuspension(successor.ListNodes(deployment.RoleAggregator), "policy_withheld")
	c.startSuccessorNodes(successor.ListNodes(deployment.RoleServer))
	c.waitForPolicy(policy)
	c.runWithCode(0, "online", "put by-online-key --config online.yaml")
}

// waitPastFinality returns 20 blocks after policy is final, when every running node has seen that.
func (c *ownerCluster) waitPastFinality(policy *protocol.SignedPolicy) {
	finalHeight := c.waitForLedgerView(func(view *mirror.LedgerView) bool {
		return view.Final.LatestLog().GetOwnerPolicy().Sequence == policy.Sequence
	}).FinalHeight
	c.waitForLedgerView(func(view *mirror.LedgerView) bool { return view.FinalHeight >= finalHeight+20 })
}

func (c *ownerCluster) waitForPolicy(policy *protocol.SignedPolicy) {
	reader := c.openClient("client.yaml", client.Options{})
	testutil.WaitUntil(c.T, commandTimeout, "the log has the policy", func() bool {
		isStored, _ := reader.HasOwnerPolicy(c.Context(), &policy.OwnerPolicy)
		return isStored
	})
}

// The log has a policy whose final block the aggregators have missed, and then no validator can provide it.
func TestLongPolicyIsConfirmedDuringALedgerOutage(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.applyFirstPolicy()
	c.signalRole(deployment.RoleAggregator, syscall.SIGSTOP)
	policy := c.postSecondPolicy()
	c.waitPastFinality(policy)
	c.killNodes(deployment.RoleValidator)
	c.signalRole(deployment.RoleAggregator, syscall.SIGCONT)
	c.waitForPolicy(policy)
	c.runWithCode(0, "online", "put by-online-key --config online.yaml")
}

func TestLongFirstPolicyIsPostedWithoutTheProvider(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "value", "put demo/key --wait saved")
	c.signFirstPolicy()
	c.killNodes(deployment.RoleServer)
	_, message := c.runWithCode(1, "", "owner apply first.json first.json-copy.json")
	c.expectContains(message, "final on the ledger")
	c.expectRetirementRefused("nodes/owner.key")
	c.describeSuccessor()
	for range 2 {
		c.runWithCode(1, "", migrateArguments+" --config stolen.yaml")
		c.signRequests("owner-requests/*[0-9a-f].json")
	}
	c.startSuccessor(" --config stolen.yaml")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 1, "value")
	c.runWithCode(0, "online", "put by-online-key --config stolen.yaml")
	c.runWithCode(1, "late", "put late --config owner.yaml")
}

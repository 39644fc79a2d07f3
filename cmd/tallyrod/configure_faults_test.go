package main

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// replaceAggregators follows the manual for the first replacedCount aggregators.
func (c *ownerCluster) replaceAggregators(replacedCount int) {
	c.editNodeList(func(nodes *nodeList) {
		for index := range replacedCount {
			nodes.AggregatorGroups[0][index] = c.addAggregator(fmt.Sprint("new-aggregator-", index)).endpoint
		}
	})
	c.expectContains(c.runCommand("configure nodes.yaml --config owner.yaml --wait handover"), "Configuration 1 is in force")
	for _, n := range c.cluster.ListNodes(deployment.RoleAggregator)[:replacedCount] {
		c.killNode(n)
	}
}

// proposeAbsentAggregators posts what the command would have posted before two new aggregators stopped, and saves that list as nodes.yaml.
func (c *ownerCluster) proposeAbsentAggregators() {
	genesis, next := c.cluster.Genesis, c.cluster.Genesis.Log
	c.editNodeList(func(nodes *nodeList) {
		nodes.AggregatorGroups[0][0], nodes.AggregatorGroups[0][1] = c.prepareNode("absent-0").endpoint, c.prepareNode("absent-1").endpoint
		next.Sequence, next.AggregatorGroups = 1, nodes.AggregatorGroups
	})
	ownerKey, err := c.cluster.LoadOwnerKey()
	c.expectNoError(err)
	ctx, cancel := context.WithTimeout(c.Context(), commandTimeout)
	defer cancel()
	remote, err := mirror.Connect(ctx, genesis, nil)
	c.expectNoError(err)
	defer remote.Close()
	_, err = remote.Post(ctx, ownerKey, next.Descriptor.ComputeID(), func(state *contract.State) bool { return state.LatestLog().GetProposal() != nil },
		func(view *mirror.LedgerView) protocol.Transaction {
			proposed := next
			proposed.FirstEpoch = genesis.Ledger.EpochAt(view.TipHeight+genesis.Ledger.ConfirmationDepth) + 1
			return protocol.Transaction{Configure: &proposed}
		})
	c.expectNoError(err)
}

func TestLongListThatNeverStartsStopsNothing(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveFile("original.yaml", c.runCommand("configure"))
	c.proposeAbsentAggregators()
	var waitingCommand sync.WaitGroup
	defer waitingCommand.Wait()
	waitingCommand.Go(func() {
		_, message := c.runWithCode(exitFailure, "", "configure nodes.yaml --config owner.yaml --wait handover")
		c.expectContains(message, errListReplaced.Error())
	})
	reader := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	for range 3 {
		c.runWithCode(0, "before", "put demo/key")
		c.waitUntilConsistent(reader, 0)
	}
	c.expectContains(c.runCommand("status"), "configuration 1 is proposed")

	c.killNode(c.cluster.ListNodes(deployment.RoleAggregator)[3]) // A quorum of the previous list suffices.
	c.expectContains(c.runCommand("configure original.yaml --config owner.yaml"), "Configuration 1 is final")
	waitingCommand.Wait()
	c.killNodes(deployment.RoleValidator)
	c.runWithCode(0, "after", "put demo/key")
	c.expectItem(reader, "demo/key", 4, "after")
}

func TestLongServersFollowAHandoverWithoutTheValidators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, hasStarted := startOwnerCluster(t, 0), make(chan struct{})
	c.runWithCode(0, "before", "put demo/key --wait saved")
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
		_, err := c.cluster.Inject(ctx, devnet.Fault{
			Kind: devnet.FaultBlockRoutes, Duration: time.Hour, OutboundRoutes: []string{api.RouteHeads, protocol.RouteSubmit}, OnStart: func() { close(hasStarted) },
		})
		if ctx.Err() != nil {
			return nil
		}
		close(hasStarted)
		return err
	})
	<-hasStarted
	c.replaceAggregators(2)
	c.runWithCode(0, "after", "put demo/key")
	c.expectValue("demo/key", "after")
}

func TestLongNewClientReadsInALedgerOutageAfterAReplacement(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("value")})
	c.replaceAggregators(1)
	c.killNodes(deployment.RoleValidator)
	c.expectContains(c.runCommand("get demo/key --state-directory new-client"), "value")
}

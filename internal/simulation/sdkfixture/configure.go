package main

import (
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// moveNodes appends a slash to each URL. The nodes stay reachable, and a test can block the former URLs.
func moveNodes(ctx context.Context, cluster *deployment.Deployment) error {
	moveEndpoints := func(endpoints []protocol.Endpoint) []protocol.Endpoint {
		moved := slices.Clone(endpoints)
		for index := range moved {
			moved[index].URL += "/"
		}
		return moved
	}
	configuration := cluster.Genesis.Log
	configuration.Sequence, configuration.Servers = 1, moveEndpoints(configuration.Servers)
	configuration.AggregatorGroups = []protocol.AggregatorGroup{moveEndpoints(configuration.AggregatorGroups[0])}
	if err := submitConfiguration(ctx, cluster, configuration); err != nil {
		return err
	}
	return waitUntilScheduled(ctx, cluster.Genesis, configuration.Sequence)
}

// waitUntilScheduled waits until the configuration of sequence is no longer a proposal, which a retirement would drop.
func waitUntilScheduled(ctx context.Context, genesis *protocol.Genesis, sequence uint64) error {
	validator, err := transport.NewClient(genesis.Validators[0], transport.ClientOptions{})
	if err != nil {
		return err
	}
	defer validator.Close()
	return wait.Until(ctx, genesis.Ledger.BlockInterval(), func() (bool, error) {
		var proof protocol.LogStatusProof
		err := transport.CallWire(ctx, validator, protocol.RouteLogStatus, new(wire.Empty), &proof)
		return slices.ContainsFunc(proof.Status.Configurations, func(listed protocol.LogConfiguration) bool { return listed.Sequence == sequence }), err
	})
}

// submitConfiguration posts configuration as the owner, for the epoch after the next.
func submitConfiguration(ctx context.Context, cluster *deployment.Deployment, configuration protocol.LogConfiguration) error {
	genesis := cluster.Genesis
	configuration.FirstEpoch = genesis.Ledger.EpochAt(genesis.GetSlot(time.Now())) + 2
	return submitAsOwner(ctx, cluster, configuration.Descriptor.ComputeID(), protocol.Transaction{Configure: &configuration})
}

func submitAsOwner(ctx context.Context, cluster *deployment.Deployment, logID protocol.Hash, transaction protocol.Transaction) error {
	genesis := cluster.Genesis
	ownerKey, err := cluster.LoadOwnerKey()
	if err != nil {
		return err
	}
	ledger, err := rpc.NewClient(genesis, rpc.Options{})
	if err != nil {
		return err
	}
	defer ledger.Close()
	return ledger.Submit(ctx, transaction.Seal(genesis.ID(), logID, ownerKey))
}

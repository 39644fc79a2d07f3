package client_test

import (
	"fmt"
	"maps"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// startReplacements returns the next configuration and its new nodes.
func (f *fixture) startReplacements() (configuration protocol.LogConfiguration, servers, aggregators []*mockNode) {
	configuration = protocol.LogConfiguration{
		Sequence: 1, Descriptor: f.genesis.Log.Descriptor,
		Servers: make([]protocol.Endpoint, 1), AggregatorGroups: []protocol.AggregatorGroup{make(protocol.AggregatorGroup, 4)},
	}
	return configuration, f.startNodes("new server", configuration.Servers), f.startNodes("new aggregator", configuration.AggregatorGroups[0])
}

func TestAggregatorsAreReplacedFromTheirFirstEpoch(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	configuration, _, replacements := f.startReplacements()
	configuration.FirstEpoch = 2
	f.change(func() {
		f.state.Logs[0].Configurations = append(f.state.Logs[0].Configurations, configuration)
		f.publishProgress(func(progress *protocol.Progress) { progress.ConfigurationSequence = 1 })
	})
	c := f.newClient(options)
	must(f.network.GetProgress(f.ctx))
	f.get(c, "key")
	f.attest(c)
	expectEqual(t, "attestations at the new group before its first epoch", len(f.listAttestations(replacements...)), 0)

	// The stored configuration suffices without the validators.
	f.intercept(failWith(protocol.CodeUnavailable), f.validators...)
	f.restartProcess()
	f.change(func() {
		for index := range replacements {
			f.aggregators[index].epoch, replacements[index].epoch = 2, 2
		}
	})
	c = f.newClient(options)
	f.get(c, "key")
	f.attest(c)
	expectEqual(t, "attestations at the new group", len(f.listAttestations(replacements...)), 1)
}

// Members of both groups still acknowledge, but the old group's quorum does not bind the new group.
func TestAcknowledgmentUnderAnUnknownConfigurationIsNotCounted(t *testing.T) {
	f := newFixture(t)
	c := f.newClient(client.Options{})
	f.get(c, "key")
	configuration, _, replacements := f.startReplacements()
	f.change(func() {
		f.state.Logs[0].Configurations[0] = configuration
		for _, aggregator := range f.aggregators {
			aggregator.configurationSequence = 1
		}
	})
	f.attest(c)
	expectEqual(t, "attestations at the new group", len(f.listAttestations(replacements...)), 1)
}

func TestOperationFindsMovedServers(t *testing.T) {
	f := newFixture(t)
	configuration, servers, _ := f.startReplacements()
	f.change(func() { f.state.Logs[0].Configurations[0] = configuration })
	for _, server := range f.servers {
		server.server.Close()
	}
	f.get(f.newClient(client.Options{}), "key")
	expectEqual(t, "the new server answered", f.countCalls(protocol.RouteRead, servers...) > 0, true)
}

// A successor that an earlier release prepared has write nonce 0.
func TestClientFollowsASuccessorLog(t *testing.T) {
	t.Parallel()
	for _, writeNonce := range []uint64{0, 1} {
		t.Run(fmt.Sprint("writeNonce=", writeNonce), func(t *testing.T) { checkClientFollowsSuccessor(t, writeNonce) })
	}
}

func checkClientFollowsSuccessor(t *testing.T, writeNonce uint64) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	migrated := f.put(c, "alice/migrated", "value")
	successor := protocoltest.NewLog()
	f.change(func() { successor.Records, successor.Values = maps.Clone(f.log.Records), f.log.Values })
	lost := f.put(c, "alice/lost", "first")
	lostSecond := f.put(c, "alice/lost", "second")
	f.change(func() { f.publishProgress(func(progress *protocol.Progress) { progress.Convicted = true }) })
	must(f.network.GetProgress(f.ctx))
	expectError(t, getError(c.Get(f.ctx, "key")), client.ErrViolation)

	aggregators := f.restartWithBoundSuccessor(successor, writeNonce)
	c = f.newClient(options)
	f.get(c, "key")
	for _, write := range []client.WriteStatus{migrated, lost, lostSecond} {
		expectEqual(t, "log of the receipt", must(c.WaitForWrite(f.ctx, write, client.WriteReceipted)).Receipt.Log, successor.ID)
	}
	item := f.get(c, "alice/lost")
	expectEqual(t, "value", string(item.Value), "second")
	expectEqual(t, "version", item.Version, 2)

	expectError(t, c.Close(f.ctx), nil)
	expectEqual(t, "operations attested to the old log", f.listAttestations(f.aggregators...)[0].Operations.Size, 3)
	expectEqual(t, "attestations of the successor", len(f.listAttestations(aggregators...)), 1)
}

func TestWriteThatTheSuccessorHoldsIsNotPending(t *testing.T) {
	t.Parallel()
	for _, writeNonce := range []uint64{0, 1} {
		t.Run(fmt.Sprint("writeNonce=", writeNonce), func(t *testing.T) { checkMigratedWriteIsNotPending(t, writeNonce) })
	}
}

func checkMigratedWriteIsNotPending(t *testing.T, writeNonce uint64) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore(), ManualResend: true}
	c := f.newClient(options)
	f.put(c, "alice/migrated", "value")
	f.put(c, "alice/lost", "value")
	f.change(func() { f.publishProgress(func(progress *protocol.Progress) { progress.Convicted = true }) })
	must(f.network.GetProgress(f.ctx))
	expectError(t, getError(c.Get(f.ctx, "key")), client.ErrViolation)

	successor := protocoltest.NewLog()
	f.restartWithBoundSuccessor(successor, writeNonce)
	f.change(func() {
		successor.Records, successor.Values = maps.Clone(f.log.Records), f.log.Values
		delete(successor.Records, "alice/lost")
		successor.AppendWrite(f.log.Records["alice/migrated"])
	})
	c = f.newClient(options)
	f.get(c, "key")
	expectEqual(t, "state of the migrated write", must(c.GetWriteStatus(f.ctx, "alice/migrated", 1)).State, client.WriteReceipted)
	expectEqual(t, "state of the lost write", must(c.GetWriteStatus(f.ctx, "alice/lost", 1)).State, client.WritePending)
}

// restartWithSuccessor registers successor as generation 1 on new nodes, and returns its aggregators.
func (f *fixture) restartWithSuccessor(successor *protocoltest.Log) []*mockNode {
	return f.restartWithBoundSuccessor(successor, 1)
}

func (f *fixture) restartWithBoundSuccessor(successor *protocoltest.Log, writeNonce uint64) []*mockNode {
	f.restartProcess()
	configuration, servers, aggregators := f.startReplacements()
	configuration.Descriptor.Generation, configuration.Descriptor.WriteNonce = 1, writeNonce
	successor.Log = protocol.NewLog(configuration.Descriptor, nil)
	f.change(func() {
		f.state.Logs = append(f.state.Logs, contract.LogState{ID: successor.ID, Configurations: []protocol.LogConfiguration{configuration}})
		for _, node := range append(servers, aggregators...) {
			node.log = successor
		}
	})
	return aggregators
}

func TestAuditStatusHasNoDelayDuringTheWindow(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.commit(true) })
	status := must(f.network.GetAuditStatus(f.ctx))
	expectEqual(t, "saved head", status.Progress.Saved, f.log.Checkpoint().TreeHead)
	expectEqual(t, "delay", status.Delay, nil)
}

func TestProviderProvesOnlyAConfigurationThatKeepsAQuorum(t *testing.T) {
	t.Parallel()
	for replacedCount := range 3 {
		for _, readsFirst := range []bool{true, false} {
			t.Run(fmt.Sprintf("replacedCount=%d,readsFirst=%t", replacedCount, readsFirst), func(t *testing.T) {
				f := newFixture(t)
				f.change(func() { f.relays, f.answersViews = true, true })
				options := client.Options{Store: client.NewMemoryStore(), ManualAttestation: true, Confirmation: client.ConfirmationRequire}
				c := f.newClient(options)
				f.get(c, "key")
				expectError(t, c.Close(f.ctx), nil)
				f.restartProcess()
				c = f.newClient(options)
				f.get(c, "key")

				proofCount := f.countCalls(protocol.RouteLogStatus, f.validators...)
				configuration, _, _ := f.startReplacements()
				configuration.Servers, configuration.FirstEpoch = f.genesis.Log.Servers, 2
				copy(configuration.AggregatorGroups[0][replacedCount:], f.genesis.Log.AggregatorGroups[0][replacedCount:])
				f.change(func() {
					f.state.Logs[0].Configurations = []protocol.LogConfiguration{configuration}
					for _, node := range f.nodes {
						node.epoch, node.configurationSequence = 2, 1
					}
				})
				if readsFirst {
					expectEqual(t, "confirmed", f.get(c, "key").Confirmed, true)
				}
				expectEqual(t, "covering epoch", f.attest(c).Epoch, 2)
				directCount := f.countCalls(protocol.RouteReport, f.aggregators...) + f.countCalls(protocol.RouteAttest, f.aggregators...)
				expectEqual(t, "direct calls to aggregators", directCount, 0)
				expectEqual(t, "validators were asked", f.countCalls(protocol.RouteLogStatus, f.validators...) > proofCount, replacedCount > 1)
			})
		}
	}
}

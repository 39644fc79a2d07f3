package client_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestNewSessionReturnsNoValueOfAnInvalidLog(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		invalidate func(*fixture)
		expected   error
	}{
		"convicted": {func(f *fixture) { f.change(func() { f.state.Logs[0].Progress.Convicted = true }) }, client.ErrViolation},
		"retired":   {func(f *fixture) { f.change(func() { f.state.Logs[0].Retired = true }) }, client.ErrRetired},
		"unknown status": {func(f *fixture) {
			f.intercept(failWith(protocol.CodeUnavailable), slices.Concat(f.validators, f.aggregators)...)
			f.ctx = f.withTimeout()
		}, client.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.appendWrite("alice", "alice/key", "revoked")
			test.invalidate(f)
			item, err := f.newClient(client.Options{}).Get(f.ctx, "alice/key")
			expectError(t, err, test.expected)
			expectEqual(t, "value", string(item.Value), "")
		})
	}
}

func TestNewInstallationReadsFromTheSuccessorWhileTheOldLogStillServes(t *testing.T) {
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "revoked")
	configuration, servers, aggregators := f.startReplacements()
	configuration.Descriptor.Generation = 1
	successor := protocoltest.NewLog()
	successor.Log = protocol.NewLog(configuration.Descriptor, nil)
	f.change(func() {
		f.state.Logs[0].Retired = true
		f.state.Logs = append(f.state.Logs, contract.LogState{ID: successor.ID, Configurations: []protocol.LogConfiguration{configuration}})
		for _, node := range append(servers, aggregators...) {
			node.log, node.configurationSequence = successor, 1
		}
	})
	expectEqual(t, "found", f.get(f.newClient(client.Options{}), "alice/key").Found, false)
}

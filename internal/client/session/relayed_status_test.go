package session_test

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestSecondRelayedChangeOfMembersNeedsTheValidators(t *testing.T) {
	t.Run("after a status check", func(t *testing.T) { testRelayedChanges(t, session.LogFacts{IsChecked: true}) })
	t.Run("with only the genesis file", func(t *testing.T) { testRelayedChanges(t, session.LogFacts{}) })
}

func testRelayedChanges(t *testing.T, initial session.LogFacts) {
	genesis := protocoltest.NewGenesis(1)
	replaceMember := func(configuration protocol.LogConfiguration, member int) *protocol.LogStatus {
		group := slices.Clone(configuration.AggregatorGroups[0])
		group[member].PublicKey = protocol.GenerateKey().Public()
		configuration.Sequence, configuration.AggregatorGroups = configuration.Sequence+1, []protocol.AggregatorGroup{group}
		return &protocol.LogStatus{Configurations: []protocol.LogConfiguration{configuration}}
	}
	first := replaceMember(genesis.Log, 3)
	second := replaceMember(first.Configurations[0], 1)
	status := session.NewLogStatus(genesis.ID(), []protocol.LogConfiguration{genesis.Log}, nil).Merge(initial, nil)
	if _, isAccepted := status.AcceptRelayed(second); isAccepted {
		t.Fatal("a relayed change of 2 of 4 members is accepted")
	}
	facts, isAccepted := status.AcceptRelayed(first)
	if !isAccepted {
		t.Fatal("the first relayed change is refused")
	}
	status = status.Merge(facts, first.Configurations).Merge(session.LogFacts{Epoch: 5, IsChecked: true}, []protocol.LogConfiguration{genesis.Log})
	if _, isAccepted := status.AcceptRelayed(second); isAccepted {
		t.Fatal("the second relayed change is accepted")
	}
	if _, isAccepted := status.Merge(session.NewLogFacts(first, true), first.Configurations).AcceptRelayed(second); !isAccepted {
		t.Fatal("a relayed change is refused after the validators have shown the first")
	}
}

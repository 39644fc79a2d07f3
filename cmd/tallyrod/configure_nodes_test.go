package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestNewNodesMustHaveTheirRoleKeyAndLog(t *testing.T) {
	previous, key := protocoltest.NewGenesis(1).Log, protocoltest.NewKey("new").Public()
	logID := previous.Descriptor.ComputeID()
	startNode := func(status any) protocol.Endpoint {
		listener := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(writer).Encode(status) }))
		t.Cleanup(listener.Close)
		return protocol.Endpoint{URL: listener.URL, PublicKey: key}
	}
	previous.Servers = []protocol.Endpoint{startNode(server.Status{PublicKey: key, Log: logID})}
	for name, test := range map[string]struct {
		isServer bool
		endpoint protocol.Endpoint
		expected string
	}{
		"aggregator":                {false, startNode(aggregator.Status{PublicKey: key, Log: logID}), "<nil>"},
		"server":                    {true, startNode(server.Status{PublicKey: key, Log: logID}), "<nil>"},
		"listed server":             {false, previous.Servers[0], "role aggregator"},
		"aggregator as a server":    {true, startNode(aggregator.Status{PublicKey: key, Log: logID}), "role server"},
		"another key":               {false, startNode(aggregator.Status{PublicKey: previous.Descriptor.Owner, Log: logID}), "has key"},
		"aggregator of another log": {false, startNode(aggregator.Status{PublicKey: key, Log: protocol.Hash{1}}), "belongs to log"},
		"server of another log":     {true, startNode(server.Status{PublicKey: key, Log: protocol.Hash{1}}), "belongs to log"},
	} {
		next := previous
		if test.isServer {
			next.Servers = []protocol.Endpoint{test.endpoint}
		} else {
			next.AggregatorGroups = []protocol.AggregatorGroup{{test.endpoint}}
		}
		if err := checkNewNodes(t.Context(), &previous, &next, nil); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: error is %v; expected %q", name, err, test.expected)
		}
	}
}

func TestUnsafeChangesOfGroupZeroAreRefused(t *testing.T) {
	groups := protocoltest.NewGenesis(3).Log.AggregatorGroups
	configurations := []protocol.LogConfiguration{{AggregatorGroups: groups}, {AggregatorGroups: groups[1:]}, {AggregatorGroups: groups[2:]}}
	log := &contract.LogState{Configurations: configurations[1:2]}
	testutil.RequireNoError(t, checkHandoverOverlap(log, &configurations[2]))
	if checkPromotions(log, &configurations[2]) == nil {
		t.Error("a promotion is accepted before rules version 3")
	}
	log.Predecessor = &configurations[0]
	testutil.RequireNoError(t, checkHandoverOverlap(log, &configurations[1]))
	if checkHandoverOverlap(log, &configurations[2]) == nil {
		t.Error("a replacement of group 0 is accepted during its handover")
	}
}

func TestCorrectionMayListAReplacedAggregatorThatIsDown(t *testing.T) {
	listener := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(listener.Close)
	newConfiguration := func(name string) *protocol.LogConfiguration {
		return &protocol.LogConfiguration{AggregatorGroups: []protocol.AggregatorGroup{{{URL: listener.URL, PublicKey: protocoltest.NewKey(name).Public()}}}}
	}
	log := &contract.LogState{Predecessor: newConfiguration("replaced"), Configurations: []protocol.LogConfiguration{*newConfiguration("unstarted")}}
	testutil.RequireNoError(t, checkNewNodes(t.Context(), listKnownNodes(log, true), log.Predecessor, nil))
	if checkNewNodes(t.Context(), listKnownNodes(log, true), newConfiguration("unknown"), nil) == nil {
		t.Error("a correction is accepted with a new aggregator that is down")
	}
	if checkNewNodes(t.Context(), listKnownNodes(log, false), log.Predecessor, nil) == nil {
		t.Error("a list that is no correction is accepted with a replaced aggregator that is down")
	}
}

// The advice to wait for the handover would never succeed.
func TestRefusalDuringAStallNamesTheAborts(t *testing.T) {
	genesis, groups := protocoltest.NewGenesis(1), protocoltest.NewGenesis(3).Log.AggregatorGroups
	application := contract.New(genesis, protocol.NewSignatureCache(16))
	execution := application.BeginBlock(application.GetGenesisState(), 1)
	testutil.RequireNoError(t, execution.Apply(protocoltest.SignUpgrade(genesis, contract.LatestRulesVersion)))
	state, _ := execution.End()
	log := state.(*contract.State).LatestLog()
	log.Predecessor, log.Configurations = &genesis.Log, []protocol.LogConfiguration{{Sequence: 1, AggregatorGroups: groups[1:2]}}
	if err := checkHandoverOverlap(log, &protocol.LogConfiguration{AggregatorGroups: groups[2:]}); !strings.Contains(fmt.Sprint(err), "have not aborted") {
		t.Errorf("error is %v; expected it to name the missing aborts", err)
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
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

package diagnosis

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// startMockNode returns the URL of a node that reports status, and notReadyReason unless that is empty.
func startMockNode(t *testing.T, status any, notReadyReason string) string {
	mock := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == node.ReadinessPath && notReadyReason != "" {
			http.Error(writer, notReadyReason, http.StatusServiceUnavailable)
		} else {
			_ = json.NewEncoder(writer).Encode(status)
		}
	}))
	t.Cleanup(mock.Close)
	return mock.URL
}

func TestRunningNodesThatAreNotReadyAreNamed(t *testing.T) {
	healthy := newObservation(40, 3)
	configuration := &healthy.Audit.Tip.Configurations[0]
	configuration.Servers = nil
	for index, reason := range []string{"blocked disk", "", ""} {
		configuration.Servers = append(configuration.Servers, protocol.Endpoint{URL: startMockNode(t, healthy.Servers[index].Status, reason)})
	}
	group := configuration.AggregatorGroups[0]
	for index, reason := range []string{"", "replaying the saved log", "", ""} {
		group[index].URL = startMockNode(t, healthy.AggregatorGroups[0][index].Status, reason)
	}
	for index := range healthy.Genesis.Validators {
		healthy.Genesis.Validators[index].URL = startMockNode(t, nil, "")
	}
	ledger, err := rpc.NewClient(healthy.Genesis, rpc.Options{})
	testutil.RequireNoError(t, err)
	defer ledger.Close()
	observation := Observer{Genesis: healthy.Genesis, Ledger: ledger}.Observe(t.Context(), healthy.Audit)
	observation.Validators = healthy.Validators

	d := Diagnose(observation)
	expected := configuration.Servers[0].URL + ` reports "blocked disk", ` + group[1].URL + ` reports "replaying the saved log"`
	if len(d.Problems) != 1 || d.Problems[0].Detail != expected {
		t.Errorf("problems are %+v; expected only %s", d.Problems, expected)
	}
	if !strings.HasPrefix(d.Restart, "UNSAFE: 2 of 3") {
		t.Errorf("restart is %q; expected that it is unsafe", d.Restart)
	}
}

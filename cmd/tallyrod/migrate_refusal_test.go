package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestLongMigrationStopsForEntriesThatAServerWithholds(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")})
	signingKey, err := c.cluster.LoadSigningKey()
	c.expectNoError(err)
	checkpoint := protocol.NewLog(c.cluster.Genesis.Log.Descriptor, nil).SignCheckpoint(protocol.TreeHead{Size: 1_000_000}, signingKey)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.RouteProof {
			_, _ = response.Write(wire.Encode(&protocol.ProofResponse{Checkpoint: checkpoint}))
		} else {
			http.Error(response, "withheld", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	editYAML(c, c.getPath("owner.yaml"), c.getPath("owner.yaml"), func(config *client.Config) {
		config.EndpointOverrides = map[string]string{c.cluster.ListNodes(deployment.RoleServer)[0].Endpoint.URL: server.URL}
	})
	c.describeSuccessor()
	_, message := c.runWithCode(exitFailure, "", migrateArguments)
	c.expectContains(message, "no node provided a server's last entries: it has signed 1000000 entries")
	c.expectContains(message, "--skip-unconfirmed-entries")
	c.startSuccessor(" --skip-unconfirmed-entries")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 1, "saved")
}

// secondRulesContract announces the rules of the second release.
type secondRulesContract struct{ api.Application }

func (c secondRulesContract) GetRulesVersions(state api.State) (active, latest uint64) {
	active, _ = c.Application.GetRulesVersions(state)
	return active, 2
}

func TestLongMigrationNeedsThirdRules(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := initCluster(t)
	for index := range 4 {
		config, err := node.LoadYAML[ledger.Config](d.getPath(fmt.Sprintf("validator-%d/node.yaml", index)))
		d.expectNoError(err)
		testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
			return ledger.Run(ctx, config, func(genesis *protocol.Genesis, cache *protocol.SignatureCache) api.Application {
				return secondRulesContract{newContract(genesis, cache)}
			})
		})
	}
	members := make([]deployment.Member, 7)
	for index := range members {
		members[index] = deployment.Member{Host: "127.0.0.1", Port: 9000 + 2*uint16(index)} // Nothing listens on them or calls them.
	}
	d.expectNoError(deployment.CreateFile(d.getPath("successor.yaml"), map[string]any{"servers": members[:3], "aggregator_groups": [][]deployment.Member{members[3:]}}))
	_, message := d.runWithCode(exitFailure, "", migrateArguments+" --without-aggregators")
	d.expectContains(message, "a successor log needs rules version 3, which is not active")
	if strings.Contains(message, "retiring") {
		t.Errorf("the command printed %q; expected it to stop before the retirement", message)
	}
}

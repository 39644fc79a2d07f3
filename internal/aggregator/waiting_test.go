package aggregator

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestNodeThatWaitsForItsLogAnswersProbes(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	config := &c.configs[0]
	config.Generation = 1
	c.runAggregators(0)
	for _, address := range []string{config.AdminListenAddress, config.ListenAddress} {
		for path, expected := range map[string]string{node.HealthPath: "ok", node.ReadinessPath: "generation 1"} {
			c.waitUntil(address+path, func() bool {
				request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+address+path, nil)
				c.requireNoError(err)
				response, err := http.DefaultClient.Do(request)
				if err != nil {
					return false
				}
				defer response.Body.Close()
				body, _ := io.ReadAll(response.Body)
				return strings.Contains(string(body), expected)
			})
		}
	}
	if _, err := c.clients[0].Call(c.ctx, protocol.RouteProof, wire.Encode(new(protocol.ProofRequest))); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Errorf("a call has error %v; expected CodeUnavailable", err)
	}
}

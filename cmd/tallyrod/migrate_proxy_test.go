package main

import (
	"bytes"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func isValuesRequest(route string, body []byte) bool {
	var entries api.PageRequest
	var records protocol.RecordsRequest
	return (route == protocol.RouteEntries && wire.Decode(body, &entries) == nil && entries.WithValues) ||
		(route == protocol.RouteRecords && wire.Decode(body, &records) == nil && records.WithValues)
}

// startAggregatorProxies changes owner.yaml to use proxies that answer each request for values with errorStatus, unless that is 0.
func (c *ownerCluster) startAggregatorProxies(errorStatus *atomic.Int64) {
	overrides := map[string]string{}
	for _, n := range c.cluster.ListNodes(deployment.RoleAggregator) {
		target, err := url.Parse(n.Endpoint.URL)
		c.expectNoError(err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}} // A node's certificate is self-signed.
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			if status := int(errorStatus.Load()); err == nil && status != 0 && isValuesRequest(request.URL.Path, body) {
				http.Error(response, "the proxy's page", status)
			} else if request.Body = io.NopCloser(bytes.NewReader(body)); err == nil {
				proxy.ServeHTTP(response, request)
			}
		}))
		c.Cleanup(server.Close)
		overrides[n.Endpoint.URL] = server.URL
	}
	editYAML(c, c.getPath("owner.yaml"), c.getPath("owner.yaml"), func(config *client.Config) { config.EndpointOverrides = overrides })
}

func TestLongMigrationDeletesNoValueAfterAProxyError(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")})
	c.killNodes(deployment.RoleServer)
	var errorStatus atomic.Int64
	c.startAggregatorProxies(&errorStatus)
	c.describeSuccessor()
	for _, status := range []int64{http.StatusNotFound, http.StatusInternalServerError, http.StatusOK} {
		errorStatus.Store(status)
		_, message := c.runWithCode(exitFailure, "", migrateArguments+" --delete-missing-values")
		c.expectContains(message, "the log is unchanged: fewer than 2f+1 aggregators of group 0 answered whether they have 2 values")
	}
	errorStatus.Store(0)
	c.startSuccessor(" --delete-missing-values")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 1, "saved")
}

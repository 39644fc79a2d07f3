package main

import (
	"bytes"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

// startWithholdingProxy forwards to target, and holds each response of at least minBytes until the test ends.
func startWithholdingProxy(d *testDirectory, target string, minBytes int) string {
	targetURL, err := url.Parse(target)
	d.expectNoError(err)
	forward := httputil.NewSingleHostReverseProxy(targetURL)
	forward.ErrorLog = log.New(io.Discard, "", 0)
	forward.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		if len(body) >= minBytes {
			<-d.Context().Done()
		}
		response.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	proxy := httptest.NewServer(forward)
	d.Cleanup(proxy.Close)
	return proxy.URL
}

func TestReadOutlastsAProviderThatAnswersProbesAndWithholdsTheValue(t *testing.T) {
	t.Parallel()
	d, value := newTestDirectory(t), strings.Repeat("large", 100_000)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	d.runWithCode(0, value, "put demo/withheld")
	config, err := client.LoadConfig(d.getPath("client.yaml"))
	d.expectNoError(err)
	config.EndpointOverrides = map[string]string{}
	for _, node := range nodes {
		if node.Role == deployment.RoleServer {
			config.EndpointOverrides[node.URL] = startWithholdingProxy(d, node.URL, len(value))
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reader, err := client.Open(ctx, config, "", client.Options{Confirmation: client.ConfirmationRequire, Fallback: client.FallbackAggregators})
	d.expectNoError(err)
	item, err := reader.Get(ctx, "demo/withheld")
	cancel()
	_ = reader.Close(ctx) // The test needs no attestation.
	if err != nil || !item.FromAggregators || string(item.Value) != value {
		t.Fatalf("the read returned %d bytes, from the aggregators: %t, error %v; expected %d bytes from them", len(item.Value), item.FromAggregators, err, len(value))
	}

	// The provider can inflate the estimate of a round trip to 2 s. Three of those would start the hedge after the deadline.
	network, err := client.NewNetwork(reader.Network().Genesis(), client.NetworkOptions{EndpointOverrides: config.EndpointOverrides, RoundTrip: 2 * time.Second})
	d.expectNoError(err)
	defer network.Close()
	reader, err = network.NewClient(client.Options{Fallback: client.FallbackAggregators})
	d.expectNoError(err)
	defer reader.Abandon()
	ctx, cancel = context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	_, err = reader.Get(ctx, "demo/withheld")
	d.expectNoError(err)
}

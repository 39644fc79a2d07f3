package client_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v; expected one that contains %q", err, expected)
	}
}

func TestLoadConfig(t *testing.T) {
	path := filepath.Join(t.TempDir(), "client.yaml")
	load := func(content string) (*client.Config, error) {
		expectError(t, os.WriteFile(path, []byte(content), 0o600), nil)
		return client.LoadConfig(path)
	}
	config := must(load("\ufeffgenesis_file: genesis.json\r\n\r\ntransport: stream\r\nendpoint_overrides:\r\n  https://a:1: https://b:2\r\n"))
	expectEqual(t, "genesis file", config.GenesisFile, filepath.Join(filepath.Dir(path), "genesis.json"))
	expectEqual(t, "override", config.EndpointOverrides["https://a:1"], "https://b:2")
	for content, expected := range map[string]string{
		"":                                     "genesis_file is required",
		"genesis_file: g\nkeyfile: k":          `unknown field "keyfile"`,
		"genesis_file: g\ntransport: grpc":     `transport is "grpc"`,
		"genesis_file: g\nformat_version: 2\n": "format_version is 2",
	} {
		expectErrorText(t, getError(load(content)), expected)
	}
}

func TestEndpointOverrideAndStreamTransport(t *testing.T) {
	f := newFixture(t)
	proxy, overrides := f.startFork(), map[string]string{}
	for _, server := range f.servers {
		overrides[server.endpoint.URL] = proxy.endpoint.URL
	}
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{Transport: client.TransportStream, EndpointOverrides: overrides}))
	defer f.network.Close()
	f.get(f.newClient(client.Options{}), "key")
	expectEqual(t, "reads at the published URLs", f.countCalls(protocol.RouteRead, f.servers...), 0)
}

func TestDirectoryStoreIsPrivateAndExclusive(t *testing.T) {
	f, directory := newFixture(t), filepath.Join(t.TempDir(), "state")
	store := must(client.OpenDirectoryStore(f.ctx, directory))
	expectErrorText(t, getError(client.OpenDirectoryStore(f.withTimeout(), directory)), "in use by another client")
	for _, path := range []string{directory, filepath.Join(directory, "state.db")} {
		expectEqual(t, "access of others to "+path, must(os.Stat(path)).Mode().Perm()&0o077, 0)
	}
	first := f.newClient(client.Options{Store: store})
	head := f.get(first, "key").Head
	expectError(t, first.Close(f.ctx), nil)
	expectError(t, store.Close(), nil)

	store = must(client.OpenDirectoryStore(f.ctx, directory))
	defer store.Close()
	second := f.newClient(client.Options{Store: store})
	expectEqual(t, "attestation key", second.PublicKey(), first.PublicKey())
	expectEqual(t, "view", second.GetViews()[0].TreeHead, head)
}

func TestStateOfAnotherLedgerOrVersionIsRefused(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	f.get(f.newClient(options), "key")
	genesis := *f.genesis
	genesis.Devnet = true
	other := must(client.NewNetwork(&genesis, client.NetworkOptions{}))
	defer other.Close()
	expectErrorText(t, getError(other.NewClient(options)), "belongs to ledger")

	identity := must(options.Store.Get("identity"))
	identity[0] = 2
	expectError(t, options.Store.Commit([]client.Change{{Key: "identity", Value: identity}}), nil)
	expectErrorText(t, getError(f.network.NewClient(options)), "format version 2")
}

// TestIdleClientIsSmall is not parallel, because it measures the whole process.
func TestIdleClientIsSmall(t *testing.T) {
	const clientCount = 500
	cluster := startMockCluster(func() string { return "127.0.0.1:0" })
	defer cluster.stop()
	network := must(client.NewNetwork(cluster.genesis, client.NetworkOptions{SignatureCache: protocol.NewSignatureCache(1024)}))
	defer network.Close()
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	clients := make([]*client.Client, clientCount)
	for index := range clients {
		clients[index] = must(network.NewClient(client.Options{AttestationKey: protocoltest.NewKey("reader")}))
		must(clients[index].Get(t.Context(), "key"))
		must(clients[index].Attest(t.Context()))
	}
	if goroutineCount := runtime.NumGoroutine(); goroutineCount >= clientCount {
		t.Errorf("%d goroutines are running for %d idle clients", goroutineCount, clientCount)
	}
	withClients := measureHeap()
	clear(clients)
	byteCount := (withClients - measureHeap()) / clientCount
	if t.Logf("%d bytes per idle client", byteCount); byteCount < 100 || byteCount > 2048 {
		t.Errorf("an idle client holds %d bytes; expected 100 to 2048", byteCount)
	}
}

func TestConvictionThatRefusedAnOperationOutlastsARestart(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore()}
	c := f.newClient(options)
	f.change(func() { f.publishProgress(func(progress *protocol.Progress) { progress.Convicted = true }) })
	must(f.network.GetProgress(f.ctx))
	expectError(t, getError(c.Get(f.ctx, "key")), client.ErrViolation)
	f.restartProcess()
	expectError(t, getError(f.newClient(options).Get(f.ctx, "key")), client.ErrViolation)
}

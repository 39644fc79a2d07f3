package node

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func newTestKey(seed byte) *protocol.PrivateKey { return protocol.NewKeyFromSeed([32]byte{seed}) }

func expectErrorText(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v, expected it to contain %q", err, expected)
	}
}

func newTestConfig(t *testing.T, keySeed byte, devnet bool) Config {
	t.Helper()
	var members []protocol.Endpoint
	for seed := range byte(4) {
		members = append(members, protocol.Endpoint{URL: "https://" + testutil.ReserveAddress(t), PublicKey: newTestKey(seed).Public()})
	}
	genesis, err := json.Marshal(protocol.Genesis{
		FormatVersion: protocol.FormatVersion, Devnet: devnet, StartTime: time.Unix(1, 0),
		Ledger: protocol.DefaultLedgerParameters(), Validators: members,
		Log: protocol.LogConfiguration{
			Descriptor: protocol.LogDescriptor{Directory: "test", ServerKey: newTestKey(10).Public(), Owner: newTestKey(11).Public()},
			Servers:    members[:1], AggregatorGroups: []protocol.AggregatorGroup{members},
		},
	})
	testutil.RequireNoError(t, err)
	directory := t.TempDir()
	config := Config{
		GenesisFile: filepath.Join(directory, "genesis.json"), KeyFile: filepath.Join(directory, "node.key"),
		DataDirectory: filepath.Join(directory, "data"), LogLevel: "error",
	}
	testutil.RequireNoError(t, os.WriteFile(config.GenesisFile, genesis, 0o600))
	testutil.RequireNoError(t, keyfile.Create(config.KeyFile, newTestKey(keySeed)))
	return config
}

// startNode serves /echo on both ports and /control/echo until the test ends.
func startNode(t *testing.T, config Config) *Node {
	t.Helper()
	n, err := Open(config, "validator")
	testutil.RequireNoError(t, err)
	echoRequest := func(call *inbound.Call) { call.Respond(call.Request) }
	n.PublicServer.Handle("/echo", 100, echoRequest)
	n.PeerServer.Handle("/echo", 100, echoRequest)
	n.HandleControl("/control/echo", echoRequest)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- n.Serve(ctx) }()
	t.Cleanup(func() {
		cancel()
		testutil.RequireNoError(t, <-done)
		testutil.RequireNoError(t, n.Close())
	})
	return n
}

func TestDataDirectoryIsLockedAndBound(t *testing.T) {
	config := newTestConfig(t, 1, false)
	first, err := Open(config, "validator")
	testutil.RequireNoError(t, err)
	_, err = Open(config, "validator")
	expectErrorText(t, err, "locked by another running node")
	testutil.RequireNoError(t, first.Close())

	_, err = Open(config, "server")
	expectErrorText(t, err, `belongs to role "validator"`)
	other := newTestConfig(t, 2, true)
	changed := config
	changed.KeyFile = other.KeyFile
	_, err = Open(changed, "validator")
	expectErrorText(t, err, "belongs to key")
	changed = config
	changed.GenesisFile = other.GenesisFile
	_, err = Open(changed, "validator")
	expectErrorText(t, err, "belongs to ledger")

	reopened, err := Open(config, "validator")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, reopened.Close())
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(config.DataDirectory, markerFileName), []byte(`{"version":2}`), 0o600))
	_, err = Open(config, "validator")
	expectErrorText(t, err, "format version 2")
}

func TestMonitoringEndpoints(t *testing.T) {
	config := newTestConfig(t, 1, false)
	config.Plaintext = true
	n := startNode(t, config)
	testutil.WaitUntil(t, time.Minute, "the genesis file is checked", n.isGenesisChecked.Load)
	server := n.PublicServer
	expectResponse := func(path string, status int, text string) {
		t.Helper()
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.Endpoint().URL+path, nil)
		response, err := http.DefaultClient.Do(request)
		testutil.RequireNoError(t, err)
		defer func() { _ = response.Body.Close() }()
		if body, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(body), text) {
			t.Errorf("%s returned %d %q, expected %d %q", path, response.StatusCode, body, status, text)
		}
	}
	expectResponse(HealthPath, 200, "ok")
	expectResponse(ReadinessPath, 503, "starting")
	n.SetReady()
	expectResponse(ReadinessPath, 200, "ok")
	n.SetNotReady("catching up")
	expectResponse(ReadinessPath, 503, "catching up")
	expectResponse(MetricsPath, 404, "")
	server = n.AdminServer
	expectResponse(ReadinessPath, 503, "catching up")
	expectResponse(MetricsPath, 200, "tallyrod_build_info{")
	expectResponse(MetricsPath, 200, `tallyrod_transport_connections{port="public"}`)
}

func TestLoadYAML(t *testing.T) {
	type roleConfig struct {
		Config      `yaml:",inline"`
		SigningFile string `yaml:"signing_file" path:"true"`
		Name        string `yaml:"name"`
	}
	directory := t.TempDir()
	loadContent := func(content string) (roleConfig, error) {
		path := filepath.Join(directory, "node.yaml")
		testutil.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		return LoadYAML[roleConfig](path)
	}
	key := newTestKey(1).Public()
	config, err := loadContent("\uFEFFkey_file: node.key\r\n\r\ndata_directory: /var/data\r\nsigning_file: log.key\r\nname: a\r\n" +
		"certificates: [{certificate_file: c.pem}]\r\npeers:\r\n- public_key: " + key.String() + "\r\n  address: host:1\r\n")
	testutil.RequireNoError(t, err)
	if config.KeyFile != filepath.Join(directory, "node.key") || config.SigningFile != filepath.Join(directory, "log.key") ||
		config.Certificates[0].CertificateFile != filepath.Join(directory, "c.pem") || config.DataDirectory != "/var/data" ||
		config.GenesisFile != "" || config.Name != "a" || config.Peers[0] != (PeerConfig{key, "host:1"}) {
		t.Errorf("config is %+v", config)
	}
	for content, expected := range map[string]string{
		"key_fle: a\n":             `"key_fle"`,
		"peers: [{location: a}]\n": `"location"`,
		"name: a\nname: b\n":       `"name"`,
		"name: a\n---\nname: b\n":  "more than one",
	} {
		_, err := loadContent(content)
		expectErrorText(t, err, expected)
	}
}

func TestMaxConnectionsBoundsThePublicPort(t *testing.T) {
	config := newTestConfig(t, 1, false)
	config.MaxConnections = 2
	n := startNode(t, config)
	for index := range config.MaxConnections + 1 {
		client, err := transport.NewClient(n.PublicServer.Endpoint(), transport.ClientOptions{Stream: true})
		testutil.RequireNoError(t, err)
		t.Cleanup(client.Close)
		_, err = client.Call(t.Context(), "/echo", nil)
		testutil.RequireNoError(t, err)
		if count := n.PublicServer.Stats().Connections; count != int64(min(index+1, config.MaxConnections)) {
			t.Errorf("%d connections are open after client %d; max_connections is %d", count, index, config.MaxConnections)
		}
	}
}

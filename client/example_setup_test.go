package client_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
)

// startExampleCluster stands in for "tallyrod devnet": it starts a cluster and
// returns a directory with its client.yaml, for publisher alice.
func startExampleCluster() (directory string, stop func()) {
	cluster, directory := startMockCluster(func() string { return "127.0.0.1:0" }), must(os.MkdirTemp("", "tallyrod-example"))
	cluster.change(func() { cluster.commitsAtOnce = true })
	must(0, errors.Join(
		os.WriteFile(filepath.Join(directory, "genesis.json"), must(json.Marshal(cluster.genesis)), 0o600),
		os.WriteFile(filepath.Join(directory, "client.yaml"), []byte("genesis_file: genesis.json\nkey_file: alice.key\npublisher: alice\n"), 0o600),
		keyfile.Create(filepath.Join(directory, "alice.key"), protocoltest.NewKey("alice")),
	))
	return directory, func() {
		cluster.stop()
		_ = os.RemoveAll(directory)
	}
}

package main

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func (d *testDirectory) waitForLatestRules(genesis *protocol.Genesis) {
	ledger, err := rpc.NewClient(genesis, rpc.Options{})
	testutil.RequireNoError(d.T, err)
	defer ledger.Close()
	for validator := range genesis.Validators {
		testutil.WaitUntil(d.T, commandTimeout, fmt.Sprintf("validator %d has the latest rules in a final block", validator), func() bool {
			status, err := ledger.GetStatus(d.Context(), validator, api.StatusRequest{})
			return err == nil && status.RulesVersion == contract.LatestRulesVersion
		})
	}
}

// extractReleasedDevnet extracts a devnet directory that a release wrote.
func extractReleasedDevnet(t *testing.T, archivePath string) (*testDirectory, *protocol.Genesis) {
	d := newTestDirectory(t)
	archive, err := zip.OpenReader(archivePath)
	testutil.RequireNoError(t, err)
	defer archive.Close()
	testutil.RequireNoError(t, os.CopyFS(d.path, archive))
	testutil.RequireNoError(t, filepath.WalkDir(d.path, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && filepath.Ext(path) == ".key" {
			err = os.Chmod(path, 0o600)
		}
		return err
	}))
	cluster, err := deployment.Load(d.getPath(devnet.NodesDirectoryName))
	testutil.RequireNoError(t, err)
	// The addresses are part of the ledger ID, so concurrent runs of this test exclude each other.
	testutil.WaitUntil(t, commandTimeout, "no other run uses the fixture's addresses", func() bool {
		lock, err := net.Listen("tcp", net.JoinHostPort(cluster.Nodes[0].Host, fmt.Sprint(cluster.Nodes[0].Port-2)))
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err == nil
	})
	return d, cluster.Genesis
}

// The fixture has the key demo/greeting, and the verdict file epoch-0.json.
func TestDevnetUpgradesAReleasedDirectory(t *testing.T) {
	t.Parallel()
	d, genesis := extractReleasedDevnet(t, "testdata/released-devnet.zip")
	d.startDevnet("")
	d.waitForLatestRules(genesis)
	d.expectValue("demo/greeting", "hello")
	d.runWithCode(0, "upgraded", "put demo/greeting --wait saved")
	d.waitForAudit("demo/greeting")
	expected := d.runCommand("verify epoch-0.json --genesis genesis.json")
	if actual, _ := d.runWithCode(0, d.runCommand("verdicts export epoch-0"), "verify - --genesis genesis.json"); actual != expected {
		t.Errorf("the verdict after the upgrade is %q; expected %q", actual, expected)
	}
}

// The fixture is a devnet after "migrate --prepare-only", with a client's state, a webhook's cursor and the output of "simulate --history".
// stopped-mirror is a copy of its mirror from when version 2 of demo/key was in a pending page.
func TestReleasedMirrorAndMigrationResume(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d, genesis := extractReleasedDevnet(t, "testdata/released-migration.zip")
	largeValue := strings.Repeat("large", 20_000)
	d.expectMirrorExport("before", map[string]string{"key": "pending", "deleted": "old", "large": largeValue})
	d.expectContains(d.runCommand("check simulation"), "PASS G2: 1 violations")
	webhook, err := verdicts.OpenWebhook(genesis, "http://127.0.0.1:38369/", d.getPath("webhook"))
	if d.expectNoError(err); webhook.GetNextIndex() != 6 {
		t.Errorf("the webhook continues at record %d; expected 6", webhook.GetNextIndex())
	}

	cluster, err := devnet.Start(t.Context(), devnet.Options{Directory: d.path, Executable: "tallyrod"})
	d.expectNoError(err)
	t.Cleanup(cluster.Stop)
	c, mirrorProcess := &ownerCluster{d, cluster}, d.startProcess("mirror --json --mirror-directory stopped-mirror")
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire}) // The commands need the new aggregators too.
	c.expectItem(reader, "demo/key", 3, "second")
	d.runWithCode(0, "new", "put demo/new --wait saved")
	d.expectValue("demo/large", largeValue)
	waitForMirror(mirrorProcess, 1, 5)
	mirrorProcess.stopWith(syscall.SIGTERM)
	d.expectMirrorExport("after", map[string]string{"key": "second", "large": largeValue, "new": "new"})
}

// expectMirrorExport exports stopped-mirror, and compares its keys under demo/ with expected.
func (d *testDirectory) expectMirrorExport(outputName string, expected map[string]string) {
	d.Helper()
	d.runCommand("export --mirror-directory stopped-mirror " + outputName)
	paths, err := filepath.Glob(d.getPath(outputName + "/demo/*"))
	d.expectNoError(err)
	actual := map[string]string{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		d.expectNoError(err)
		actual[filepath.Base(path)] = string(content)
	}
	if !maps.Equal(actual, expected) {
		d.Fatalf("export %s has %.20q; expected %.20q", outputName, actual, expected)
	}
}

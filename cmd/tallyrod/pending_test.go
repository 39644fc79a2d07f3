package main

import (
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestWritesThatAProxyHoldsUp(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	blocksWrites := startServerProxies(d, nodes)
	// runBlocked runs commands whose writes all stay pending, each with input.
	runBlocked := func(input string, commands ...string) {
		blocksWrites.Store(true)
		defer blocksWrites.Store(false)
		for _, arguments := range commands {
			output, _ := d.runWithCode(exitFailure, input, arguments)
			d.expectContains(output, ": pending")
		}
	}
	for _, check := range []func(*testDirectory, func(string, ...string)){checkWriteOrder, checkCancellation, checkRepeatedCancellation, checkOversizedWrite, checkRevocationOrder, checkImportAfterPendingWrites} {
		check(d, runBlocked)
	}
}

// startServerProxies puts a proxy with a body limit of 1 MiB before each server and aggregator. It blocks forced deletions with the writes.
func startServerProxies(d *testDirectory, nodes []nodeSummary) (blocksWrites *atomic.Bool) {
	blocksWrites, overrides := new(atomic.Bool), "endpoint_overrides:\n"
	for _, node := range nodes {
		if node.Role != deployment.RoleServer && node.Role != deployment.RoleAggregator {
			continue
		}
		target, err := url.Parse(node.URL)
		testutil.RequireNoError(d, err)
		forward := httputil.NewSingleHostReverseProxy(target)
		forward.ErrorLog = log.New(io.Discard, "", 0) // Each command cancels its long polls.
		proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case blocksWrites.Load() && (strings.HasSuffix(request.URL.Path, "write") || request.URL.Path == protocol.RouteForce):
				writer.WriteHeader(http.StatusForbidden)
			case request.ContentLength > 1<<20:
				writer.WriteHeader(http.StatusRequestEntityTooLarge)
			default:
				forward.ServeHTTP(writer, request)
			}
		}))
		d.Cleanup(proxy.Close)
		overrides += fmt.Sprintf("  %s: %s\n", node.URL, proxy.URL)
	}
	for _, name := range []string{"client.yaml", "owner.yaml"} {
		config, err := os.ReadFile(d.getPath(name))
		testutil.RequireNoError(d, err)
		testutil.RequireNoError(d, os.WriteFile(d.getPath(name), append(config, overrides...), 0o600))
	}
	return blocksWrites
}

func checkWriteOrder(d *testDirectory, runBlocked func(string, ...string)) {
	d.runWithCode(0, "old", "put demo/device")
	runBlocked("new", "put demo/device", "delete demo/device")
	for range 2 { // Listing sends nothing.
		d.expectContains(d.runCommand("pending list"), "demo/device version 3 (deletion): pending")
	}
	output, report := d.runWithCode(0, "", "delete demo/unrelated --allow-missing")
	d.expectContains(output, "demo/unrelated version 1: saved")
	d.expectContains(report, "sending an earlier run's write of demo/device version 2")
	d.waitForPendingWrites()
	_, message := d.runWithCode(exitFailure, "", "get demo/device")
	d.expectContains(message, "version 3 deleted it")
}

// waitForPendingWrites makes unrelated runs until no write is pending, and returns what they reported.
func (d *testDirectory) waitForPendingWrites() (reports string) {
	testutil.WaitUntil(d, commandTimeout, "no write is pending", func() bool {
		_, report := d.runWithCode(exitFailure, "", "get demo/absent")
		reports += report
		return !strings.Contains(d.runCommand("pending list"), ": pending")
	})
	return reports
}

func checkCancellation(d *testDirectory, runBlocked func(string, ...string)) {
	d.runWithCode(0, "kept", "put demo/key")
	runBlocked("mistake", "put demo/key", "put demo/key")
	d.expectContains(d.runCommand("pending cancel demo/key"), "version 3: canceled; it will never apply\ndemo/key version 2: canceled")
	d.expectContains(d.runCommand("get demo/key --json"), `"version":2`)
	d.runWithCode(exitFailure, "", "pending cancel demo/key")

	_, message := d.runWithCode(exitUsage, "", "put demo/key")
	d.expectContains(message, "--allow-empty")
	d.expectValue("demo/key", "kept")
	d.runCommand("put demo/key --allow-empty")
	d.expectValue("demo/key", "")

	runBlocked("stale", "put demo/key")
	d.runCommand("delete demo/key --wait receipted --state-directory other-device")
	d.expectContains(d.waitForPendingWrites(), `failed: version conflict: another write holds key "demo/key" version 4`)
}

func checkRepeatedCancellation(d *testDirectory, runBlocked func(string, ...string)) {
	runBlocked("mistake", "put demo/repeated", "put demo/repeated", "delete demo/repeated")
	d.runCommand("pending cancel demo/repeated --version 2")
	_, message := d.runWithCode(exitFailure, "", "pending cancel demo/repeated --version 2")
	match := regexp.MustCompile(`(--operation \w+) +demo/repeated version 2 \(deletion\): pending`).FindStringSubmatch(message)
	if match == nil {
		d.Fatalf("the error does not name the pending deletion: %s", message)
	}
	d.expectContains(d.runCommand("pending cancel demo/repeated "+match[1]), "version 2: canceled")
	d.waitForPendingWrites()
	d.expectValue("demo/repeated", "mistake")
}

func checkOversizedWrite(d *testDirectory, runBlocked func(string, ...string)) {
	large := strings.Repeat("x", 2<<20)
	runBlocked(large, "put demo/large")
	runBlocked("small", "put demo/small")
	d.expectContains(d.waitForPendingWrites(), "as too large")
	d.expectValue("demo/small", "small")
	output, _ := d.runWithCode(exitFailure, large, "put demo/large --wait saved")
	d.expectContains(output, "demo/large version 1: withdrawn")
}

func checkRevocationOrder(d *testDirectory, runBlocked func(string, ...string)) {
	d.runCommand("publisher add bob --config owner.yaml " + d.runCommand("keygen bob.key"))
	runBlocked("", "publisher rotate bob --config owner.yaml "+d.runCommand("keygen next.key"), "publisher revoke bob --config owner.yaml")
	d.waitForPendingWrites()
	_, message := d.runWithCode(exitFailure, "", "get _publishers/bob")
	d.expectContains(message, "version 3 deleted it")
}

func checkImportAfterPendingWrites(d *testDirectory, runBlocked func(string, ...string)) {
	const importArguments = "import site.jsonl --prefix demo/site/ --delete --state-directory importer --wait receipted"
	d.saveFile("site.jsonl", `{"key": "manifest", "value": "good"}`)
	d.runCommand(importArguments)
	runBlocked("bad", "put demo/site/manifest --state-directory importer")
	_, message := d.runWithCode(0, "", importArguments)
	d.expectContains(message, "earlier write of demo/site/manifest")
	d.runWithCode(exitFailure, "", "get demo/unrelated --state-directory importer")
	d.expectValue("demo/site/manifest", "good")
}

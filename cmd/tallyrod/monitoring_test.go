package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

const markupKey = "demo/<b>key"

type servedURLs struct {
	URL           string `json:"url"`
	MonitoringURL string `json:"monitoring_url"`
}

func (d *testDirectory) startWebServer(arguments string) (process *backgroundProcess, urls servedURLs) {
	process = d.startProcess(arguments + " --json --listen 127.0.0.1:0")
	process.readResult(&urls)
	return process, urls
}

func (d *testDirectory) fetchURL(url string) (status int, body string) {
	d.Helper()
	response, err := http.Get(url)
	testutil.RequireNoError(d.T, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	testutil.RequireNoError(d.T, err)
	return response.StatusCode, string(content)
}

func (d *testDirectory) expectResponse(url string, expectedStatus int, expectedText string) (body string) {
	d.Helper()
	status, body := d.fetchURL(url)
	if status != expectedStatus || !strings.Contains(body, expectedText) {
		d.Fatalf("GET %s returned %d %q, expected %d %q", url, status, body, expectedStatus, expectedText)
	}
	return body
}

// TestConvictionReachesOperators follows one stale read through a gateway that is killed before it attests.
func TestConvictionReachesOperators(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags)
	cluster, err := deployment.Load(d.getPath(devnet.NodesDirectoryName))
	testutil.RequireNoError(t, err)
	_, dashboard := d.startWebServer("dashboard")
	deliveries := make(chan string, 1024)
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		deliveries <- string(body)
	}))
	t.Cleanup(receiver.Close)
	webhookSender := d.startProcess("verdicts --follow --webhook " + receiver.URL)

	d.runWithCode(0, "old", "put "+markupKey)
	gateway, urls := d.startWebServer("gateway")
	d.expectResponse(urls.URL+"/"+markupKey, http.StatusOK, "old")
	d.expectResponse(urls.URL+node.MetricsPath, http.StatusNotFound, "proven absent")
	d.expectResponse(urls.MonitoringURL+node.ReadinessPath, http.StatusOK, "ok")
	checkAlertMetrics(d, cluster, d.expectResponse(dashboard.MonitoringURL+node.MetricsPath, http.StatusOK, "tallyrod_problem{")+
		d.expectResponse(urls.MonitoringURL+node.MetricsPath, http.StatusOK, `requests_total{code="200"} 1`))
	_, message := d.runWithCode(exitUsage, "", "gateway --listen 0.0.0.0:0")
	d.expectContains(message, "plaintext is allowed only on a loopback address")
	if code := gateway.stopWith(syscall.SIGTERM); code != 0 {
		t.Fatalf("the gateway exited with code %d", code)
	}

	startFrozenServer(d, cluster, "frozen.yaml", markupKey)
	d.runCommand("delete " + markupKey)
	gateway, urls = d.startWebServer("gateway --config frozen.yaml")
	d.expectResponse(urls.URL+"/"+markupKey, http.StatusBadGateway, "conflicting")
	gateway.stopWith(syscall.SIGKILL)
	webhookSender.stopWith(syscall.SIGKILL)

	_, urls = d.startWebServer("gateway")
	_, unaffected := d.startWebServer("gateway --state-directory unaffected")
	testutil.WaitUntil(t, commandTimeout, "an idle gateway fails closed", func() bool {
		status, _ := d.fetchURL(unaffected.MonitoringURL + node.ReadinessPath)
		return status == http.StatusServiceUnavailable
	})
	d.expectResponse(unaffected.URL+"/demo/other", http.StatusBadGateway, "convicted")
	d.expectResponse(urls.URL+"/"+markupKey, http.StatusBadGateway, "convicted")

	d.startProcess("verdicts --follow --webhook " + receiver.URL)
	testutil.WaitUntil(t, commandTimeout, "the webhook receives the conviction", func() bool {
		return len(deliveries) > 0 && strings.Contains(<-deliveries, `"id":"conviction-0"`)
	})
	checkConvictionFiles(d, dashboard.URL)
	checkRecordsOutlastValidators(d, dashboard.URL, nodes)
}

// startFrozenServer serves the present state of keys from now on, and writes a client configuration that uses that server.
func startFrozenServer(d *testDirectory, cluster *deployment.Deployment, configName string, keys ...string) {
	signingKey, err := cluster.LoadSigningKey()
	testutil.RequireNoError(d.T, err)
	config, err := cheat.StartFrozenServer(d.Context(), cluster.Genesis, signingKey, keys...)
	testutil.RequireNoError(d.T, err)
	testutil.RequireNoError(d.T, os.WriteFile(d.getPath(configName), config, 0o600))
}

func checkConvictionFiles(d *testDirectory, dashboardURL string) {
	var snapshot struct {
		Convictions []struct {
			Index       uint64 `json:"record_index"`
			Explanation []string
		}
		Verdicts []struct{ ID string }
		Chain    struct{ Blocks []struct{ Canonical bool } }
	}
	testutil.WaitUntil(d.T, commandTimeout, "the dashboard shows a conviction and two verdicts", func() bool {
		_, body := d.fetchURL(dashboardURL + "/snapshot.json")
		return json.Unmarshal([]byte(body), &snapshot) == nil && len(snapshot.Convictions) > 0 && len(snapshot.Verdicts) > 1 && len(snapshot.Chain.Blocks) > 0
	})
	d.expectContains(strings.Join(snapshot.Convictions[0].Explanation, " "), fmt.Sprintf("key %q with version 1", markupKey))
	for _, content := range []string{
		d.expectResponse(fmt.Sprint(dashboardURL, "/records/", snapshot.Convictions[0].Index), http.StatusOK, ""),
		d.runCommand("verdicts export conviction-0"),
	} {
		testutil.RequireNoError(d.T, os.WriteFile(d.getPath("conviction.json"), []byte(content), 0o600))
		d.expectContains(d.runCommand("verify conviction.json --genesis genesis.json"), "is convicted by its own signatures")
	}
	d.expectResponse(dashboardURL+"/records/99999999", http.StatusNotFound, "not final")
	_, message := d.runWithCode(exitFailure, "", "verdicts export conviction-99")
	d.expectContains(message, "conviction-99 is not among")
	firstID := snapshot.Verdicts[0].ID + " "
	if all, last := d.runCommand("verdicts --all"), d.runCommand("verdicts --last 1"); !strings.Contains(all, firstID) || last == "" || strings.Contains(last, firstID) {
		d.Fatalf("--all printed %q and --last 1 printed %q", all, last)
	}
}

// checkAlertMetrics requires health, readiness and JSON logs of every node, and a sample of every metric that a rule names.
func checkAlertMetrics(d *testDirectory, cluster *deployment.Deployment, gatewayMetrics string) {
	mirrorURL := "http://" + testutil.ReserveAddress(d.T)
	d.startProcess("mirror --monitoring-listen " + strings.TrimPrefix(mirrorURL, "http://"))
	testutil.WaitUntil(d.T, commandTimeout, "the mirror is ready", func() bool {
		_, err := transport.Get(d.Context(), protocol.Endpoint{URL: mirrorURL}, node.ReadinessPath)
		return err == nil
	})
	metrics := gatewayMetrics + d.expectResponse(mirrorURL+node.MetricsPath, http.StatusOK, "tallyrod_mirror_lag_entries")
	for _, n := range cluster.Nodes {
		if _, err := transport.Get(d.Context(), n.Endpoint, node.MetricsPath); !protocol.HasCode(err, protocol.CodeNotFound) {
			d.Errorf("the public port of %s answers %s with error %v; expected 404", n.Name, node.MetricsPath, err)
		}
		endpoint := protocol.Endpoint{URL: "http://" + n.GetAdminAddress()}
		for _, path := range []string{node.HealthPath, node.ReadinessPath, "/debug/pprof/goroutine?debug=1", node.MetricsPath} {
			testutil.WaitUntil(d.T, commandTimeout, endpoint.URL+path+" answers", func() bool {
				body, err := transport.Get(d.Context(), endpoint, path)
				metrics += string(body)
				return err == nil
			})
		}
	}
	rules, err := os.ReadFile("../../monitoring/alerts.yaml")
	testutil.RequireNoError(d.T, err)
	panels, err := os.ReadFile("../../monitoring/grafana.json")
	testutil.RequireNoError(d.T, err)
	selectors := regexp.MustCompile(`tallyrod_\w+(\{.*?\})?`).FindAllString(string(rules)+string(panels), -1)
	logPaths, _ := filepath.Glob(d.getPath("logs/*"))
	if len(selectors) == 0 || len(logPaths) != len(cluster.Nodes) {
		d.Fatalf("found %d selectors and %d logs of %d nodes", len(selectors), len(logPaths), len(cluster.Nodes))
	}
	for _, selector := range selectors {
		if !strings.Contains(metrics, "\n"+selector+" ") && !strings.Contains(metrics, "\n"+selector+"{") {
			d.Errorf("no node exports %s", selector)
		}
	}
	for _, path := range logPaths {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(d.T, err)
		for line := range bytes.Lines(content[:bytes.LastIndexByte(content, '\n')+1]) {
			var event struct{ Time, Level, Msg, Role, Node string }
			if err := json.Unmarshal(line, &event); err != nil || slices.Contains([]string{event.Time, event.Level, event.Msg, event.Role, event.Node}, "") {
				d.Errorf("%s has the unstructured line %q", path, line)
			}
		}
	}
}

package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func (d *testDirectory) waitForPage(url, pattern string) (body string) {
	d.Helper()
	testutil.WaitUntil(d.T, commandTimeout, url+" matches "+pattern, func() bool {
		_, body = d.fetchURL(url)
		return regexp.MustCompile(pattern).MatchString(body)
	})
	return body
}

func TestStatusDashboardAndMetricsShareTheDiagnosis(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	_, dashboard := d.startWebServer("dashboard")
	waitForStatus := func(expected string) (output string) {
		testutil.WaitUntil(t, commandTimeout, "status prints "+expected, func() bool {
			output = d.runCommand("status")
			return strings.Contains(output, expected)
		})
		return output
	}
	d.expectContains(waitForStatus("Problems:       none"), "safe, one at a time: 3 of 3 voters")
	d.startProcess("fault kill --role server --duration 1h --directory .")
	waitForStatus("UNSAFE: 2 of 3 voters are ready")

	d.startProcess("fault outage --duration 1h --directory .")
	d.waitForPage(dashboard.URL+"/snapshot.json", `"headline":"The ledger takes no writes: no verdict for \d+ s"`)
	d.waitForPage(dashboard.MonitoringURL+node.MetricsPath, `tallyrod_problem\{code="ledger_refuses_writes".*\} 1`)
	d.expectContains(waitForStatus("0 of 4 validators take writes"), "waits for the validators: the ledger takes no writes")
}

func checkRecordsOutlastValidators(d *testDirectory, dashboardURL string, nodes []nodeSummary) {
	for _, n := range nodes {
		if n.Role == deployment.RoleValidator {
			testutil.RequireNoError(d.T, syscall.Kill(n.PID, syscall.SIGKILL))
		}
	}
	var snapshot struct {
		Convictions, Verdicts []struct {
			ID    string
			Index uint64 `json:"record_index"`
		}
	}
	testutil.RequireNoError(d.T, json.Unmarshal([]byte(d.waitForPage(dashboardURL+"/snapshot.json", `"stale_seconds"`)), &snapshot))
	if len(snapshot.Convictions) == 0 || snapshot.Convictions[0].ID != "conviction-0" {
		d.Fatalf("without validators, the convictions are %+v", snapshot.Convictions)
	}
	for _, entry := range append(snapshot.Convictions, snapshot.Verdicts[0]) {
		d.expectResponse(dashboardURL+"/entries/"+entry.ID, http.StatusOK, entry.ID)
		d.runWithCode(0, d.expectResponse(fmt.Sprint(dashboardURL, "/records/", entry.Index), http.StatusOK, ""), "verify - --genesis genesis.json")
	}
	d.expectResponse(dashboardURL+"/records/99999999", http.StatusServiceUnavailable, "the validators are unreachable")
}

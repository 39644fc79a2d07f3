package main

import (
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongEdgeIsNotReadyWithoutALeader(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --edges 1")
	cluster, err := deployment.Load(d.getPath(devnet.NodesDirectoryName))
	d.expectNoError(err)
	_, gateway := d.startWebServer("gateway")
	readinessURLs := []string{"http://" + cluster.ListNodes(deployment.RoleEdge)[0].GetAdminAddress() + node.ReadinessPath, gateway.MonitoringURL + node.ReadinessPath}
	testutil.WaitUntil(t, commandTimeout, "the gateway reads through the edge", func() bool {
		d.fetchURL(gateway.URL + "/key")
		_, metrics := d.fetchURL(strings.Replace(readinessURLs[0], node.ReadinessPath, node.MetricsPath, 1))
		return strings.Contains(metrics, "\ntallyrod_edge_reads_total ") && !strings.Contains(metrics, "\ntallyrod_edge_reads_total 0\n")
	})
	signalMajority := func(signal syscall.Signal) {
		for _, n := range nodes {
			if n.Role == deployment.RoleServer && n.Name != "server-0" {
				d.expectNoError(syscall.Kill(n.PID, signal))
			}
		}
	}

	signalMajority(syscall.SIGSTOP)
	defer signalMajority(syscall.SIGCONT)
	d.fetchURL(gateway.URL + "/key")
	for _, url := range readinessURLs {
		testutil.WaitUntil(t, commandTimeout, url+" returns 503", func() bool {
			status, _ := d.fetchURL(url)
			return status == http.StatusServiceUnavailable
		})
	}
	signalMajority(syscall.SIGCONT)
	for _, url := range readinessURLs {
		d.waitForPage(url, `^ok\n`)
	}
}

package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestEveryProcessNamesAGenesisMismatch(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags)
	d.runWithCode(0, "hello", "put demo/greeting --wait saved")
	genesis, err := deployment.LoadGenesis(d.getPath(deployment.GenesisFileName))
	testutil.RequireNoError(t, err)
	genesis.StartTime = genesis.StartTime.Add(time.Millisecond)
	replaceGenesis := func(directory string) {
		path := filepath.Join(directory, deployment.GenesisFileName)
		testutil.RequireNoError(t, os.Remove(path))
		testutil.RequireNoError(t, deployment.CreateFile(path, genesis))
	}
	replaceGenesis(d.path)
	for _, arguments := range []string{
		"get demo/greeting --state-directory reader", "put demo/greeting --state-directory writer", "status --state-directory status",
		"verdicts", "verdicts --follow", "dashboard --listen 127.0.0.1:0", "configure --config owner.yaml", "export exported",
		"mirror", "gateway --listen 127.0.0.1:0",
	} {
		_, message := d.runWithCode(exitFailure, "value", arguments)
		d.expectContains(arguments+": "+message, "genesis mismatch")
	}
	for _, n := range nodes {
		if n.Name != string(n.Role)+"-0" {
			continue
		}
		testutil.RequireNoError(t, syscall.Kill(n.PID, syscall.SIGKILL))
		testutil.WaitUntil(t, commandTimeout, n.Name+" has exited", func() bool { return getProcessState(n.PID) == "" })
		replaceGenesis(filepath.Dir(n.ConfigFile))
		for range 2 { // with its data, then as a new node
			_, message := d.runWithCode(exitUsage, "", string(n.Role)+" --config "+n.ConfigFile)
			d.expectContains(message, "genesis mismatch")
			testutil.RequireNoError(t, os.RemoveAll(filepath.Join(filepath.Dir(n.ConfigFile), "data")))
		}
	}
}

func TestWriteNamesAGenesisMismatchWithoutServers(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.killNodes(deployment.RoleServer)
	genesis := *c.cluster.Genesis
	genesis.StartTime = genesis.StartTime.Add(time.Millisecond)
	c.expectNoError(os.Remove(c.getPath(deployment.GenesisFileName)))
	c.expectNoError(deployment.CreateFile(c.getPath(deployment.GenesisFileName), &genesis))
	_, message := c.runWithCode(exitFailure, "value", "put demo/key")
	c.expectContains(message, "genesis mismatch")
}

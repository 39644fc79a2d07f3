package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

var releaseDirectory = flag.String("release-directory", "", "absolute `path` of the previous release's source, with bin/tallyrod and sdk/typescript/dist built")

const upgradeScenario = `duration: 75s
keys: {count: 2000, value_bytes: [{size: 64, weight: 90}, {size: 4096, weight: 9}, {size: 100000, weight: 1}]}
publishers: {count: 20, writes_per_second: 50, delete_fraction: 0.05}
readers: {count: 200, reads_per_second: 500, session_duration: 10s, confirmation: require}
`

// releasedCluster is a devnet whose nodes start from the file "installed".
type releasedCluster struct{ *ownerCluster }

func (c releasedCluster) newReleasedCommand(input, arguments string) *exec.Cmd {
	command := exec.CommandContext(c.Context(), filepath.Join(*releaseDirectory, "bin/tallyrod"), strings.Fields(arguments)...)
	command.Dir, command.Stdin, command.Stderr = c.path, strings.NewReader(input), c.Output()
	return command
}

func (c releasedCluster) runReleasedCommand(input, arguments string) string {
	c.Helper()
	output, err := c.newReleasedCommand(input, arguments).Output()
	c.expectNoError(err)
	return string(output)
}

func startReleasedCluster(t *testing.T, devnetFlags string) releasedCluster {
	c := releasedCluster{&ownerCluster{testDirectory: newTestDirectory(t)}}
	c.expectNoError(os.Symlink(filepath.Join(*releaseDirectory, "bin/tallyrod"), c.getPath("installed")))
	creator := c.newReleasedCommand("", "devnet --directory . "+devnetFlags)
	c.expectNoError(creator.Start())
	testutil.WaitUntil(t, commandTimeout, "the release has created the devnet", func() bool {
		_, err := os.Stat(c.getPath(deployment.ClientFileName))
		return err == nil
	})
	err := errors.Join(creator.Process.Signal(os.Interrupt), creator.Wait())
	c.expectNoError(err)
	c.cluster, err = devnet.Start(t.Context(), devnet.Options{Directory: c.path, Executable: c.getPath("installed")})
	c.expectNoError(err)
	t.Cleanup(c.cluster.Stop)
	return c
}

// upgradeNodes follows the changelog.
func (c releasedCluster) upgradeNodes() {
	upgraded, err := exec.LookPath("tallyrod")
	c.expectNoError(errors.Join(err, os.Remove(c.getPath("installed"))))
	c.expectNoError(os.WriteFile(c.getPath("installed"), fmt.Appendf(nil, "#!/bin/sh\nexec %s \"$@\"\n", quoteShellWord(upgraded)), 0o700))
	var otherNames []string
	for _, n := range c.cluster.Nodes {
		if n.Role == deployment.RoleValidator {
			injectFault(c.T, c.cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: []string{n.Name}})
		} else {
			otherNames = append(otherNames, n.Name)
		}
	}
	c.waitForLatestRules(c.cluster.Genesis)
	start := time.Now()
	injectFault(c.T, c.cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: otherNames})
	c.Logf("the servers, aggregators and edges were ready after %v", time.Since(start))
}

// releasedPublisher records the successful puts of one client. values is complete once its goroutine has ended.
type releasedPublisher struct {
	values   map[string]string
	putCount atomic.Int64
}

func (p *releasedPublisher) recordPut(key, value string) {
	p.values[key] = value
	p.putCount.Add(1)
}

// startPublishers runs the release's command and its TypeScript SDK. A put may fail while the nodes restart.
func (c releasedCluster) startPublishers() (publishers []*releasedPublisher, stop func() error) {
	publishers = []*releasedPublisher{{values: map[string]string{}}, {values: map[string]string{}}}
	scriptPath, pathErr := filepath.Abs("testdata/released-publisher.mjs")
	script := exec.CommandContext(c.Context(), "node", scriptPath, filepath.Join(*releaseDirectory, "sdk/typescript/dist/node.js"))
	script.Dir, script.Stderr = c.path, c.Output()
	input, inputErr := script.StdinPipe()
	output, outputErr := script.StdoutPipe()
	c.expectNoError(errors.Join(pathErr, inputErr, outputErr, script.Start()))
	var running errgroup.Group
	var isStopped atomic.Bool
	running.Go(func() error {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			publishers[0].recordPut(lines.Text(), lines.Text())
		}
		return script.Wait()
	})
	running.Go(func() error {
		for index := 0; !isStopped.Load() && c.Context().Err() == nil; index++ {
			key := fmt.Sprint("demo/go-", index)
			value := strings.Repeat(key, 1+index%2*10_000)
			if c.newReleasedCommand(value, "put --state-directory publisher-state "+key).Run() == nil {
				publishers[1].recordPut(key, value)
			}
		}
		return nil
	})
	c.Cleanup(func() { _ = running.Wait() })
	return publishers, func() error {
		isStopped.Store(true)
		return errors.Join(input.Close(), running.Wait())
	}
}

// waitForNewPuts waits until each publisher has completed a put that it began after this call.
func waitForNewPuts(t *testing.T, publishers []*releasedPublisher) {
	for index, publisher := range publishers {
		expectedCount := publisher.putCount.Load() + 2
		testutil.WaitUntil(t, commandTimeout, fmt.Sprintf("publisher %d has %d puts", index, expectedCount), func() bool { return publisher.putCount.Load() >= expectedCount })
	}
}

// expectGuarantees accepts a load whose calls failed during the restart, but none that broke a guarantee.
func (d *testDirectory) expectGuarantees(output []byte) {
	var result report.Report
	d.expectNoError(json.Unmarshal(output, &result))
	d.Logf("the load has operations %+v", result.Operations)
	for _, check := range result.Checks {
		if !check.Passed && check.Name != "completion" {
			d.Errorf("check %s failed: %s", check.Name, check.Detail)
		}
	}
	if len(result.Checks) == 0 || result.Operations.Audited < result.Operations.Offered/2 {
		d.Errorf("the load has %d checks; expected some, and half of its operations audited", len(result.Checks))
	}
}

func TestLoadedClusterUpgrades(t *testing.T) {
	if *releaseDirectory == "" {
		t.Skip("requires -release-directory")
	}
	t.Parallel()
	c := startReleasedCluster(t, "--edges 1")
	var loadOutput bytes.Buffer
	c.saveFile("load.yaml", upgradeScenario)
	load := c.newReleasedCommand("", "load load.yaml --config owner.yaml --json --output-directory load")
	load.Stdout = &loadOutput
	c.expectNoError(load.Start())
	t.Cleanup(func() { _ = load.Wait() })
	var verdictsBefore string
	testutil.WaitUntil(t, commandTimeout, "a verdict is final", func() bool {
		verdictsBefore = c.runReleasedCommand("", "verdicts --all --json")
		return strings.Contains(verdictsBefore, "epoch-0")
	})
	publishers, stopPublishers := c.startPublishers()
	waitForNewPuts(t, publishers)

	c.upgradeNodes()

	waitForNewPuts(t, publishers)
	c.expectNoError(stopPublishers())
	reader := c.openClient("client.yaml", client.Options{})
	for _, publisher := range publishers {
		for key, value := range publisher.values {
			c.expectItem(reader, key, 1, value)
		}
	}
	c.runReleasedCommand("last", "put demo/last --wait saved")
	c.expectContains(c.runReleasedCommand("", "get demo/last"), "last")
	latest := c.waitForAudit("demo/last")
	c.expectContains(c.runReleasedCommand("", "status --state-directory publisher-state"), "Final verdicts: through epoch")
	c.runReleasedCommand(c.runReleasedCommand("", "verdicts export "+latest.ID), "verify - --genesis genesis.json")
	t.Logf("the load ended with error %v", load.Wait())
	c.expectGuarantees(loadOutput.Bytes())
	if after := c.runReleasedCommand("", "verdicts --all --json"); !strings.HasPrefix(after, verdictsBefore) || strings.Contains(after, "unverified") || strings.Contains(after, "convicted") {
		t.Errorf("the verdicts were\n%s\nbefore the upgrade, and are now\n%s", verdictsBefore, after)
	}
	c.expectNoError(c.cluster.CheckExits())
}

// TestLoadedClusterUpgradesAndRestoresItsVoters is TestRestoreAfterProcedure with backups of the previous release.
func TestLoadedClusterUpgradesAndRestoresItsVoters(t *testing.T) {
	if *releaseDirectory == "" {
		t.Skip("requires -release-directory")
	}
	t.Parallel()
	runRestoreTrial(t, restoreProcedure{
		startCluster: func(t *testing.T) *ownerCluster {
			return startReleasedCluster(t, "--validators 4 --block-interval 100ms --epoch-blocks 46").ownerCluster
		},
		run: func(r *restoreTrial) { releasedCluster{r.ownerCluster}.upgradeNodes() },
	})
}

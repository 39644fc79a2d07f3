package main

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// initCluster writes the files of a cluster that is no devnet, and starts no node of it.
func initCluster(t *testing.T) *testDirectory {
	d, first := newTestDirectory(t), startOwnerCluster(t, 0).cluster.Nodes[0] // The devnet only reserves a block of ports.
	hosts := make([]string, 11)
	for index := range hosts {
		hosts[index] = fmt.Sprintf("%s:%d", first.Host, int(first.Port)+100+2*index)
	}
	d.runCommand(fmt.Sprintf("init --name woodvale --output-directory . --block-interval 100ms --validators %s --servers %s --aggregators %s",
		strings.Join(hosts[:4], ","), strings.Join(hosts[4:7], ","), strings.Join(hosts[7:], ",")))
	return d
}

func TestRestoreRefusesDirectoryWithoutUniqueName(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := initCluster(t)
	paths, err := filepath.Glob(d.getPath("*/genesis.json"))
	d.expectNoError(err)
	for _, path := range append(paths, d.getPath("genesis.json")) {
		genesis, err := os.ReadFile(path)
		d.expectNoError(err)
		genesis = regexp.MustCompile(`,\s*"write_nonce": \d+`).ReplaceAll(genesis, nil) // An earlier release wrote none.
		d.expectNoError(os.WriteFile(path, regexp.MustCompile(`woodvale\.\w+`).ReplaceAll(genesis, []byte("woodvale")), 0o644))
	}
	for index := range 4 {
		d.startProcess(fmt.Sprintf("validator --config validator-%d/node.yaml", index))
	}
	d.expectNoError(os.CopyFS(d.getPath("version1"), os.DirFS("../../internal/operations/transfer/testdata/version1")))
	const arguments = "import version1/lines.jsonl --key-count 5 --allow-unverified --config owner.yaml"
	_, message := d.runWithCode(2, "", arguments)
	d.expectContains(message, "anyone could submit that cluster's writes here")

	// With the flag, the command goes on to contact the servers, which are not running.
	command := d.newCommand(arguments + " --assume-unique-name")
	stderr, err := command.StderrPipe()
	d.expectNoError(err)
	d.expectNoError(command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	for lines := bufio.NewScanner(stderr); !strings.Contains(message, "the servers") && lines.Scan(); {
		message = lines.Text()
	}
	d.expectContains(message, "the servers")
}

func TestLongRestoreChecksHeadOfExport(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d, _ := extractReleasedDevnet(t, "testdata/released-devnet.zip") // A new log has a write nonce, and needs no check.
	cluster, err := devnet.Start(t.Context(), devnet.Options{Directory: d.path, Executable: "tallyrod"})
	d.expectNoError(err)
	t.Cleanup(cluster.Stop)
	c := &ownerCluster{d, cluster}
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("value")})
	c.runCommand("export backup.jsonl")
	c.runCommand("export backup")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/later", Value: []byte("value")})
	genesis, command := *c.cluster.Genesis, new(cobra.Command)
	genesis.Devnet = false // A devnet is exempt, and its name has no random suffix.
	command.SetContext(t.Context())
	for _, name := range []string{"backup.jsonl", "backup"} {
		source, err := transfer.OpenSource(t.Context(), transfer.SourceOptions{Path: c.getPath(name), AllowUnverified: true})
		c.expectNoError(err)
		c.expectNoError(checkRestoreTarget(command, c.getPath("owner.yaml"), &genesis, source))
		source.ExportedHead.Root[0]++ // as in the export of another cluster with the same log ID
		c.expectContains(fmt.Sprint(checkRestoreTarget(command, c.getPath("owner.yaml"), &genesis, source)), "--assume-unique-name")
		c.expectNoError(source.Close())
	}
}

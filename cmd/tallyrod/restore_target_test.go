package main

import (
	"bufio"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestRestoreRefusesDirectoryWithoutUniqueName(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	const hosts = "127.0.0.1,127.0.0.1,127.0.0.1"
	d.runCommand("init --name woodvale --output-directory . --validators 127.0.0.1," + hosts + " --servers " + hosts + " --aggregators 127.0.0.1," + hosts)
	genesis, err := os.ReadFile(d.getPath("genesis.json"))
	d.expectNoError(err)
	d.expectNoError(os.WriteFile(d.getPath("genesis.json"), regexp.MustCompile(`woodvale\.\w+`).ReplaceAll(genesis, []byte("woodvale")), 0o644))
	d.expectNoError(os.CopyFS(d.getPath("version1"), os.DirFS("../../internal/operations/transfer/testdata/version1")))
	_, message := d.runWithCode(2, "", "import version1/lines.jsonl --key-count 5 --config owner.yaml")
	d.expectContains(message, "anyone could submit that cluster's writes here")

	// With the flag, the command goes on to contact the cluster, which is not running.
	command := d.newCommand("import version1/lines.jsonl --key-count 5 --config owner.yaml --assume-unique-name")
	stderr, err := command.StderrPipe()
	d.expectNoError(err)
	d.expectNoError(command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	for lines := bufio.NewScanner(stderr); !strings.Contains(message, "validators") && lines.Scan(); {
		message = lines.Text()
	}
	d.expectContains(message, "validators")
}

func TestLongRestoreChecksHeadOfExport(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("value")})
	c.runCommand("export backup.jsonl")
	c.runCommand("export backup")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/later", Value: []byte("value")})
	genesis, command := *c.cluster.Genesis, new(cobra.Command)
	genesis.Devnet = false // A devnet is exempt, and its name has no random suffix.
	command.SetContext(t.Context())
	for _, name := range []string{"backup.jsonl", "backup"} {
		source, err := transfer.OpenSource(t.Context(), transfer.SourceOptions{Path: c.getPath(name)})
		c.expectNoError(err)
		c.expectNoError(checkRestoreTarget(command, c.getPath("owner.yaml"), &genesis, source))
		source.ExportedHead.Root[0]++ // as in the export of another cluster with the same log ID
		c.expectContains(fmt.Sprint(checkRestoreTarget(command, c.getPath("owner.yaml"), &genesis, source)), "--assume-unique-name")
		c.expectNoError(source.Close())
	}
}

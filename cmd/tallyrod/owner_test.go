package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// generateKey writes NAME.key and a client configuration NAME.yaml with it, and returns the public key.
func (c *ownerCluster) generateKey(name string) string {
	c.expectNoError(deployment.CreateFile(c.getPath(name+".yaml"), deployment.NewClientConfig(name+".key")))
	return strings.TrimSpace(c.runCommand("keygen " + name + ".key"))
}

// signRequests has roots 0 and 2 sign a copy each of the files that match pattern.
func (c *ownerCluster) signRequests(pattern string) {
	paths, err := filepath.Glob(c.getPath(pattern))
	c.expectNoError(err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		c.expectNoError(errors.Join(err, os.WriteFile(path+"-copy.json", content, 0o644)))
		c.runCommand("owner sign --key-file root0.key " + path)
		c.runCommand("owner sign --key-file root2.key " + path + "-copy.json")
	}
}

// expectRetirementRefused sends the retirement by the key in keyName to a validator and to every aggregator.
func (c *ownerCluster) expectRetirementRefused(keyName string) {
	key, err := keyfile.Load(c.getPath(keyName))
	c.expectNoError(err)
	genesis := c.cluster.Genesis
	remote, err := mirror.Connect(c.Context(), genesis, nil)
	c.expectNoError(err)
	defer remote.Close()
	sealed := protocol.Transaction{Retire: new(protocol.Retirement)}.Seal(genesis.ID(), genesis.Log.Descriptor.ComputeID(), key)
	if err := remote.Ledger.Submit(c.Context(), sealed); err == nil {
		c.Fatalf("the ledger accepted a retirement by %s", keyName)
	}
	for _, member := range genesis.Log.AggregatorGroups[0] {
		err := remote.NewSource(c.Context(), member)(protocol.RouteRetire, protocol.Layout(func(c *wire.Codec) { c.Fixed(sealed) }), new(protocol.RetireResponse))
		if !protocol.HasCode(err, protocol.CodeForbidden) {
			c.Fatalf("an aggregator answered a retirement by %s with %v; expected CodeForbidden", keyName, err)
		}
	}
}

// writeAndRead runs until ctx ends, and fails unless every write succeeds and is read.
func writeAndRead(ctx context.Context, writer, reader *client.Client) error {
	for count := 1; ctx.Err() == nil; count++ {
		write, err := writer.Put(context.WithoutCancel(ctx), "demo/load", fmt.Append(nil, count))
		if err != nil {
			return fmt.Errorf("write %d: %w", count, err)
		}
		if item, err := reader.Get(context.WithoutCancel(ctx), "demo/load"); err != nil || item.Version != write.Version {
			return errors.Join(err, fmt.Errorf("read version %d after the receipt of version %d", item.Version, write.Version))
		}
	}
	return nil
}

func TestRootsReplaceAStolenOnlineKey(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "first", "put by-first-key --config owner.yaml")
	c.runCommand("get by-first-key --state-directory offline")
	ctx, stopTraffic := context.WithCancel(t.Context())
	defer stopTraffic()
	var traffic errgroup.Group
	writer, reader := c.openClient("client.yaml", client.Options{}), c.openClient("client.yaml", client.Options{})
	traffic.Go(func() error { return writeAndRead(ctx, writer, reader) })

	roots := strings.Join([]string{c.generateKey("root0"), c.generateKey("root1"), c.generateKey("root2")}, ",")
	c.runCommand("owner propose first.json --threshold 2 --root " + roots + " --online-key " + c.generateKey("stolen"))
	c.signRequests("first.json")
	_, message := c.runWithCode(1, "", "owner apply first.json first.json-copy.json")
	c.expectContains(message, "0 of the root keys of owner policy 0 have signed")
	c.runCommand("owner sign first.json --key-file nodes/owner.key")
	c.expectContains(c.runCommand("owner apply first.json first.json-copy.json"), "saved in the log")
	c.runCommand("publisher add early " + c.generateKey("early") + " --config stolen.yaml")
	c.runWithCode(0, "stolen", "put by-stolen-key --config stolen.yaml")

	c.expectRetirementRefused("stolen.key")
	c.expectRetirementRefused("nodes/owner.key")
	c.describeSuccessor()
	_, message = c.runWithCode(1, "", migrateArguments+" --config stolen.yaml")
	c.expectContains(message, "0 of the root keys of owner policy 1 have signed")
	c.expectNoError(os.RemoveAll(c.getPath("owner-requests")))
	c.runWithCode(1, "", "owner sign first.json --key-file stolen.key")

	c.runCommand("owner propose second.json --online-key " + c.generateKey("online"))
	c.signRequests("second.json")
	c.runCommand("owner apply second.json second.json-copy.json")
	for _, name := range []string{"stolen", "owner"} {
		_, message = c.runWithCode(exitFailure, "late", "put late --config "+name+".yaml --state-directory "+name)
		c.expectContains(message, "nor the directory owner's key")
	}
	c.runWithCode(0, "early", "put early/key --config early.yaml")
	c.runCommand("publisher revoke early --config online.yaml")
	c.runCommand("delete by-first-key --config online.yaml")
	stopTraffic()
	c.expectNoError(traffic.Wait())

	edit := func(nodes *nodeList) { nodes.Servers = nodes.Servers[:2] }
	c.expectNoError(os.WriteFile(c.getPath("nodes.yaml"), []byte(c.runCommand("configure")), 0o644))
	editYAML(c, c.getPath("nodes.yaml"), c.getPath("nodes.yaml"), edit)
	for _, arguments := range []string{"configure nodes.yaml", migrateArguments, migrateArguments} { // The retirement, and then the successor.
		_, message = c.runWithCode(1, "", arguments+" --config online.yaml")
		c.expectContains(message, "tallyrod owner sign owner-requests/")
		if c.signRequests("owner-requests/*[0-9a-f].json"); arguments != migrateArguments {
			c.expectContains(c.runCommand(arguments+" --config online.yaml"), "Configuration 1 is final")
		}
	}
	c.startSuccessor(" --config online.yaml")
	c.runWithCode(0, "online", "put by-online-key --config online.yaml --wait saved")
	for key, expected := range map[string]string{"by-stolen-key": "stolen", "early/key": "early", "by-online-key": "online"} {
		for _, flags := range []string{" --state-directory offline", " --state-directory new"} {
			if actual := c.runCommand("get " + key + flags); actual != expected {
				t.Errorf("key %q has value %q; expected %q", key, actual, expected)
			}
		}
	}
	c.waitUntilConsistent(reader, 1)
}

func (c *ownerCluster) signFirstPolicy() {
	roots := strings.Join([]string{c.generateKey("root0"), c.generateKey("root1"), c.generateKey("root2")}, ",")
	c.runCommand("owner propose first.json --threshold 2 --root " + roots + " --online-key " + c.generateKey("stolen"))
	c.runCommand("owner sign first.json --key-file nodes/owner.key")
	c.signRequests("first.json")
}

// applyFirstPolicy makes stolen.key the online key.
func (c *ownerCluster) applyFirstPolicy() {
	c.signFirstPolicy()
	c.runCommand("owner apply first.json first.json-copy.json")
}

func TestOnlineKeyForcesDeletionsWithoutTheProvider(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "value", "put demo/key")
	c.applyFirstPolicy()
	c.killNodes(deployment.RoleServer)
	for index, arguments := range []string{"delete demo/key", "publisher revoke demo"} {
		t.Run(strings.Fields(arguments)[0], func(t *testing.T) {
			t.Parallel()
			_, message := (&testDirectory{T: t, path: c.path}).runWithCode(1, "", fmt.Sprint(arguments, " --config stolen.yaml --state-directory state", index))
			if !strings.Contains(message, "the aggregators enforce it") {
				t.Errorf("the command failed with %q; expected a forced deletion", message)
			}
		})
	}
}

func TestMigrationAddsAPolicyThatTheProviderNeverStored(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.applyFirstPolicy()
	c.runWithCode(0, "stolen", "put by-stolen-key --config stolen.yaml --wait saved")
	c.runCommand("owner propose second.json --online-key " + c.generateKey("online"))
	c.signRequests("second.json")

	c.killNodes(deployment.RoleServer)
	c.expectContains(c.runCommand("get by-stolen-key --fallback aggregators --state-directory fallback"), "stolen")
	_, message := c.runWithCode(1, "", "owner apply second.json second.json-copy.json")
	c.expectContains(message, "final on the ledger, and the aggregators confirm nothing")
	c.describeSuccessor()
	for range 2 {
		c.runWithCode(1, "", migrateArguments+" --config online.yaml")
		c.signRequests("owner-requests/*[0-9a-f].json")
	}
	c.startSuccessor(" --config online.yaml")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "by-stolen-key", 1, "stolen") // It waits for the successor's nodes to start.
	c.runWithCode(0, "online", "put by-online-key --config online.yaml")
	c.runWithCode(1, "late", "put late --config stolen.yaml")
}

func TestServersStoreAPolicyThatNoClientWrites(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.applyFirstPolicy()
	c.waitForPolicy(c.postSecondPolicy())
	c.runWithCode(0, "online", "put by-online-key --config online.yaml")
	c.runWithCode(1, "late", "put late --config stolen.yaml")
}

func TestPublisherSignsWithSSHAgent(t *testing.T) {
	if _, err := exec.LookPath("ssh-agent"); err != nil {
		t.Skip("OpenSSH is not installed")
	}
	directory, err := os.MkdirTemp("", "agent") // A socket's path is short.
	testutil.RequireNoError(t, err)
	defer os.RemoveAll(directory)
	socketPath := filepath.Join(directory, "socket")
	t.Setenv("SSH_AUTH_SOCK", socketPath)
	c, agent := startOwnerCluster(t, 0), exec.CommandContext(t.Context(), "ssh-agent", "-D", "-a", socketPath)
	c.expectNoError(agent.Start())
	defer func() { _, _ = agent.Process.Kill(), agent.Wait() }()
	c.expectNoError(exec.Command("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", c.getPath("id")).Run())
	testutil.WaitUntil(t, commandTimeout, "ssh-agent listens", func() bool { _, err := os.Stat(socketPath); return err == nil })
	_, message := c.runWithCode(exitUsage, "", "keygen --show id.pub")
	c.expectContains(message, "add it with ssh-add")

	c.expectNoError(exec.Command("ssh-add", c.getPath("id")).Run())
	c.runCommand("publisher add agent " + strings.TrimSpace(c.runCommand("keygen --show id.pub")) + " --config owner.yaml")
	c.runWithCode(0, "signed", "put agent/key --key-file id.pub")
	c.expectValue("agent/key", "signed")
	c.expectContains(c.runCommand("import . --prefix agent/tree/ --key-file id.pub --dry-run --exclude [^i]* --exclude id"), "1 keys would be written")

	c.expectNoError(deployment.CreateFile(c.getPath("agent.yaml"), deployment.NewClientConfig("id.pub")))
	writer := c.openClient("agent.yaml", client.Options{})
	c.expectNoError(exec.Command("ssh-add", "-D").Run())
	write, err := writer.Put(t.Context(), "agent/key", []byte("delayed"))
	if !errors.Is(err, client.ErrUnknownOutcome) || !strings.Contains(err.Error(), "ssh-agent") {
		t.Fatalf("Put without the key in the agent returned %v; expected ErrUnknownOutcome with the agent's error", err)
	}
	c.expectNoError(exec.Command("ssh-add", c.getPath("id")).Run())
	_, err = writer.WaitForWrite(t.Context(), write, client.WriteReceipted)
	c.expectNoError(err)
	c.expectValue("agent/key", "delayed")
}

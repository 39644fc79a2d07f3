package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// Every node's log ends in a write that will never be saved, and the saved entries are pruned.
func TestLongSavedStateOutlivesTheAudit(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startClusterWithSettings(t, deployment.Settings{Retention: time.Second, SignsUnconfirmed: true})
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationWait})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("saved")})
	c.waitUntilConsistent(writer, 0)
	c.waitUntilWritePruned(deployment.RoleServer, "demo/key", 1)
	c.waitUntilWritePruned(deployment.RoleAggregator, "demo/key", 1)
	aggregators := c.cluster.ListNodes(deployment.RoleAggregator)
	for _, n := range aggregators[1:] {
		c.killNode(n)
	}
	_, err := writer.Put(t.Context(), "demo/key", []byte("unsaved"))
	c.expectNoError(err)

	c.runCommand("export backup")
	if content, err := os.ReadFile(c.getPath("backup/demo/key")); string(content) != "saved" {
		t.Errorf("the export has value %q, error %v; expected the saved one", content, err)
	}
	c.describeSuccessor()
	c.expectContains(c.runCommand(migrateArguments+" --without-aggregators --prepare-only --output-directory unused --mirror-directory lost"), `"replayed":1`)

	c.killNode(aggregators[0])
	isBlocked := make(chan struct{})
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error { // The servers withhold the saved state.
		markBlocked := sync.OnceFunc(func() { close(isBlocked) })
		defer markBlocked()
		if _, err := c.cluster.Inject(ctx, devnet.Fault{
			Kind: devnet.FaultBlockRoutes, Role: deployment.RoleServer, Count: 3, Duration: time.Hour, InboundRoutes: []string{protocol.RouteRecordsAt}, OnStart: markBlocked,
		}); ctx.Err() == nil {
			return err
		}
		return nil
	})
	<-isBlocked
	_, message := c.runWithCode(exitFailure, "", migrateArguments+" --without-aggregators")
	c.expectContains(message, "--trust-provider")
	c.startSuccessor(" --without-aggregators --trust-provider")
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 2, "unsaved")
}

// writeSlowConfig writes slow.yaml, an owner's configuration whose connections to the servers and aggregators share bytesPerSecond.
func (c *ownerCluster) writeSlowConfig(bytesPerSecond rate.Limit) {
	limiter, overrides := rate.NewLimiter(bytesPerSecond, 256<<10), map[string]string{}
	copyData := func(destination io.WriteCloser, source io.Reader) {
		defer destination.Close()
		for buffer := make([]byte, 16<<10); ; {
			byteCount, err := source.Read(buffer)
			if err != nil || limiter.WaitN(c.Context(), byteCount) != nil {
				return
			} else if _, err := destination.Write(buffer[:byteCount]); err != nil {
				return
			}
		}
	}
	for _, n := range append(c.cluster.ListNodes(deployment.RoleServer), c.cluster.ListNodes(deployment.RoleAggregator)...) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		c.expectNoError(err)
		c.Cleanup(func() { _ = listener.Close() })
		overrides[n.Endpoint.URL] = "https://" + listener.Addr().String()
		go func() {
			for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
				if target, err := net.Dial("tcp", strings.TrimPrefix(n.Endpoint.URL, "https://")); err != nil {
					_ = caller.Close()
				} else {
					go copyData(caller, target)
					go copyData(target, caller)
				}
			}
		}()
	}
	editYAML(c, c.getPath("owner.yaml"), c.getPath("slow.yaml"), func(config *client.Config) { config.EndpointOverrides = overrides })
}

func TestLongImportOnSlowLink(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.expectNoError(os.Mkdir(c.getPath("files"), 0o755))
	for index := range 64 {
		c.expectNoError(os.WriteFile(c.getPath(fmt.Sprint("files/", index)), append(make([]byte, 1<<20), rand.Text()...), 0o644))
	}
	c.writeSlowConfig(2_000_000)
	c.expectContains(c.runCommand("import files --config slow.yaml"), "64 keys written")
}

func TestLongExportOfLargeValueOnSlowLink(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/large", Value: make([]byte, protocol.MaxValueBytes)})
	c.writeSlowConfig(750_000) // The value takes longer than the timeout of a silent node.
	c.expectContains(c.runCommand("export backup --config slow.yaml"), "2 keys exported")
}

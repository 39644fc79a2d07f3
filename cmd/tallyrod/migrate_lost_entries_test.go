package main

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestLongMigrationAfterEveryAggregatorDiskIsReplaced(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, time.Second)
	mirrorProcess := c.startProcess("mirror --json")
	writer := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("revoked")}, client.Mutation{Key: "demo/kept", Value: []byte("kept")})
	waitForMirror(mirrorProcess, 0, 3)
	c.waitUntilWritePruned(deployment.RoleAggregator, "demo/key", 1)
	c.expectItem(writer, "demo/key", 1, "revoked")
	mirrorProcess.stopWith(syscall.SIGTERM)
	c.signalRole(deployment.RoleValidator, syscall.SIGSTOP) // The servers commit to nothing more.
	_, err := writer.Delete(t.Context(), "demo/key")
	c.killNodes(deployment.RoleServer)
	c.signalRole(deployment.RoleValidator, syscall.SIGCONT)
	c.expectNoError(err)
	_ = writer.Close(t.Context()) // It must not submit the deletion again; its attestation is irrelevant.

	for _, n := range c.cluster.ListNodes(deployment.RoleAggregator) {
		c.wipeNode(n, "loaded the directory from a listing")
		testutil.WaitUntil(t, commandTimeout, n.Name+" is ready", func() bool {
			_, err := transport.Get(t.Context(), n.Endpoint, node.ReadinessPath)
			return err == nil
		})
	}
	c.describeSuccessor()
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 2, "")
	c.expectItem(reader, "demo/kept", 1, "kept")
}

func TestLongLostWriteIsInvalidOnSuccessor(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("owner.yaml", client.Mutation{Key: "key", Value: []byte("first")})
	// Neither version 2 nor this write of the old log reaches an aggregator.
	lost := protocol.WriteWithValue{Value: []byte("stolen")}
	lost.Write = protocol.Write{Key: "key", Version: 3, ValueHash: protocol.HashBytes(lost.Value), OperationID: protocol.OperationID{1}}
	protocol.NewLog(c.cluster.Genesis.Log.Descriptor, nil).SignWrite(&lost.Write, c.cluster.OwnerKey)
	c.killNodes(deployment.RoleServer)
	c.describeSuccessor()
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "key", 1, "first")
	c.saveWrites("owner.yaml", client.Mutation{Key: "key", Delete: true})
	c.expectItem(reader, "key", 2, "")

	successor, err := deployment.Load(c.getPath("tallyrod-successor"))
	c.expectNoError(err)
	source := c.newSource(successor.ListNodes(deployment.RoleServer)[0])
	testutil.WaitUntil(t, commandTimeout, "the successor answers the write", func() bool {
		err := source(protocol.RouteWrite, &protocol.WriteRequest{Writes: []protocol.WriteWithValue{lost}}, new(protocol.WriteResponse))
		return err == nil || (errors.As(err, new(*protocol.Error)) && !protocol.HasCode(err, protocol.CodeUnavailable) && !protocol.HasCode(err, protocol.CodeOverloaded))
	})
	c.expectItem(reader, "key", 2, "")
}

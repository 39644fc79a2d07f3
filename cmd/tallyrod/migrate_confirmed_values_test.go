package main

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/transfer"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// The servers stream their entries, but never a large value. They do not hold a write under the policy background.
func TestLongMigrationLosesNoConfirmedValue(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c, largeValue := startOwnerCluster(t, 0), strings.Repeat("large", 20_000)
	publisher := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	c.waitUntilConsistent(publisher, 0)
	c.readItem(publisher, "demo/key")
	c.signalRole(deployment.RoleValidator, syscall.SIGSTOP) // No write is saved, and no value becomes overdue.
	_, err := publisher.Put(t.Context(), "demo/confirmed", []byte(largeValue))
	c.expectNoError(err)

	faults := map[*deployment.Node]netfault.Faults{}
	for _, server := range c.cluster.ListNodes(deployment.RoleServer) {
		faults[server] = netfault.Faults{BlockedInboundRoutes: []string{protocol.RouteEntries, protocol.RouteRecords}}
	}
	_, err = c.cluster.AddNetworkFaults(t.Context(), faults)
	c.expectNoError(err)
	withheld, err := publisher.Put(client.WithConfirmation(t.Context(), client.ConfirmationBackground), "demo/withheld", []byte(largeValue+"!"))
	c.expectNoError(err)
	c.expectItem(publisher, "demo/confirmed", 1, largeValue) // A read does not wait for the value.
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if status, err := publisher.WaitForWrite(ctx, withheld, client.WriteReceipted); status.Confirmed || !errors.Is(err, client.ErrUnconfirmed) {
		t.Errorf("the write without a value has status %+v and error %v; expected ErrUnconfirmed", status, err)
	}
	if confirmed := publisher.GetConfirmedOperation(); confirmed >= withheld.Operation {
		t.Errorf("operation %d is confirmed; expected less than the write's %d", confirmed, withheld.Operation)
	}
	c.writeInputFile("keys.jsonl", []byte(`{"key": "demo/withheld", "value": "`+largeValue+`!"}`))
	source, err := transfer.OpenSource(t.Context(), transfer.SourceOptions{Path: c.getPath("keys.jsonl")})
	c.expectNoError(err)
	defer source.Close()
	options := transfer.ImportOptions{
		Client: client.Options{SigningKey: c.cluster.OwnerKey}, ReturnWhenReceipted: true, SavedTimeout: time.Second,
		StoreAttestations: func(*client.Client) error { return nil },
	}
	if result, err := transfer.Import(t.Context(), publisher.Network(), source, options); result.UnchangedCount != 1 || err == nil {
		t.Errorf("an import of the withheld value returned %+v and error %v; expected an unchanged key that is not saved", result, err)
	}

	publisher.Network().Close() // No outbox restores a value.
	c.killNodes(deployment.RoleServer)
	c.signalRole(deployment.RoleValidator, syscall.SIGCONT)
	c.describeSuccessor()
	c.startSuccessor(" --delete-missing-values")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/confirmed", 1, largeValue)
	c.expectItem(reader, "demo/withheld", 2, "")
}

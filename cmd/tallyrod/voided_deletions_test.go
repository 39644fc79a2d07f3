package main

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestLongRevocationCompletesThePublishersForcedDeletion(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("compromised")}, client.Mutation{Key: "demo/other", Value: []byte("kept")})
	stop := c.censorDeletion("demo/key")
	defer stop()
	_, message := c.runWithCode(exitFailure, "", "delete demo/key --state-directory publisher")
	c.expectContains(message, "the aggregators enforce it")
	_, err := c.openClient("owner.yaml", client.Options{}).RevokePublisher(t.Context(), "demo")
	c.expectNoError(err)
	stop()

	c.expectContains(c.runCommand("publisher revoke demo --config owner.yaml"), "demo/key version 2: saved")
	reader := c.openClient("client.yaml", client.Options{})
	if c.expectItem(reader, "demo/other", 1, "kept"); c.readItem(reader, "demo/key").Found {
		t.Error("the key that the revoked publisher has deleted is still served")
	}
}

func TestLongOwnerPolicyListsTheForcedDeletionsOfTheReplacedKey(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "value", "put demo/key")
	c.applyFirstPolicy()
	c.runCommand("owner propose second.json --online-key " + c.generateKey("online"))
	c.signRequests("second.json")
	stop := c.censorDeletion("demo/key")
	defer stop()
	_, message := c.runWithCode(exitFailure, "", "delete demo/key --config stolen.yaml --state-directory stolen")
	c.expectContains(message, "the aggregators enforce it")

	_, message = c.runWithCode(exitFailure, "", "owner apply second.json second.json-copy.json")
	c.expectContains(message, `"demo/key" version 1`)
	stop()
	c.expectItem(c.openClient("client.yaml", client.Options{}), "demo/key", 1, "value") // A thief may have signed the deletion.
	c.runCommand("delete demo/key --config online.yaml")
	c.runCommand("owner apply second.json second.json-copy.json")
}

func TestLongRevocationForcesThePublishersDeletionAgain(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "compromised", "put demo/key")
	stop := c.censorDeletion("demo/key")
	defer stop()
	c.runWithCode(exitFailure, "", "delete demo/key --state-directory publisher")
	_, message := c.runWithCode(exitFailure, "", "publisher revoke demo --config owner.yaml")
	c.expectContains(message, "may not have applied")
	c.expectContains(message, "the aggregators enforce it")
	c.waitForWithheldKey("demo/key")
	stop()
	if item := c.readItem(c.openClient("client.yaml", client.Options{}), "demo/key"); item.Found {
		t.Errorf("the key has version %d; expected the deletion", item.Version)
	}
}

func TestLongRevocationThatAppliesLateAsksForASecondRun(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	stop := c.censorDeletion("_publishers/demo")
	defer stop()
	start := time.Now()
	_, message := c.runWithCode(exitFailure, "", "publisher revoke demo --config owner.yaml")
	c.expectContains(message, "run the command again until")
	if elapsed := time.Since(start); elapsed < 2*client.DefaultTimeout {
		t.Errorf("the command waited %s for a revocation that the aggregators enforce; expected two timeouts", elapsed)
	}
}

func TestLongRevocationRepeatsAVoidedDeletionWithoutTheProvider(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("compromised")})
	stop := c.censorDeletion("demo/key")
	defer stop()
	_, message := c.runWithCode(exitFailure, "", "delete demo/key --state-directory publisher")
	c.expectContains(message, "the aggregators enforce it")
	ctx, cancel := context.WithTimeout(t.Context(), commandTimeout)
	defer cancel()
	_, err := c.openClient("owner.yaml", client.Options{}).RevokePublisher(ctx, "demo")
	c.expectNoError(err)

	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	defer c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	_, message = c.runWithCode(exitFailure, "", "publisher revoke demo --config owner.yaml")
	c.expectContains(message, "repeating them with the owner's key")
}

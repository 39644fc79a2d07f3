package main

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRevocationDeletesOnlyTheRecordsOfTheRevokedKey(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	expectOutput := func(arguments string, expectedLines ...string) {
		t.Helper()
		if output := c.runCommand(arguments); strings.Join(strings.Fields(output), " ") != strings.Join(expectedLines, " ") {
			t.Fatalf("tallyrod %s printed %q; expected %q", arguments, output, expectedLines)
		}
	}
	var stolen struct {
		PublicKey string `json:"public_key"`
	}
	c.expectNoError(json.Unmarshal([]byte(c.runCommand("keygen stolen.key --json")), &stolen))
	c.runWithCode(0, "value", "put demo/earlier")
	c.runWithCode(0, "value", "put demo/removed")
	c.runWithCode(0, "value", "put demo/owned --config owner.yaml")
	c.runWithCode(0, "value", "put demo2/other --config owner.yaml")
	c.runCommand("publisher rotate demo " + stolen.PublicKey + " --config owner.yaml --wait receipted")
	c.runWithCode(0, "forged", "put demo/b --key-file stolen.key")
	c.runWithCode(0, "forged", "put demo/a --key-file stolen.key")
	c.runCommand("delete demo/removed --key-file stolen.key")

	var item, listed client.Item
	c.expectNoError(json.Unmarshal([]byte(c.runCommand("get demo/a --json")), &item))
	c.expectNoError(json.Unmarshal([]byte(c.runCommand("list demo/a --json")), &listed))
	for _, record := range []client.Item{item, listed} {
		if record.Signer.String() != stolen.PublicKey || record.RegistrationVersion != 2 || record.Version != 1 || record.ValueHash != item.ValueHash {
			t.Fatalf("record is %+v; expected version 1 by %s under registration 2", record, stolen.PublicKey)
		}
	}
	const revoke = "publisher revoke demo --config owner.yaml --delete-records"
	c.runWithCode(exitUsage, "", "publisher revoke demo --config owner.yaml --dry-run")
	c.runWithCode(exitFailure, "", "publisher revoke misspelled --config owner.yaml --delete-records")
	expectOutput(revoke+" --dry-run", "demo/a", "demo/b")
	expectOutput("list demo/", "demo/a", "demo/b", "demo/earlier", "demo/owned")
	c.runWithCode(0, "forged", "put demo/c --key-file stolen.key")

	output, message := c.runWithCode(0, "", revoke)
	c.expectContains(output, "3 keys deleted")
	c.expectContains(message, "1 keys that the publisher's key has deleted stay deleted")
	c.runWithCode(exitFailure, "forged", "put demo/d --key-file stolen.key")
	expectOutput("list demo", "demo/earlier", "demo/owned", "demo2/other")

	// No record names the revoked key any more, and the second run must not turn to the earlier key.
	c.runWithCode(0, "restored", "put demo/removed --config owner.yaml --wait saved")
	c.expectContains(c.runCommand(revoke), "0 keys deleted")
	expectOutput("list demo/", "demo/earlier", "demo/owned", "demo/removed")
}

func TestRecordsAreListedOnlyAfterAnEarlierRevocationIsSaved(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "forged", "put demo/key --wait saved") // The next commitment is then almost an epoch away.
	c.runCommand("publisher revoke demo --config owner.yaml --wait receipted")
	c.expectContains(c.runCommand("publisher revoke demo --config owner.yaml --wait receipted --delete-records"), "1 keys deleted")
	c.expectContains(c.runCommand("status _publishers/demo --config owner.yaml"), "version 2: saved")
}

func TestRecordsAreDeletedAfterTwoRevocationsAndAMigration(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "forged", "put demo/key")
	c.runCommand("publisher revoke demo --config owner.yaml --wait receipted")
	c.runCommand("delete _publishers/demo --config owner.yaml --wait saved")
	c.killNodes(deployment.RoleServer)
	c.describeSuccessor()
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	signer := c.readItem(reader, "demo/key").Signer.String()
	// The successor's state is the same if version 2 registered another key, whose revocation must spare this record.
	const revoke = "publisher revoke demo --config owner.yaml --delete-records --state-directory other"
	_, message := c.runWithCode(exitFailure, "", revoke)
	c.expectContains(message, signer+": registration version 1, 1 records")
	c.expectContains(c.runCommand(revoke+" --signer "+protocol.GenerateKey().Public().String()), "0 keys deleted")
	c.expectContains(c.runCommand(revoke+" --signer "+signer), "1 keys deleted")
	if item := c.readItem(reader, "demo/key"); item.Found {
		t.Errorf("the revoked key's record is %+v", item)
	}

	c.expectNoError(os.WriteFile(c.getPath("keys"), []byte("listed\n"), 0o644))
	for index := range 3 {
		for _, arguments := range []string{"delete misspelled", "delete --file keys"} {
			_, message = c.runWithCode(exitFailure, "", fmt.Sprint(arguments, " --config owner.yaml --state-directory state", index/2))
			c.expectContains(message, "never existed")
		}
	}
}

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"syscall"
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
	revoke := "publisher revoke demo --config owner.yaml --delete-records --owner-records keep --signer " + stolen.PublicKey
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

func TestRevocationAfterARotationNeedsTheSignerAndKeepsTheNewKey(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "forged", "put demo/forged")
	stolenKey := c.readItem(c.openClient("client.yaml", client.Options{}), "demo/forged").Signer.String()
	c.runCommand("publisher rotate demo --config owner.yaml " + c.runCommand("keygen new.key"))
	c.runWithCode(0, "genuine", "put demo/genuine --key-file new.key")

	const revoke = "publisher revoke demo --config owner.yaml --delete-records"
	_, message := c.runWithCode(exitFailure, "", revoke)
	c.expectContains(message, stolenKey+": registration version 1, 1 records")
	_, message = c.runWithCode(exitFailure, "", revoke+" --signer "+protocol.GenerateKey().Public().String())
	c.expectContains(message, "nothing was changed")
	c.expectContains(c.runCommand(revoke+" --signer "+stolenKey), "1 keys deleted")
	c.expectContains(c.runCommand(revoke+" --signer "+stolenKey), "0 keys deleted")
	c.runWithCode(0, "genuine", "put demo/later --key-file new.key --wait saved")
	if keys := c.runCommand("list demo/"); keys != "demo/genuine\ndemo/later\n" {
		t.Errorf("the remaining keys are %q", keys)
	}

	c.runCommand("publisher revoke demo --config owner.yaml")
	c.expectContains(c.runCommand(revoke), "2 keys deleted")
}

// startOwnerProxies changes owner.yaml to use proxies before the servers, which answer 503 if intercept returns true.
func (d *testDirectory) startOwnerProxies(nodes []nodeSummary, intercept func(route string, body []byte) (isRefused bool)) {
	overrides := map[string]string{}
	for _, node := range nodes {
		if node.Role != deployment.RoleServer {
			continue
		}
		target, err := url.Parse(node.URL)
		d.expectNoError(err)
		forward := httputil.NewSingleHostReverseProxy(target)
		forward.ErrorLog = log.New(io.Discard, "", 0)
		proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			body, err := io.ReadAll(request.Body)
			if intercept(request.URL.Path, body) {
				http.Error(response, "refused", http.StatusServiceUnavailable)
			} else if request.Body = io.NopCloser(bytes.NewReader(body)); err == nil {
				forward.ServeHTTP(response, request)
			}
		}))
		d.Cleanup(proxy.Close)
		overrides[node.URL] = proxy.URL
	}
	editYAML(&ownerCluster{testDirectory: d}, d.getPath("owner.yaml"), d.getPath("owner.yaml"), func(config *client.Config) { config.EndpointOverrides = overrides })
}

func TestRecordsAreDeletedAlthoughTheProviderRefusesARead(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for _, refusedKey := range []string{"demo/key", protocol.RegistrationPrefix + "demo"} {
		t.Run(refusedKey, func(t *testing.T) {
			t.Parallel()
			d := newTestDirectory(t)
			_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
			d.runWithCode(0, "forged", "put demo/key")
			d.runCommand("publisher revoke demo --config owner.yaml")
			d.startOwnerProxies(nodes, func(route string, body []byte) bool {
				return strings.HasSuffix(route, "read") && bytes.Contains(body, []byte(refusedKey))
			})
			d.startProcess("publisher revoke demo --config owner.yaml --delete-records")
			reader := (&ownerCluster{testDirectory: d}).openClient("client.yaml", client.Options{})
			testutil.WaitUntil(t, commandTimeout, "the record is deleted", func() bool {
				item, err := reader.Get(t.Context(), "demo/key")
				return err == nil && !item.Found
			})
		})
	}
}

func TestRevocationIsNotRepeatedAfterAMigrationFromSilentServers(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	const revoke = "publisher revoke demo --config owner.yaml --delete-records --state-directory owner-state"
	c.runWithCode(0, "forged", "put demo/key --wait saved")
	c.runCommand("get demo/key --state-directory owner-state")
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	defer c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	_, message := c.runWithCode(exitFailure, "", revoke)
	c.expectContains(message, "the aggregators enforce it")
	c.describeSuccessor()
	c.startSuccessor("")
	reader := c.openClient("client.yaml", client.Options{})
	c.expectItem(reader, "demo/key", 1, "forged")
	revocation := c.readItem(reader, protocol.RegistrationPrefix+"demo")
	c.expectContains(c.runCommand(revoke), "1 keys deleted")
	c.expectItem(reader, revocation.Key, revocation.Version, "")
}

func TestRecordDeletionKeepsAWriteOfTheNewKeyAfterItsRead(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	c := &ownerCluster{testDirectory: d}
	d.runWithCode(0, "forged", "put demo/key")
	stolenKey := c.readItem(c.openClient("client.yaml", client.Options{}), "demo/key").Signer.String()
	d.runCommand("publisher rotate demo --config owner.yaml " + d.runCommand("keygen new.key"))
	d.expectNoError(deployment.CreateFile(d.getPath("new.yaml"), deployment.NewClientConfig("new.key")))
	publisher := c.openClient("new.yaml", client.Options{Confirmation: client.ConfirmationRequire})
	var put client.WriteStatus
	putGenuine := sync.OnceValue(func() (err error) {
		put, err = publisher.Put(t.Context(), "demo/key", []byte("genuine"))
		return err
	})
	d.startOwnerProxies(nodes, func(route string, _ []byte) (isRefused bool) {
		return strings.HasSuffix(route, "write") && putGenuine() != nil
	})
	d.runCommand("publisher revoke demo --config owner.yaml --state-directory owner-state --delete-records --signer " + stolenKey)
	// On a slow machine, the forced copy precedes the put, which then stays too.
	d.expectNoError(putGenuine())
	c.expectItem(publisher, "demo/key", put.Version, "genuine")
}

func TestRevokedKeysRecordIsDeletedBehindTheOwnersRefusedPut(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	d.runWithCode(0, "forged", "put demo/key")
	d.runCommand("publisher revoke demo --config owner.yaml")
	d.startOwnerProxies(nodes, func(route string, _ []byte) bool { return strings.HasSuffix(route, "write") })
	d.runWithCode(exitFailure, "genuine", "put demo/key --config owner.yaml")
	d.startProcess("publisher revoke demo --config owner.yaml --delete-records")
	reader := (&ownerCluster{testDirectory: d}).openClient("client.yaml", client.Options{})
	testutil.WaitUntil(t, commandTimeout, "the record is deleted", func() bool {
		item, err := reader.Get(t.Context(), "demo/key")
		return err == nil && !item.Found
	})
}

// A restore signs every record with the owner's key.
func TestRevocationAfterARestoreDoesNotPassOverTheRestoredRecords(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runWithCode(0, "forged", "put demo/restored --wait saved")
	c.runCommand("export backup.jsonl")
	c.runCommand("delete demo/restored --wait receipted")
	c.runCommand("import backup.jsonl --config owner.yaml --allow-unverified --overwrite-newer --wait receipted")
	c.runWithCode(0, "forged", "put demo/later")
	c.runWithCode(0, "value", "put demo2/other --config owner.yaml")

	const revoke = "publisher revoke demo --config owner.yaml --delete-records"
	_, message := c.runWithCode(exitFailure, "", revoke)
	c.expectContains(message, `the owner's key has signed 1 current records of publisher "demo", among them ["demo/restored"]`)
	c.runWithCode(exitFailure, "forged", "put demo/next")
	c.runWithCode(exitFailure, "", revoke+" --dry-run")
	c.runWithCode(exitUsage, "", revoke+" --owner-records all")
	for _, step := range []struct{ arguments, expectedOutput string }{
		{"list demo", "demo/restored\ndemo2/other\n"},
		{revoke + " --owner-records keep --dry-run", ""},
		{revoke + " --owner-records delete --dry-run", "demo/restored\n"},
		{revoke + " --owner-records delete", "1 keys deleted, 0 of them by an earlier run: saved\n"},
		{"list demo", "demo2/other\n"},
		{revoke + " --dry-run", ""},
	} {
		if output := c.runCommand(step.arguments); output != step.expectedOutput {
			t.Fatalf("tallyrod %s printed %q; expected %q", step.arguments, output, step.expectedOutput)
		}
	}
}

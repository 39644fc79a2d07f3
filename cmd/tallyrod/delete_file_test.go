package main

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestDeleteFileResumesAndNamesMissingKeys(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	d.startDevnet(smallDevnetFlags)
	var records, keys []string
	for index := range 300 {
		keys = append(keys, fmt.Sprintf("demo/key %d", index))
		records = append(records, fmt.Sprintf(`{"key": %q, "value": "live"}`, keys[index]))
	}
	d.saveFile("keys.jsonl", strings.Join(records, "\n"))
	d.runCommand("import keys.jsonl")

	for input, expected := range map[string]string{"demo/key 0\ndemo/key 1 \n": "line 2", "demo/key 0\n\ndemo/\x01": "line 3", "\r\n": "no keys"} {
		_, message := d.runWithCode(exitUsage, input, "delete --file -")
		d.expectContains(message, expected)
	}
	for _, arguments := range []string{"delete", "delete demo/key --file -", "delete --file absent.txt"} {
		d.runWithCode(exitUsage, "demo/key 0", arguments)
	}
	d.expectContains(d.runCommand("import keys.jsonl --dry-run"), "300 unchanged")

	d.runWithCode(0, strings.Join(keys[:100], "\n"), "delete --file - --wait receipted")
	d.saveFile("keys.txt", "\ufeff"+strings.Join(keys[:299], "\r\n")+"\r\n\r\ndemo/key 0\r\ndemo/misspelled")
	for range 2 {
		output, message := d.runWithCode(exitFailure, "", "delete --file keys.txt")
		d.expectContains(output, "299 keys deleted")
		d.expectContains(output, "saved")
		d.expectContains(message, `["demo/misspelled"]`)
	}
	d.expectContains(d.runCommand("import keys.jsonl --dry-run"), "299 keys would be written, 1 unchanged")
	d.expectContains(d.runCommand("delete --file keys.txt --allow-missing --wait receipted"), "300 keys deleted")
}

// startStalledDeletion starts a cluster with keyCount keys, lists them in keys.txt and stops the servers.
func startStalledDeletion(t *testing.T, keyCount int) *ownerCluster {
	c := startOwnerCluster(t, 0)
	var records, keys []string
	for index := range keyCount {
		keys = append(keys, fmt.Sprint("demo/", index))
		records = append(records, fmt.Sprintf(`{"key": %q, "value": "live"}`, keys[index]))
	}
	c.saveFile("keys.jsonl", strings.Join(records, "\n"))
	c.saveFile("keys.txt", strings.Join(keys, "\n"))
	c.runCommand("import keys.jsonl")
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	return c
}

func TestLongDeleteFileContinuesAfterItsCallsTimeOut(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startStalledDeletion(t, 5000)
	defer time.AfterFunc(client.LookupTimeout+client.DefaultTimeout+3*time.Second, func() { c.signalRole(deployment.RoleServer, syscall.SIGCONT) }).Stop()
	c.expectContains(c.runCommand("delete --file keys.txt"), "5000 keys deleted, 0 of them by an earlier run: saved")
	c.expectContains(c.runCommand("import keys.jsonl --dry-run"), "5000 keys would be written, 0 unchanged")
}

func TestLongDeleteFileFailsWithoutProgress(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startStalledDeletion(t, 300)
	defer c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	_, message := c.runWithCode(exitFailure, "", "delete --file keys.txt")
	c.expectContains(message, "no deletion was receipted or forced for 30s")
	c.expectContains(message, "0 of 300 deletions are receipted")
}

func TestLongDeleteFileReachesEveryKeyWithoutAReceipt(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	keys := make([]string, maxConcurrentDeletionBatches*protocol.MaxRequestWrites+1)
	for index := range keys {
		keys[index] = fmt.Sprintf("demo/%05d", index)
	}
	(&ownerCluster{testDirectory: d}).saveFile("keys.txt", strings.Join(keys, "\n"))
	var hasLastKey atomic.Bool
	d.startOwnerProxies(nodes, func(route string, body []byte) (isRefused bool) {
		if bytes.Contains(body, []byte(keys[len(keys)-1])) {
			hasLastKey.Store(true)
		}
		return !strings.HasSuffix(route, "read")
	})
	d.startProcess("delete --file keys.txt --allow-missing --config owner.yaml")
	testutil.WaitUntil(t, commandTimeout, "a request names the last key", hasLastKey.Load)
}

func TestNoAnswerOfTheProviderEndsABulkDeletion(t *testing.T) {
	for _, err := range []error{client.ErrRejected, client.ErrViolation, client.ErrUnavailable, errors.New("Forbidden")} {
		if !isRetryableDeletionError(err) {
			t.Errorf("error %q ends the command; expected a retry", err)
		}
	}
	if err := fmt.Errorf("%w: not registered", client.ErrUnauthorized); isRetryableDeletionError(err) {
		t.Errorf("error %q is retried; expected the end of the command", err)
	}
}

// Without a read or a record, the deletion of an absent key fails at every attempt.
func TestLongDeleteFileReachesAKeyBehindAbsentOnes(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	d.runWithCode(0, "stolen", "put demo/key")
	var keys []string
	for index := range maxConcurrentDeletionBatches * protocol.MaxRequestWrites {
		keys = append(keys, fmt.Sprintf("demo/absent%05d", index))
	}
	d.saveFile("keys.txt", strings.Join(append(keys, "demo/key"), "\n"))
	var hasLastKey atomic.Bool
	d.startOwnerProxies(nodes, func(_ string, body []byte) (isRefused bool) {
		if bytes.Contains(body, []byte("demo/key")) {
			hasLastKey.Store(true)
		}
		return true
	})
	d.startProcess("delete --file keys.txt --allow-missing --config owner.yaml")
	testutil.WaitUntil(t, commandTimeout, "a request names the last key", hasLastKey.Load)
}

func TestLongDeleteFileForcesNoDeletionOfAnAbsentKey(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	d.startOwnerProxies(nodes, func(string, []byte) (isRefused bool) { return true })
	_, message := d.runWithCode(exitFailure, "demo/absent", "delete --file - --allow-missing --config owner.yaml")
	d.expectContains(message, `the aggregators have no record of key "demo/absent"`)
}

func TestDeleteFileStartsWithTheKeysThatNoEarlierRunHasReached(t *testing.T) {
	d := bulkDeletion{earlierWrites: map[string]client.WriteStatus{"deleted": {}, "put": {ValueHash: protocol.Hash{1}}}}
	if keys, expected := d.sortKeys([]string{"deleted", "put", "new"}), []string{"put", "new", "deleted"}; !slices.Equal(keys, expected) {
		t.Errorf("the order is %q; expected %q", keys, expected)
	}
}

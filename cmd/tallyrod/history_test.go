package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func listChanges(c *ownerCluster, reader *client.Client, cursor *client.ChangeCursor) (changes []string, err error) {
	err = reader.VisitChanges(c.Context(), *cursor, "demo/k", func(page []client.LoggedWrite, next client.ChangeCursor) error {
		for _, change := range page {
			changes = append(changes, fmt.Sprint(change.Key, " ", change.Version))
		}
		*cursor = next
		return nil
	})
	return changes, err
}

func TestHistoryAndChangesOmitNoWrite(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	writer, cursor := c.openClient("client.yaml", client.Options{}), new(client.ChangeCursor)
	_, err := listChanges(c, writer, cursor)
	c.expectNoError(err)
	var expected []string
	for version := 1; version <= 40; version++ {
		results := writer.WriteBatch(t.Context(), []client.Mutation{{Key: "demo/key", Value: fmt.Append(nil, version)}, {Key: "demo/other", Value: []byte("value")}})
		c.expectNoError(errors.Join(results[0].Err, results[1].Err))
		expected = append(expected, fmt.Sprint("demo/key ", version))
	}
	c.runCommand("delete demo/key --config owner.yaml")
	c.fillLog("demo/")

	lines := strings.Split(strings.TrimSpace(c.runCommand("history demo/key --json")), "\n")
	changes := make([]client.LoggedWrite, len(lines))
	for index, line := range lines {
		c.expectNoError(json.Unmarshal([]byte(line), &changes[index]))
		if change := changes[index]; len(lines) != 41 || change.Deleted != (index == 0) || index > 0 && (change.ValueHash != protocol.HashBytes(fmt.Append(nil, 41-index)) || change.Signer == changes[0].Signer) {
			t.Fatalf("line %d of %d is %s", index, len(lines), line)
		}
	}
	_, message := c.runWithCode(exitFailure, "", "history demo/absent")
	c.expectContains(message, "never written")

	forked := *cursor
	forked.Hashes = append([]protocol.Hash{{1}}, cursor.Hashes[1:]...)
	if actual, err := listChanges(c, writer, &forked); err == nil || len(actual) > 0 {
		t.Errorf("a cursor of another history gave %q with error %v", actual, err)
	}
	expected = append(expected, fmt.Sprint("demo/key ", changes[0].Version))
	if actual, err := listChanges(c, writer, cursor); err != nil || !slices.Equal(actual, expected) {
		t.Errorf("the changes are %q with error %v; expected %q", actual, err, expected)
	}
}

func TestPrunedHistoryIsReportedAsCutOff(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, time.Second)
	reader, cursor := c.openClient("client.yaml", client.Options{}), new(client.ChangeCursor)
	_, err := listChanges(c, reader, cursor)
	c.expectNoError(err)
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte("first")})
	c.fillLog("demo/")
	c.waitUntilWritePruned(deployment.RoleServer, "demo/key", 1)
	c.waitUntilWritePruned(deployment.RoleAggregator, "demo/key", 1)
	c.expectContains(c.runCommand("history demo/key"), `cut off at version 1 of key "demo/key"`)
	if _, err := listChanges(c, reader, cursor); !errors.Is(err, client.ErrNotRetained) {
		t.Errorf("a pruned cursor gave error %v; expected %v", err, client.ErrNotRetained)
	}
}

func TestWatchResumesWithoutAGap(t *testing.T) {
	t.Parallel()
	c := startOwnerCluster(t, 0)
	var requestCount atomic.Int64
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer receiver.Close()
	arguments := "watch demo/k --json --webhook " + receiver.URL
	first := c.startProcess(arguments)
	c.waitForWatchCursor()
	first.stopWith(syscall.SIGKILL)
	c.runWithCode(0, "stolen", "put demo/key")
	c.runWithCode(0, "other", "put demo/other")
	second := c.startProcess(arguments + "/?token=renewed")
	c.runWithCode(0, "restored", "put demo/key")
	for _, value := range []string{"stolen", "restored"} {
		var change client.LoggedWrite
		if second.readResult(&change); change.ValueHash != protocol.HashBytes([]byte(value)) {
			t.Fatalf("the change is %+v; expected the value %q", change, value)
		}
	}
	if count := requestCount.Load(); count != 3 {
		t.Errorf("the receiver got %d requests; expected 2 and a retry", count)
	}
}

func TestChangesNeedAConfirmedHeadUnderEveryOption(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	reader, cursor := c.openClient("client.yaml", client.Options{Confirmation: client.ConfirmationBackground, Fallback: client.FallbackAggregators}), new(client.ChangeCursor)
	_, err := listChanges(c, reader, cursor)
	c.expectNoError(err)
	c.runWithCode(0, "value", "put demo/key")
	if changes, err := listChanges(c, reader, cursor); err != nil || len(changes) != 1 {
		t.Errorf("the changes are %q with error %v; expected one", changes, err)
	}
	c.signalRole(deployment.RoleServer, syscall.SIGSTOP)
	defer c.signalRole(deployment.RoleServer, syscall.SIGCONT)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	if err := reader.VisitChanges(ctx, *cursor, "demo/", nil); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("an outage of the provider gave error %v; expected %v", err, client.ErrUnavailable)
	}
}

func TestMirrorAnswersBeyondTheRetentionAndAMigration(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	const mirrorArguments, historyArguments = "mirror --json --retained-entries 1", "history demo/key --json --mirror-directory "
	c := startOwnerCluster(t, 5*time.Second)
	mirrorProcess, reader := c.startProcess(mirrorArguments), c.openClient("client.yaml", client.Options{})
	waitForMirror(mirrorProcess, 0, 0)
	values := []string{"first", "stolen", "restored", "before the migration", "after the migration"}
	for _, value := range values[:3] {
		c.runWithCode(0, value, "put demo/key")
	}
	expectedLines := strings.Split(strings.TrimSpace(c.runCommand("history demo/key --json")), "\n")
	c.fillLog("demo/")
	c.waitUntilWritePruned(deployment.RoleServer, "demo/key", 3)
	c.waitUntilWritePruned(deployment.RoleAggregator, "demo/key", 3)
	_, message := c.runWithCode(exitFailure, "", historyArguments+"tallyrod-mirror")
	c.expectContains(message, "in use by a running 'tallyrod mirror'")
	mirrorProcess.stopWith(syscall.SIGKILL)

	c.runWithCode(0, values[3], "put demo/key")
	c.describeSuccessor()
	c.startSuccessor("")
	mirrorProcess = c.startProcess(mirrorArguments)
	lateProcess := c.startProcess("mirror --json --mirror-directory late")
	c.saveWrites("client.yaml", client.Mutation{Key: "demo/key", Value: []byte(values[4])})
	size := c.readItem(reader, "demo/key").Head.Size
	c.waitUntilConsistent(reader, 1)
	c.expectContains(c.runCommand("history demo/key"), "cut off at version 4")
	for _, process := range []*backgroundProcess{mirrorProcess, lateProcess} {
		for status := new(mirror.Status); status.Generation != 1 || status.AuditedSize < size; {
			process.readResult(status)
		}
		process.stopWith(syscall.SIGTERM)
	}
	c.cluster.Stop()

	lines := strings.Split(strings.TrimSpace(c.runCommand(historyArguments+"tallyrod-mirror")), "\n")
	for position, line := range lines {
		var write struct {
			client.LoggedWrite
			Generation uint64
		}
		c.expectNoError(json.Unmarshal([]byte(line), &write))
		if version := len(values) - position; len(lines) != len(values) || write.Version != uint64(version) || write.ValueHash != protocol.HashBytes([]byte(values[version-1])) ||
			write.ServerTime.IsZero() || (write.Generation == 1) != (position == 0) {
			t.Fatalf("line %d is wrong in %q", position, lines)
		}
		if position >= 2 {
			var expected client.LoggedWrite
			if c.expectNoError(json.Unmarshal([]byte(expectedLines[position-2]), &expected)); write.LoggedWrite != expected {
				t.Errorf("the mirror has %+v; the nodes had %+v", write.LoggedWrite, expected)
			}
		}
	}
	c.expectContains(c.runCommand(historyArguments+"late"), `"cut_off":true,"first_missing_version":1,`)
}

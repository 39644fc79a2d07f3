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
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func (d *testDirectory) waitForWatchCursor() {
	testutil.WaitUntil(d.T, commandTimeout, "the cursor is stored", func() bool {
		paths, _ := filepath.Glob(d.getPath("watch-state/watch-*.json"))
		return len(paths) > 0
	})
}

func TestWatchKeepsTheCursorThatTheFourthReleaseNamedByItsURL(t *testing.T) {
	d := newTestDirectory(t)
	const hookURL = "http://127.0.0.1/hook"
	d.saveFile("watch-"+protocol.HashBytes([]byte("demo/\x00" + hookURL)).String()[:16]+".json", `{"format_version": 1, "cursor": {"size": 8}}`)
	if err := (&watcher{prefix: "demo/"}).loadCursor(d.path, hookURL+"?token=1"); err == nil || !strings.Contains(err.Error(), "under an earlier URL") {
		t.Errorf("a first run with another URL has error %v; expected one that names the unclaimed cursor", err)
	}
	for _, webhookURL := range []string{hookURL, hookURL + "?token=2"} {
		w := &watcher{prefix: "demo/"}
		if d.expectNoError(w.loadCursor(d.path, webhookURL)); w.cursor.Size != 8 {
			t.Errorf("the cursor for %s has size %d; expected 8", webhookURL, w.cursor.Size)
		}
	}
}

func TestWatchKeepsTheCursorsOfTwoReceiversOfTheFourthRelease(t *testing.T) {
	d := newTestDirectory(t)
	sizes := map[string]uint64{"http://127.0.0.1/a": 8, "http://127.0.0.1/b": 3}
	for hookURL, size := range sizes {
		d.saveFile("watch-"+protocol.HashBytes([]byte("demo/\x00" + hookURL)).String()[:16]+".json", fmt.Sprintf(`{"format_version": 1, "cursor": {"size": %d}}`, size))
	}
	for range 2 {
		for hookURL, size := range sizes {
			w := &watcher{prefix: "demo/"}
			if d.expectNoError(w.loadCursor(d.path, hookURL)); w.cursor.Size != size {
				t.Errorf("the cursor for %s has size %d; expected %d", hookURL, w.cursor.Size, size)
			}
		}
	}
}

func TestRunningWatchAttests(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.startProcess("watch demo/")
	c.waitForWatchCursor()
	follower := c.startProcess("verdicts --follow --json")
	// Only the cluster's registration of its publisher has attested besides the watch.
	for attestedEpochCount := 0; attestedEpochCount < 3; {
		var entry protocol.Record
		if follower.readResult(&entry); slices.ContainsFunc(entry.Verdict.Bundles, func(bundle protocol.PostedBundle) bool { return bundle.OperationCount > 0 }) {
			attestedEpochCount++
		}
	}
}

func TestChangesAreNotDelayedByShortPagesOfTheProvider(t *testing.T) {
	t.Parallel()
	d := newTestDirectory(t)
	_, nodes := d.startDevnet(smallDevnetFlags + " --plaintext")
	var pageCount atomic.Int64
	overrides := map[string]string{}
	for _, node := range nodes {
		if node.Role != deployment.RoleServer {
			continue
		}
		target, err := url.Parse(node.URL)
		d.expectNoError(err)
		forward := httputil.NewSingleHostReverseProxy(target)
		forward.ErrorLog = log.New(io.Discard, "", 0)
		forward.ModifyResponse = func(response *http.Response) error {
			if response.Request.URL.Path != protocol.RouteEntries {
				return nil
			}
			var page protocol.EntriesResponse
			body, err := io.ReadAll(response.Body)
			if wire.Decode(body, &page) == nil && len(page.Entries) > 1 {
				pageCount.Add(1)
				page.Entries = page.Entries[:1]
				body = wire.Encode(&page)
			}
			response.Header.Del("Content-Length")
			response.Body = io.NopCloser(bytes.NewReader(body))
			return err
		}
		proxy := httptest.NewServer(forward)
		t.Cleanup(proxy.Close)
		overrides[node.URL] = proxy.URL
	}
	c := &ownerCluster{testDirectory: d}
	editYAML(c, d.getPath("client.yaml"), d.getPath("watcher.yaml"), func(config *client.Config) { config.EndpointOverrides = overrides })
	reader, cursor := c.openClient("watcher.yaml", client.Options{}), new(client.ChangeCursor)
	_, err := listChanges(c, reader, cursor)
	d.expectNoError(err)
	c.fillLog("demo/")
	d.runWithCode(0, "forged", "put demo/key")
	if changes, err := listChanges(c, reader, cursor); err != nil || len(changes) != 1 || pageCount.Load() == 0 || uint64(pageCount.Load()) > cursor.Size/2 {
		t.Errorf("the changes are %q with error %v, after %d pages of one entry in a log of size %d", changes, err, pageCount.Load(), cursor.Size)
	}
}

func TestChangeWithAnyTimestampCanBeReported(t *testing.T) {
	for timestamp, expected := range map[uint64]string{253_402_300_799_999: "9999-12-31", 253_402_300_800_000: "unknown time", 1 << 53: "unknown time"} {
		change := client.NewLoggedWrite(1, &protocol.Entry{TimestampMillis: timestamp, Write: &protocol.Write{Key: "key"}})
		if _, err := json.Marshal(change); err != nil || !strings.HasPrefix(formatChange(change), expected) {
			t.Errorf("timestamp %d gives %q, and JSON error %v", timestamp, formatChange(change), err)
		}
	}
}

func TestSecondWatchSaysWhatItAwaits(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.startProcess("watch demo/")
	c.waitForWatchCursor()
	second := c.newCommand("watch other/")
	output, err := os.Create(c.getPath("second.log"))
	c.expectNoError(err)
	defer output.Close()
	second.Stderr = output
	c.expectNoError(second.Start())
	testutil.WaitUntil(t, commandTimeout, "the notice", func() bool {
		content, _ := os.ReadFile(output.Name())
		return strings.Contains(string(content), "each watch needs its own --state-directory")
	})
	c.expectNoError(second.Process.Signal(syscall.SIGTERM))
	_ = second.Wait() // It has not opened the client.
}

package verdicts

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var testGenesis = protocoltest.NewGenesis(1)

func decodeVerdict(t *testing.T, logID protocol.Hash, epoch uint64, outcome protocol.Outcome) *Entry {
	t.Helper()
	record := protocol.Record{Log: logID, Verdict: &protocol.Verdict{Epoch: epoch, Outcome: outcome, Reason: protocol.ReasonLogWithheld}}
	entry, err := NewReader(testGenesis, nil).Decode(api.Record{Index: 10 + epoch, Data: wire.Encode(&record)})
	if err != nil || !IsID(entry.ID) {
		t.Fatalf("Decode returned %+v, %v", entry, err)
	}
	return entry
}

func TestUnverifiedEpochIsCoveredByTheNextConsistentOneOfItsLog(t *testing.T) {
	firstLog, successorLog := testGenesis.Log.Descriptor.ComputeID(), protocol.Hash{0xab}
	entries := []*Entry{
		decodeVerdict(t, firstLog, 0, protocol.Unverified),
		decodeVerdict(t, firstLog, 1, protocol.Unverified),
		decodeVerdict(t, firstLog, 2, protocol.Consistent),
		decodeVerdict(t, firstLog, 3, protocol.Consistent),
		decodeVerdict(t, firstLog, 4, protocol.Unverified),
		decodeVerdict(t, firstLog, 5, protocol.Convicted),
		decodeVerdict(t, successorLog, 5, protocol.Consistent),
	}
	SetCoveredBy(entries)
	var actual []string
	for _, entry := range entries {
		if actual = append(actual, entry.ID); entry.CoveredBy != nil {
			actual = append(actual, fmt.Sprint("covered_by ", *entry.CoveredBy))
		}
	}
	expected := []string{"epoch-0", "covered_by 2", "epoch-1", "covered_by 2", "epoch-2", "epoch-3", "epoch-4", "epoch-5", "epoch-5-ab000000"}
	if !slices.Equal(actual, expected) {
		t.Errorf("entries are %q, expected %q", actual, expected)
	}
}

func openTestWebhook(t *testing.T, url, directory string) *Webhook {
	t.Helper()
	webhook, err := OpenWebhook(testGenesis, url, directory)
	if err != nil {
		t.Fatal(err)
	}
	return webhook
}

func TestWebhookRetriesUntilAccepted(t *testing.T) {
	statuses := []int{http.StatusInternalServerError, http.StatusFound, http.StatusNoContent}
	requests := make(chan string, 2*len(statuses))
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body payload
		_ = json.NewDecoder(request.Body).Decode(&body)
		writer.Header().Set("Location", "/elsewhere")
		writer.WriteHeader(statuses[len(requests)%len(statuses)])
		requests <- fmt.Sprint(request.Method, " ", request.URL, " ", request.Header.Get("Idempotency-Key"), " ", body.Text)
	}))
	defer receiver.Close()
	directory, entry := t.TempDir(), decodeVerdict(t, protocol.Hash{}, 3, protocol.Consistent)
	if err := openTestWebhook(t, receiver.URL+"/hook", directory).Deliver(t.Context(), entry); err != nil || len(requests) != len(statuses) {
		t.Fatalf("Deliver returned %v after %d requests, expected %d", err, len(requests), len(statuses))
	}
	for range statuses {
		if request, expected := <-requests, fmt.Sprintf("POST /hook %s-13 Epoch 3 is consistent", testGenesis.ID()); !strings.HasPrefix(request, expected) {
			t.Errorf("request is %q, expected %q", request, expected)
		}
	}
	for path, expected := range map[string]uint64{"/hook": 14, "/other": 0} {
		if index := openTestWebhook(t, receiver.URL+path, directory).GetNextIndex(); index != expected {
			t.Errorf("the cursor of %s is %d, expected %d", path, index, expected)
		}
	}
}

func TestFailedDeliveryKeepsTheCursorAndHidesTheURL(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer receiver.Close()
	directory, url := t.TempDir(), receiver.URL+"/secret"
	ctx, cancel := context.WithCancel(t.Context())
	webhook := openTestWebhook(t, url, directory)
	webhook.OnRetry = func(_ *Entry, err error, _ time.Duration) {
		if cancel(); strings.Contains(err.Error(), "secret") {
			t.Errorf("error %q quotes the URL", err)
		}
	}
	err := webhook.Deliver(ctx, decodeVerdict(t, protocol.Hash{}, 3, protocol.Consistent))
	if index := openTestWebhook(t, url, directory).GetNextIndex(); !errors.Is(err, context.Canceled) || index != 0 {
		t.Errorf("Deliver returned %v and the cursor is %d", err, index)
	}
	if err := os.WriteFile(webhook.cursorPath, []byte(`{"format_version": 2}`), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := OpenWebhook(testGenesis, url, directory); err == nil || !strings.Contains(err.Error(), "format_version is 2") {
		t.Errorf("OpenWebhook returned %v for an unknown version", err)
	}
}

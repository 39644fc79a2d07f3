package verdicts

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRefusedRecordsDoNotBlockAConviction(t *testing.T) {
	var isDelivered atomic.Bool
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ ID string }
		if _ = json.NewDecoder(request.Body).Decode(&body); body.ID == "conviction-1" {
			isDelivered.Store(true)
		} else {
			writer.WriteHeader(http.StatusUnprocessableEntity)
		}
	}))
	t.Cleanup(receiver.Close)
	directory := t.TempDir()
	webhook, refused := openTestWebhook(t, receiver.URL, directory), decodeVerdict(t, protocol.Hash{}, 0, protocol.Consistent)
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error { return webhook.Deliver(ctx, refused) })
	for offset, id := range []string{"conviction-0", "conviction-1"} {
		webhook.QueueConviction(&Entry{ID: id, Index: refused.Index + 1 + uint64(offset)})
	}
	testutil.WaitUntil(t, 20*time.Second, "the delivery of the conviction", isDelivered.Load)
	if index := openTestWebhook(t, receiver.URL, directory).GetNextIndex(); index != 0 {
		t.Errorf("the cursor is %d; expected it before the refused record", index)
	}
}

// receiverFunc is an HTTP transport that returns the status for the record at index.
type receiverFunc func(index uint64) (status int)

func (f receiverFunc) RoundTrip(request *http.Request) (*http.Response, error) {
	var body struct {
		Index uint64 `json:"record_index"`
	}
	if err := json.NewDecoder(request.Body).Decode(&body); err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: f(body.Index), Body: http.NoBody}, nil
}

func TestConvictionPassesTheBacklogOfASlowReceiverOnly(t *testing.T) {
	const convictionIndex = 5
	for latency, expected := range map[time.Duration][]uint64{time.Millisecond: {0, 1, 2, 3, 4, 5}, 3 * time.Second: {0, 1, 5, 2, 3, 4, 5}} {
		synctest.Test(t, func(t *testing.T) {
			var received []uint64
			webhook := openTestWebhook(t, "http://receiver.invalid", t.TempDir())
			webhook.sender.Client.Transport = receiverFunc(func(index uint64) int {
				time.Sleep(latency)
				received = append(received, index)
				return http.StatusOK
			})
			webhook.QueueConviction(&Entry{Index: convictionIndex})
			for index := range uint64(convictionIndex + 1) {
				testutil.RequireNoError(t, webhook.Deliver(t.Context(), &Entry{Index: index}))
			}
			if !slices.Equal(received, expected) {
				t.Errorf("a receiver with latency %s got the records %v; expected %v", latency, received, expected)
			}
		})
	}
}

func TestConvictionDoesNotInheritTheBackoffOfARefusedRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const convictionIndex, failureCount = 1, 2
		var attemptCount atomic.Int64
		webhook := openTestWebhook(t, "http://receiver.invalid", t.TempDir())
		webhook.sender.Client.Transport = receiverFunc(func(index uint64) int {
			if index == convictionIndex && attemptCount.Add(1) > failureCount {
				return http.StatusOK
			}
			return http.StatusServiceUnavailable
		})
		go func() { _ = webhook.Deliver(t.Context(), &Entry{}) }()
		time.Sleep(time.Hour)
		webhook.QueueConviction(&Entry{Index: convictionIndex})
		time.Sleep(2 * time.Second)
		if count := attemptCount.Load(); count != failureCount+1 {
			t.Errorf("the conviction was posted %d times in 2 s; expected %d", count, failureCount+1)
		}
	})
}

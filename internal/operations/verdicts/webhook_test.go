package verdicts

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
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

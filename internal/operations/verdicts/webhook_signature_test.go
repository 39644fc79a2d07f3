package verdicts

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestReceiverVerifiesASignedDelivery(t *testing.T) {
	signer, err := standardwebhooks.NewWebhookRaw([]byte("a secret of at least 24 bytes"))
	testutil.RequireNoError(t, err)
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); signer.Verify(body, request.Header) != nil {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer receiver.Close()
	webhook := openTestWebhook(t, receiver.URL, t.TempDir())
	if webhook.post(t.Context(), new(Entry)) == nil {
		t.Error("the receiver accepted an unsigned delivery")
	}
	webhook.Signer = signer
	testutil.RequireNoError(t, webhook.post(t.Context(), new(Entry)))
}

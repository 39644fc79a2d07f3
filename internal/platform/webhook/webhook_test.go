package webhook

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestReceiverVerifiesASignedDelivery(t *testing.T) {
	secret := strings.Repeat("A", minSecretLength)
	signer, err := standardwebhooks.NewWebhook(secret)
	testutil.RequireNoError(t, err)
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); signer.Verify(body, request.Header) != nil {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	}))
	defer receiver.Close()
	for _, isSigned := range []bool{false, true} {
		if isSigned {
			t.Setenv(SecretVariable, secret)
		}
		sender, err := NewSender(receiver.URL)
		testutil.RequireNoError(t, err)
		if err := sender.Post(t.Context(), "id", "payload"); (err == nil) != isSigned {
			t.Errorf("signed is %t, and the delivery has error %v", isSigned, err)
		}
	}
}

package webhook

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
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

func TestDeliveriesShareAConnection(t *testing.T) {
	var addresses sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		addresses.Store(request.RemoteAddr, true)
		_, _ = io.WriteString(writer, `{"ok": true}`)
	}))
	defer receiver.Close()
	sender, err := NewSender(receiver.URL)
	testutil.RequireNoError(t, err)
	const deliveryCount = 20
	for range deliveryCount {
		testutil.RequireNoError(t, sender.Post(t.Context(), "id", "payload"))
	}
	connectionCount := 0
	for range addresses.Range {
		connectionCount++
	}
	if connectionCount != 1 {
		t.Errorf("%d deliveries used %d connections", deliveryCount, connectionCount)
	}
}

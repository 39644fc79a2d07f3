// Package webhook posts JSON to a receiver, signed as the Standard Webhooks specification says.
package webhook

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"strings"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
)

const (
	// SecretVariable is the environment variable that has the signing secret, in base64.
	SecretVariable   = "TALLYROD_WEBHOOK_SECRET" //nolint:gosec // It is the variable's name.
	minSecretLength  = 32
	deliveryTimeout  = 15 * time.Second
	maxResponseBytes = 64 << 10
)

// Sender posts to one URL. No error quotes that, because it may hold a secret.
type Sender struct {
	Client *http.Client
	url    string
	// signer is nil without SecretVariable.
	signer *standardwebhooks.Webhook
}

// NewSender validates rawURL and SecretVariable.
func NewSender(rawURL string) (_ *Sender, err error) {
	if parsed, err := url.Parse(rawURL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("the webhook is not an http or https URL")
	}
	// Following a redirect could turn the POST into a GET, which would succeed without the body.
	s := &Sender{url: rawURL, Client: &http.Client{Timeout: deliveryTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}}
	if secret, isSet := os.LookupEnv(SecretVariable); isSet {
		if s.signer, err = standardwebhooks.NewWebhook(secret); err != nil || len(strings.TrimPrefix(secret, "whsec_")) < minSecretLength {
			return nil, fmt.Errorf("%s is not the base64 encoding of at least 24 bytes; 'openssl rand -base64 32' prints one", SecretVariable)
		}
	}
	return s, nil
}

// Post makes one attempt, which succeeds with a 2xx status. A repeated payload has the same id.
func (s *Sender) Post(ctx context.Context, id string, payload any) error {
	body, err := json.Marshal(payload)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Idempotency-Key", id)
	if now := time.Now(); s.signer != nil {
		signature, err := s.signer.Sign(id, now, body)
		if err != nil {
			return err
		}
		request.Header.Set(standardwebhooks.HeaderWebhookID, id)
		request.Header.Set(standardwebhooks.HeaderWebhookTimestamp, strconv.FormatInt(now.Unix(), 10))
		request.Header.Set(standardwebhooks.HeaderWebhookSignature, signature)
	}
	response, err := s.Client.Do(request)
	if err != nil {
		return cmp.Or(errors.Unwrap(err), err) // *url.Error quotes the URL
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxResponseBytes) // The connection is reused only after its body is read. The status alone decides.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered with status %d", response.StatusCode)
	}
	return nil
}

package transport

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
)

// Get fetches a path that the server registered with inbound.Server.Mount, on a new
// connection that is authenticated as by [NewClient]. A status other than 200
// is a *protocol.Error.
func Get(ctx context.Context, endpoint protocol.Endpoint, path string) ([]byte, error) {
	target, err := parseEndpoint(endpoint, ClientOptions{})
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(endpoint.URL, "/")+path, nil)
	if err != nil {
		return nil, err
	}
	result, err := (&http.Transport{Proxy: http.ProxyURL(target.proxy), TLSClientConfig: target.tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer result.Body.Close()
	body, err := io.ReadAll(io.LimitReader(result.Body, framing.MaxMessageBytes))
	if err == nil && result.StatusCode != framing.StatusOK {
		return nil, newRefusal(result.StatusCode, bytes.TrimSpace(body))
	}
	return body, err
}

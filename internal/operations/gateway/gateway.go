// Package gateway serves the directory to unmodified HTTP clients. Every request
// is one verified read by a client that attests on their behalf.
package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxConcurrentReads bounds the responses that are being received and verified.
	maxConcurrentReads = 128
	// maxWaitingRequests bounds those reads and the requests that wait for one.
	maxWaitingRequests = 4096
	// VersionHeader states the key's version, also with status 404.
	VersionHeader = "Tallyrod-Version"
)

var errOverloaded = errors.New("the gateway is overloaded")

// Client is the part of *client.Client that answers requests.
type Client interface {
	GetIfChanged(ctx context.Context, key string, knownVersion uint64) (client.Item, error)
}

// Handler answers GET and HEAD /KEY.
type Handler struct {
	client                  Client
	keyPrefix               string
	logger                  *slog.Logger
	values                  *valueCache
	readSlots, waitingSlots *semaphore.Weighted
	failureLog              rate.Sometimes
}

// NewHandler returns a handler that maps the path /KEY to keyPrefix + KEY.
func NewHandler(reader Client, keyPrefix string, logger *slog.Logger) *Handler {
	return &Handler{
		client: reader, keyPrefix: keyPrefix, logger: logger, values: newValueCache(maxIdleBytes, maxActiveBytes),
		readSlots: semaphore.NewWeighted(maxConcurrentReads), waitingSlots: semaphore.NewWeighted(maxWaitingRequests),
		failureLog: rate.Sometimes{Interval: time.Second},
	}
}

// ServeHTTP implements http.Handler. The path is not cleaned, because "//" and ".." are valid in a key.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Content-Security-Policy", "default-src 'none'; sandbox")
	header.Set("Access-Control-Allow-Origin", "*")
	if request.Method != http.MethodGet && request.Method != http.MethodHead {
		header.Set("Allow", "GET, HEAD")
		http.Error(writer, fmt.Sprintf("method is %q; expected GET or HEAD", request.Method), http.StatusMethodNotAllowed)
		return
	}
	key := h.keyPrefix + strings.TrimPrefix(request.URL.Path, "/")
	if err := protocol.ValidateKey(key); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	item, err := h.readItem(request.Context(), key)
	if err != nil {
		h.writeFailure(writer, request, err)
		return
	}
	if !item.Found {
		header.Set(VersionHeader, strconv.FormatUint(item.Version, 10))
		http.Error(writer, fmt.Sprintf("key %q is proven absent", key), http.StatusNotFound)
		return
	}
	value, isAcquired := h.values.acquire(item)
	if !isAcquired {
		h.writeFailure(writer, request, errOverloaded)
		return
	}
	defer h.values.release(item.ValueHash)
	// A cache may store the value, but must revalidate each use, which is again a verified and attested read.
	header.Set("Cache-Control", "no-cache, must-revalidate, no-transform")
	header.Set("Content-Type", "application/octet-stream")
	header.Set("ETag", `"`+item.ValueHash.String()+`"`)
	header.Set(VersionHeader, strconv.FormatUint(item.Version, 10))
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(value))
}

// readItem returns the current record of key with its value. A cached value saves only its transfer, never the read.
func (h *Handler) readItem(ctx context.Context, key string) (client.Item, error) {
	if !h.waitingSlots.TryAcquire(1) {
		return client.Item{}, errOverloaded
	}
	defer h.waitingSlots.Release(1)
	ctx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	if h.readSlots.Acquire(ctx, 1) != nil {
		return client.Item{}, errOverloaded
	}
	defer h.readSlots.Release(1)
	cached := h.values.get(key)
	item, err := h.client.GetIfChanged(ctx, key, cached.version)
	switch {
	case err != nil || !item.Unchanged:
		return item, err
	case item.ValueHash != cached.hash: // a successor log has another value at this version
		return h.client.GetIfChanged(ctx, key, 0)
	}
	item.Value = cached.value
	return item, nil
}

// writeFailure keeps the cause, which may name internal addresses and files, out of the response.
func (h *Handler) writeFailure(writer http.ResponseWriter, request *http.Request, err error) {
	status, message := http.StatusServiceUnavailable, "no verified answer is available"
	switch {
	case errors.Is(err, client.ErrViolation):
		status, message = http.StatusBadGateway, "the server is convicted or has signed conflicting checkpoints"
	case errors.Is(err, client.ErrRejected):
		status, message = http.StatusBadGateway, "the server's response failed verification"
	case errors.Is(err, errOverloaded):
		message = errOverloaded.Error()
	}
	if status == http.StatusServiceUnavailable {
		writer.Header().Set("Retry-After", "1")
	}
	if request.Context().Err() == nil {
		h.failureLog.Do(func() { h.logger.Warn("read failed", "status", status, "error", err) })
	}
	http.Error(writer, message, status)
}

// Package gateway serves the directory to unmodified HTTP clients. Every request
// is answered from a later verified read by a client that attests on their behalf.
package gateway

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxConcurrentReads bounds the responses that are being received and verified.
	maxConcurrentReads = 128
	// stalledReadDelay is the time after which a read without a large response lets another start.
	stalledReadDelay = time.Second
	// maxWaitingRequests bounds those reads and the requests that wait for one.
	maxWaitingRequests = 4096
	// VersionHeader states the key's version, also with status 404.
	VersionHeader = "Tallyrod-Version"
	// ConfirmedHeader is "true" if 2f+1 aggregators have cosigned the log that answered, and otherwise "false".
	ConfirmedHeader = "Tallyrod-Confirmed"
	allowedMethods  = "GET, HEAD, OPTIONS"
)

var (
	errOverloaded = errors.New("the gateway is overloaded")

	// commonFields are in every response.
	commonFields = []headerField{
		newField("Cache-Control", "no-store"),
		newField("X-Content-Type-Options", "nosniff"),
		newField("Content-Security-Policy", "default-src 'none'; sandbox"),
		newField("Access-Control-Allow-Origin", "*"),
		newField("Access-Control-Expose-Headers", "ETag, Accept-Ranges, Content-Range, Retry-After, "+VersionHeader+", "+ConfirmedHeader),
	}
)

// Client is the part of *client.Client that answers requests.
type Client interface {
	GetIfChanged(ctx context.Context, key string, knownVersion uint64) (client.Item, error)
}

// Handler answers GET and HEAD /KEY.
type Handler struct {
	client          Client
	keyPrefix       string
	ledgerID        protocol.Hash
	logger          *slog.Logger
	values          *valueCache
	representations representationCache
	reader          sharedReader
	readSlots       *transport.DownloadLimiter
	waitingSlots    *semaphore.Weighted
	failureLog      rate.Sometimes
}

// NewHandler returns a handler that maps the path /KEY to keyPrefix + KEY.
func NewHandler(reader Client, ledgerID protocol.Hash, keyPrefix string, logger *slog.Logger) *Handler {
	budget := newMemoryBudget(getMemoryLimit())
	h := &Handler{
		client: reader, ledgerID: ledgerID, keyPrefix: keyPrefix, logger: logger, values: newValueCache(budget.idleBytes, budget.activeBytes),
		readSlots: transport.NewDownloadLimiter(maxConcurrentReads, budget.largeResponseCount, func() time.Duration { return stalledReadDelay }), waitingSlots: semaphore.NewWeighted(maxWaitingRequests),
		failureLog: rate.Sometimes{Interval: time.Second},
	}
	h.reader = sharedReader{read: h.fetchItem, queues: map[string]*readQueue{}}
	return h
}

// ServeHTTP implements http.Handler.
func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	addFields(header, commonFields)
	switch request.Method {
	case http.MethodGet, http.MethodHead:
		h.serveKey(writer, request)
	case http.MethodOptions:
		header.Set("Allow", allowedMethods)
		header.Set("Access-Control-Allow-Methods", allowedMethods)
		header.Set("Access-Control-Allow-Headers", "*, Authorization") // The wildcard excludes Authorization.
		header.Set("Access-Control-Max-Age", "86400")
		writer.WriteHeader(http.StatusNoContent)
	default:
		header.Set("Allow", allowedMethods)
		http.Error(writer, fmt.Sprintf("method is %q; expected GET or HEAD", request.Method), http.StatusMethodNotAllowed)
	}
}

func (h *Handler) serveKey(writer http.ResponseWriter, request *http.Request) {
	header, path := writer.Header(), strings.TrimPrefix(request.URL.Path, "/")
	key := h.keyPrefix + path
	if err := protocol.ValidateKey(key); err != nil && key != "" {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	item, needsSlash, err := h.readPath(request.Context(), path)
	if err != nil {
		h.writeFailure(writer, request, err)
		return
	}
	if needsSlash || !item.Found {
		addFields(header, listRecordFields(&item))
	}
	if needsSlash {
		redirectToDirectory(writer, request)
		return
	}
	if !item.Found {
		http.Error(writer, fmt.Sprintf("key %q is proven absent", key), http.StatusNotFound)
		return
	}
	value, isAcquired := h.values.acquire(item)
	if !isAcquired {
		h.writeFailure(writer, request, errOverloaded)
		return
	}
	defer h.values.release(item.ValueHash)
	h.serveValue(writer, request, &item, value)
}

// readItem returns the current record of key with its value.
func (h *Handler) readItem(ctx context.Context, key string) (client.Item, error) {
	if !h.waitingSlots.TryAcquire(1) {
		return client.Item{}, errOverloaded
	}
	defer h.waitingSlots.Release(1)
	return h.reader.readKey(ctx, key)
}

// fetchItem reads key and caches its value. A cached value saves only its transfer, never the read.
func (h *Handler) fetchItem(ctx context.Context, key string) (client.Item, error) {
	ctx, cancel := routing.WithDefaultTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	ctx, release, err := h.readSlots.Acquire(ctx)
	if err != nil {
		return client.Item{}, fmt.Errorf("%w: %w", errOverloaded, err)
	}
	defer release()
	// A version identifies a value only on one log, so the cache is compared by hash.
	cached, knownVersion := h.values.get(key), uint64(0)
	if cached.value != nil {
		knownVersion = protocol.AnyVersion
	}
	item, err := h.client.GetIfChanged(ctx, key, knownVersion)
	switch {
	case err != nil || knownVersion == 0 || !item.Found:
	case item.ValueHash != cached.hash:
		item, err = h.client.GetIfChanged(ctx, key, 0)
	default:
		item.Value = cached.value
	}
	if err == nil {
		h.values.storeItem(item)
	}
	return item, err
}

// writeFailure keeps the cause, which may name internal addresses and files, out of the response.
func (h *Handler) writeFailure(writer http.ResponseWriter, request *http.Request, err error) {
	status, message := http.StatusServiceUnavailable, "no verified answer is available"
	switch {
	case errors.Is(err, client.ErrDeletionPending):
		message = "a deletion of the key, or the revocation of its publisher, is pending"
	case errors.Is(err, client.ErrViolation):
		status, message = http.StatusBadGateway, "the server is convicted or has signed conflicting checkpoints"
	case errors.Is(err, client.ErrRejected):
		status, message = http.StatusBadGateway, "the server's response failed verification"
	case errors.Is(err, client.ErrUnconfirmed):
		message = "the aggregators did not confirm the answer"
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

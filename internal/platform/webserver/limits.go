package webserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
)

const (
	// maxHTTP2Requests bounds the running requests of HTTP/2, as maxConnections does those of HTTP/1.1.
	maxHTTP2Requests = 8192
	// A response is aborted if its client takes over stallTimeout for each chunkBytes, on average.
	// One chunk can take longer: the kernel wakes a blocked writer only once much of the send buffer is free.
	stallTimeout = time.Minute
	chunkBytes   = 32 << 10
)

type connContextKey struct{}

func addConnToContext(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connContextKey{}, conn)
}

// limitRequests bounds the number and the duration of the responses that clients do not read. handler gets no request body over HTTP/2.
func limitRequests(handler http.Handler) http.Handler {
	limiter := inbound.NewHTTP2Limiter(maxHTTP2Requests, stallTimeout)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer = &progressWriter{ResponseWriter: writer, deadline: time.Now().Add(writeTimeout), remainingTimeout: stallTimeout}
		if request.ProtoMajor != 2 || request.TLS == nil {
			handler.ServeHTTP(writer, request)
			return
		}
		_ = request.Body.Close() // net/http would buffer 1 MiB for each connection.
		limiter.ServeRequest(request.Context().Value(connContextKey{}).(*tls.Conn).NetConn(), handler, writer, request)
	})
}

// progressWriter applies stallTimeout within the deadline of the whole response.
type progressWriter struct {
	http.ResponseWriter
	deadline time.Time
	// remainingTimeout grows with the written bytes, and shrinks by the duration of each write.
	remainingTimeout time.Duration
}

func (w *progressWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *progressWriter) Write(data []byte) (writtenBytes int, err error) {
	controller := http.NewResponseController(w.ResponseWriter)
	defer func() { _ = controller.SetWriteDeadline(w.deadline) }()
	for chunk := range slices.Chunk(data, chunkBytes) {
		startTime := time.Now()
		_ = controller.SetWriteDeadline(w.getStallDeadline()) // Write fails too.
		count, err := w.ResponseWriter.Write(chunk)
		w.remainingTimeout += stallTimeout*time.Duration(count)/chunkBytes - time.Since(startTime)
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// FlushError implements http.ResponseController.Flush.
func (w *progressWriter) FlushError() error {
	controller := http.NewResponseController(w.ResponseWriter)
	_ = controller.SetWriteDeadline(w.getStallDeadline()) // Flush fails too.
	return controller.Flush()
}

func (w *progressWriter) getStallDeadline() time.Time {
	return time.Now().Add(min(w.remainingTimeout, time.Until(w.deadline)))
}

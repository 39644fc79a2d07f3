package webserver

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync"
	"time"
)

// A response takes these when it needs them, so they are likely to be in the CPU's cache.
var (
	responseBuffers = sync.Pool{New: func() any { return bufio.NewWriter(nil) }}
	responseHeaders = sync.Pool{New: func() any { return http.Header{} }}
)

// directResponse is the http.ResponseWriter of a directConn. Errors of its buffer show in Write and finish.
type directResponse struct {
	conn   *directConn
	header http.Header
	buffer *bufio.Writer
	// body is nil until WriteHeader.
	body   io.Writer
	chunks io.WriteCloser
	// remainingBytes counts down from Content-Length. It is negative without one.
	remainingBytes int64
	deadline       time.Time
	isHead         bool
}

func (r *directResponse) start(request *http.Request) {
	*r = directResponse{conn: r.conn, remainingBytes: -1, deadline: time.Now().Add(writeTimeout), isHead: request.Method == http.MethodHead}
}

func (r *directResponse) Header() http.Header {
	if r.header == nil {
		r.header = responseHeaders.Get().(http.Header)
	}
	return r.header
}

// SetWriteDeadline implements http.ResponseController. Only a write to the connection starts the timer.
func (r *directResponse) SetWriteDeadline(deadline time.Time) error {
	r.deadline = deadline
	return nil
}

type deadlineWriter directResponse

func (w *deadlineWriter) Write(data []byte) (int, error) {
	_ = w.conn.SetWriteDeadline(w.deadline) // Write fails too.
	return w.conn.Write(data)
}

func (r *directResponse) WriteHeader(status int) {
	if r.body != nil {
		return
	}
	r.buffer = responseBuffers.Get().(*bufio.Writer)
	r.buffer.Reset((*deadlineWriter)(r))
	text := strconv.AppendInt(append(r.buffer.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	text = append(append(text, ' '), http.StatusText(status)...)
	text = time.Now().UTC().AppendFormat(append(text, "\r\nDate: "...), http.TimeFormat)
	for name, values := range r.header {
		for _, value := range values {
			if !strings.Contains(value, "\n") && !strings.Contains(value, "\r") {
				text = append(append(append(append(text, "\r\n"...), name...), ": "...), value...)
			}
		}
	}
	if r.conn.listener.isClosed.Load() {
		text = append(text, "\r\nConnection: close"...)
	}
	if r.isHead || status == http.StatusNoContent || status == http.StatusNotModified {
		r.body = io.Discard
	} else if length := r.header["Content-Length"]; len(length) > 0 {
		r.body = r.buffer
		r.remainingBytes, _ = strconv.ParseInt(length[0], 10, 64) // An invalid length admits no body.
	} else {
		text, r.chunks = append(text, "\r\nTransfer-Encoding: chunked"...), httputil.NewChunkedWriter(r.buffer)
		r.body = r.chunks
	}
	_, _ = r.buffer.Write(append(text, "\r\n\r\n"...))
}

func (r *directResponse) Write(data []byte) (int, error) {
	if r.WriteHeader(http.StatusOK); r.remainingBytes >= int64(len(data)) {
		r.remainingBytes -= int64(len(data))
	} else if r.remainingBytes >= 0 {
		return 0, http.ErrContentLength
	}
	return r.body.Write(data)
}

// finish reports whether the response is complete, so that the connection can carry another.
func (r *directResponse) finish() bool {
	if r.WriteHeader(http.StatusOK); r.chunks != nil {
		_ = r.chunks.Close()
		_, _ = r.buffer.WriteString("\r\n")
	}
	if r.header != nil {
		clear(r.header)
		responseHeaders.Put(r.header)
	}
	defer responseBuffers.Put(r.buffer)
	return r.buffer.Flush() == nil && r.remainingBytes <= 0
}

package node

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLines  = 4096
	logWriteTimeout = 20 * time.Millisecond
)

// GetLogOutput returns the standard error of a service, which keeps working if nobody reads that. The default logger then uses it too.
var GetLogOutput = sync.OnceValue(func() io.Writer {
	output := newQueuedWriter(os.Stderr)
	log.SetOutput(output)
	return output
})

type queuedLine struct {
	text    []byte
	written chan struct{}
}

// queuedWriter waits for each line, so that an exit loses none, until one exceeds logWriteTimeout.
// Until the output has caught up it then only queues lines, and counts those beyond maxQueuedLines.
type queuedWriter struct {
	lines        chan queuedLine
	isBlocked    atomic.Bool
	droppedCount atomic.Int64
}

func newQueuedWriter(output io.Writer) *queuedWriter {
	w := &queuedWriter{lines: make(chan queuedLine, maxQueuedLines)}
	go func() {
		for line := range w.lines {
			_, _ = output.Write(line.text) // There is nowhere to report an error.
			if len(w.lines) == 0 {
				if count := w.droppedCount.Swap(0); count > 0 {
					_, _ = fmt.Fprintf(output, `{"level":"WARN","msg":"standard error was blocked","dropped_lines":%d}`+"\n", count)
				}
				w.isBlocked.Store(false)
			}
			close(line.written)
		}
	}()
	return w
}

// Write implements io.Writer.
func (w *queuedWriter) Write(text []byte) (int, error) {
	line := queuedLine{bytes.Clone(text), make(chan struct{})}
	select {
	case w.lines <- line:
	default:
		w.droppedCount.Add(1)
		return len(text), nil
	}
	if !w.isBlocked.Load() {
		select {
		case <-line.written:
		case <-time.After(logWriteTimeout):
			w.isBlocked.Store(true)
		}
	}
	return len(text), nil
}

package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	chunkBytes        = 64 << 10
	heartbeatInterval = time.Second

	// maxQueuedBytes is the backlog at which one connection refuses payloads.
	maxQueuedBytes = 32 << 20

	// publicFlushInterval is the minimum time between two small writes on a
	// public connection. Peer connections use zero. See journal/transport.md.
	publicFlushInterval = 500 * time.Microsecond
)

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// frameWriter coalesces frames from any number of goroutines into few writes.
// Enqueueing never waits for the network.
type frameWriter struct {
	flushInterval time.Duration
	wakeup        chan struct{}
	queuedBytes   atomic.Int64  // enqueued and not yet written
	totalBytes    *atomic.Int64 // the same, summed over the writers that share it

	mutex  sync.Mutex
	chunks [][]byte
	closed bool
}

func newFrameWriter(flushInterval time.Duration, totalBytes *atomic.Int64) *frameWriter {
	return &frameWriter{flushInterval: flushInterval, totalBytes: totalBytes, wakeup: make(chan struct{}, 1)}
}

// enqueue copies one frame into the queue. It returns false if the writer is
// closed or backlogLimit bytes are already queued.
func (w *frameWriter) enqueue(header frameHeader, route string, payload []byte, backlogLimit int64) bool {
	header.payloadBytes = uint32(len(payload))
	encoded := header.encode()
	size := int64(frameHeaderBytes + len(route) + len(payload))

	w.mutex.Lock()
	if w.closed || w.queuedBytes.Load() >= backlogLimit {
		w.mutex.Unlock()
		return false
	}
	wasEmpty := len(w.chunks) == 0
	w.chunks = appendToChunks(w.chunks, encoded[:])
	w.chunks = appendToChunks(w.chunks, route)
	w.chunks = appendToChunks(w.chunks, payload)
	w.addQueuedBytes(size)
	w.mutex.Unlock()

	if wasEmpty {
		select {
		case w.wakeup <- struct{}{}:
		default:
		}
	}
	return true
}

func appendToChunks[Bytes string | []byte](chunks [][]byte, data Bytes) [][]byte {
	for len(data) > 0 {
		if len(chunks) == 0 || len(chunks[len(chunks)-1]) == chunkBytes {
			chunks = append(chunks, chunkPool.Get().(*[chunkBytes]byte)[:0])
		}
		last := &chunks[len(chunks)-1]
		count := min(len(data), chunkBytes-len(*last))
		*last = append(*last, data[:count]...)
		data = data[count:]
	}
	return chunks
}

func (w *frameWriter) addQueuedBytes(delta int64) {
	w.queuedBytes.Add(delta)
	w.totalBytes.Add(delta)
}

// run writes queued frames and heartbeats to conn until ctx ends or a write
// fails. A write fails when one chunk is not accepted within timeout.
func (w *frameWriter) run(ctx context.Context, conn net.Conn, timeout time.Duration) error {
	defer w.close()
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	var batch [][]byte
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-heartbeat.C:
			w.enqueue(frameHeader{kind: frameHeartbeat}, "", nil, 1)
			continue
		case <-w.wakeup:
		}
		w.mutex.Lock()
		batch, w.chunks = w.chunks, batch[:0]
		w.mutex.Unlock()
		if err := w.writeChunks(conn, batch, timeout); err != nil {
			return err
		}
		heartbeat.Reset(heartbeatInterval) // any frame shows that the connection is alive
		// Sleeping after the write leaves an isolated frame undelayed and
		// coalesces the frames of a busy connection.
		if w.queuedBytes.Load() < chunkBytes {
			time.Sleep(w.flushInterval)
		}
	}
}

func (w *frameWriter) writeChunks(conn net.Conn, chunks [][]byte, timeout time.Duration) error {
	defer clear(chunks)
	for _, chunk := range chunks {
		if err := conn.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return err
		}
		if err := writeGathered(conn, chunk); err != nil {
			return err
		}
		w.addQueuedBytes(-int64(len(chunk)))
		chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
	}
	return nil
}

// close discards the queue. It must not be called while run is writing.
func (w *frameWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closed, w.chunks = true, nil
	w.addQueuedBytes(-w.queuedBytes.Load())
}

package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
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
	// isBatched, if set, reports that frames come in batches, so that a pause would only delay the end of one.
	isBatched   func() bool
	wakeup      chan struct{}
	queuedBytes atomic.Int64  // enqueued and not yet written
	totalBytes  *atomic.Int64 // the same, summed over the writers that share it

	mutex  sync.Mutex
	chunks [][]byte
	// isAnnounced says that run has been woken for chunks.
	isAnnounced bool
	closed      bool

	// writing is held during a write. It guards the remaining fields.
	writing sync.Mutex
	conn    net.Conn // nil unless run is running
	batch   [][]byte
	// hasUnsent says that flush left records in the gatheringConn.
	hasUnsent bool
}

func newFrameWriter(flushInterval time.Duration, totalBytes *atomic.Int64) *frameWriter {
	return &frameWriter{flushInterval: flushInterval, totalBytes: totalBytes, wakeup: make(chan struct{}, 1)}
}

// enqueue copies one frame into the queue and wakes run. It returns false if the
// writer is closed or backlogLimit bytes are already queued.
func (w *frameWriter) enqueue(header frameHeader, route string, payload []byte, backlogLimit int64) bool {
	return w.appendFrame(header, route, payload, backlogLimit, true)
}

// appendFrame is enqueue if wakesWriter is true. Otherwise the caller must call flush.
func (w *frameWriter) appendFrame(header frameHeader, route string, payload []byte, backlogLimit int64, wakesWriter bool) bool {
	header.payloadBytes = uint32(len(payload))
	encoded := header.encode()
	size := int64(frameHeaderBytes + len(route) + len(payload))

	w.mutex.Lock()
	if w.closed || w.queuedBytes.Load() >= backlogLimit {
		w.mutex.Unlock()
		return false
	}
	wakesWriter = wakesWriter && !w.isAnnounced
	w.isAnnounced = w.isAnnounced || wakesWriter
	w.chunks = appendToChunks(w.chunks, encoded[:])
	w.chunks = appendToChunks(w.chunks, route)
	w.chunks = appendToChunks(w.chunks, payload)
	w.addQueuedBytes(size)
	w.mutex.Unlock()

	if wakesWriter {
		wait.Notify(w.wakeup)
	}
	return true
}

// flush writes a small queue on the caller's goroutine, which saves a thread wake-up.
// It never waits: whatever the socket does not accept at once is left to run. The connection must use TLS.
func (w *frameWriter) flush() {
	if w.queuedBytes.Load() == 0 {
		return
	}
	if w.queuedBytes.Load() <= chunkBytes && w.writing.TryLock() {
		isComplete := w.conn != nil && !w.hasUnsent && w.writeQueue(writeAvailable) == nil && !w.hasUnsent
		if w.writing.Unlock(); isComplete {
			return
		}
	}
	wait.Notify(w.wakeup)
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
	w.setConn(conn)
	defer w.setConn(nil)
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	writeWithTimeout := func(socket net.Conn, data []byte) (int, error) {
		if err := socket.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return 0, err
		}
		return socket.Write(data)
	}
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-heartbeat.C:
			w.appendFrame(frameHeader{kind: frameHeartbeat}, "", nil, 1, false)
		case <-w.wakeup:
		}
		w.writing.Lock()
		err := w.writeQueue(writeWithTimeout)
		if w.writing.Unlock(); err != nil {
			return err
		}
		heartbeat.Reset(heartbeatInterval) // any frame shows that the connection is alive
		// Sleeping after the write leaves an isolated frame undelayed and
		// coalesces the frames of a busy connection.
		if w.queuedBytes.Load() < chunkBytes && (w.isBatched == nil || !w.isBatched()) {
			time.Sleep(w.flushInterval)
		}
	}
}

func (w *frameWriter) setConn(conn net.Conn) {
	w.writing.Lock()
	defer w.writing.Unlock()
	w.conn = conn
}

// writeQueue passes the unsent records and all queued chunks to write. The caller holds w.writing.
func (w *frameWriter) writeQueue(write func(net.Conn, []byte) (int, error)) (err error) {
	w.mutex.Lock()
	w.batch, w.chunks, w.isAnnounced = w.chunks, w.batch[:0], false
	w.mutex.Unlock()
	defer clear(w.batch)
	if w.hasUnsent {
		w.hasUnsent, err = writeGathered(w.conn, nil, write)
	}
	for _, chunk := range w.batch {
		if err != nil {
			break
		}
		w.hasUnsent, err = writeGathered(w.conn, chunk, write)
		w.addQueuedBytes(-int64(len(chunk)))
		chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
	}
	return err
}

// close discards the queue. It must not be called while run is writing.
func (w *frameWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closed, w.chunks = true, nil
	w.addQueuedBytes(-w.queuedBytes.Load())
}

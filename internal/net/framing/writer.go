package framing

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// Limits of a writer.
const (
	ChunkBytes        = 64 << 10
	heartbeatInterval = time.Second
	// nodeHeartbeatInterval applies between nodes. It is below half of their idle timeout.
	nodeHeartbeatInterval = 2 * time.Second

	// MaxQueuedBytes is the backlog at which one connection refuses payloads.
	MaxQueuedBytes = 32 << 20

	// PublicFlushInterval is the minimum time between two small writes on a
	// public connection. Connections between nodes, which batch their calls, use zero. See journal/transport.md.
	PublicFlushInterval = 500 * time.Microsecond
)

var chunkPool = sync.Pool{New: func() any { return new([ChunkBytes]byte) }}

// FrameWriter coalesces frames from any number of goroutines into few writes.
// Enqueueing never waits for the network.
type FrameWriter struct {
	flushInterval time.Duration
	// IsBatched, if set, reports that frames come in batches, so that a pause would only delay the end of one.
	IsBatched   func() bool
	wakeup      chan struct{}
	hasFlushed  atomic.Bool   // since the last heartbeat was due
	QueuedBytes atomic.Int64  // enqueued and not yet written
	totalBytes  *atomic.Int64 // the same, summed over the writers that share it

	mutex  sync.Mutex
	chunks [][]byte
	// isAnnounced says that Run has been woken for chunks.
	isAnnounced bool
	closed      bool

	// writing is held during a write. It guards the remaining fields.
	writing sync.Mutex
	conn    net.Conn // nil unless Run is running
	batch   [][]byte
	// hasUnsent says that Flush left records in the GatheringConn.
	hasUnsent bool
}

// NewFrameWriter returns a writer that counts its queued bytes in totalBytes too.
func NewFrameWriter(flushInterval time.Duration, totalBytes *atomic.Int64) *FrameWriter {
	return &FrameWriter{flushInterval: flushInterval, totalBytes: totalBytes, wakeup: make(chan struct{}, 1)}
}

// Enqueue copies one frame into the queue and wakes Run. It returns false if the
// writer is closed or backlogLimit bytes are already queued.
func (w *FrameWriter) Enqueue(header FrameHeader, route string, payload []byte, backlogLimit int64) bool {
	return w.AppendFrame(header, route, payload, backlogLimit, true)
}

// AppendFrame is Enqueue if wakesWriter is true. Otherwise the caller must call Flush.
func (w *FrameWriter) AppendFrame(header FrameHeader, route string, payload []byte, backlogLimit int64, wakesWriter bool) bool {
	header.PayloadBytes = uint32(len(payload))
	encoded := header.Encode()
	size := int64(frameHeaderBytes + len(route) + len(payload))

	w.mutex.Lock()
	if w.closed || w.QueuedBytes.Load() >= backlogLimit {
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

// Flush writes a small queue on the caller's goroutine, which saves a thread wake-up.
// It never waits: whatever the socket does not accept at once is left to Run. The connection must use TLS.
func (w *FrameWriter) Flush() {
	if w.QueuedBytes.Load() == 0 {
		return
	}
	if w.QueuedBytes.Load() <= ChunkBytes && w.writing.TryLock() {
		isComplete := w.conn != nil && !w.hasUnsent && w.writeQueue(writeAvailable) == nil && !w.hasUnsent
		if w.writing.Unlock(); isComplete {
			w.hasFlushed.Store(true)
			return
		}
	}
	wait.Notify(w.wakeup)
}

func appendToChunks[Bytes string | []byte](chunks [][]byte, data Bytes) [][]byte {
	for len(data) > 0 {
		if len(chunks) == 0 || len(chunks[len(chunks)-1]) == ChunkBytes {
			chunks = append(chunks, chunkPool.Get().(*[ChunkBytes]byte)[:0])
		}
		last := &chunks[len(chunks)-1]
		count := min(len(data), ChunkBytes-len(*last))
		*last = append(*last, data[:count]...)
		data = data[count:]
	}
	return chunks
}

func (w *FrameWriter) addQueuedBytes(delta int64) {
	w.QueuedBytes.Add(delta)
	w.totalBytes.Add(delta)
}

// Run writes queued frames and heartbeats to conn until ctx ends or a write
// fails. A write fails when one chunk is not accepted within timeout. The caller must then call Close.
func (w *FrameWriter) Run(ctx context.Context, conn net.Conn, timeout time.Duration) error {
	w.setConn(conn)
	defer w.setConn(nil)
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	writeWithTimeout := newTimedWrite(timeout)
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-heartbeat.C:
			if w.hasFlushed.Swap(false) {
				heartbeat.Reset(w.getHeartbeatDelay())
				continue
			}
			w.AppendFrame(FrameHeader{Kind: frameHeartbeat}, "", nil, 1, false)
		case <-w.wakeup:
		}
		w.writing.Lock()
		err := w.writeQueue(writeWithTimeout)
		if w.writing.Unlock(); err != nil {
			return err
		}
		heartbeat.Reset(w.getHeartbeatDelay()) // any frame shows that the connection is alive
		// Sleeping after the write leaves an isolated frame undelayed and
		// coalesces the frames of a busy connection.
		if w.QueuedBytes.Load() < ChunkBytes && (w.IsBatched == nil || !w.IsBatched()) {
			time.Sleep(w.flushInterval)
		}
	}
}

func newTimedWrite(timeout time.Duration) func(net.Conn, []byte) (int, error) {
	return func(socket net.Conn, data []byte) (int, error) {
		if err := socket.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
			return 0, err
		}
		return socket.Write(data)
	}
}

// WriteFrameFrom writes a frame whose payload of header.PayloadBytes it reads meanwhile. The queued frames wait for it.
// conn and timeout are those of Run. A failure closes conn, because no frame may follow a partial one.
func (w *FrameWriter) WriteFrameFrom(conn net.Conn, header FrameHeader, payload io.Reader, timeout time.Duration) (err error) {
	w.writing.Lock()
	defer w.writing.Unlock()
	encoded, chunk := header.Encode(), chunkPool.Get().(*[ChunkBytes]byte)
	defer chunkPool.Put(chunk)
	frame, write := io.MultiReader(bytes.NewReader(encoded[:]), payload), newTimedWrite(timeout)
	for remainingBytes := len(encoded) + int(header.PayloadBytes); remainingBytes > 0 && err == nil; remainingBytes -= ChunkBytes {
		part := chunk[:min(remainingBytes, ChunkBytes)]
		if _, err = io.ReadFull(frame, part); err == nil {
			w.hasUnsent, err = writeGathered(conn, part, write)
		}
	}
	if err != nil {
		_ = conn.Close() // err has the cause.
	}
	return err
}

// getHeartbeatDelay aligns the heartbeats between nodes with the wall clock, so that those of all connections share one wake-up.
func (w *FrameWriter) getHeartbeatDelay() time.Duration {
	if w.flushInterval > 0 {
		return heartbeatInterval
	}
	return nodeHeartbeatInterval - time.Duration(time.Now().Nanosecond())
}

func (w *FrameWriter) setConn(conn net.Conn) {
	w.writing.Lock()
	defer w.writing.Unlock()
	w.conn = conn
}

// writeQueue passes the unsent records and all queued chunks to write. The caller holds w.writing.
func (w *FrameWriter) writeQueue(write func(net.Conn, []byte) (int, error)) (err error) {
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
		chunkPool.Put((*[ChunkBytes]byte)(chunk[:ChunkBytes]))
	}
	return err
}

// Close discards the queue. It must not be called while Run is writing.
func (w *FrameWriter) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.closed, w.chunks = true, nil
	w.addQueuedBytes(-w.QueuedBytes.Load())
}

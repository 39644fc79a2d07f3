package inbound

import (
	"bytes"
	"context"
	"io"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// minSharedValueBytes bounds the files of one response.
const minSharedValueBytes = 256 << 10

// spooledBody is a response of which at most framing.SmallMessageBytes are in memory, however slowly its client reads.
type spooledBody struct {
	io.Reader
	size int
	// release frees its files and its counts, as does the end of its connection.
	release context.CancelFunc
}

// canSpool reports whether a response of size bytes may be sent from files. A registered node has a reserve of memory instead.
func (c *serverConn) canSpool(size int) bool {
	return size > moderateBacklogBytes && c.server.spool != nil && !c.isRegistered.Load() && c.getBacklogBytes() < framing.MaxQueuedBytes
}

// spoolResponse returns nil if response is to be sent from memory. Half of that stays free for the responses that cannot be spooled.
func (c *Call) spoolResponse(response []byte) *spooledBody {
	conn, server := c.conn, c.conn.server
	if !conn.canSpool(len(response)) || server.getResponseBytes()+int64(len(response)) <= server.options.MaxResponseBytes/2 {
		return nil
	}
	var values []SharedValue
	if c.ListSharedValues != nil {
		values, c.ListSharedValues = c.ListSharedValues(), nil // It references the values.
	}
	ctx, release := context.WithCancel(conn.ctx)
	reader, memoryBytes, err := server.spool.storeResponse(ctx, response, values)
	if err != nil {
		release()
		return nil
	}
	countUntilDone(ctx, int64(memoryBytes), &conn.getByteCounts().responses)
	countUntilDone(ctx, int64(len(response)), &conn.unsentBytes, &server.spooledBytes)
	return &spooledBody{Reader: reader, size: len(response), release: release}
}

// storeResponse returns a reader of response that is valid until ctx ends. values are in the order in which response has them.
func (s *spool) storeResponse(ctx context.Context, response []byte, values []SharedValue) (_ io.Reader, memoryBytes int, err error) {
	gaps, values := splitResponse(response, values)
	unshared := bytes.Join(gaps, nil)
	var unsharedSource io.ReaderAt = bytes.NewReader(unshared)
	if memoryBytes = len(unshared); memoryBytes > framing.SmallMessageBytes {
		if unsharedSource, err = s.acquireUntilDone(ctx, SharedValue{Bytes: unshared}); err != nil {
			return nil, 0, err
		}
		memoryBytes = 0
	}
	var parts []io.Reader
	for index, offset := 0, int64(0); index < len(gaps); index, offset = index+1, offset+int64(len(gaps[index])) {
		if parts = append(parts, io.NewSectionReader(unsharedSource, offset, int64(len(gaps[index])))); index < len(values) {
			source, err := s.acquireUntilDone(ctx, values[index])
			if err != nil {
				return nil, 0, err
			}
			parts = append(parts, io.NewSectionReader(source, 0, int64(len(values[index].Bytes))))
		}
	}
	return io.MultiReader(parts...), memoryBytes, nil
}

func (s *spool) acquireUntilDone(ctx context.Context, value SharedValue) (io.ReaderAt, error) {
	acquired, err := s.acquireFile(value)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { s.releaseFile(acquired) })
	return acquired.file, nil
}

// splitResponse returns the large values that response has, and its parts before, between and after them.
func splitResponse(response []byte, values []SharedValue) (gaps [][]byte, found []SharedValue) {
	for _, value := range values {
		if len(value.Bytes) < minSharedValueBytes {
			continue
		}
		if before, after, isFound := bytes.Cut(response, value.Bytes); isFound {
			gaps, found, response = append(gaps, before), append(found, value), after
		}
	}
	return append(gaps, response), found
}

// sendSpooledBody is sendResponse for a successful call.
func (c *serverConn) sendSpooledBody(callID uint64, body *spooledBody) {
	if c.stream == nil {
		c.endPipelineHead()
		c.publishHTTPResponse(framing.StatusOK, &countedBody{c.newProgressReader(body, c.SetWriteDeadline), body.size, body.release})
		return
	}
	go func() { // The end of the connection ends it.
		defer body.release()
		header := framing.FrameHeader{Kind: framing.FrameResponse, CallID: callID, Argument: framing.StatusOK, PayloadBytes: uint32(body.size)}
		if c.stream.WriteFrameFrom(c.Conn, header, body, c.server.options.IOTimeout) != nil {
			c.cancel()
		}
	}()
}

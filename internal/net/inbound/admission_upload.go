package inbound

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

// An upload is stalled after uploadStallDuration without another framing.SmallMessageBytes.
const uploadStallDuration = 2 * time.Second

// upload is the body of an anonymous request that is still arriving.
type upload struct {
	call   *Call
	source io.Reader
	// progressAt is in nanoseconds since clockOrigin. recentBytes have arrived since then.
	progressAt  atomic.Int64
	recentBytes int
}

func (u *upload) Read(buffer []byte) (int, error) {
	count, err := u.source.Read(buffer)
	if u.recentBytes += count; u.recentBytes >= framing.SmallMessageBytes {
		u.recordProgress()
	}
	return count, err
}

func (u *upload) recordProgress() {
	u.recentBytes = 0
	u.progressAt.Store(int64(time.Since(clockOrigin)))
}

// uploadSet lets a request that does not fit take the reservations of uploads. The zero value is empty.
type uploadSet struct {
	mutex  sync.Mutex
	byConn map[*serverConn]map[*upload]struct{}
}

// addUpload makes call evictable until removeUpload.
func (s *uploadSet) addUpload(call *Call, source io.Reader) *upload {
	added := &upload{call: call, source: source}
	added.recordProgress()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byConn == nil {
		s.byConn = map[*serverConn]map[*upload]struct{}{}
	}
	if s.byConn[call.conn] == nil {
		s.byConn[call.conn] = map[*upload]struct{}{}
	}
	s.byConn[call.conn][added] = struct{}{}
	return added
}

func (s *uploadSet) removeUpload(removed *upload) (wasEvicted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	uploads := s.byConn[removed.call.conn]
	_, found := uploads[removed]
	if delete(uploads, removed); len(uploads) == 0 {
		delete(s.byConn, removed.call.conn)
	}
	return !found
}

// evictConn closes the connection whose uploads hold the most bytes, among a sample of those that are stalled or hold
// over twice as much as requester would with requestBytes. Uploads of similar size thus never evict each other.
func (s *uploadSet) evictConn(requester *serverConn, requestBytes int) (hasEvicted bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ownBytes, _ := s.measureConn(requester)
	var victim *serverConn
	var victimBytes int64
	sampleCount := 0
	for conn := range s.byConn { // starts at a random element
		heldBytes, isStalled := s.measureConn(conn)
		if conn != requester && heldBytes > victimBytes && (isStalled || heldBytes > 2*max(ownBytes, int64(requestBytes))) {
			victim, victimBytes = conn, heldBytes
		}
		if sampleCount++; sampleCount == evictionSampleSize {
			break
		}
	}
	if victim == nil {
		return false
	}
	victim.cancel()
	for evicted := range s.byConn[victim] {
		evicted.call.releaseRequestBytes()
	}
	delete(s.byConn, victim)
	victim.server.overloadCount.Add(1)
	return true
}

// The caller of measureConn holds the mutex.
func (s *uploadSet) measureConn(conn *serverConn) (heldBytes int64, isStalled bool) {
	now := time.Since(clockOrigin)
	for running := range s.byConn[conn] {
		heldBytes += running.call.reservedBytes.Load()
		isStalled = isStalled || now-time.Duration(running.progressAt.Load()) > uploadStallDuration
	}
	return heldBytes, isStalled
}

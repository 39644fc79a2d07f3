package follow

import (
	"sync"
	"time"
)

// Restored voters sequence new entries at the end of the log that the members have reported. A page of their dead predecessor may
// still be in a socket or a queue, and would put this node on another branch. Only the response to a later request is sure to be from
// a live process, so the next entry is fetched. No page of the predecessor matches the log after that (journal/bug-late-page-splits-the-log.md).

const (
	// fenceTimeout after the first refusal, pushed pages count again. This node may be unable to call any server.
	fenceTimeout = 3 * time.Second
	// Comparisons of one size that are less than fenceRenewalInterval apart share a fence.
	fenceRenewalInterval = 2 * time.Second
)

var errFenced = SourceErrorf("the page may be from before the voters' restart")

// fence keeps the entry at index size from coming with a page that may have been sent before startTime. The zero value refuses nothing.
type fence struct {
	mutex                               sync.Mutex
	size                                uint64
	startTime, renewalTime, refusalTime time.Time
}

func (f *fence) setSize(size uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if size != f.size || now.Sub(f.renewalTime) > fenceRenewalInterval {
		f.size, f.startTime, f.refusalTime = size, now, time.Time{}
	}
	f.renewalTime = now
}

// refusesPage reports whether page must not be appended to a log of logSize entries.
func (f *fence) refusesPage(page *receivedPage, logSize uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !page.requestTime.Before(f.startTime) || max(logSize, page.start) > f.size || page.getEnd() <= f.size {
		return false
	}
	if f.refusalTime.IsZero() {
		f.refusalTime = time.Now()
	}
	return time.Since(f.refusalTime) < fenceTimeout
}

// FencePages precedes the answer to a restarted voter whose log has size entries. It waits for a running replay.
// A caller that is not known to be a server affects only the pages of PushAnonymous.
func (f *Follower) FencePages(size uint64, isServer bool) {
	if size < f.store.Size() {
		return
	}
	if f.anonymousFence.setSize(size); isServer {
		f.serverFence.setSize(size)
	}
	f.replayMutex.Lock()
	defer f.replayMutex.Unlock()
	f.lastPush.Store(nil) // The polls start at once.
}

func (f *Follower) isFenced(page *receivedPage) bool {
	if page.isAnonymous {
		return f.anonymousFence.refusesPage(page, f.store.Size())
	}
	return f.serverFence.refusesPage(page, f.store.Size())
}

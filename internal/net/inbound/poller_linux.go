package inbound

import (
	"cmp"
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	// pollInterval is the time between two rounds of a busy poller.
	pollInterval = time.Millisecond
	// deadlineResolution is how late a deadline of a polled connection may fire.
	deadlineResolution = 100 * time.Millisecond
	// connsPerSweep connections are checked per deadlineResolution, so the deadlines of a fuller poller may fire later.
	connsPerSweep = 512
	// busyEventCount per deadlineResolution makes a poller pause between rounds: two events per round.
	busyEventCount = int(2 * deadlineResolution / pollInterval)
	// busyByteCount does the same for streams, where one event carries many requests.
	busyByteCount = 32 << 10
	// connsPerPoller is how many connections a poller takes before the next one
	// is used. Fewer, fuller pollers share each wake-up among more requests.
	connsPerPoller = 128
	// connsPerReadingPoller applies instead if the pollers write no responses.
	connsPerReadingPoller = 8192
	// pollRequestsTimeout bounds the time for which PollRequests starts further work or waits.
	pollRequestsTimeout = time.Millisecond
)

// poller handles the events of many public connections in rounds. Go's own
// poller wakes a thread for each arriving request, which costs more than serving
// it. A poller with little traffic answers at once. See journal/transport.md.
type poller struct {
	epollDescriptor int
	wakeDescriptor  int           // an eventfd that interrupts epoll_wait
	wake            chan struct{} // interrupts the pause between rounds
	server          *Server
	// recentByteCount is what the connections have read in this deadlineResolution.
	recentByteCount atomic.Int64
	// headerSuffix follows the content length of an inline response.
	headerSuffix atomic.Pointer[string]

	// serving is held by the goroutine that runs a round. It guards the fields up to mutex.
	serving          sync.Mutex
	scratch          inlineScratch
	events           []unix.EpollEvent
	ready            []*polledConn
	sending          inlineOutbox
	lastSweep        time.Time
	lastLoadCheck    time.Time
	recentEventCount int
	isBusy           bool

	mutex sync.Mutex
	// conns is nil after the poller has stopped. Its key is not the descriptor, which
	// a new connection can reuse while an event of the closed one awaits handling.
	conns   map[int32]*polledConn
	lastKey int32
	outbox  inlineOutbox
	blocked bool // in, or about to enter, a waiting epoll_wait
}

// attachPoller gives conn to one of the server's pollers.
func (s *Server) attachPoller(ctx context.Context, conn *serverConn) error {
	socket := conn.Conn.(*polledConn)
	fullCount := connsPerPoller
	if s.writesDirectly {
		fullCount = connsPerReadingPoller
	}
	index := slices.IndexFunc(s.pollers, func(p *poller) bool { return p.countConns() < fullCount })
	if index < 0 && len(s.pollers) < runtime.GOMAXPROCS(0) {
		started, err := newPoller(s)
		if err != nil {
			return err
		}
		s.goroutines.Go(func() { started.run(ctx) })
		index, s.pollers = len(s.pollers), append(s.pollers, started)
		s.pollerCount.Add(1)
	}
	selected := slices.MinFunc(s.pollers, func(a, b *poller) int { return cmp.Compare(a.countConns(), b.countConns()) })
	if index >= 0 {
		selected = s.pollers[index]
	}
	conn.inline, socket.owner = &inlineState{socket: socket, released: make(chan error, 1)}, conn
	socket.hasReader.Store(true)
	return selected.adopt(socket)
}

func newPoller(server *Server) (*poller, error) {
	epollDescriptor, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p := &poller{
		server: server, epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor, wake: make(chan struct{}, 1), conns: map[int32]*polledConn{},
		events: make([]unix.EpollEvent, 1024),
	}
	if err := errors.Join(epollErr, wakeErr, p.register(wakeDescriptor, unix.EPOLLIN)); err != nil {
		p.stop()
		return nil, err
	}
	p.setDate(time.Now())
	return p, nil
}

// register adds descriptor under an unused key, which it leaves in lastKey. The caller holds p.mutex.
func (p *poller) register(descriptor int, events uint32) error {
	p.lastKey++
	for p.conns[p.lastKey] != nil { // after 2^32 connections
		p.lastKey++
	}
	return unix.EpollCtl(p.epollDescriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events | unix.EPOLLET, Fd: p.lastKey})
}

func (p *poller) stop() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.conns, p.blocked = nil, false
	_, _ = unix.Close(p.epollDescriptor), unix.Close(p.wakeDescriptor)
}

func (p *poller) countConns() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.conns)
}

func (p *poller) adopt(conn *polledConn) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.conns == nil {
		return net.ErrClosed
	}
	if err := p.register(conn.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP); err != nil {
		return err
	}
	conn.poller, conn.key, p.conns[p.lastKey] = p, p.lastKey, conn
	return nil
}

// wakeLocked starts the next round early. The caller holds p.mutex.
func (p *poller) wakeLocked() {
	if p.blocked {
		p.blocked = false
		_, _ = unix.Write(p.wakeDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // every write is a new edge, so nobody reads it
		return
	}
	wait.Notify(p.wake)
}

func (p *poller) wakeUp() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wakeLocked()
}

func (s *Server) getPollers() []*poller {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pollers
}

func (s *Server) wakePollers() {
	for _, p := range s.getPollers() {
		p.wakeUp()
	}
}

// PollRequests starts the calls that DeferPolling has left unread. The handlers of
// small HTTP requests run on the caller's goroutine; it waits for those of streams and new connections.
func (s *Server) PollRequests() {
	deadline := time.Now().Add(pollRequestsTimeout)
	var streams []*polledConn
	for _, p := range s.getPollers() {
		if time.Now().After(deadline) {
			wait.Notify(p.wake)
		} else if p.serving.TryLock() { // Otherwise the poller is reading by itself.
			if !p.runRound(false) {
				wait.Notify(p.wake)
			}
			for _, conn := range p.ready {
				if conn.hasReader.Load() {
					streams = append(streams, conn)
				}
			}
			p.serving.Unlock()
		}
	}
	if len(streams) == 0 {
		return
	}
	timeout := time.NewTimer(time.Until(deadline))
	defer timeout.Stop()
	for _, conn := range streams {
		select {
		case <-conn.idle:
		case <-timeout.C:
			return
		}
	}
}

func (p *poller) run(ctx context.Context) {
	defer p.stop()
	defer p.serving.Lock() // for good, since stop closes the descriptors
	defer context.AfterFunc(ctx, p.wakeUp)()
	timer := time.NewTimer(pollInterval)
	for pause := time.Duration(0); ctx.Err() == nil; {
		p.serving.Lock()
		isDrained := p.runRound(pause == 0)
		pause = p.computePause()
		if p.serving.Unlock(); pause > 0 && isDrained {
			timer.Reset(pause)
			select {
			case <-p.wake:
			case <-timer.C:
			}
		}
	}
}

// computePause returns the time until the next round, or 0 if that round waits for an event instead.
func (p *poller) computePause() time.Duration {
	deferral := p.server.getDeferral()
	if p.isBusy || (deferral > 0 && int64(time.Since(clockOrigin)) < p.server.busyUntil.Load()) {
		return max(pollInterval, deferral)
	}
	return 0
}

// runRound serves the pending events and responses, and reports whether it took all events. The caller holds p.serving.
func (p *poller) runRound(mayWait bool) (isDrained bool) {
	eventCount := p.waitForEvents(p.events, mayWait)
	now := time.Now()
	p.mutex.Lock()
	p.blocked = false
	p.sending, p.outbox = p.outbox, p.sending.reset()
	p.ready = p.notifyLocked(p.ready[:0], p.events[:eventCount])
	if p.recentEventCount += eventCount; now.Sub(p.lastLoadCheck) >= deadlineResolution {
		p.setDate(now)
		if p.lastLoadCheck = now; now.Sub(p.lastSweep) >= deadlineResolution*time.Duration(len(p.conns)/connsPerSweep) {
			p.lastSweep, p.ready = now, p.expireLocked(p.ready, now)
		}
		p.isBusy = p.recentByteCount.Swap(0) >= busyByteCount || p.recentEventCount >= busyEventCount
		if p.isBusy || p.recentEventCount*int(p.server.pollerCount.Load()) >= busyEventCount {
			p.server.busyUntil.Store(int64(now.Sub(clockOrigin) + 2*deadlineResolution))
		}
		p.recentEventCount = 0
	}
	p.mutex.Unlock()
	p.serveInline(p.ready, p.sending, now)
	p.server.limiter.RecordDelay(time.Since(now)) // A request that has just missed this round waits that long.
	return eventCount < len(p.events)
}

func (p *poller) waitForEvents(events []unix.EpollEvent, mayWait bool) int {
	p.mutex.Lock()
	p.blocked = mayWait && len(p.outbox.responses) == 0
	blocked := p.blocked
	p.mutex.Unlock()
	if blocked {
		eventCount, _ := unix.EpollWait(p.epollDescriptor, events, int(deadlineResolution.Milliseconds()))
		return max(0, eventCount) // -1 after a signal
	}
	// A system call that the scheduler knows about would wake its monitor thread.
	eventCount, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollDescriptor), uintptr(unsafe.Pointer(&events[0])), uintptr(len(events)), 0, 0, 0)
	return max(0, int(eventCount))
}

func (p *poller) notifyLocked(ready []*polledConn, events []unix.EpollEvent) []*polledConn {
	for _, event := range events {
		if conn := p.conns[event.Fd]; conn != nil {
			if conn.notify(event.Events); event.Events != unix.EPOLLOUT {
				ready = append(ready, conn)
			}
		}
	}
	return ready
}

func (p *poller) expireLocked(ready []*polledConn, now time.Time) []*polledConn {
	for _, conn := range p.conns {
		if conn.reading.isExpired(now) {
			conn.reading.signal()
			ready = append(ready, conn)
		}
		if conn.writing.isExpired(now) {
			conn.writing.signal()
		}
	}
	return ready
}

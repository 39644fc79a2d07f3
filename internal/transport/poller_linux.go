package transport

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
)

const (
	// pollInterval is the time between two rounds of a busy poller.
	pollInterval = time.Millisecond
	// deadlineResolution is how late a deadline of a polled connection may fire.
	deadlineResolution = 100 * time.Millisecond
	// busyEventCount per deadlineResolution makes a poller pause between rounds: two events per round.
	busyEventCount = int(2 * deadlineResolution / pollInterval)
	// busyByteCount does the same for streams, where one event carries many requests.
	busyByteCount = 32 << 10
	// connsPerPoller is how many connections a poller takes before the next one
	// is used. Fewer, fuller pollers share each wake-up among more requests.
	connsPerPoller = 128
)

// poller handles the events of many public connections in rounds. Go's own
// poller wakes a thread for each arriving request, which costs more than serving
// it. A poller with little traffic answers at once. See journal/transport.md.
type poller struct {
	epollDescriptor int
	wakeDescriptor  int           // an eventfd that interrupts epoll_wait
	wake            chan struct{} // interrupts the pause between rounds
	scratch         inlineScratch
	server          *Server
	// recentByteCount is what the connections have read in this deadlineResolution.
	recentByteCount atomic.Int64

	mutex sync.Mutex
	// conns is nil after the poller has stopped. Its key is not the descriptor, which
	// a new connection can reuse while an event of the closed one awaits handling.
	conns   map[int32]*polledConn
	lastKey int32
	outbox  inlineOutbox
	blocked bool // in, or about to enter, a waiting epoll_wait
}

// attachPoller moves conn from Go's poller to one of the server's. On error the connection is closed.
func (s *Server) attachPoller(ctx context.Context, conn *serverConn) error {
	socket := conn.Conn.(*net.TCPConn)
	defer socket.Close()
	index := slices.IndexFunc(s.pollers, func(p *poller) bool { return p.countConns() < connsPerPoller })
	if index < 0 && len(s.pollers) < runtime.GOMAXPROCS(0) {
		started, err := newPoller(s)
		if err != nil {
			return err
		}
		s.goroutines.Go(func() { started.run(ctx) })
		index, s.pollers = len(s.pollers), append(s.pollers, started)
	}
	selected := slices.MinFunc(s.pollers, func(a, b *poller) int { return cmp.Compare(a.countConns(), b.countConns()) })
	if index >= 0 {
		selected = s.pollers[index]
	}
	polled, err := selected.adopt(socket)
	if err == nil {
		conn.Conn, conn.inline = polled, &inlineState{socket: polled, released: make(chan error, 1)}
	}
	return err
}

func newPoller(server *Server) (*poller, error) {
	epollDescriptor, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeDescriptor, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	p := &poller{
		server: server, epollDescriptor: epollDescriptor, wakeDescriptor: wakeDescriptor, wake: make(chan struct{}, 1), conns: map[int32]*polledConn{},
	}
	if err := errors.Join(epollErr, wakeErr, p.register(wakeDescriptor, unix.EPOLLIN)); err != nil {
		p.stop()
		return nil, err
	}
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

// adopt duplicates the descriptor of socket, since Go's poller releases a descriptor only by closing it.
func (p *poller) adopt(socket *net.TCPConn) (*polledConn, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	conn := &polledConn{poller: p, localAddress: socket.LocalAddr(), remoteAddress: socket.RemoteAddr()}
	conn.reading.ready, conn.writing.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	controlErr := raw.Control(func(descriptor uintptr) { conn.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, controlErr); err != nil {
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err = net.ErrClosed; p.conns != nil {
		err = p.register(conn.descriptor, unix.EPOLLIN|unix.EPOLLOUT|unix.EPOLLRDHUP)
	}
	if err != nil {
		_ = unix.Close(conn.descriptor)
		return nil, err
	}
	conn.key, p.conns[p.lastKey] = p.lastKey, conn
	return conn, nil
}

// wakeLocked starts the next round early. The caller holds p.mutex.
func (p *poller) wakeLocked() {
	if p.blocked {
		p.blocked = false
		_, _ = unix.Write(p.wakeDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // every write is a new edge, so nobody reads it
		return
	}
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *poller) run(ctx context.Context) {
	defer p.stop()
	defer context.AfterFunc(ctx, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.wakeLocked()
	})()
	events, pause := make([]unix.EpollEvent, 1024), time.NewTimer(pollInterval)
	var ready []*polledConn
	var outbox inlineOutbox
	var lastSweep time.Time
	var recentEventCount int
	for busy := false; ctx.Err() == nil; {
		eventCount := p.waitForEvents(events, busy)
		now := time.Now()
		p.mutex.Lock()
		p.blocked = false
		outbox, p.outbox = p.outbox, outbox.reset()
		ready = p.notifyLocked(ready[:0], events[:eventCount])
		if recentEventCount += eventCount; now.Sub(lastSweep) >= deadlineResolution {
			lastSweep, ready = now, p.expireLocked(ready, now)
			busy, recentEventCount = p.recentByteCount.Swap(0) >= busyByteCount || recentEventCount >= busyEventCount, 0
		}
		p.mutex.Unlock()
		p.serveInline(ready, outbox, now)
		if busy && eventCount < len(events) {
			pause.Reset(max(pollInterval, time.Duration(p.server.nextPollTime.Load())-time.Since(clockOrigin)))
			select {
			case <-p.wake:
			case <-pause.C:
			}
		}
	}
}

func (p *poller) waitForEvents(events []unix.EpollEvent, busy bool) int {
	p.mutex.Lock()
	p.blocked = !busy && len(p.outbox.responses) == 0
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
			conn.notify(event.Events)
			ready = append(ready, conn)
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

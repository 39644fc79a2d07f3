// Package linkfault degrades the TCP connections of named nodes in proxies, outside their processes.
package linkfault

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	chunkBytes = 16 << 10
	// maxQueuedChunks bounds the delayed data of one direction of a connection.
	maxQueuedChunks = 256
	cutPollInterval = 10 * time.Millisecond
)

// Conditions are those of one node's connections. The zero value changes nothing.
type Conditions struct {
	// Delay is added to what the node sends.
	Delay time.Duration
	// LossPercent of the packets that the node sends are dropped by the kernel. It needs Linux.
	LossPercent uint32
	// IsInboundCut holds back the data for the node.
	IsInboundCut bool
}

// Network is a set of proxies. It is safe for concurrent use.
type Network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex      sync.RWMutex
	conditions map[string]Conditions
	// sockets has the name of the node at the other end of each open socket.
	sockets map[*net.TCPConn]string
}

// NewNetwork returns a network without proxies.
func NewNetwork() *Network {
	n := &Network{conditions: map[string]Conditions{}, sockets: map[*net.TCPConn]string{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// Close ends all proxies and their connections.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}

// AddProxy forwards the connections that the node callerName, which is empty for any other caller, opens to listenAddress.
func (n *Network) AddProxy(callerName, listenAddress, targetName, targetAddress string) error {
	listener, err := net.Listen("tcp", listenAddress)
	if err != nil {
		return err
	}
	n.goroutines.Go(func() { <-n.ctx.Done(); _ = listener.Close() })
	n.goroutines.Go(func() {
		for n.ctx.Err() == nil {
			if caller, err := listener.Accept(); err == nil {
				n.goroutines.Go(func() { n.forwardConnection(caller.(*net.TCPConn), callerName, targetName, targetAddress) })
			} else {
				_ = wait.Sleep(n.ctx, cutPollInterval) // the limit on open files, or Close
			}
		}
	})
	return nil
}

// SetConditions replaces the conditions of the node name, and returns the number of its open connections.
func (n *Network) SetConditions(name string, conditions Conditions) (connectionCount int, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	changesLoss := n.conditions[name].LossPercent != conditions.LossPercent
	n.conditions[name] = conditions
	for socket, owner := range n.sockets {
		if owner != name {
			continue
		}
		if connectionCount++; changesLoss && err == nil {
			err = dropInboundPackets(socket, conditions.LossPercent)
		}
	}
	return connectionCount, err
}

func (n *Network) getConditions(name string) Conditions {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	return n.conditions[name]
}

func (n *Network) addSocket(socket *net.TCPConn, name string) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.sockets[socket] = name; n.conditions[name].LossPercent == 0 {
		return nil
	}
	return dropInboundPackets(socket, n.conditions[name].LossPercent)
}

func (n *Network) closeSocket(socket *net.TCPConn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	delete(n.sockets, socket)
	_ = socket.Close()
}

func (n *Network) forwardConnection(caller *net.TCPConn, callerName, targetName, targetAddress string) {
	defer n.closeSocket(caller)
	dialed, err := new(net.Dialer).DialContext(n.ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	target := dialed.(*net.TCPConn)
	defer n.closeSocket(target)
	if errors.Join(n.addSocket(caller, callerName), n.addSocket(target, targetName)) != nil {
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	n.goroutines.Go(func() { defer cancel(); n.copyData(ctx, caller, target, callerName, targetName) })
	n.goroutines.Go(func() { defer cancel(); n.copyData(ctx, target, caller, targetName, callerName) })
	<-ctx.Done()
}

// copyData returns when ctx ends, a write fails, or all data of source is delivered.
func (n *Network) copyData(ctx context.Context, source, destination net.Conn, sourceName, destinationName string) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, maxQueuedChunks)
	n.goroutines.Go(func() {
		defer close(chunks)
		buffer := make([]byte, chunkBytes)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			select {
			case chunks <- chunk{slices.Clone(buffer[:count]), time.Now().Add(n.getConditions(sourceName).Delay)}:
			case <-ctx.Done():
				return
			}
		}
	})
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		for n.getConditions(destinationName).IsInboundCut {
			if wait.Sleep(ctx, cutPollInterval) != nil {
				return
			}
		}
		if _, err := destination.Write(next.data); err != nil {
			return
		}
	}
}

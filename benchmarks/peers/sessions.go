package main

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// sessionPool holds the connections of one kind of client.
type sessionPool struct {
	open  func(context.Context, *grpc.ClientConn) (session, error)
	slots []sessionSlot
	// sessionDuration is the time after which a slot's connection is replaced, or 0 for never.
	sessionDuration time.Duration
}

// sessionSlot is one online client. Its successive connections share their TLS resumption tickets.
type sessionSlot struct {
	address     string
	credentials credentials.TransportCredentials
	// mutex is read-locked during a call, and locked to replace the connection.
	mutex      sync.RWMutex
	connection *grpc.ClientConn
	session    session
	expiry     time.Time
}

func (p *sessionPool) connectSlots(ctx context.Context, s *scenario.Scenario, addresses []string, slotCount int) error {
	const concurrentDials = 32
	p.slots = make([]sessionSlot, slotCount)
	var dials errgroup.Group
	dials.SetLimit(concurrentDials)
	for index := range p.slots {
		slot := &p.slots[index]
		if slot.address, slot.credentials = addresses[index%len(addresses)], insecure.NewCredentials(); s.TLS {
			slot.credentials = credentials.NewTLS(&tls.Config{MinVersion: tls.VersionTLS13, ClientSessionCache: tls.NewLRUClientSessionCache(1)})
		}
		dials.Go(func() error {
			if err := p.replaceConnection(ctx, slot); err != nil {
				return err
			}
			_, err := slot.session.putValue(ctx, "connected", []byte{1}) // gRPC connects at the first call
			return err
		})
	}
	return dials.Wait()
}

// scheduleExpiries makes the sessions end at a constant rate from start on.
func (p *sessionPool) scheduleExpiries(start time.Time, sessionDuration time.Duration) {
	p.sessionDuration = sessionDuration
	for index := range p.slots {
		p.slots[index].expiry = start.Add(sessionDuration * time.Duration(index) / time.Duration(len(p.slots)))
	}
}

func (p *sessionPool) replaceConnection(ctx context.Context, slot *sessionSlot) (err error) {
	if slot.connection != nil {
		_ = slot.connection.Close()
	}
	if slot.connection, err = grpc.NewClient("passthrough:///"+slot.address, grpc.WithTransportCredentials(slot.credentials)); err == nil {
		slot.session, err = p.open(ctx, slot.connection)
	}
	return err
}

// callSession passes a random session to call, after replacing it if it has ended.
func (p *sessionPool) callSession(ctx context.Context, call func(session) error) (err error) {
	slot := &p.slots[rand.N(len(p.slots))]
	if p.sessionDuration > 0 && slot.mutex.TryLock() {
		if time.Now().After(slot.expiry) {
			slot.expiry, err = slot.expiry.Add(p.sessionDuration), p.replaceConnection(ctx, slot)
		}
		if slot.mutex.Unlock(); err != nil {
			return err
		}
	}
	slot.mutex.RLock()
	defer slot.mutex.RUnlock()
	return call(slot.session)
}

func (p *sessionPool) close() {
	for index := range p.slots {
		if connection := p.slots[index].connection; connection != nil {
			_ = connection.Close()
		}
	}
}

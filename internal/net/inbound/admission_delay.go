package inbound

import (
	"runtime"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/admission"
	"github.com/tallyrod/tallyrod/protocol"
)

// This file applies the node's admission.Limiter. Registered nodes and pings are exempt from it.

var errCallerLeft = &protocol.Error{Code: protocol.CodeOverloaded, Message: "this node is overloaded, and the caller has closed its connection", RetryAfter: admission.TargetDelay}

func getPriority(route string) admission.Priority {
	switch route {
	case protocol.RouteReport, protocol.RouteRelayViolation, protocol.RouteView, protocol.RouteReceipts, protocol.RouteForce:
		return admission.PriorityUrgent
	// A refusal of one of these delays a revocation, wastes an answered read, or sends its client to the aggregators or validators.
	case protocol.RouteWrite, protocol.RouteConfirmedWrite, protocol.RouteConfirmation, protocol.RouteLogStatus, protocol.RouteRelayStatus,
		protocol.RouteRelayAttest, protocol.RouteRelayBoundary, protocol.RouteAttest, protocol.RouteBoundary, protocol.RouteSubmit:
		return admission.PriorityHigh
	case protocol.RouteMemberRead:
		return admission.PriorityLow
	}
	return admission.PriorityNormal
}

// RecordQueueDelay takes the time for which a call has waited for the node's processors in a queue of its handler.
func (s *Server) RecordQueueDelay(delay time.Duration) { s.limiter.RecordDelay(delay) }

// checkQueueDelay returns the refusal of a call on route, or nil.
func (c *serverConn) checkQueueDelay(route *route) error {
	server := c.server
	if !server.options.RefusesByQueueDelay || c.isRegistered.Load() || route.name == protocol.RoutePing {
		return nil
	}
	now := time.Since(clockOrigin)
	if server.limiter.Advance(now) {
		go server.probeScheduler(now)
	}
	// After a pause, the sockets hold the requests of clients that have left. A write or an attestation still counts.
	isRead := route.name == protocol.RouteRead || route.name == protocol.RouteConfirmedRead
	if isRead && server.limiter.GetQueueDelay(now) > admission.TargetDelay && hasHangUpEvent(c.socket) {
		return server.recordOverload(errCallerLeft)
	}
	if retryTime := server.limiter.Admit(now, &c.usage, route.priority); retryTime > 0 {
		return server.recordOverload(&protocol.Error{Code: protocol.CodeOverloaded, Message: "this node is overloaded", RetryAfter: retryTime})
	}
	return nil
}

// probeScheduler measures the queue of runnable goroutines.
func (s *Server) probeScheduler(start time.Duration) {
	runtime.Gosched() // A new goroutine runs before that queue.
	s.limiter.RecordDelay(time.Since(clockOrigin) - start)
}

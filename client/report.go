package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// reportTimeout only releases a request. The session core has asked another member long before. It outlasts a dial, whose handshake would otherwise be wasted.
	reportTimeout = 15 * time.Second
	// sharedViewLifetime spans the times at which the clients that received one checkpoint ask about it.
	sharedViewLifetime = protocol.ViewQueryDeadline
)

// queryViolation performs one request of the session core. An answer after the core's timeout still saves a handshake.
func (c *Client) queryViolation(log *auditedLog, query *session.ViolationQuery) {
	var response protocol.ViolationNotices
	if log.callRelay(c.network.ctx, session.RelayTimeout, &c.affinity, protocol.RouteRelayViolation, wire.Encode(&query.View), &response) == nil &&
		c.network.status.awaitRecent(c.network.ctx) == nil {
		query.VerifyResponse(&response)
	}
	c.updateSession(func(now time.Duration) { c.session.FinishViolationQuery(now, query) })
	_ = c.persist() // the next operation repeats a failed commit and reports it
}

// startReports performs requests of the session core, and ends the dials of earlier ones once it needs none. The caller holds the mutex.
func (c *Client) startReports(requests []*session.ReportRequest) {
	if c.reportsDelivered != nil && !c.session.NeedsReports() {
		close(c.reportsDelivered)
		c.reportsDelivered = nil
	}
	for _, request := range requests {
		if c.reportsDelivered == nil {
			c.reportsDelivered = make(chan struct{})
		}
		go c.sendReport(request, c.reportsDelivered)
	}
}

func (c *Client) sendReport(request *session.ReportRequest, delivered <-chan struct{}) {
	result := c.network.shareReport(request, func(request *session.ReportRequest) (session.ReportResult, bool) {
		return c.network.callReportRoute(request, delivered, func() {
			c.updateSession(func(now time.Duration) { c.session.RecordHint(now, request) })
		})
	})
	c.updateSession(func(now time.Duration) { c.session.FinishReport(now, request, result) })
	if result != (session.ReportResult{}) && !result.IsOverloaded && !result.IsDropped && !result.IsUnreachable && c.network.status.awaitRecent(c.network.ctx) == nil {
		c.updateSession(func(now time.Duration) { c.session.TrustReport(now, request) })
	}
	_ = c.persist() // the next operation repeats a failed commit and reports it
}

// selectFirstMember returns the member that a status check and an attestation would ask too, so that all share a connection.
func (c *Client) selectFirstMember(group protocol.AggregatorGroup) int {
	members, err := c.network.listMembers(group, c.affinity.Seed)
	if err != nil {
		return 0
	}
	return slices.IndexFunc(group, func(member protocol.Endpoint) bool {
		node, _ := c.network.getNode(member) // It is nil once the Network is closed.
		return node == members[0] || node == nil
	})
}

type sharedReportKey struct {
	sequence                       uint64
	member                         int
	view                           protocol.TreeHead
	needsForwarding, omitsEvidence bool
}

// shareReport lets the clients of a Network that have the same view use one request. Each sends its own if a member needs receipts.
// A timeout holds for all of them, because their own requests would only wait for the silent member as long again.
func (n *Network) shareReport(request *session.ReportRequest, call func(*session.ReportRequest) (result session.ReportResult, hasTimedOut bool)) session.ReportResult {
	if request.IsUnmatched {
		result, _ := call(request)
		return result
	}
	message := &request.Message
	key := sharedReportKey{request.Cosigners.ConfigurationSequence, request.Member, message.View.TreeHead, message.NeedsForwarding, message.OmitsEvidence}
	getResult, isShared := n.reports.LoadOrStore(key, sync.OnceValues(func() (session.ReportResult, bool) {
		result, hasTimedOut := call(request)
		if result.IsShareable() {
			time.AfterFunc(sharedViewLifetime, func() { n.reports.Delete(key) })
		} else {
			n.reports.Delete(key)
		}
		return result, hasTimedOut
	}))
	result, hasTimedOut := getResult.(func() (session.ReportResult, bool))()
	if isShared && !result.IsShareable() && !hasTimedOut {
		result, _ = call(request)
	}
	return result
}

// callReportRoute gives up if delivered is closed before the request is sent. A member then skips the handshake.
func (n *Network) callReportRoute(request *session.ReportRequest, delivered <-chan struct{}, onHint func()) (result session.ReportResult, hasTimedOut bool) {
	parent, supersede := context.WithCancelCause(n.ctx)
	defer supersede(nil)
	var isSent atomic.Bool
	hinted := transport.WithHint(parent, wire.Encode(&request.Message.View), onHint)
	ctx, cancel := context.WithTimeout(transport.WithProgress(hinted, func(int) { isSent.Store(true) }), reportTimeout)
	defer cancel()
	go func() {
		select {
		case <-ctx.Done():
		case <-delivered:
			if !isSent.Load() {
				supersede(transport.ErrSuperseded)
			}
		}
	}()
	var answer protocol.ReportAnswer
	member, err := n.getNode(request.Cosigners.Group[request.Member])
	if err == nil {
		err = member.CallWire(ctx, protocol.RouteReport, wire.Encode(&request.Message), &answer)
	}
	if err != nil {
		isDropped := !isSent.Load() && protocol.HasCode(err, protocol.CodeUnavailable) && !transport.IsUnreachable(err) && !errors.Is(err, transport.ErrKeyMismatch)
		result = session.ReportResult{IsOverloaded: protocol.HasCode(err, protocol.CodeOverloaded), IsDropped: isDropped, IsUnreachable: transport.IsUnreachable(err)}
		result.IsHintRefused = isDropped && errors.Is(err, transport.ErrHintRefused)
		return result, errors.Is(ctx.Err(), context.DeadlineExceeded)
	}
	return request.VerifyAnswer(&answer), false
}

// admitCall is admitOperation that waits while start returns session.ErrReadsPaused.
func (c *Client) admitCall(ctx context.Context, start func(now time.Duration) error) (*auditedLog, error) {
	for {
		var resumed <-chan struct{}
		log, err := c.admitOperation(ctx, func(now time.Duration) (err error) {
			if err = start(now); errors.Is(err, session.ErrReadsPaused) {
				resumed = c.watchCalls()
			}
			return err
		})
		if !errors.Is(err, session.ErrReadsPaused) {
			return log, err
		}
		select {
		case <-resumed:
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", err, ctx.Err())
		}
	}
}

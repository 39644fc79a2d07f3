package client

import (
	"context"
	"sync"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
)

// sendTurn orders a request behind those with the predecessors of its chained writes. A server holds a request that has overtaken its
// predecessor for 1 s. That is wasted if the predecessor waits for the same connection, as a large request does.
type sendTurn struct {
	// predecessors are each closed once that request is on a connection or has ended.
	predecessors []<-chan struct{}
	// markSent closes this request's channel. It takes no lock of the client, and may be called again.
	markSent func()
}

// takeSendTurn must be called in the order in which the outbox starts its sends. The caller holds the mutex.
func (o *outboxDriver) takeSendTurn(send *outbox.Request) (turn sendTurn) {
	sent := make(chan struct{})
	turn.markSent = sync.OnceFunc(func() { close(sent) })
	for index := range send.Writes {
		write := &send.Writes[index].Write
		if previous := o.latestSends[write.Key]; previous != nil && previous != sent && !write.Predecessor.IsZero() {
			turn.predecessors = append(turn.predecessors, previous)
		}
		o.latestSends[write.Key] = sent
	}
	return turn
}

// forgetSentRequests follows the end of send. The caller holds the mutex.
func (o *outboxDriver) forgetSentRequests(send *outbox.Request) {
	for index := range send.Writes {
		select {
		case <-o.latestSends[send.Writes[index].Write.Key]:
			delete(o.latestSends, send.Writes[index].Write.Key)
		default:
		}
	}
}

// waitForAll returns when each of channels is closed, or at the end of ctx.
func waitForAll(ctx context.Context, channels []<-chan struct{}) {
	for _, closed := range channels {
		select {
		case <-closed:
		case <-ctx.Done():
		}
	}
}

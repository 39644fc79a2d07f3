package client_test

import (
	"context"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestHistoryIsUnavailableWhileOnlyTheAggregatorsAnswer(t *testing.T) {
	f := newFixture(t)
	f.appendWrite("alice", "alice/key", "value")
	f.intercept(onRoute(protocol.RouteHolder, failWith(protocol.CodePruned)), f.aggregators...)
	f.intercept(onRoute(protocol.RouteHolder, func(ctx context.Context, _ string, _ func() ([]byte, error)) ([]byte, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}), f.servers...)
	err := f.newClient(client.Options{}).VisitHistory(f.ctx, "alice/key", func(client.LoggedWrite) error { return nil })
	expectError(t, err, client.ErrUnavailable)
}

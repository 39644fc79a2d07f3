package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestGetManySplitsOnlyAReadOfMoreThan64Keys(t *testing.T) {
	f := newFixture(t)
	c, queries := f.newClient(client.Options{}), make([]client.Query, 200)
	for index := range queries {
		if queries[index].Key = fmt.Sprint("alice/", index); index%20 == 0 {
			f.appendWrite("alice", queries[index].Key, fmt.Sprintf("%20000d", index))
		}
	}
	f.intercept(onRoute(protocol.RouteRead, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		if response, err := answer(); len(response) < 70_000 {
			return response, err
		}
		return nil, protocol.Errorf(protocol.CodeTooLarge, "the values are too large")
	}), f.servers...)
	items := must(c.GetMany(f.ctx, queries))
	for index, query := range queries {
		expectEqual(t, "item", fmt.Sprint(items[index].Key, items[index].Found), fmt.Sprint(query.Key, index%20 == 0))
	}
	expectEqual(t, "64 keys are refused", protocol.HasCode(getError(c.GetMany(f.ctx, queries[:protocol.MaxReadKeys])), protocol.CodeTooLarge), true)
}

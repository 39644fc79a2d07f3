package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// No node returns a holder before the client has asked for those of both keys.
func TestInspectionSearchesItsKeysConcurrently(t *testing.T) {
	f, keys := newFixture(t), []string{"alice/a", "alice/b"}
	c := f.newClient(client.Options{})
	var mutations []client.Mutation
	for _, key := range keys {
		f.put(c, key, "first")
		mutations = append(mutations, client.Mutation{Key: key, Value: []byte("last")})
	}
	var mutex sync.Mutex
	holders, areBothRequested := map[string]bool{}, make(chan struct{})
	overtakeWrites, release := sync.OnceFunc(func() {
		for _, key := range slices.Repeat(keys, 2) {
			f.appendWrite("alice", key, "other")
		}
	}), sync.OnceFunc(func() { close(areBothRequested) })
	f.intercept(func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		if route == protocol.RouteWrite {
			select {
			case <-areBothRequested:
			default: // The refusal makes the client inspect both keys.
				overtakeWrites()
				return nil, protocol.Errorf(protocol.CodeNoSpace, "injected failure")
			}
		}
		response, err := answer()
		if route == protocol.RouteHolder && err == nil {
			mutex.Lock()
			if holders[string(response)] = true; len(holders) == len(keys) {
				release()
			}
			mutex.Unlock()
			select {
			case <-areBothRequested:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		return response, err
	}, slices.Concat(f.servers, f.aggregators)...)
	for _, result := range c.WriteBatch(f.ctx, mutations) {
		expectError(t, result.Err, nil)
	}
}

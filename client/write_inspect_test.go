package client_test

import (
	"context"
	"fmt"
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

// Another client has written versions 2 and 3, so only the holder of version 2 tells the outcome of a put with that version.
func TestEntryIsMissingOnlyIfAQuorumOfAggregatorsLacksIt(t *testing.T) {
	t.Parallel()
	for claimCount, expected := range []client.WriteState{client.WritePending, client.WritePending, client.WritePending, client.WriteSuperseded} {
		t.Run(fmt.Sprint("claimCount=", claimCount), func(t *testing.T) {
			f := newFixture(t)
			c := f.newClient(client.Options{ManualResend: true})
			f.put(c, "alice/key", "first")
			f.appendWrite("alice", "alice/key", "second")
			f.appendWrite("alice", "alice/key", "third")
			f.intercept(func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
				if route == protocol.RouteWrite {
					return failWith(protocol.CodeTooLarge)(ctx, route, answer)
				}
				return onRoute(protocol.RouteHolder, failWith(protocol.CodePruned))(ctx, route, answer)
			}, slices.Concat(f.servers, f.aggregators[:claimCount])...)
			// Another refusal ends the query at once, whereas silence would end it after 2 s.
			f.intercept(onRoute(protocol.RouteHolder, failWith(protocol.CodeForbidden)), f.aggregators[max(2, claimCount):]...)
			f.intercept(onRoute(protocol.RouteHolder, failWith(protocol.CodeInvalid)), f.aggregators[claimCount:max(2, claimCount)]...)
			write, err := c.Put(f.ctx, "alice/key", []byte("last"))
			expectError(t, err, client.ErrUnknownOutcome)
			expectEqual(t, "state", write.State, expected)
		})
	}
}

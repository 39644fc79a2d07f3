package client

import (
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/protocol"
)

// A new client learns that its key is the owner's online key only when a write needs that. The calls of one key keep their order meanwhile.

// joinOwnershipQueue returns the earlier calls of the same keys that have not entered the outbox, because they or their predecessors resolve
// the ownership. The caller must call leave once it has entered or has failed, and may do so again. It takes the mutex.
func (c *Client) joinOwnershipQueue(mutations []Mutation, resolvesOwnership bool) (earlierCalls []<-chan struct{}, leave func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.createOutbox()
	queued := c.outbox.ownershipQueue
	for _, mutation := range mutations {
		if earlier := queued[mutation.Key]; earlier != nil {
			earlierCalls = append(earlierCalls, earlier)
		}
	}
	if !resolvesOwnership && len(earlierCalls) == 0 {
		return nil, func() {}
	}
	left := make(chan struct{})
	for _, mutation := range mutations {
		queued[mutation.Key] = left
	}
	return earlierCalls, sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, mutation := range mutations {
			if queued[mutation.Key] == left {
				delete(queued, mutation.Key)
			}
		}
		close(left)
	})
}

// resolveOwnershipIfUnregistered runs before the outbox gets the holders of a version read, and refuses the mutations of an unregistered key.
func (c *Client) resolveOwnershipIfUnregistered(ctx context.Context, keys []string, holders []outbox.Holder) {
	if c.isOwner() || c.options.SigningKey == nil {
		return
	}
	signer := c.options.SigningKey.Public()
	isUnregistered := func(key string) bool {
		return strings.HasPrefix(key, protocol.RegistrationPrefix) &&
			!slices.ContainsFunc(holders, func(holder outbox.Holder) bool {
				return holder.Write.Key == key && holder.Write.ValueHash == protocol.HashBytes(signer[:])
			})
	}
	if slices.ContainsFunc(keys, isUnregistered) {
		_ = c.resolveOwnership(ctx, nil) // After an error, repeatAsOwner tries again for the refused mutations alone.
	}
}

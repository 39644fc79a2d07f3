package rpc

import (
	"context"
	"sync"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
)

// PollHeads calls handle with each validator's unproven Heads, without Blocks, whenever they
// change, and with empty Heads after a failed call. Calls for one validator are
// serial. It returns when ctx ends.
func (c *Client) PollHeads(ctx context.Context, handle func(validator int, heads *api.Heads)) {
	var pollers sync.WaitGroup
	c.startPollers(ctx, &pollers, api.HeadsRequest{OmitsBlocks: true}, handle)
	pollers.Wait()
}

package follow

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

// verifyListedHead returns nil once an honest aggregator is known to have replayed head. The ledger shows that only for a
// final commitment that the configuration in force holds. Its members may all be loading a listing, so they and their
// predecessors are asked too.
func (f *Follower) verifyListedHead(ctx context.Context, head protocol.TreeHead) error {
	var calls sync.WaitGroup
	defer calls.Wait()
	waitContext, stopWait := context.WithCancel(ctx)
	defer stopWait()
	var isReplayed atomic.Bool
	for _, group := range f.auditor.GetProgress().Groups {
		calls.Go(func() {
			for ; waitContext.Err() == nil; _ = wait.Sleep(waitContext, listingRetryInterval) {
				if f.network.CheckReplayed(waitContext, group, head) == nil {
					isReplayed.Store(true)
					stopWait()
				}
			}
		})
	}
	trusted, err := f.auditor.WaitForTrustedHead(waitContext, head.Size)
	if err != nil && isReplayed.Load() {
		trusted, err = f.auditor.WaitForTrustedHead(ctx, 1)
	}
	if err != nil {
		return err
	} else if trusted.Size < head.Size {
		return f.network.CheckPrefix(ctx, trusted, head)
	}
	return f.network.CheckPrefix(ctx, head, trusted)
}

// CheckReplayed returns nil once f+1 members of group, so an honest one, serve the last entry of head. They do so only after replaying it.
func (n *Network) CheckReplayed(ctx context.Context, group protocol.AggregatorGroup, head protocol.TreeHead) error {
	return n.CallEach(ctx, group, len(group)-group.Quorum()+1, func(source Source) error {
		var response protocol.EntriesResponse
		for deadline := time.Now().Add(pageTimeout); ; _ = wait.Sleep(ctx, selectionInterval) {
			if err := source(protocol.RouteEntries, &protocol.EntriesRequest{Start: head.Size - 1}, &response); err != nil {
				return err
			} else if len(response.Entries) > 0 {
				break
			} else if time.Now().After(deadline) {
				return fmt.Errorf("%w at index %d", errNoEntry, head.Size-1)
			}
		}
		page, err := NewPage(head.Size-1, response)
		if err == nil && !page.Contains(head) {
			return errors.New("it has replayed another branch")
		}
		return err
	})
}

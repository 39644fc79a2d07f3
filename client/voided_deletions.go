package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// voidedRoundTimeout bounds the wait for all members, besides its round trips.
	voidedRoundTimeout  = 3 * time.Second
	voidedRetryInterval = 50 * time.Millisecond
)

// VoidedDeletion is a record whose forced deletion never applied, because its signer was revoked or replaced first.
// Reads from the aggregators fail for its key until the record changes.
type VoidedDeletion struct {
	protocol.VoidedDeletion
	// Proven says that f+1 aggregators hold it. Otherwise some did not answer, and a faulty one may have made it up.
	Proven bool `json:"proven"`
}

// ListVoidedDeletions returns, by key, those that a key of publisher has signed, or a key of the owner if publisher is empty. It asks the
// aggregators once their logs have every saved write and at least minLogSize entries, and does not need the provider.
// After RevokePublisher or RotatePublisher, delete each with its Version as the expected one.
func (c *Client) ListVoidedDeletions(ctx context.Context, publisher string, minLogSize uint64) ([]VoidedDeletion, error) {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	for round := 0; ; round++ {
		progress, err := c.network.GetProgress(ctx)
		if err = cmp.Or(err, c.network.status.awaitRecent(ctx)); err != nil {
			return nil, err
		}
		candidates := c.network.current.Load().status.Load().ListCosigners() // A status does not show which has taken over.
		cosigners := candidates[round%len(candidates)]
		request := &protocol.VoidedDeletionsRequest{Log: cosigners.Log.ID, Nonce: protocol.GenerateHash(), Publisher: publisher, MinSize: max(minLogSize, progress.Saved.Size)}
		lists, err := c.network.fetchVoidedDeletions(ctx, cosigners, request)
		if len(lists) >= cosigners.Group.Quorum() {
			return mergeVoidedDeletions(cosigners.Group, lists), nil
		} else if wait.Sleep(ctx, voidedRetryInterval) != nil {
			return nil, fmt.Errorf("%w: %d aggregators listed their voided deletions; expected %d: %w", ErrUnavailable, len(lists), cosigners.Group.Quorum(), err)
		}
	}
}

// fetchVoidedDeletions returns the verified lists of the members that answer in time, and the errors of the others.
// A member that is not needed is not awaited: with 2f+1 empty lists, no deletion has f+1 holders.
func (n *Network) fetchVoidedDeletions(ctx context.Context, cosigners *protocol.Cosigners, request *protocol.VoidedDeletionsRequest) (lists [][]protocol.VoidedDeletion, err error) {
	members, err := n.getNodes(cosigners.Group)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, n.roundTrip.ExtendTimeout(voidedRoundTimeout))
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	emptyCount, encoded := 0, wire.Encode(request)
	for index, member := range members {
		calls.Go(func() {
			var response protocol.VoidedDeletionsResponse
			callErr := wait.Until(ctx, voidedRetryInterval, func() (bool, error) {
				if err := member.CallWire(ctx, protocol.RouteVoidedDeletions, encoded, &response); protocol.HasCode(err, protocol.CodeUnavailable) || protocol.HasCode(err, protocol.CodeOverloaded) {
					return false, nil
				} else if err != nil {
					return false, err
				}
				return true, cosigners.VerifyVoidedDeletions(request, &response, index)
			})
			mutex.Lock()
			defer mutex.Unlock()
			if err = errors.Join(err, callErr); callErr == nil {
				if lists = append(lists, response.Deletions); len(response.Deletions) == 0 {
					emptyCount++
				}
			}
			if emptyCount == cosigners.Group.Quorum() {
				cancel()
			}
		})
	}
	calls.Wait()
	return lists, err
}

// mergeVoidedDeletions takes one list for each member of group that has answered.
func mergeVoidedDeletions(group protocol.AggregatorGroup, lists [][]protocol.VoidedDeletion) (merged []VoidedDeletion) {
	holders := map[protocol.VoidedDeletion]protocol.MemberSet{}
	for index, list := range lists {
		for _, deletion := range list {
			holders[deletion] |= 1 << index
		}
	}
	for _, deletion := range slices.SortedFunc(maps.Keys(holders), func(left, right protocol.VoidedDeletion) int {
		return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Version, right.Version))
	}) {
		if isProven, isPossible := group.JudgeVoidedDeletion(holders[deletion].Count(), len(lists)); isPossible {
			merged = append(merged, VoidedDeletion{deletion, isProven})
		}
	}
	return merged
}

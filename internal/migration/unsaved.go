package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// fetchUnsaved returns a state with every saved write, and the branches with every further write that may have been confirmed.
// An aggregator that has loaded a listing retains no earlier entry. If lastHeads need such entries, a listing replaces them.
func (m *migration) fetchUnsaved(
	ctx context.Context, network *follow.Network, base *mirror.Mirror, log *contract.LogState, lastHeads []memberHead, signedSize uint64,
) (*replayedState, []rankedBranch, error) {
	state, err := m.replaySaved(ctx, network, base, log, signedSize)
	if err == nil && m.mayStoreExcludedWrites(state) { // A listing has neither the positions of its records nor those that they replaced.
		if err = base.LoadSavedRecords(ctx, m.remote, log); err == nil {
			state, err = m.replaySaved(ctx, network, base, log, signedSize)
		} else if follow.IsSourceError(err) {
			m.Mirror.Logger.Warn("no aggregator lists the saved state", "error", err)
			err = nil
		}
	}
	if err != nil {
		return nil, nil, err
	}
	branches, err := m.fetchRetained(ctx, network, log, lastHeads, base.Store.GetStatus().Head)
	if err == nil || ctx.Err() != nil {
		return state, branches, err
	}
	var pending branch // The listing replaces the mirror's pending entries, which may reach further.
	if err := base.VisitPending(state.saved.Size, wire.MaxUint, func(page *follow.Page) error {
		page.Values, pending = nil, append(pending, page)
		return nil
	}); err != nil {
		return nil, nil, err
	}
	listingErr := base.LoadVerifiedRecords(ctx, m.remote, log)
	if listingErr != nil && !follow.IsSourceError(listingErr) {
		return nil, nil, listingErr
	} else if listingErr != nil {
		m.Mirror.Logger.Warn("no listing replaces the entries that the nodes lack", "error", listingErr)
	}
	if state, err = m.replaySaved(ctx, network, base, log, signedSize); err != nil {
		return nil, nil, err
	}
	stored := base.Store.GetStatus().Head
	branches, err = m.fetchRetained(ctx, network, log, lastHeads, stored)
	if err != nil && (!m.WithoutAggregators || !errors.Is(err, ErrNoQuorum)) {
		return nil, nil, err
	}
	if pending.contains(stored) {
		branches = append(branches, rankedBranch{branch: pending})
	}
	return state, branches, nil
}

// mayStoreExcludedWrites reports whether the store of state is a listing beyond the saved head that may have such a write.
func (m *migration) mayStoreExcludedWrites(state *replayedState) bool {
	log, err := state.base.Store.GetActiveLog() // The replay reports an error of the store.
	return err == nil && state.base.Store.Size() > state.saved.Size && m.exclusions.mayExcludeBelow(state.base.Store.Size(), log.GetPolicy())
}

// fetchRetained is fetchConfirmed. If that fails, it omits the entries below stored. A last head then counts only if it is a
// prefix or an extension of stored, so that the store and the returned branches have all its writes.
func (m *migration) fetchRetained(ctx context.Context, network *follow.Network, log *contract.LogState, lastHeads []memberHead, stored protocol.TreeHead) ([]rankedBranch, error) {
	if ranked, err := m.fetchConfirmed(ctx, network, log, lastHeads, stored); err == nil || stored.Size <= log.Progress.Saved.Size {
		return ranked, err
	}
	heads := slices.DeleteFunc(listTreeHeads(lastHeads), func(head protocol.TreeHead) bool { return head.Size <= log.Progress.Saved.Size })
	branches, problems := fetchBranches(ctx, network, log, stored, lastHeads)
	for _, head := range heads {
		isOnLog, err := slices.ContainsFunc(branches, func(b branch) bool { return b.contains(head) }), problems[head]
		if head.Size <= stored.Size {
			isOnLog, err = network.IsPrefix(ctx, head, stored)
		}
		if err != nil || !isOnLog {
			problems[head] = cmp.Or(err, fmt.Errorf("the head of size %d and root %s is on another branch than the listing of size %d", head.Size, head.Root, stored.Size))
		}
	}
	return rankBranches(branches, problems, log.Configurations, lastHeads), cmp.Or(ctx.Err(), checkUsableHeads(log, lastHeads, problems))
}

package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// branchTimeout bounds the transfer of one branch from one node.
const branchTimeout = time.Minute

// branch is consecutive pages of entries, without values.
type branch []*follow.Page

func (b branch) contains(head protocol.TreeHead) bool {
	return slices.ContainsFunc(b, func(page *follow.Page) bool { return page.Contains(head) })
}

func (b branch) visitPages(visit func(*follow.Page) error) error {
	for _, page := range b {
		if err := visit(page); err != nil {
			return err
		}
	}
	return nil
}

// fetchBranch returns the entries of head from index start on, from the first node that has them.
func fetchBranch(ctx context.Context, network *follow.Network, start uint64, head protocol.TreeHead) (branch, error) {
	if head.Size-start > follow.MaxUnsavedRecords {
		return nil, fmt.Errorf("it has %d entries from index %d; the limit is %d", head.Size-start, start, follow.MaxUnsavedRecords)
	}
	problems := fmt.Errorf("no node has the entries from index %d of the head of size %d and root %s", start, head.Size, head.Root)
	servers, aggregators := network.ListSources()
	for _, endpoint := range slices.Concat(aggregators, servers) {
		sourceCtx, cancel := context.WithTimeout(ctx, branchTimeout)
		pages, err := readBranch(network.NewSource(sourceCtx, endpoint), start, head)
		if cancel(); err == nil {
			return pages, nil
		}
		problems = errors.Join(problems, fmt.Errorf("%s: %w", endpoint.URL, err))
	}
	return nil, problems
}

func readBranch(source follow.Source, start uint64, head protocol.TreeHead) (pages branch, err error) {
	// The proof has a short timeout, and rules out a node on another branch.
	if _, err := source.FetchPrefix(head.Size, head); err != nil {
		return nil, err
	}
	err = source.VisitEntries(start, head.Size, false, func(response *protocol.EntriesResponse, _ int) error {
		response.Values = nil
		page, err := follow.NewPage(start, *response)
		if err == nil {
			page, err = page.Slice(start, head.Size)
		}
		if err != nil {
			return err
		} else if (len(pages) > 0 && page.Start != pages[len(pages)-1].End) || (page.End.Size == head.Size && page.End != head) {
			return fmt.Errorf("its entries from index %d are on another branch", start)
		}
		pages, start = append(pages, page), page.End.Size
		return nil
	})
	return pages, err
}

// fetchBranches returns the entries from saved up to each of heads, the branch with the most heads first. A confirmed
// write is on one log with saved, so a head that does not extend saved adds none. It also returns the heads that no node can serve.
func fetchBranches(ctx context.Context, network *follow.Network, saved protocol.TreeHead, heads []protocol.TreeHead) (branches []branch, problems map[protocol.TreeHead]error) {
	problems = map[protocol.TreeHead]error{}
	for _, head := range slices.SortedFunc(slices.Values(heads), func(left, right protocol.TreeHead) int { return cmp.Compare(right.Size, left.Size) }) {
		if head.Size <= saved.Size || slices.ContainsFunc(branches, func(known branch) bool { return known.contains(head) }) {
			continue
		}
		if pages, err := fetchBranch(ctx, network, saved.Size, head); err != nil {
			problems[head] = err
		} else if saved.Size == 0 || pages.contains(saved) {
			branches = append(branches, pages)
		}
	}
	countOtherHeads := func(pages branch) int { return len(slices.DeleteFunc(slices.Clone(heads), pages.contains)) }
	slices.SortStableFunc(branches, func(left, right branch) int { return countOtherHeads(left) - countOtherHeads(right) })
	return branches, problems
}

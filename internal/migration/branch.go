package migration

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// branch is consecutive pages of entries, without values.
type branch []*follow.Page

func (b branch) contains(head protocol.TreeHead) bool {
	return slices.ContainsFunc(b, func(page *follow.Page) bool { return page.Contains(head) })
}

// visitRange visits the entries from index start up to end.
func (b branch) visitRange(start, end uint64, visit func(*follow.Page) error) error {
	for _, page := range b {
		if max(start, page.Start.Size) >= min(end, page.End.Size) {
			continue
		}
		page, err := page.Slice(start, end)
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b branch) getSize() uint64 { return b[len(b)-1].End.Size }

// findCommonSize returns the size of the longest prefix that b shares with other, which starts at the same head.
func (b branch) findCommonSize(other branch) uint64 {
	start := b[0].Start.Size
	return start + uint64(sort.Search(int(b.getSize()-start), func(offset int) (differs bool) {
		index := start + uint64(offset)
		_ = b.visitRange(index, index+1, func(page *follow.Page) error { // Every slice of a verified page is valid.
			differs = !other.contains(page.End)
			return nil
		})
		return differs
	}))
}

// rankedBranch is a branch beyond the saved head.
type rankedBranch struct {
	branch
	// The entries below preferredSize may have been confirmed, or are in the mirror's store. They win against all later ones of any branch.
	preferredSize uint64
}

// fetchBranch returns the entries of head from index start on, from the nodes that have them.
func fetchBranch(ctx context.Context, failover mirror.Failover, log *protocol.Log, start uint64, head protocol.TreeHead) (branch, error) {
	if head.Size-start > follow.MaxUnsavedRecords {
		return nil, fmt.Errorf("it has %d entries from index %d; the limit is %d", head.Size-start, start, follow.MaxUnsavedRecords)
	}
	var pages branch
	err := failover.Run(ctx, func(source *mirror.PacedSource) error {
		for start < head.Size {
			page, err := fetchBranchPage(source.Source, log, start, head)
			if err != nil {
				return follow.SourceError{Err: err}
			}
			source.AddPage(page)
			pages, start = append(pages, page), page.End.Size
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("no node provided the entries from index %d of the head of size %d and root %s:\n%w", start, head.Size, head.Root, err)
	}
	return pages, nil
}

// fetchBranchPage returns at least one entry from index start on that is proven to be under head, and that the server has signed.
func fetchBranchPage(source follow.Source, log *protocol.Log, start uint64, head protocol.TreeHead) (*follow.Page, error) {
	var response api.Page
	if err := source(protocol.RouteEntries, &api.PageRequest{EntriesRequest: protocol.EntriesRequest{Start: start}, AcceptsProposal: true}, &response); err != nil {
		return nil, err
	} else if len(response.Entries) == 0 {
		return nil, fmt.Errorf("it has no entry at index %d", start)
	} else if err := log.VerifyProposal(response.GetProposal()); err != nil {
		return nil, fmt.Errorf("its entries from index %d: %w", start, err)
	}
	response.Values = nil
	page, err := follow.NewProposedPage(start, response)
	if err == nil {
		page, err = page.Slice(start, head.Size)
	}
	if err != nil || page.End == head {
		return page, err
	}
	prefix, err := source.FetchPrefix(page.End.Size, head)
	if err == nil && prefix != page.End {
		return nil, fmt.Errorf("its entries from index %d are on another branch", start)
	}
	return page, err
}

// The last heads of any quorum have every confirmed write. A longer one may be a faulty member's, so it gets maxSurplusEntries
// beyond that quorum, and surplusTimeout plus twice the time that the quorum took.
const (
	maxSurplusEntries = 1 << 16
	surplusTimeout    = 10 * time.Second
)

// branchDownload fetches the entries beyond start of several heads.
type branchDownload struct {
	failover mirror.Failover
	log      *protocol.Log
	start    protocol.TreeHead
	// branches has the longest first, and none that another contains.
	branches []branch
	problems map[protocol.TreeHead]error
}

// fetchHead adds the branch of head or its problem. A confirmed write is on one log with start, so a head that does not extend start adds none.
func (d *branchDownload) fetchHead(ctx context.Context, head protocol.TreeHead) {
	if head.Size <= d.start.Size || d.problems[head] != nil || slices.ContainsFunc(d.branches, func(known branch) bool { return known.contains(head) }) {
		return
	}
	if pages, err := fetchBranch(ctx, d.failover, d.log, d.start.Size, head); err != nil {
		d.problems[head] = err
	} else if d.start.Size == 0 || pages.contains(d.start) {
		d.branches = append(slices.DeleteFunc(d.branches, func(known branch) bool { return pages.contains(known[len(known)-1].End) }), pages)
		slices.SortStableFunc(d.branches, func(left, right branch) int { return cmp.Compare(right.getSize(), left.getSize()) })
	}
}

// fetchBranches returns the entries from start up to each of lastHeads and storedHeads, and the heads that it did not get.
func fetchBranches(
	ctx context.Context, network *follow.Network, log *contract.LogState, start protocol.TreeHead, lastHeads []memberHead, storedHeads ...protocol.TreeHead,
) ([]branch, map[protocol.TreeHead]error) {
	d := &branchDownload{failover: mirror.Failover{Network: network}, log: protocol.NewLog(log.Descriptor(), nil), start: start, problems: map[protocol.TreeHead]error{}}
	ascending := slices.SortedStableFunc(slices.Values(lastHeads), func(left, right memberHead) int { return cmp.Compare(left.Head.Size, right.Head.Size) })
	startTime, quorumCount := time.Now(), 0
	lacksQuorum := func() bool {
		usable := slices.DeleteFunc(slices.Clone(ascending[:quorumCount]), func(last memberHead) bool { return d.problems[last.Head] != nil })
		return quorumCount < len(ascending) && !hasQuorum(log.Configurations, usable)
	}
	for lacksQuorum() {
		for lacksQuorum() {
			quorumCount++
		}
		for _, last := range slices.Backward(ascending[:quorumCount]) { // The longest usually contains the others.
			d.fetchHead(ctx, last.Head)
		}
	}
	for _, head := range storedHeads {
		d.fetchHead(ctx, head)
	}
	maxSize, timeout := start.Size+maxSurplusEntries, surplusTimeout+2*time.Since(startTime)
	if len(d.branches) > 0 {
		maxSize = d.branches[0].getSize() + maxSurplusEntries
	}
	for _, last := range ascending[quorumCount:] {
		if last.Head.Size > maxSize {
			d.problems[last.Head] = fmt.Errorf("the last head of size %d has over %d entries beyond those of a quorum", last.Head.Size, maxSurplusEntries)
		}
		headCtx, cancel := context.WithTimeout(ctx, timeout)
		d.fetchHead(headCtx, last.Head)
		cancel()
	}
	return d.branches, d.problems
}

// findConfirmableSize returns the size of the longest prefix of b that group may have confirmed. Of its 2f+1 cosigners, f+1 are
// honest and have it under their last head. So a prefix was not confirmed if the last heads of 2f+1 members lack it.
func findConfirmableSize(b branch, group protocol.AggregatorGroup, commonSizes, uncertainSizes []uint64) uint64 {
	slices.Sort(uncertainSizes)
	commonSizes = slices.Concat(commonSizes, uncertainSizes[:audit.CountLastHeads(group, len(uncertainSizes), len(uncertainSizes))])
	if len(commonSizes) < group.Quorum() {
		return b.getSize()
	}
	slices.Sort(commonSizes)
	return commonSizes[group.Quorum()-1]
}

// rankBranches finds the entries of the result of fetchBranches that one of configurations may have confirmed.
func rankBranches(branches []branch, problems map[protocol.TreeHead]error, configurations []protocol.LogConfiguration, lastHeads []memberHead) (ranked []rankedBranch) {
	for _, b := range branches {
		commonSizes, uncertainSizes := map[uint64][]uint64{}, map[uint64][]uint64{} // by configuration sequence
		for _, last := range lastHeads {
			var size uint64
			if index := slices.IndexFunc(branches, func(other branch) bool { return other.contains(last.Head) }); index >= 0 {
				size = min(last.Head.Size, b.findCommonSize(branches[index]))
			} else if problems[last.Head] != nil {
				size = last.Head.Size - 1 // It may differ from b in its last entry alone.
			}
			sizes := commonSizes
			if last.isUncertain {
				sizes = uncertainSizes
			}
			sizes[last.ConfigurationSequence] = append(sizes[last.ConfigurationSequence], size)
		}
		var preferredSize uint64
		for _, configuration := range configurations {
			preferredSize = max(preferredSize, findConfirmableSize(b, configuration.AggregatorGroups[0], commonSizes[configuration.Sequence], uncertainSizes[configuration.Sequence]))
		}
		ranked = append(ranked, rankedBranch{b, preferredSize})
	}
	// Confirmed heads are on one log, so a branch with a confirmation excludes those without one, however uncertain the last heads are.
	for _, confirmed := range branches {
		confirmedSize := findConfirmedSize(confirmed, configurations, lastHeads)
		for index, other := range branches {
			if commonSize := confirmed.findCommonSize(other); commonSize < confirmedSize && findConfirmedSize(other, configurations, lastHeads) <= commonSize {
				ranked[index].preferredSize = min(ranked[index].preferredSize, commonSize)
			}
		}
	}
	return ranked
}

// findConfirmedSize returns the size of the longest prefix of b for which lastHeads have the cosignatures of 2f+1 members, or 0.
func findConfirmedSize(b branch, configurations []protocol.LogConfiguration, lastHeads []memberHead) (confirmedSize uint64) {
	for _, configuration := range configurations {
		group := configuration.AggregatorGroups[0]
		sizes := make([]uint64, len(group))
		for _, last := range lastHeads {
			for _, cosignature := range last.cosignatures {
				if cosignature.ConfigurationSequence == configuration.Sequence && cosignature.Head.Size > sizes[cosignature.Member] && b.contains(cosignature.Head) {
					sizes[cosignature.Member] = cosignature.Head.Size
				}
			}
		}
		slices.Sort(sizes)
		confirmedSize = max(confirmedSize, sizes[len(sizes)-group.Quorum()])
	}
	return confirmedSize
}

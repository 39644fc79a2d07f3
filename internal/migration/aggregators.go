package migration

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	retirementTimeout = 30 * time.Second
	retryInterval     = 250 * time.Millisecond
	// Once a quorum has answered, the other aggregators may take stragglerTimeout, or tieBreakTimeout if the heads differ.
	stragglerTimeout = time.Second
	tieBreakTimeout  = 5 * time.Second
)

// ErrNoQuorum means that too few aggregators told which writes they may have confirmed, or which values they have.
var ErrNoQuorum = errors.New("fewer than 2f+1 aggregators of group 0 answered")

// hasQuorum reports whether heads are from 2f+1 members of every configuration of log. New members know nothing of
// the writes that their predecessors confirmed until the handover is complete, and old members nothing of the later ones.
func hasQuorum(log *contract.LogState, heads []protocol.LastHead) bool {
	return !slices.ContainsFunc(log.Configurations, func(configuration protocol.LogConfiguration) bool {
		members := map[uint64]bool{}
		for _, last := range heads {
			if last.ConfigurationSequence == configuration.Sequence {
				members[last.Member] = true
			}
		}
		return len(members) < configuration.AggregatorGroups[0].Quorum()
	})
}

// includesQuorums reports whether nodes has 2f+1 members of group 0 of each of configurations.
func includesQuorums(configurations []protocol.LogConfiguration, nodes []protocol.Endpoint) bool {
	return !slices.ContainsFunc(configurations, func(configuration protocol.LogConfiguration) bool {
		return mirror.CountMembers(configuration.AggregatorGroups[0], nodes...) < configuration.AggregatorGroups[0].Quorum()
	})
}

// checkAggregators requires 2f+1 aggregators of each configuration that could sign a last head, without which a retirement could not be completed.
func (m *migration) checkAggregators(ctx context.Context, logID protocol.Hash) error {
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	members := mirror.ListAggregators(m.configurations)
	problems := make([]error, len(members))
	var ready wait.Value[[]protocol.Endpoint]
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			if err := m.waitForRecovery(ctx, member, logID); err != nil {
				problems[index] = fmt.Errorf("%s: %w", member.URL, err)
			} else if ready.Update(func(all *[]protocol.Endpoint) { *all = append(slices.Clip(*all), member) }); includesQuorums(m.configurations, ready.Load()) {
				cancel()
			}
		})
	}
	if calls.Wait(); !includesQuorums(m.configurations, ready.Load()) {
		return fmt.Errorf("%w:\n%w", ErrNoQuorum, errors.Join(problems...))
	}
	return nil
}

func (m *migration) waitForRecovery(ctx context.Context, member protocol.Endpoint, logID protocol.Hash) error {
	var status aggregator.Status
	err := wait.Until(ctx, retryInterval, func() (bool, error) {
		content, err := m.remote.FetchPath(ctx, member, aggregator.StatusPath)
		if err == nil {
			err = json.Unmarshal(content, &status)
		}
		if err == nil && status.Log != logID {
			err = fmt.Errorf("it audits log %s; expected %s", status.Log, logID)
		}
		return status.IsRecovered && !status.IsCatchingUp, err
	})
	if err != nil && status.Log == logID {
		return fmt.Errorf("it has not recovered its views and its log from its peers: %w", err)
	}
	return err
}

// stopCosigning gives the retirement of log to group 0 of each of its configurations. It returns the verified
// answers, each once for every configuration that has its signer in group 0, their pending deletions, and the failures of the other members.
func (m *migration) stopCosigning(ctx context.Context, log *contract.LogState) ([]protocol.LastHead, []protocol.Write, []error) {
	sealed := m.retirement.Seal(m.remote.Genesis.ID(), log.ID, m.OwnerKey)
	request, identity := protocol.Layout(func(c *wire.Codec) { c.Fixed(sealed) }), protocol.NewLog(log.Descriptor(), nil)
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	var heads wait.Value[[]protocol.LastHead]
	var calls sync.WaitGroup
	if m.WithoutAggregators {
		time.AfterFunc(tieBreakTimeout, cancel)
	}
	members := mirror.ListAggregators(log.Configurations)
	problems, deletions := make([]error, len(members)), make([][]protocol.Write, len(members))
	for index, member := range members {
		calls.Go(func() {
			var last protocol.RetireResponse
			if wait.Until(ctx, retryInterval, func() (bool, error) {
				last = protocol.RetireResponse{}
				err := m.remote.NewSource(ctx, member)(protocol.RouteRetire, request, &last)
				if err == nil {
					err = last.VerifySigner(m.remote.Genesis.ID(), identity, member.PublicKey)
				}
				if err != nil && (ctx.Err() == nil || problems[index] == nil) {
					problems[index] = fmt.Errorf("%s: %w", member.URL, err)
				}
				return err == nil, nil
			}) != nil {
				return
			}
			problems[index], deletions[index] = nil, last.Deletions
			heads.Update(func(all *[]protocol.LastHead) { *all = slices.Concat(*all, listMemberHeads(log, member, last.Head)) })
			if all := heads.Load(); hasQuorum(log, all) && slices.ContainsFunc(all, func(other protocol.LastHead) bool { return other.Head != last.Head }) {
				time.AfterFunc(tieBreakTimeout, cancel)
			} else if hasQuorum(log, all) {
				time.AfterFunc(stragglerTimeout, cancel)
			}
		})
	}
	calls.Wait()
	return heads.Load(), slices.Concat(deletions...), problems
}

// listMemberHeads returns head, without a signature, for each configuration of log that has member in group 0.
func listMemberHeads(log *contract.LogState, member protocol.Endpoint, head protocol.TreeHead) (heads []protocol.LastHead) {
	for _, configuration := range log.Configurations {
		if group, index, found := configuration.FindAggregator(member.PublicKey); found && group == 0 {
			heads = append(heads, protocol.LastHead{ConfigurationSequence: configuration.Sequence, Member: uint64(index), Head: head})
		}
	}
	return heads
}

// fetchConfirmed returns the branches beyond the saved head of log that hold every write that may have been confirmed, and those of storedHeads.
// With ErrNoQuorum, it returns the branches that it has.
func (m *migration) fetchConfirmed(ctx context.Context, network *follow.Network, log *contract.LogState, lastHeads []protocol.LastHead, storedHeads ...protocol.TreeHead) ([]rankedBranch, error) {
	branches, problems := fetchBranches(ctx, network, log.Progress.Saved, slices.Concat(storedHeads, listTreeHeads(lastHeads)))
	ranked := rankBranches(branches, problems, log.Configurations, lastHeads)
	for _, stored := range storedHeads {
		if index := slices.IndexFunc(branches, func(b branch) bool { return b.contains(stored) }); index >= 0 {
			ranked[index].preferredSize = max(ranked[index].preferredSize, stored.Size)
		} else if problems[stored] != nil {
			return nil, problems[stored]
		}
	}
	return ranked, cmp.Or(ctx.Err(), checkUsableHeads(log, lastHeads, problems))
}

func listTreeHeads(lastHeads []protocol.LastHead) (heads []protocol.TreeHead) {
	for _, last := range lastHeads {
		heads = append(heads, last.Head)
	}
	return heads
}

// checkUsableHeads returns ErrNoQuorum if some of lastHeads are in problems and the others are no quorum.
func checkUsableHeads(log *contract.LogState, lastHeads []protocol.LastHead, problems map[protocol.TreeHead]error) error {
	usable := slices.DeleteFunc(slices.Clone(lastHeads), func(last protocol.LastHead) bool { return problems[last.Head] != nil })
	if len(usable) == len(lastHeads) || hasQuorum(log, usable) {
		return nil
	}
	return errors.Join(slices.AppendSeq([]error{fmt.Errorf("%w with their last head and its entries", ErrNoQuorum)}, maps.Values(problems))...)
}

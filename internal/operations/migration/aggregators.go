package migration

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/directory/follow"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	retirementTimeout = 30 * time.Second
	retryInterval     = 250 * time.Millisecond
	// stragglerTimeout is how long the other aggregators may take once a quorum has answered.
	stragglerTimeout = time.Second
)

// ErrNoQuorum means that too few aggregators told which writes they may have confirmed.
var ErrNoQuorum = errors.New("fewer than 2f+1 aggregators of group 0 provided their last head")

// hasQuorum reports whether heads are from 2f+1 members of one configuration of log.
func hasQuorum(log *contract.LogState, heads []protocol.LastHead) bool {
	return slices.ContainsFunc(log.Configurations, func(configuration protocol.LogConfiguration) bool {
		members := map[uint64]bool{}
		for _, last := range heads {
			if last.ConfigurationSequence == configuration.Sequence {
				members[last.Member] = true
			}
		}
		return len(members) >= configuration.AggregatorGroups[0].Quorum()
	})
}

// checkAggregators requires an answer from 2f+1 aggregators, without which a retirement could not be completed.
func checkAggregators(ctx context.Context, network *follow.Network) error {
	_, aggregators := network.ListSources()
	problems := network.CallEach(ctx, aggregators, protocol.AggregatorGroup(aggregators).Quorum(), func(source follow.Source) error {
		return source(protocol.RouteEpoch, new(wire.Empty), new(protocol.EpochResponse))
	})
	if problems != nil {
		return fmt.Errorf("%w:\n%w", ErrNoQuorum, problems)
	}
	return nil
}

// stopCosigning gives the retirement of log to group 0 of each of its configurations. It returns the verified answers.
func (m *migration) stopCosigning(ctx context.Context, log *contract.LogState) []protocol.LastHead {
	sealed := protocol.Transaction{Retire: new(protocol.Retirement)}.Seal(m.remote.Genesis.ID(), log.ID, m.OwnerKey)
	request, identity := protocol.Layout(func(c *wire.Codec) { c.Fixed(sealed) }), protocol.NewLog(log.Descriptor(), nil)
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	var heads wait.Value[[]protocol.LastHead]
	var calls sync.WaitGroup
	if m.WithoutAggregators {
		time.AfterFunc(stragglerTimeout, cancel)
	}
	for index := range log.Configurations {
		cosigners := protocol.NewCosigners(m.remote.Genesis.ID(), identity, &log.Configurations[index])
		for _, member := range cosigners.Group {
			calls.Go(func() {
				var last protocol.LastHead
				if wait.Until(ctx, retryInterval, func() (bool, error) {
					return m.remote.NewSource(ctx, member)(protocol.RouteRetire, request, &last) == nil && cosigners.VerifyLastHead(&last) == nil, nil
				}) != nil {
					return
				}
				if heads.Update(func(all *[]protocol.LastHead) { *all = append(slices.Clip(*all), last) }); hasQuorum(log, heads.Load()) {
					time.AfterFunc(stragglerTimeout, cancel)
				}
			})
		}
	}
	calls.Wait()
	return heads.Load()
}

// fetchConfirmed returns the branches beyond the saved head of log that hold every write that may have been confirmed.
func (m *migration) fetchConfirmed(ctx context.Context, network *follow.Network, log *contract.LogState, lastHeads []protocol.LastHead) ([]branch, error) {
	heads := make([]protocol.TreeHead, len(lastHeads))
	for index, last := range lastHeads {
		heads[index] = last.Head
	}
	branches, problems := fetchBranches(ctx, network, log.Progress.Saved, heads)
	usable := slices.DeleteFunc(slices.Clone(lastHeads), func(last protocol.LastHead) bool { return problems[last.Head] != nil })
	if !hasQuorum(log, usable) && !m.WithoutAggregators {
		return nil, errors.Join(slices.AppendSeq([]error{ErrNoQuorum}, maps.Values(problems))...)
	}
	return branches, nil
}

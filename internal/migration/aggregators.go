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
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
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
	// Once a quorum has answered, the other aggregators may take stragglerTimeout, or tieBreakTimeout if the heads differ or the provider has withheld something.
	stragglerTimeout = time.Second
	tieBreakTimeout  = 5 * time.Second
)

// ErrNoQuorum means that too few aggregators told which writes they may have confirmed, or which values they have.
var ErrNoQuorum = errors.New("fewer than 2f+1 aggregators of group 0 answered")

// memberHead is a last head under one configuration that has its signer in group 0.
type memberHead struct {
	protocol.LastHead
	isUncertain bool
	// cosignatures are those of its response that are valid, of any configuration.
	cosignatures []protocol.Cosignature
}

// hasQuorum reports whether heads, which have no member twice, suffice for each of configurations. New members know nothing of
// the writes that their predecessors confirmed until the handover is complete, and old members nothing of the later ones.
func hasQuorum(configurations []protocol.LogConfiguration, heads []memberHead) bool {
	return !slices.ContainsFunc(configurations, func(configuration protocol.LogConfiguration) bool {
		var headCount, uncertainCount int
		for _, last := range heads {
			if last.ConfigurationSequence == configuration.Sequence {
				if headCount++; last.isUncertain {
					uncertainCount++
				}
			}
		}
		return !audit.HasLastHeadQuorum(configuration.AggregatorGroups[0], headCount, uncertainCount)
	})
}

// hasSufficientHeads is hasQuorum once the wait for the members has ended. It also excuses those for which isCatchingUp returns true.
func hasSufficientHeads(configurations []protocol.LogConfiguration, heads []memberHead, isCatchingUp func(protocol.Endpoint) bool) bool {
	for index, configuration := range configurations {
		if hasQuorum(configurations[index:index+1], heads) {
			continue
		}
		var headCount, catchingUpCount int
		for member, endpoint := range configuration.AggregatorGroups[0] {
			if slices.ContainsFunc(heads, func(last memberHead) bool {
				return last.ConfigurationSequence == configuration.Sequence && last.Member == uint64(member)
			}) {
				headCount++
			} else if isCatchingUp(endpoint) {
				catchingUpCount++
			}
		}
		if !audit.HasEveryRetainedHead(configuration.AggregatorGroups[0], headCount, catchingUpCount) {
			return false
		}
	}
	return true
}

// checkHeads returns ErrNoQuorum unless hasSufficientHeads holds for the members' current statuses.
func (m *migration) checkHeads(ctx context.Context, logID protocol.Hash, heads []memberHead) error {
	if hasSufficientHeads(m.configurations, heads, func(member protocol.Endpoint) bool {
		ctx, cancel := context.WithTimeout(ctx, tieBreakTimeout)
		defer cancel()
		status, err := m.fetchStatus(ctx, member, logID)
		return err == nil && status.IsRecovered && status.IsCatchingUp
	}) {
		return nil
	}
	return ErrNoQuorum
}

// includesQuorums reports whether nodes has 2f+1 members of group 0 of each of configurations.
func includesQuorums(configurations []protocol.LogConfiguration, nodes []protocol.Endpoint) bool {
	return !slices.ContainsFunc(configurations, func(configuration protocol.LogConfiguration) bool {
		return mirror.CountMembers(configuration.AggregatorGroups[0], nodes...) < configuration.AggregatorGroups[0].Quorum()
	})
}

// errUncertain explains why an answer may not count.
var errUncertain = errors.New("it has lacked a peer's entries since its start, and may have an old disk; with over f such members, every member must answer")

// checkAggregators requires a quorum of each configuration that could sign a last head, without which a retirement could not be completed.
func (m *migration) checkAggregators(parent context.Context, logID protocol.Hash) error {
	ctx, cancel := context.WithTimeout(parent, retirementTimeout)
	defer cancel()
	members := mirror.ListAggregators(m.configurations)
	problems := make([]error, len(members))
	var heads wait.Value[[]memberHead]
	var calls sync.WaitGroup
	for index, member := range members {
		calls.Go(func() {
			var status aggregator.Status
			problems[index] = wait.Until(ctx, retryInterval, func() (_ bool, err error) {
				if status, err = m.waitForRecovery(ctx, member, logID); err == nil && hasQuorum(m.configurations, setMemberHead(&heads, m.configurations, member, memberHead{isUncertain: status.IsUncertain})) {
					cancel()
				}
				return !status.IsUncertain, err
			})
			if status.IsUncertain {
				problems[index] = errUncertain
			}
			if problems[index] != nil {
				problems[index] = fmt.Errorf("%s: %w", member.URL, problems[index])
			}
		})
	}
	calls.Wait()
	if err := m.checkHeads(parent, logID, heads.Load()); err != nil {
		return fmt.Errorf("%w:\n%w", err, errors.Join(problems...))
	}
	return nil
}

func (m *migration) fetchStatus(ctx context.Context, member protocol.Endpoint, logID protocol.Hash) (status aggregator.Status, err error) {
	content, err := m.remote.FetchPath(ctx, member, aggregator.StatusPath)
	if err == nil {
		err = json.Unmarshal(content, &status)
	}
	if err == nil && status.Log != logID {
		err = fmt.Errorf("it audits log %s; expected %s", status.Log, logID)
	}
	return status, err
}

func (m *migration) waitForRecovery(ctx context.Context, member protocol.Endpoint, logID protocol.Hash) (status aggregator.Status, err error) {
	err = wait.Until(ctx, retryInterval, func() (bool, error) {
		fetched, err := m.fetchStatus(ctx, member, logID)
		if err == nil || fetched.Log != (protocol.Hash{}) {
			status = fetched
		}
		return status.IsRecovered && !status.IsCatchingUp, err
	})
	if err != nil && status.Log == logID {
		return status, fmt.Errorf("it has not recovered its views and its log from its peers: %w", err)
	}
	return status, err
}

// stopCosigning gives the retirement of log to group 0 of each of its configurations. It returns the verified
// answers, each once for every configuration that has its signer in group 0, their responses, and the failures of the other members.
func (m *migration) stopCosigning(ctx context.Context, log *contract.LogState) ([]memberHead, map[protocol.PublicKey]*protocol.RetireResponse, []error) {
	sealed := m.retirement.Seal(m.remote.Genesis.ID(), log.ID, m.OwnerKey)
	request, identity := protocol.Layout(func(c *wire.Codec) { c.Fixed(sealed) }), protocol.NewLog(log.Descriptor(), nil)
	ctx, cancel := context.WithTimeout(ctx, retirementTimeout)
	defer cancel()
	var heads wait.Value[[]memberHead]
	var calls sync.WaitGroup
	var hasWithheldSize atomic.Bool // A faulty member in the first quorum could void it.
	if m.WithoutAggregators {
		time.AfterFunc(tieBreakTimeout, cancel)
	}
	members := mirror.ListAggregators(log.Configurations)
	problems, responses := make([]error, len(members)), make([]*protocol.RetireResponse, len(members))
	for index, member := range members {
		calls.Go(func() {
			_ = wait.Until(ctx, retryInterval, func() (bool, error) { // problems has the cause of a timeout.
				var last protocol.RetireResponse
				err := m.remote.NewSource(ctx, member)(protocol.RouteRetire, request, &last)
				if err == nil {
					err = last.VerifySigner(m.remote.Genesis.ID(), identity, member.PublicKey)
				}
				if err != nil {
					if ctx.Err() == nil || problems[index] == nil {
						problems[index] = fmt.Errorf("%s: %w", member.URL, err)
					}
					return false, nil
				}
				if problems[index], responses[index] = nil, &last; last.IsUncertain {
					problems[index] = fmt.Errorf("%s: %w", member.URL, errUncertain)
				}
				if last.PolicyWithheldSize > 0 || len(last.Deletions) > 0 {
					hasWithheldSize.Store(true)
				}
				cosignatures := listValidCosignatures(m.remote.Genesis.ID(), identity, log.Configurations, last.Cosignatures)
				all := setMemberHead(&heads, log.Configurations, member, memberHead{protocol.LastHead{Head: last.Head}, last.IsUncertain, cosignatures})
				if hasQuorum(log.Configurations, all) && (hasWithheldSize.Load() || slices.ContainsFunc(all, func(other memberHead) bool { return other.Head != last.Head })) {
					time.AfterFunc(tieBreakTimeout, cancel)
				} else if hasQuorum(log.Configurations, all) {
					time.AfterFunc(stragglerTimeout, cancel)
				}
				return !last.IsUncertain, nil
			})
		})
	}
	calls.Wait()
	responsesByMember := map[protocol.PublicKey]*protocol.RetireResponse{}
	for index, response := range responses {
		if response != nil {
			responsesByMember[members[index].PublicKey] = response
		}
	}
	return heads.Load(), responsesByMember, problems
}

func listValidCosignatures(ledgerID protocol.Hash, log *protocol.Log, configurations []protocol.LogConfiguration, cosignatures []protocol.Cosignature) (valid []protocol.Cosignature) {
	for index := range configurations {
		cosigners := protocol.NewCosigners(ledgerID, log, &configurations[index])
		for _, cosignature := range cosignatures {
			if cosigners.VerifyCosignature(&cosignature) == nil {
				valid = append(valid, cosignature)
			}
		}
	}
	return valid
}

// setMemberHead replaces the head of member under each of configurations that has it in group 0, and returns all heads.
func setMemberHead(heads *wait.Value[[]memberHead], configurations []protocol.LogConfiguration, member protocol.Endpoint, head memberHead) []memberHead {
	for _, configuration := range configurations {
		if group, index, found := configuration.FindAggregator(member.PublicKey); found && group == 0 {
			head.ConfigurationSequence, head.Member = configuration.Sequence, uint64(index)
			heads.Update(func(all *[]memberHead) {
				*all = append(slices.DeleteFunc(slices.Clone(*all), func(other memberHead) bool {
					return other.ConfigurationSequence == head.ConfigurationSequence && other.Member == head.Member
				}), head)
			})
		}
	}
	return heads.Load()
}

// fetchConfirmed returns the branches beyond the saved head of log that hold every write that may have been confirmed, and those of storedHeads.
// With ErrNoQuorum, it returns the branches that it has.
func (m *migration) fetchConfirmed(ctx context.Context, network *follow.Network, log *contract.LogState, lastHeads []memberHead, storedHeads ...protocol.TreeHead) ([]rankedBranch, error) {
	branches, problems := fetchBranches(ctx, network, log, log.Progress.Saved, lastHeads, storedHeads...)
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

func listTreeHeads(lastHeads []memberHead) (heads []protocol.TreeHead) {
	for _, last := range lastHeads {
		heads = append(heads, last.Head)
	}
	return heads
}

// checkUsableHeads returns ErrNoQuorum if some of lastHeads are in problems and the others are no quorum.
func checkUsableHeads(log *contract.LogState, lastHeads []memberHead, problems map[protocol.TreeHead]error) error {
	usable := slices.DeleteFunc(slices.Clone(lastHeads), func(last memberHead) bool { return problems[last.Head] != nil })
	if len(usable) == len(lastHeads) || hasQuorum(log.Configurations, usable) {
		return nil
	}
	return errors.Join(slices.AppendSeq([]error{fmt.Errorf("%w with their last head and its entries", ErrNoQuorum)}, maps.Values(problems))...)
}

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/goccy/go-yaml"
	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/owner"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupDeployment, newConfigureCommand) }

const configureHelp = `Without FILE, print the servers and aggregators that the ledger lists for the log.

With FILE, an edited copy of that output, propose it with the directory owner's key and
wait until it is final. That needs a quorum of each changed aggregator group to have
caught up. Until then the current nodes go on, and another FILE replaces the proposal.
Clients then use its servers, and its aggregators take over at the start of an epoch.
Start each new node first: the command refuses one that does not answer with its key,
role and log. Running the command again with the same FILE posts nothing.

Keep a replaced aggregator running until --wait handover has returned.`

const (
	waitFinal    = "final"
	waitHandover = "handover"
)

// nodeList is the part of a log's configuration that the owner may change.
type nodeList struct {
	// FormatVersion may be omitted; it is then 1.
	FormatVersion    uint64                     `json:"format_version" yaml:"format_version"`
	Servers          []protocol.Endpoint        `json:"servers" yaml:"servers"`
	AggregatorGroups []protocol.AggregatorGroup `json:"aggregator_groups" yaml:"aggregator_groups"`
}

func (l nodeList) isListedIn(configuration *protocol.LogConfiguration) bool {
	return slices.Equal(l.Servers, configuration.Servers) && slices.EqualFunc(l.AggregatorGroups, configuration.AggregatorGroups, slices.Equal)
}

func newConfigureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "configure [FILE]",
		Short: "Show or replace the log's servers and aggregators",
		Long:  configureHelp,
		Example: "  tallyrod configure --config owner.yaml > nodes.yaml\n" +
			"  tallyrod configure nodes.yaml --config owner.yaml --wait handover",
		Args: cobra.MaximumNArgs(1),
	}
	var configPath, requestDirectory string
	addConfigFlag(command, &configPath)
	addRequestDirectoryFlag(command, &requestDirectory)
	stage := command.Flags().String("wait", waitFinal, "`stage` to wait for: final, or handover (the first consistent verdict by the new aggregators)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *stage != waitFinal && *stage != waitHandover {
			return newUsageError("--wait is %q; expected %s or %s", *stage, waitFinal, waitHandover)
		}
		return runWithRemote(command, configPath, func(config *client.Config, remote *mirror.Remote) error {
			if len(arguments) == 0 {
				return printNodeList(command, remote.GetFinalState().LatestLog().LatestConfiguration())
			}
			nodes, err := node.LoadYAML[nodeList](arguments[0])
			if err != nil {
				return markUsageError(err)
			}
			setAwaited, stop := startWaitNotices(command, "a final block with the configuration")
			defer stop()
			if err := proposeNodeList(command, config, remote, nodes, requestDirectory); err != nil {
				return err
			}
			setAwaited("the new aggregators to catch up and report their start")
			final, err := waitUntilScheduled(command.Context(), remote, nodes)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Configuration %d is final. Its aggregators audit from epoch %d.", final.Sequence, final.FirstEpoch)
			if *stage == waitHandover {
				printProgress(command, "%s Waiting for their first consistent verdict.", text)
				setAwaited("a consistent verdict by the new aggregators")
				if err := waitForHandover(command.Context(), remote, nodes); err != nil {
					return err
				}
				text = fmt.Sprintf("Configuration %d is in force. The nodes that it does not list may be stopped.", final.Sequence)
			}
			return printResult(command, final, text)
		})
	}
	return command
}

func printNodeList(command *cobra.Command, configuration *protocol.LogConfiguration) error {
	nodes := nodeList{protocol.FormatVersion, configuration.Servers, configuration.AggregatorGroups}
	text, err := yaml.Marshal(nodes)
	if err != nil {
		return err
	}
	return printResult(command, nodes, string(text))
}

// getIntendedConfiguration returns the owner's latest list, which may be only proposed.
func getIntendedConfiguration(state *contract.State) *protocol.LogConfiguration {
	known := state.LatestLog().ListKnownConfigurations()
	return &known[len(known)-1]
}

// proposeNodeList returns once a final block has nodes as the owner's latest list.
func proposeNodeList(command *cobra.Command, config *client.Config, remote *mirror.Remote, nodes nodeList, requestDirectory string) error {
	ownerKey, err := loadOwnerKey(config, remote)
	if err != nil {
		return err
	}
	timeout, parameters := rpc.GetFinalityTimeout(remote.Genesis), remote.Genesis.Ledger
	ctx, cancel := context.WithTimeoutCause(command.Context(), timeout,
		fmt.Errorf("the configuration was not final within %s, but may still become so; run the command again", timeout))
	defer cancel()
	hasSameList := func(first, second *contract.State) bool {
		listed := getIntendedConfiguration(first)
		return nodeList{Servers: listed.Servers, AggregatorGroups: listed.AggregatorGroups}.isListedIn(getIntendedConfiguration(second))
	}
	// An interrupted run may have left a proposal that a fork can still orphan, and a new ledger activates its rules in epoch 0.
	view, err := remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool {
		return hasSameList(view.Tip, view.Final) && (view.Tip.LatestLog().HasRulesVersion(4) || parameters.EpochAt(view.TipHeight) > 0)
	})
	if err != nil || nodes.isListedIn(getIntendedConfiguration(view.Final)) {
		return err
	}
	log := view.Final.LatestLog()
	previous := log.LatestConfiguration()
	next := protocol.LogConfiguration{Sequence: previous.Sequence + 1, Descriptor: previous.Descriptor, Servers: nodes.Servers, AggregatorGroups: nodes.AggregatorGroups}
	switch err := next.Validate(); {
	case log.Retired:
		return errors.New("the log is retired; 'tallyrod migrate' registers its successor")
	case err != nil:
		return markUsageError(err)
	case !view.Tip.LatestLog().HasRulesVersion(4):
		return fmt.Errorf("rules version %d is active; expected 4, so upgrade all validators and complete any pending handover first", view.Tip.GetRulesVersion())
	}
	err = checkNewNodes(ctx, previous, &next, config.EndpointOverrides)
	if err == nil && !slices.EqualFunc(previous.AggregatorGroups, next.AggregatorGroups, slices.Equal) {
		err = checkQuorums(ctx, &next, config.EndpointOverrides)
	}
	if err != nil {
		return fmt.Errorf("nothing was posted, because %w", err)
	}
	approvals, err := owner.CollectApprovals(requestDirectory, owner.Request{Ledger: remote.Genesis.ID(), CurrentPolicy: *log.GetOwnerPolicy(), Configuration: &next, ReplacedProposal: log.GetReplacedProposalID(log.ID)})
	if err != nil {
		return err
	}
	printProgress(command, "proposing configuration %d", previous.Sequence+1)
	_, err = remote.Post(ctx, ownerKey, log.ID,
		func(state *contract.State) bool { return !hasSameList(state, view.Final) },
		func(view *mirror.LedgerView) protocol.Transaction {
			// The margin makes the configuration final before its first epoch starts, also after a fork.
			tip, proposed := view.Tip.LatestLog(), next
			proposed.Sequence = tip.LatestConfiguration().Sequence + 1
			proposed.FirstEpoch = tip.GetEarliestFirstEpoch(parameters.EpochAt(view.TipHeight + parameters.ConfirmationDepth + protocol.MaxForkDepth))
			return protocol.Transaction{Configure: &proposed, Approvals: approvals}
		})
	return err
}

var errListReplaced = errors.New("another command has replaced this list, or has retired the log; stop no node because of this one")

// waitForNodeList returns the final state of the log once isDone accepts it. It fails if nodes is then not the owner's latest list.
func waitForNodeList(ctx context.Context, remote *mirror.Remote, nodes nodeList, isDone func(*contract.LogState) bool) (*contract.LogState, error) {
	view, err := remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool {
		return isDone(view.Final.LatestLog()) || !nodes.isListedIn(getIntendedConfiguration(view.Final))
	})
	if err != nil {
		return nil, err
	} else if !nodes.isListedIn(getIntendedConfiguration(view.Final)) {
		return nil, errListReplaced
	}
	return view.Final.LatestLog(), nil
}

// waitUntilScheduled returns the final configuration that lists nodes.
func waitUntilScheduled(ctx context.Context, remote *mirror.Remote, nodes nodeList) (*protocol.LogConfiguration, error) {
	timeout := 2 * rpc.GetFinalityTimeout(remote.Genesis)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout,
		fmt.Errorf("the list is still only proposed after %s, and the current aggregators go on; 'tallyrod status' names those that have not started. Run the command again to wait longer", timeout))
	defer cancel()
	log, err := waitForNodeList(ctx, remote, nodes, func(log *contract.LogState) bool { return log.GetProposal() == nil })
	if err != nil {
		return nil, err
	}
	return log.LatestConfiguration(), nil
}

// waitForHandover returns once the log needs no other nodes than the listed ones.
func waitForHandover(ctx context.Context, remote *mirror.Remote, nodes nodeList) error {
	timeout := 2 * rpc.GetFinalityTimeout(remote.Genesis)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout,
		fmt.Errorf("no consistent verdict followed within %s; 'tallyrod status' names who delays it. Keep the old aggregators running and run the command again", timeout))
	defer cancel()
	isComplete := func(log *contract.LogState) bool { return len(log.ListKnownConfigurations()) == 1 }
	log, err := waitForNodeList(ctx, remote, nodes, func(log *contract.LogState) bool { return isComplete(log) || log.Progress.Convicted || log.Retired })
	if err == nil && !isComplete(log) {
		return errors.New("the log is convicted or retired, so no consistent verdict will follow; keep its aggregators running until 'tallyrod migrate' has finished")
	}
	return err
}

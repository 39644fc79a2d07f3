package main

import (
	"cmp"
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
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupDeployment, newConfigureCommand) }

const configureHelp = `Without FILE, print the servers and aggregators that the ledger lists for the log.

With FILE, an edited copy of that output, post it with the directory owner's key and
wait until it is final. Clients then use its servers. Its aggregators take over at the
start of an epoch. Start each new node first: the command refuses one that does not
answer with its key, role and log. Running the command again with the same FILE posts
nothing.

Keep a replaced aggregator running until --wait handover has returned. If the new ones
never start, post a corrected FILE once their first epoch has begun.`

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
	var configPath string
	addConfigFlag(command, &configPath)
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
			final, err := postNodeList(command, config, remote, nodes)
			if err != nil {
				return err
			}
			text := fmt.Sprintf("Configuration %d is final. Its aggregators audit from epoch %d.", final.Sequence, final.FirstEpoch)
			if *stage == waitHandover {
				printProgress(command, "%s Waiting for their first consistent verdict.", text)
				setAwaited("a consistent verdict by the new aggregators")
				if err := waitForHandover(command.Context(), remote, final); err != nil {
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

// postNodeList returns the final configuration that lists nodes.
func postNodeList(command *cobra.Command, config *client.Config, remote *mirror.Remote, nodes nodeList) (*protocol.LogConfiguration, error) {
	ownerKey, err := loadOwnerKey(config, remote.Genesis)
	if err != nil {
		return nil, err
	}
	timeout := rpc.GetFinalityTimeout(remote.Genesis)
	ctx, cancel := context.WithTimeoutCause(command.Context(), timeout,
		fmt.Errorf("the configuration was not final within %s, but may still become so; run the command again", timeout))
	defer cancel()
	getSequence := func(state *contract.State) uint64 { return state.LatestLog().LatestConfiguration().Sequence }
	// An interrupted run may have left a configuration that a fork can still orphan.
	var abortDeadlineHeight uint64
	view, err := remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool {
		// The replaced aggregators abort a configuration once its stall is final. None does if one has committed to it.
		abortDeadlineHeight = cmp.Or(abortDeadlineHeight, view.TipHeight+remote.Genesis.Ledger.EpochBlocks)
		awaitsAborts := view.Tip.LatestLog().IsStalled() && !view.Final.LatestLog().IsCorrectable() && view.TipHeight < abortDeadlineHeight
		return getSequence(view.Tip) == getSequence(view.Final) && !awaitsAborts
	})
	if err != nil {
		return nil, err
	}
	log := view.Final.LatestLog()
	if lacksAborts(log) {
		printProgress(command, "configuration %d has not started, but stays in force until 2f+1 of each replaced group abort it; if they are down, start them and run the command again. "+
			"If they run, one has committed to it, so start its aggregators", log.Configurations[0].Sequence)
	}
	previous, parameters := log.LatestConfiguration(), remote.Genesis.Ledger
	// A correction replaces the configurations that have not started in time, from the first epoch without a verdict.
	isCorrection := log.IsCorrectable() && view.Tip.LatestLog().IsCorrectable() && !nodes.isListedIn(&log.Configurations[0])
	if nodes.isListedIn(previous) && !isCorrection {
		return previous, nil
	} else if log.Retired {
		return nil, errors.New("the log is retired; 'tallyrod migrate' registers its successor")
	}
	next := protocol.LogConfiguration{Sequence: previous.Sequence + 1, Descriptor: previous.Descriptor, Servers: nodes.Servers, AggregatorGroups: nodes.AggregatorGroups}
	if err := next.Validate(); err != nil {
		return nil, markUsageError(err)
	}
	err = cmp.Or(checkPromotions(log, &next), checkNewNodes(ctx, listKnownNodes(log, isCorrection), &next, config.EndpointOverrides))
	if err == nil && !isCorrection {
		err = checkHandoverOverlap(log, &next)
	}
	if err == nil && (isCorrection || !slices.EqualFunc(previous.AggregatorGroups, next.AggregatorGroups, slices.Equal)) {
		err = checkQuorums(ctx, &next, config.EndpointOverrides)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was posted, because %w", err)
	}
	printProgress(command, "posting configuration %d", next.Sequence)
	final, err := remote.Post(ctx, ownerKey, log.ID,
		func(state *contract.State) bool { return getSequence(state) >= next.Sequence },
		func(view *mirror.LedgerView) protocol.Transaction {
			// The margin makes the configuration final before its first epoch starts, also after a fork.
			scheduled := next
			scheduled.FirstEpoch = max(parameters.EpochAt(view.TipHeight+parameters.ConfirmationDepth+protocol.MaxForkDepth), previous.FirstEpoch) + 1
			if tip := view.Tip.LatestLog(); isCorrection && tip.IsCorrectable() {
				scheduled.FirstEpoch = tip.NextEpoch
			}
			return protocol.Transaction{Configure: &scheduled}
		})
	if err != nil {
		return nil, err
	}
	if latest := final.LatestLog().LatestConfiguration(); final.LatestLog().ID == log.ID && nodes.isListedIn(latest) {
		return latest, nil
	}
	return nil, fmt.Errorf("another command has posted configuration %d; check its nodes and run this command again", getSequence(final))
}

// waitForHandover returns once no undecided epoch needs the aggregators before those of configuration.
func waitForHandover(ctx context.Context, remote *mirror.Remote, configuration *protocol.LogConfiguration) error {
	timeout := 2 * rpc.GetFinalityTimeout(remote.Genesis)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout,
		fmt.Errorf("no consistent verdict followed within %s; 'tallyrod status' names who delays it. Keep the old aggregators running and run the command again", timeout))
	defer cancel()
	isDone := func(log *contract.LogState) bool {
		return log.Configurations[0].Sequence >= configuration.Sequence && log.Predecessor == nil
	}
	view, err := remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool {
		log := view.Final.LatestLog()
		return isDone(log) || log.Progress.Convicted || log.Retired
	})
	if err == nil && !isDone(view.Final.LatestLog()) {
		return errors.New("the log is convicted or retired, so no consistent verdict will follow; keep its aggregators running until 'tallyrod migrate' has finished")
	}
	return err
}

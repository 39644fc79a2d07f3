package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/owner"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupDeployment, newOwnerCommand) }

const ownerHelp = `An owner policy names up to 7 offline root keys, a threshold, and one online key.
The online key signs the owner's writes. The threshold approves each configuration, each
migration and the next policy, so it can replace a stolen or lost online key.

A policy needs the threshold of the previous and of the new roots. Before the first, the
directory's first key is the only root and the online key. It needs entry format 2.`

func newOwnerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "owner",
		Short: "Propose, sign and apply an owner policy",
		Long:  ownerHelp,
		Example: "  tallyrod owner propose policy.json --root KEY,KEY,KEY --threshold 2 --online-key KEY\n" +
			"  tallyrod owner sign policy.json --key-file root.key\n" +
			"  tallyrod owner apply policy.json",
	}
	command.AddCommand(newOwnerShowCommand(), newOwnerProposeCommand(), newOwnerSignCommand(), newOwnerApplyCommand())
	return command
}

func addRequestDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "request-directory", "owner-requests", "`directory` of the files that the roots of an owner policy sign")
}

func describePolicy(policy *protocol.OwnerPolicy) string {
	lines := []string{fmt.Sprintf("Owner policy %d, with threshold %d:", policy.Sequence, policy.Threshold)}
	for _, root := range policy.Roots {
		lines = append(lines, "  root key   "+root.String())
	}
	return strings.Join(append(lines, "  online key "+policy.OnlineKey.String()), "\n")
}

func printRequest(command *cobra.Command, request *owner.Request) error {
	var lines []string
	switch configuration := request.Configuration; {
	case request.Policy != nil:
		lines = append(lines, fmt.Sprintf("Replace the policy of directory %s on ledger %s.", request.Policy.Directory, request.Policy.Ledger), describePolicy(request.Policy))
	case configuration == nil:
		lines = append(lines, fmt.Sprintf("Retire generation %d of %s on ledger %s. That cannot be undone.", request.RetiredLog.Generation, request.RetiredLog.Directory, request.Ledger))
	default:
		descriptor := configuration.Descriptor
		lines = append(lines, fmt.Sprintf("Configure generation %d of %s on ledger %s:", descriptor.Generation, descriptor.Directory, request.Ledger),
			"  signing key "+descriptor.ServerKey.String(), "  initial state "+descriptor.InitialStateRoot.String())
		for _, server := range configuration.Servers {
			lines = append(lines, fmt.Sprintf("  server %s %q", server.PublicKey, server.URL))
		}
		for index, group := range configuration.AggregatorGroups {
			for _, member := range group {
				lines = append(lines, fmt.Sprintf("  aggregator of group %d %s %q", index, member.PublicKey, member.URL))
			}
		}
	}
	state, missing := "The approvals suffice.", request.CheckApprovals()
	if missing != nil {
		state = missing.Error()
	}
	result := map[string]any{"request": request, "fingerprint": request.GetFingerprint(), "approved": missing == nil}
	return printResult(command, result, strings.Join(append(lines, "Fingerprint: "+request.GetFingerprint(), state), "\n"))
}

func newOwnerShowCommand() *cobra.Command {
	command := &cobra.Command{Use: "show [FILE]", Short: "Show the ledger's owner policy, or the request in FILE", Args: cobra.MaximumNArgs(1)}
	var configPath string
	addConfigFlag(command, &configPath)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(arguments) == 0 {
			return runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
				policy := remote.GetFinalState().LatestLog().GetOwnerPolicy()
				return printResult(command, policy, describePolicy(policy))
			})
		}
		request, err := owner.ReadRequest(arguments[0])
		if err != nil {
			return markUsageError(err)
		}
		return printRequest(command, request)
	}
	return command
}

func newOwnerProposeCommand() *cobra.Command {
	command := &cobra.Command{Use: "propose FILE", Short: "Write the request for the next policy; omitted flags keep the current roots or online key", Args: cobra.ExactArgs(1)}
	var configPath string
	var next protocol.OwnerPolicy
	addConfigFlag(command, &configPath)
	roots := command.Flags().StringSlice("root", nil, "public `keys` of the roots")
	command.Flags().Uint64Var(&next.Threshold, "threshold", 0, "`number` of roots that must sign")
	command.Flags().Func("online-key", "public `key` that signs the owner's writes", newKeyParser(&next.OnlineKey))
	command.RunE = func(command *cobra.Command, arguments []string) error {
		next.Roots = make([]protocol.PublicKey, len(*roots))
		for index, root := range *roots {
			if err := newKeyParser(&next.Roots[index])(root); err != nil {
				return newUsageError("--root %q: %w", root, err)
			}
		}
		if len(next.Roots) > 0 && next.Threshold == 0 {
			return newUsageError("--root needs a --threshold of 1 to %d", len(next.Roots))
		}
		return runWithRemote(command, configPath, func(_ *client.Config, remote *mirror.Remote) error {
			log := remote.GetFinalState().LatestLog()
			request := &owner.Request{Ledger: remote.Genesis.ID(), CurrentPolicy: *log.GetOwnerPolicy(), Policy: &next}
			current := &request.CurrentPolicy
			if len(next.Roots) == 0 && current.Sequence == 0 {
				return newUsageError("the first policy needs --root and --threshold")
			} else if len(next.Roots) == 0 {
				next.Roots = current.Roots
			}
			next.Ledger, next.Directory, next.Sequence = request.Ledger, protocol.NewLog(log.Descriptor(), nil).DirectoryID, current.Sequence+1
			next.Threshold, next.OnlineKey = cmp.Or(next.Threshold, current.Threshold), cmp.Or(next.OnlineKey, current.OnlineKey)
			if err := next.Validate(); err != nil {
				return markUsageError(err)
			} else if err := request.Write(arguments[0], false); err != nil {
				return markUsageError(err)
			}
			return printRequest(command, request)
		})
	}
	return command
}

func newOwnerSignCommand() *cobra.Command {
	command := &cobra.Command{Use: "sign FILE", Short: "Add a root key's approval to a request, without a network; check it with 'owner show FILE' first", Args: cobra.ExactArgs(1)}
	keyPath := command.Flags().String("key-file", "", "`file` with the root key, or its OpenSSH public key if ssh-agent has it")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *keyPath == "" {
			return newUsageError("--key-file is missing")
		}
		request, requestErr := owner.ReadRequest(arguments[0])
		key, keyErr := keyfile.LoadSigner(*keyPath)
		if err := errors.Join(requestErr, keyErr); err != nil {
			return markUsageError(err)
		} else if err := request.Sign(key); err != nil {
			return err
		} else if err := request.Write(arguments[0], true); err != nil {
			return err
		}
		return printRequest(command, request)
	}
	return command
}

func newOwnerApplyCommand() *cobra.Command {
	command := &cobra.Command{Use: "apply FILE...", Short: "Put a policy on the ledger and into the log, from its signed copies; a rerun resumes", Args: cobra.MinimumNArgs(1)}
	flags := addSessionFlags(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		policy, err := readSignedPolicy(paths)
		if err != nil {
			return err
		}
		if err := runWithRemote(command, flags.configPath, func(_ *client.Config, remote *mirror.Remote) error {
			return flags.runSession(command, func(ctx context.Context, c *client.Client) error {
				flags.setAwaited("the policy to become final on the ledger and saved in the log")
				return applyPolicy(ctx, remote, c, policy)
			})
		}); err != nil {
			return err
		}
		return printResult(command, policy.OwnerPolicy, describePolicy(&policy.OwnerPolicy)+"\nIt is final on the ledger, and saved in the log.")
	}
	return command
}

func readSignedPolicy(paths []string) (*protocol.SignedPolicy, error) {
	var merged *owner.Request
	for _, path := range paths {
		request, err := owner.ReadRequest(path)
		switch {
		case err != nil:
			return nil, markUsageError(err)
		case request.Policy == nil:
			return nil, newUsageError("%s has no policy; run the command that wrote it again", path)
		case merged == nil:
			merged = &owner.Request{CurrentPolicy: request.CurrentPolicy, Policy: request.Policy}
		}
		if !merged.Merge(request) {
			return nil, newUsageError("%s has another policy than %s", path, paths[0])
		}
	}
	return &protocol.SignedPolicy{OwnerPolicy: *merged.Policy, Approvals: merged.Approvals}, nil
}

// applyPolicy keeps the log at most one policy behind the ledger, which has only the latest for a migration to add.
func applyPolicy(ctx context.Context, remote *mirror.Remote, c *client.Client, policy *protocol.SignedPolicy) error {
	if log := remote.GetFinalState().LatestLog(); log.GetOwnerPolicy().Sequence < policy.Sequence {
		if policy.Ledger != remote.Genesis.ID() {
			return newUsageError("the policy is for ledger %s; this is ledger %s", policy.Ledger, remote.Genesis.ID())
		} else if err := protocol.NewLog(log.Descriptor(), nil).VerifyPolicy(log.GetOwnerPolicy(), policy); err != nil {
			return err
		} else if err := prepareLog(ctx, remote, c, log.GetSignedPolicy()); err != nil {
			return fmt.Errorf("nothing was posted: %w", err)
		}
	}
	timeout := rpc.GetFinalityTimeout(remote.Genesis)
	postCtx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the policy was not final within %s, but may still become so; run the command again", timeout))
	defer cancel()
	final, err := remote.Post(postCtx, protocol.GenerateKey(), remote.GetFinalState().LatestLog().ID,
		func(state *contract.State) bool {
			return state.LatestLog().GetOwnerPolicy().Sequence >= policy.Sequence
		},
		func(*mirror.LedgerView) protocol.Transaction { return protocol.Transaction{Policy: policy} })
	if err != nil {
		return err
	}
	latest := final.LatestLog().GetSignedPolicy()
	if !reflect.DeepEqual(latest.OwnerPolicy, policy.OwnerPolicy) {
		return fmt.Errorf("the ledger has another policy.\n%s", describePolicy(&latest.OwnerPolicy))
	}
	if err := c.WaitForOwnerPolicy(ctx, &latest.OwnerPolicy); err != nil {
		return fmt.Errorf("the policy is final on the ledger, and the aggregators confirm nothing until the log has it. Run the command again, or 'tallyrod migrate' if the provider refuses: %w", err)
	}
	return checkVoidedOwnerDeletions(ctx, c)
}

// prepareLog returns nil once the log can take the policy after current, which may be nil.
func prepareLog(ctx context.Context, remote *mirror.Remote, c *client.Client, current *protocol.SignedPolicy) error {
	if current != nil {
		if isStored, _ := c.HasOwnerPolicy(ctx, &current.OwnerPolicy); isStored { // Without an answer, the servers are asked.
			return nil
		}
		return c.WaitForOwnerPolicy(ctx, &current.OwnerPolicy)
	}
	if format, err := c.GetEntryFormat(ctx); err != nil {
		return err
	} else if format < 2 {
		return errors.New("an owner policy needs entry format 2; run 'tallyrod upgrade' first")
	}
	return checkUpgradedRules(ctx, remote)
}

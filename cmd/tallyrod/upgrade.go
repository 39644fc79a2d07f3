package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
)

func init() { registerCommand(groupDeployment, newUpgradeCommand) }

const upgradeWarning = "Clients of earlier releases stop working after the upgrade, and it cannot be undone."

const upgradeHelp = `Activate entry format 2 in a log that an earlier release created, with the directory owner's
key, and wait until that is saved. Later writes are valid only in this log of this ledger, and
a client can send several writes of one key at once. Every successor log keeps the format.

` + upgradeWarning + `
Upgrade all nodes first, and then all clients. A log that has format 2 is left unchanged.`

type upgradeResult struct {
	EntryFormat int `json:"entry_format"`
	// Changed is false if the log had that format before.
	Changed bool `json:"changed"`
}

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "upgrade",
		Short:   "Activate entry format 2, once all clients run this release",
		Long:    upgradeHelp,
		Example: "  tallyrod upgrade --config owner.yaml",
		Args:    cobra.NoArgs,
	}
	flags := addSessionFlags(command)
	flags.addKeyFileFlag(command)
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation; required without a terminal")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := confirmUpgrade(command, *isConfirmed); err != nil {
			return err
		}
		if err := runWithRemote(command, flags.configPath, func(_ *client.Config, remote *mirror.Remote) error {
			return checkUpgradedRules(command.Context(), remote)
		}); err != nil {
			return err
		}
		result := upgradeResult{EntryFormat: 2}
		if err := flags.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
			result.Changed, err = c.Upgrade(ctx)
			return err
		}); err != nil {
			return err
		}
		if !result.Changed {
			return printResult(command, result, "The log already has entry format 2.")
		}
		return printResult(command, result, "The log now has entry format 2, and the activation is saved.")
	}
	return command
}

func confirmUpgrade(command *cobra.Command, isConfirmed bool) error {
	if isConfirmed {
		printProgress(command, upgradeWarning)
		return nil
	} else if !term.IsTerminal(int(os.Stdin.Fd())) {
		return newUsageError("%s Pass --yes to confirm it without a terminal", upgradeWarning)
	}
	printProgress(command, "%s Type yes to continue.", upgradeWarning)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // The end of the input declines.
		answers <- answer
	}()
	select {
	case <-command.Context().Done():
		return command.Context().Err()
	case answer := <-answers:
		if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
			return errors.New("the upgrade was not confirmed; nothing was changed")
		}
		return nil
	}
}

// checkUpgradedRules keeps the owner from signing an activation while validators would take it for evidence against the server.
// A new ledger activates its rules in epoch 0.
func checkUpgradedRules(ctx context.Context, remote *mirror.Remote) error {
	view, err := remote.WaitUntil(ctx, func(view *mirror.LedgerView) bool {
		return view.Final.LatestLog().HasRulesVersion(4) || (!view.Tip.LatestLog().HasRulesVersion(4) && remote.Genesis.Ledger.EpochAt(view.TipHeight) > 0)
	})
	if err == nil && !view.Final.LatestLog().HasRulesVersion(4) {
		return fmt.Errorf("rules version %d is active; expected 4, so upgrade all validators and complete any pending handover first", view.Final.GetRulesVersion())
	}
	return err
}

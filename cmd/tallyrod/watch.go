package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/platform/webhook"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newWatchCommand) }

const (
	// watchStateDirectoryName differs from the other commands' default, because a watch never releases its lock.
	watchStateDirectoryName = "watch-state"
	watchInterval           = 250 * time.Millisecond
	watchRetryInterval      = 2 * time.Second
)

type watchCursorFile struct {
	FormatVersion uint64              `json:"format_version"`
	Cursor        client.ChangeCursor `json:"cursor"`
	// Prefix is nil in a file of the fourth release.
	Prefix *string `json:"prefix,omitempty"`
}

type watcher struct {
	command    *cobra.Command
	prefix     string
	cursorPath string
	cursor     client.ChangeCursor
	// sender is nil without --webhook.
	sender *webhook.Sender
}

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch PREFIX",
		Short: "Report each confirmed change of the keys that start with PREFIX",
		Long: `Print each confirmed write under PREFIX, in order, until interrupted. With --webhook URL,
each is first sent as a JSON POST until the receiver answers 2xx.

The first run starts now. A cursor in the state directory, by default ` + watchStateDirectoryName + `, makes
a later run continue without a gap, also with another URL; a crash can repeat some changes.
If the entries after the cursor are pruned or migrated, the command fails instead of skipping them.`,
		Example: "  tallyrod watch demo/ --webhook https://alerts.example.com/keys",
		Args:    cobra.ExactArgs(1),
	}
	flags := addSessionFlags(command)
	webhookURL := command.Flags().String("webhook", "", "`URL` that receives each change at least once")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		flags.stateDirectory, flags.isLongRunning = flags.getStateDirectory(watchStateDirectoryName), true
		w := &watcher{command: command, prefix: arguments[0]}
		if command.Flags().Changed("webhook") {
			if w.sender, err = webhook.NewSender(*webhookURL); err != nil {
				return markUsageError(err)
			}
		}
		_, stopNotices := startWaitNotices(command, stateLockDescription+"; each watch needs its own --state-directory")
		c, err := flags.openClient(command.Context(), nil)
		if stopNotices(); err != nil {
			return err
		}
		if err = w.loadCursor(flags.stateDirectory, *webhookURL); err == nil {
			err = w.followChanges(command.Context(), c)
		}
		return errors.Join(err, c.Close(context.WithoutCancel(command.Context())))
	}
	return command
}

// loadCursor reads the cursor of the prefix. A webhook has a second one, which does not depend on its URL, since that may hold a token that changes.
func (w *watcher) loadCursor(directory, webhookURL string) error {
	formatPath := func(receiver string) string {
		return filepath.Join(directory, fmt.Sprintf("watch-%.16s.json", protocol.HashBytes([]byte(w.prefix+"\x00"+receiver))))
	}
	if w.cursorPath = formatPath(""); webhookURL != "" {
		w.cursorPath = formatPath("webhook")
		// The fourth release named the file by the URL.
		if _, err := os.Stat(w.cursorPath); errors.Is(err, fs.ErrNotExist) {
			if err = os.Rename(formatPath(webhookURL), w.cursorPath); errors.Is(err, fs.ErrNotExist) {
				err = w.checkUnclaimedCursors(formatPath(""))
			}
			if err != nil {
				return err
			}
		} else if _, err := os.Stat(formatPath(webhookURL)); !errors.Is(err, fs.ErrNotExist) { // Another receiver has taken the shared name.
			w.cursorPath = formatPath(webhookURL)
		}
	}
	stored, err := readCursorFile(w.cursorPath)
	if w.cursor = stored.Cursor; errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkUnclaimedCursors fails if a cursor of the fourth release, other than the one at plainPath, may be this webhook's under an earlier URL.
func (w *watcher) checkUnclaimedCursors(plainPath string) error {
	directory := filepath.Dir(w.cursorPath)
	names, err := fs.Glob(os.DirFS(directory), "watch-*.json")
	for _, name := range names {
		path := filepath.Join(directory, name)
		if stored, err := readCursorFile(path); err == nil && stored.Prefix == nil && path != plainPath {
			return fmt.Errorf("%s may be this webhook's cursor under an earlier URL; rename it to %s to resume from it, or move it away to watch from now on", path, filepath.Base(w.cursorPath))
		}
	}
	return err
}

func readCursorFile(path string) (stored watchCursorFile, err error) {
	content, err := os.ReadFile(path)
	if err == nil {
		err = protocol.DecodeVersionedJSON(content, &stored)
	}
	if err != nil {
		return stored, fmt.Errorf("cursor %s: %w", path, err)
	}
	return stored, nil
}

func (w *watcher) followChanges(ctx context.Context, c *client.Client) error {
	err := wait.Repeat(ctx, watchInterval, func() error {
		err := c.VisitChanges(ctx, w.cursor, w.prefix, func(changes []client.LoggedWrite, next client.ChangeCursor) error {
			return w.reportChanges(ctx, changes, next)
		})
		switch {
		case errors.Is(err, client.ErrNotRetained), errors.Is(err, client.ErrLogReplaced), errors.Is(err, client.ErrInvalid):
			return fmt.Errorf("%w, so the changes after index %d are unknown\nDelete %s to watch from now on, and then compare 'tallyrod list' with what you expect", err, w.cursor.Size, w.cursorPath)
		case ctx.Err() == nil && (errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrUnconfirmed) || errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrRetired)):
			printProgress(w.command, "%v; retrying", err)
			return wait.Sleep(ctx, watchRetryInterval)
		}
		return err
	})
	if ctx.Err() != nil {
		return nil
	}
	return err
}

func (w *watcher) reportChanges(ctx context.Context, changes []client.LoggedWrite, next client.ChangeCursor) error {
	for _, change := range changes {
		for w.sender != nil {
			err := w.sender.Post(ctx, fmt.Sprintf("%s-%d", next.Log, change.Index), change)
			if err == nil {
				break
			}
			printProgress(w.command, "delivery of key %q version %d failed: %v; retrying", change.Key, change.Version, err)
			if err := wait.Sleep(ctx, watchRetryInterval); err != nil {
				return err
			}
		}
		if err := printChange(w.command, change); err != nil {
			return err
		}
	}
	content, err := json.Marshal(watchCursorFile{protocol.FormatVersion, next, &w.prefix})
	if err == nil {
		err = durable.ReplaceFile(w.cursorPath, append(content, '\n'), 0o644)
	}
	if err == nil && w.cursor.Size == 0 {
		printProgress(w.command, "watching from index %d", next.Size)
	}
	w.cursor = next
	return err
}

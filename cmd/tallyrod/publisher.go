package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

func init() { registerCommand(groupClient, newPublisherCommand) }

func newPublisherCommand() *cobra.Command {
	add := &cobra.Command{
		Use:   "add {NAME PUBLIC_KEY | --file FILE}",
		Short: "Let a key write the keys under NAME/",
		Long: `Register a publisher. PUBLIC_KEY is hexadecimal, as 'tallyrod keygen' prints it.
Adding a publisher again with the same key changes nothing.`,
		Example: "  tallyrod publisher add alice \"$PUBLIC_KEY\" --key-file owner.key",
	}
	rotate := &cobra.Command{Use: "rotate NAME PUBLIC_KEY", Short: "Replace a publisher's key; its records stay valid", Long: "Replace a publisher's key.\n\n" + revocationHelp, Args: cobra.ExactArgs(2)}
	revoke := &cobra.Command{Use: "revoke NAME", Short: "Stop a publisher's writes, and optionally delete its key's records", Long: revokeHelp + revocationHelp, Args: cobra.ExactArgs(1)}
	command := newParentCommand("publisher", "Add, rotate or revoke a publisher, with the directory owner's key", add, rotate, revoke)
	flags := addWriteFlags(command)

	listPath := add.Flags().String("file", "", "`file` with a line 'NAME PUBLIC_KEY' for each publisher, or CSV; - is standard input")
	add.Args = func(command *cobra.Command, arguments []string) error {
		if *listPath != "" {
			return cobra.NoArgs(command, arguments)
		}
		return cobra.ExactArgs(2)(command, arguments)
	}
	add.RunE = func(command *cobra.Command, arguments []string) error {
		if *listPath != "" {
			return addPublisherList(command, flags, *listPath)
		}
		key, err := parsePublisherKey(arguments[1])
		if err != nil {
			return err
		}
		return flags.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
			return newWriteResults(c.AddPublisher(ctx, arguments[0], key))
		})
	}
	rotate.RunE = func(command *cobra.Command, arguments []string) error {
		key, err := parsePublisherKey(arguments[1])
		if err != nil {
			return err
		}
		return changePublisherKey(command, flags, arguments[0], func(ctx context.Context, c *client.Client) (client.WriteStatus, error) {
			return c.RotatePublisher(ctx, arguments[0], key)
		})
	}
	addRevokeAction(revoke, flags)
	return command
}

func newWriteResults(status client.WriteStatus, err error) []client.WriteResult {
	return []client.WriteResult{{WriteStatus: status, Err: err}}
}

func parsePublisherKey(text string) (key protocol.PublicKey, err error) {
	if err := key.UnmarshalText([]byte(text)); err != nil {
		return key, newUsageError("PUBLIC_KEY %q: %w", text, err)
	}
	return key, nil
}

// maxConcurrentRegistrations bounds the checks of names that were registered before.
const maxConcurrentRegistrations = 64

// addPublisherList registers nobody unless every line is valid. A second run completes an interrupted one.
func addPublisherList(command *cobra.Command, flags *writeFlags, path string) error {
	input, err := openInput(command, []string{path})
	if err != nil {
		return markUsageError(err)
	}
	defer input.Close()
	registrations, err := parsePublisherList(input)
	if err != nil {
		return newUsageError("%s: %w", path, err)
	}
	return flags.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		results := c.WriteBatch(ctx, registrations)
		var checks errgroup.Group
		checks.SetLimit(maxConcurrentRegistrations)
		for index, registration := range registrations {
			if result := &results[index]; errors.Is(result.Err, client.ErrConflict) {
				checks.Go(func() error {
					result.WriteStatus, result.Err = findRegistration(ctx, c, registration)
					return nil
				})
			}
		}
		_ = checks.Wait() // Each result has its own error.
		return results
	})
}

// findRegistration returns the current record of a name that was registered before, if it has the listed key.
// It writes nothing, because an old list must not undo a revocation.
func findRegistration(ctx context.Context, c *client.Client, registration client.Mutation) (client.WriteStatus, error) {
	name := strings.TrimPrefix(registration.Key, protocol.RegistrationPrefix)
	item, err := c.Get(ctx, registration.Key)
	switch {
	case err != nil:
		return client.WriteStatus{}, err
	case !item.Found:
		return client.WriteStatus{}, fmt.Errorf("%w: publisher %q was revoked; remove its line, or register it again with 'tallyrod publisher add NAME PUBLIC_KEY'", client.ErrConflict, name)
	case !bytes.Equal(item.Value, registration.Value):
		return client.WriteStatus{}, fmt.Errorf("%w: publisher %q is registered with another key; rotate it instead", client.ErrConflict, name)
	}
	status, err := c.GetWriteStatus(ctx, registration.Key, item.Version)
	status.Confirmed = status.Confirmed || item.Confirmed
	return status, err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	revokeHelp = `Stop a publisher's writes. Its records stay valid, unless --delete-records then deletes
each current record under NAME/ that the revoked key has signed. Those of the owner and
of the publisher's earlier keys stay. A second run completes an interrupted one.

`
	// maxRepeatedRevocations bounds the search for the last registered key.
	maxRepeatedRevocations = 8
)

func addRevokeAction(command *cobra.Command, flags *writeFlags) {
	deletesRecords := command.Flags().Bool("delete-records", false, "also delete every current record that the revoked key has signed")
	isDryRun := command.Flags().Bool("dry-run", false, "print the keys that --delete-records would delete, and change nothing")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		if *isDryRun && !*deletesRecords {
			return newUsageError("--dry-run needs --delete-records")
		}
		if !*isDryRun {
			if err := revokePublisher(command, *flags, name, *deletesRecords); err != nil || !*deletesRecords {
				return err
			}
		}
		records, err := listSignedRecords(command, flags, name, !*isDryRun)
		if err != nil {
			return err
		}
		signedCount := len(records)
		if records = slices.DeleteFunc(records, func(record protocol.Write) bool { return record.Tombstone }); len(records) < signedCount {
			printProgress(command, "%d keys that the publisher's key has deleted stay deleted", signedCount-len(records))
		}
		if *isDryRun {
			printProgress(command, "%d keys would be deleted", len(records))
			return printRecords(command, records)
		}
		deletion, keys := new(bulkDeletion), make([]string, len(records))
		for index, record := range records {
			deletion.signer, keys[index] = record.Signer, record.Key
		}
		return deletion.run(command, flags, keys)
	}
}

// revokePublisher waits for the saved state if a listing follows, since that has only the saved writes for certain.
func revokePublisher(command *cobra.Command, flags writeFlags, name string, precedesListing bool) error {
	if flags.isRevocation = true; precedesListing && flags.wait == string(client.WriteReceipted) {
		flags.wait = string(client.WriteSaved)
	}
	return flags.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		if precedesListing && isRevoked(ctx, c, name) {
			return nil
		}
		status, err := c.RevokePublisher(ctx, name)
		if precedesListing && errors.Is(err, client.ErrNotFound) {
			return nil // The listing shows whether an earlier run has revoked it.
		}
		return newWriteResults(status, err)
	})
}

// isRevoked prevents a second revocation on a successor log, which would hide the version of the last registration.
func isRevoked(ctx context.Context, c *client.Client, name string) bool {
	ctx, cancel := context.WithTimeout(ctx, client.LookupTimeout)
	defer cancel()
	item, err := c.GetIfChanged(ctx, protocol.RegistrationPrefix+name, protocol.AnyVersion)
	return err == nil && item.Confirmed && !item.Found && item.Version > 0
}

// listSignedRecords returns the current records under name, tombstones included, of the last key that was registered for it.
func listSignedRecords(command *cobra.Command, flags *writeFlags, name string, mustBeRevoked bool) ([]protocol.Write, error) {
	var registration protocol.Write
	records, err := listRecords(command, flags.configPath, func(record *protocol.Write) bool {
		if record.Key == protocol.RegistrationPrefix+name {
			registration = *record
		}
		return record.RegistrationVersion > 0 && strings.HasPrefix(record.Key, name+"/")
	})
	switch {
	case err != nil:
		return nil, err
	case registration.Version == 0:
		return nil, fmt.Errorf("%w: publisher %q is not registered", client.ErrNotFound, name)
	case mustBeRevoked && !registration.Tombstone:
		return nil, fmt.Errorf("no record was deleted, because the listing lacks the revocation of publisher %q; run the command again", name)
	}
	signerHash := registration.ValueHash
	if registration.Tombstone {
		if signerHash, err = findRevokedKeyHash(command, flags, &registration, records); err != nil {
			return nil, fmt.Errorf("the key that publisher %q had before its revocation is unknown; select the records with 'tallyrod list --json', and use 'tallyrod delete --file': %w", name, err)
		}
	}
	return slices.DeleteFunc(records, func(record protocol.Write) bool { return protocol.HashBytes(record.Signer[:]) != signerHash }), nil
}

// findRevokedKeyHash returns the value hash of the last registration before revocation. It needs the log's entries only if no record names that version.
func findRevokedKeyHash(command *cobra.Command, flags *writeFlags, revocation *protocol.Write, records []protocol.Write) (keyHash protocol.Hash, err error) {
	lastVersion := revocation.GetPreviousVersion()
	for version := lastVersion; version > 0 && lastVersion-version < maxRepeatedRevocations; version-- {
		if index := slices.IndexFunc(records, func(record protocol.Write) bool { return record.RegistrationVersion == version }); index >= 0 {
			return protocol.HashBytes(records[index].Signer[:]), nil
		}
		err = flags.runSession(command, func(ctx context.Context, c *client.Client) error {
			status, err := c.GetWriteStatus(ctx, revocation.Key, version)
			keyHash = status.ValueHash
			return err
		})
		if err != nil || !keyHash.IsZero() {
			return keyHash, err
		}
	}
	return keyHash, errors.New("no earlier version has a key")
}

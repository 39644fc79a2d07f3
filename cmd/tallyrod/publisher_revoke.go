package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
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
	signerText := command.Flags().String("signer", "", "the public `key` whose records --delete-records deletes (default: the revoked one)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := arguments[0]
		if (*isDryRun || *signerText != "") && !*deletesRecords {
			return newUsageError("--dry-run and --signer need --delete-records")
		}
		var signer protocol.PublicKey
		if *signerText != "" {
			if err := signer.UnmarshalText([]byte(*signerText)); err != nil {
				return newUsageError("--signer: %w", err)
			}
		}
		var revocation *client.Item
		if !*isDryRun {
			var err error
			if revocation, err = revokePublisher(command, *flags, name, *deletesRecords); err != nil || !*deletesRecords {
				return err
			}
		}
		records, err := listSignedRecords(command, flags, name, signer, revocation)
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

// revokePublisher returns a confirmed read of the revocation if a listing follows.
func revokePublisher(command *cobra.Command, flags writeFlags, name string, precedesListing bool) (revocation *client.Item, err error) {
	if flags.isRevocation = true; precedesListing && flags.wait == string(client.WriteReceipted) {
		flags.wait = string(client.WriteSaved)
	}
	err = flags.runWrites(command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		if !precedesListing {
			return newWriteResults(c.RevokePublisher(ctx, name))
		}
		// A second revocation on a successor log would hide the version of the last registration.
		lookupCtx, cancel := context.WithTimeout(ctx, client.LookupTimeout)
		defer cancel()
		if revocation, _ = readRevocation(lookupCtx, c, name); revocation != nil {
			return nil
		}
		status, err := c.RevokePublisher(ctx, name)
		if errors.Is(err, client.ErrNotFound) {
			return nil
		} else if err == nil {
			revocation, _ = readRevocation(ctx, c, name) // The commitment that saves the revocation then usually covers this read too.
		}
		return newWriteResults(status, err)
	})
	if err == nil && precedesListing && revocation == nil {
		err = flags.runSession(command, func(ctx context.Context, c *client.Client) (err error) {
			revocation, err = readRevocation(ctx, c, name)
			return err
		})
	}
	return revocation, err
}

// readRevocation returns an error unless a confirmed head of the provider's log has the revocation of publisher name.
func readRevocation(ctx context.Context, c *client.Client, name string) (*client.Item, error) {
	item, err := c.GetIfChanged(client.WithConfirmation(ctx, client.ConfirmationRequire), protocol.RegistrationPrefix+name, protocol.AnyVersion)
	switch {
	case err != nil:
		return nil, err
	case item.Version == 0:
		return nil, fmt.Errorf("%w: publisher %q is not registered", client.ErrNotFound, name)
	case item.Found || item.FromAggregators:
		return nil, fmt.Errorf("no record was deleted, because the provider does not show the revocation of publisher %q; run the command again", name)
	}
	return &item, nil
}

// listSignedRecords returns the current records under name, tombstones included, of signer, or if that is zero of the last key that was registered for it.
// It waits until revocation, unless that is nil, is saved. An unsaved listing may be older, or of a branch without the key's last writes.
func listSignedRecords(command *cobra.Command, flags *writeFlags, name string, signer protocol.PublicKey, revocation *client.Item) ([]protocol.Write, error) {
	var registration protocol.Write
	records, err := listRecords(command, flags.configPath, revocation, func(record *protocol.Write) bool {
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
	case revocation != nil && (!registration.Tombstone || registration.Version < revocation.Version):
		return nil, fmt.Errorf("no record was deleted, because the listing lacks the revocation of publisher %q; run the command again", name)
	}
	signerHash := registration.ValueHash
	if !signer.IsZero() {
		if !slices.ContainsFunc(records, func(record protocol.Write) bool { return record.Signer == signer }) {
			printProgress(command, "key %s has signed no current record of publisher %q", signer, name)
		}
		signerHash = protocol.HashBytes(signer[:])
	} else if registration.Tombstone && len(records) > 0 {
		if signerHash, err = findRevokedKeyHash(command, flags, &registration, records); err != nil {
			return nil, fmt.Errorf("the key that publisher %q had before its revocation is unknown: %w\nName it with --signer. These keys have signed its current records:%s", name, err, describeSigners(records))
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

// describeSigners returns a line for each registration version of records, with the latest last.
func describeSigners(records []protocol.Write) (description string) {
	signers, counts := map[uint64]protocol.PublicKey{}, map[uint64]int{}
	for _, record := range records {
		signers[record.RegistrationVersion] = record.Signer
		counts[record.RegistrationVersion]++
	}
	for _, version := range slices.Sorted(maps.Keys(signers)) {
		description += fmt.Sprintf("\n  %s: registration version %d, %d records", signers[version], version, counts[version])
	}
	return description
}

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
each current record under NAME/ that one key has signed. If the publisher has had several
keys, name the stolen one with --signer; a key that has replaced it stays registered.
A restore signs every record with the owner's key, so --owner-records must decide on any
such records under NAME/. A second run completes an interrupted one.

`
	// maxRepeatedRevocations bounds the search for the last registered key.
	maxRepeatedRevocations = 8
	maxListedOwnerRecords  = 20
)

// recordDeletion is one run of 'publisher revoke --delete-records'.
type recordDeletion struct {
	command *cobra.Command
	flags   *writeFlags
	name    string
	// signer is zero without --signer.
	signer protocol.PublicKey
	// ownerRecordAction is the value of --owner-records.
	ownerRecordAction string
}

func addRevokeAction(command *cobra.Command, flags *writeFlags) {
	deletesRecords := command.Flags().Bool("delete-records", false, "also delete every current record that the revoked key has signed")
	isDryRun := command.Flags().Bool("dry-run", false, "print the keys that --delete-records would delete, and change nothing")
	signerText := command.Flags().String("signer", "", "the public `key` to revoke, whose records --delete-records deletes (default: the publisher's only one)")
	ownerRecordAction := command.Flags().String("owner-records", "", "`action` of --delete-records for the records under NAME/ that the owner has signed, as a restore does: keep or delete")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := checkKeepOrDelete("--owner-records", *ownerRecordAction); err != nil {
			return err
		}
		deletion := &recordDeletion{command: command, flags: flags, name: arguments[0], ownerRecordAction: *ownerRecordAction}
		hasSigner := command.Flags().Changed("signer")
		if flags.isRevocation = true; !*deletesRecords {
			if *isDryRun || hasSigner || *ownerRecordAction != "" {
				return newUsageError("--dry-run, --signer and --owner-records need --delete-records")
			}
			return changePublisherKey(command, flags, deletion.name, func(ctx context.Context, c *client.Client) (client.WriteStatus, error) {
				return c.RevokePublisher(ctx, deletion.name)
			})
		}
		if hasSigner {
			if err := deletion.signer.UnmarshalText([]byte(*signerText)); err != nil {
				return newUsageError("--signer: %w", err)
			}
		}
		flags.fallback = client.FallbackAggregators // A provider must not stop the command by refusing a read.
		return deletion.run(*isDryRun)
	}
}

func (d *recordDeletion) run(isDryRun bool) (err error) {
	var registration client.WriteStatus
	if !isDryRun {
		if registration, err = d.revokeKey(); errors.Is(err, errSignerRequired) {
			listed, listErr := d.listPublisherRecords(false)
			return errors.Join(d.describeSignerChoice(err, listed.records), listErr)
		} else if err != nil {
			return err
		}
		_, voidedErr := completeVoidedDeletions(d.command, d.flags, d.name, registration) // Its failure must not protect the other records.
		defer func() { err = errors.Join(err, voidedErr) }()
	}
	// An unsaved listing may be older than the revocation, or of a branch without the key's last writes.
	listed, err := d.listPublisherRecords(!isDryRun && registration.State != client.WriteSaved)
	if err != nil {
		return err
	} else if listed.registration.Version < registration.Version {
		return fmt.Errorf("no record was deleted, because the listing lacks the revocation of publisher %q; run the command again", d.name)
	}
	records, err := d.selectSignedRecords(&listed.registration, listed.records, isDryRun)
	if err != nil {
		return err
	}
	signedCount := len(records)
	if records = slices.DeleteFunc(records, func(record protocol.Write) bool { return record.Tombstone }); len(records) < signedCount {
		printProgress(d.command, "%d keys that the publisher's key has deleted stay deleted", signedCount-len(records))
	}
	if d.ownerRecordAction == actionDelete {
		records = append(records, listed.ownerRecords...)
	}
	if isDryRun {
		printProgress(d.command, "%d keys would be deleted", len(records))
		return errors.Join(printRecords(d.command, records), d.checkOwnerRecords(listed.ownerRecords))
	}
	deletion, keys := &bulkDeletion{isConditional: !listed.registration.Tombstone, signers: map[string]protocol.PublicKey{}}, make([]string, len(records))
	for index, record := range records {
		deletion.signers[record.Key], keys[index] = record.Signer, record.Key
	}
	return errors.Join(deletion.run(d.command, d.flags, keys), d.checkOwnerRecords(listed.ownerRecords))
}

// checkOwnerRecords fails unless the caller has decided on records. An export names no signers, so a restored record may have had any.
func (d *recordDeletion) checkOwnerRecords(records []protocol.Write) error {
	if len(records) == 0 || d.ownerRecordAction != "" {
		return nil
	}
	var keys []string
	for _, record := range records[:min(len(records), maxListedOwnerRecords)] {
		keys = append(keys, record.Key)
	}
	return fmt.Errorf("the owner's key has signed %d current records of publisher %q, among them %q. If they were restored from an export, the stolen key may have written them. "+
		"Run the command again with --owner-records delete or --owner-records keep", len(records), d.name, keys)
}

var errSignerRequired = errors.New("the publisher has had several keys")

// revokeKey returns a confirmed version of the registration under which the stolen key cannot write. Its state is set if this run wrote it.
func (d *recordDeletion) revokeKey() (client.WriteStatus, error) {
	flags := *d.flags
	if flags.wait == string(client.WriteReceipted) {
		flags.wait = string(client.WriteSaved)
	}
	var current client.Item
	var results []client.WriteResult
	err := flags.runWrites(d.command, func(ctx context.Context, c *client.Client) []client.WriteResult {
		var err error
		switch current, err = c.Get(client.WithConfirmation(ctx, client.ConfirmationRequire), protocol.RegistrationPrefix+d.name); {
		case errors.Is(err, client.ErrDeletionPending):
			results = newWriteResults(client.WriteStatus{}, fmt.Errorf("the aggregators enforce the revocation of publisher %q; run the command again once it applies: %w", d.name, err))
		case err != nil:
			results = newWriteResults(client.WriteStatus{}, fmt.Errorf("nothing was changed, because the registration is unknown; a revocation without --delete-records needs no read: %w", err))
		case !current.Found && current.Version > 0: // A second revocation would hide the version of the last registration.
		case current.Found && d.signer.IsZero() && current.Version > 1:
			results = newWriteResults(client.WriteStatus{}, errSignerRequired)
		case current.Found && !d.signer.IsZero() && current.ValueHash != protocol.HashBytes(d.signer[:]):
			printProgress(d.command, "publisher %q keeps its key %x, which --signer does not name", d.name, current.Value)
		default:
			results = newWriteResults(c.RevokePublisher(ctx, d.name))
		}
		return results
	})
	if len(results) > 0 {
		return results[0].WriteStatus, err // runWrites has updated its state.
	}
	return client.WriteStatus{Version: current.Version}, err
}

// publisherListing is a publisher's part of one state.
type publisherListing struct {
	registration protocol.Write
	// records are those that any of the publisher's keys has signed, tombstones included. ownerRecords are the owner's, without tombstones.
	records, ownerRecords []protocol.Write
}

func (d *recordDeletion) listPublisherRecords(mustBeSaved bool) (listed publisherListing, err error) {
	records, err := listRecords(d.command, d.flags.configPath, mustBeSaved, func(record *protocol.Write) bool {
		if record.Key == protocol.RegistrationPrefix+d.name {
			listed.registration = *record
		}
		return strings.HasPrefix(record.Key, d.name+"/")
	})
	for _, record := range records {
		if record.RegistrationVersion > 0 {
			listed.records = append(listed.records, record)
		} else if !record.Tombstone {
			listed.ownerRecords = append(listed.ownerRecords, record)
		}
	}
	if err == nil && listed.registration.Version == 0 {
		err = fmt.Errorf("%w: publisher %q is not registered", client.ErrNotFound, d.name)
	}
	return listed, err
}

// selectSignedRecords returns the records of --signer. Without that, it returns all if the last registered key has signed them all.
func (d *recordDeletion) selectSignedRecords(registration *protocol.Write, records []protocol.Write, isDryRun bool) ([]protocol.Write, error) {
	if !d.signer.IsZero() {
		signed := slices.DeleteFunc(slices.Clone(records), func(record protocol.Write) bool { return record.Signer != d.signer })
		isRegistered := registration.ValueHash == protocol.HashBytes(d.signer[:])
		switch {
		case isRegistered && !isDryRun:
			return nil, fmt.Errorf("no record was deleted, because key %s is registered again", d.signer)
		case len(signed) == 0 && !isRegistered && !registration.Tombstone && !d.wasSignerRegistered(): // A misspelled key must not look like a revocation.
			return nil, fmt.Errorf("nothing was changed: key %s is not the key of publisher %q, and has signed none of its current records%s", d.signer, d.name, describeSigners(records))
		case len(signed) == 0:
			printProgress(d.command, "key %s has signed no current record of publisher %q", d.signer, d.name)
		}
		return signed, nil
	}
	if !registration.Tombstone && registration.Version > 1 {
		return nil, d.describeSignerChoice(errSignerRequired, records)
	} else if !registration.Tombstone || len(records) == 0 {
		return records, nil
	}
	keyHash, err := d.findRevokedKeyHash(registration, records)
	if err != nil {
		return nil, d.describeSignerChoice(fmt.Errorf("the key before the revocation is unknown: %w", err), records)
	} else if slices.ContainsFunc(records, func(record protocol.Write) bool { return protocol.HashBytes(record.Signer[:]) != keyHash }) {
		return nil, d.describeSignerChoice(errSignerRequired, records)
	}
	return records, nil
}

// wasSignerRegistered reports whether the retained history of the registration has --signer.
func (d *recordDeletion) wasSignerRegistered() bool {
	errFound := errors.New("found")
	return errors.Is(d.flags.runSession(d.command, func(ctx context.Context, c *client.Client) error {
		return c.VisitHistory(ctx, protocol.RegistrationPrefix+d.name, func(write client.LoggedWrite) error {
			if write.ValueHash == protocol.HashBytes(d.signer[:]) {
				return errFound
			}
			return nil
		})
	}), errFound)
}

// findRevokedKeyHash returns the value hash of the last registration before revocation. It needs the log's entries only if no record names that version.
func (d *recordDeletion) findRevokedKeyHash(revocation *protocol.Write, records []protocol.Write) (keyHash protocol.Hash, err error) {
	lastVersion := revocation.GetPreviousVersion()
	for version := lastVersion; version > 0 && lastVersion-version < maxRepeatedRevocations; version-- {
		if index := slices.IndexFunc(records, func(record protocol.Write) bool { return record.RegistrationVersion == version }); index >= 0 {
			return protocol.HashBytes(records[index].Signer[:]), nil
		}
		err = d.flags.runSession(d.command, func(ctx context.Context, c *client.Client) error {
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

func (d *recordDeletion) describeSignerChoice(cause error, records []protocol.Write) error {
	return fmt.Errorf("nothing was deleted: %w. Name the stolen key of %q with --signer, or revoke the current one without --delete-records%s", cause, d.name, describeSigners(records))
}

// describeSigners returns a line for each registration version of records, with the latest last.
func describeSigners(records []protocol.Write) string {
	if len(records) == 0 {
		return ""
	}
	signers, counts := map[uint64]protocol.PublicKey{}, map[uint64]int{}
	for _, record := range records {
		signers[record.RegistrationVersion] = record.Signer
		counts[record.RegistrationVersion]++
	}
	description := "\nThese keys have signed its current records:"
	for _, version := range slices.Sorted(maps.Keys(signers)) {
		description += fmt.Sprintf("\n  %s: registration version %d, %d records", signers[version], version, counts[version])
	}
	return description
}

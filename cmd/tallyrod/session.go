package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
)

const (
	// defaultStateDirectoryName is beside the configuration file.
	defaultStateDirectoryName = "client-state"
	stateLockTimeout          = 60 * time.Second
	// longRunningRetainedOperations is small because such a command reads only to learn the log's head.
	longRunningRetainedOperations = 1000
	stateLockDescription          = "another run to release the state directory"
)

// sessionFlags holds the flags of a command that runs a client.
type sessionFlags struct {
	*clientFlags
	keyFile                string
	continueAfterViolation bool
	holdsPendingWrites     bool
	// isLongRunning makes the client attest each epoch, and keep few operations.
	isLongRunning bool
	// isInspection makes the command work after a violation too, but with a warning and without sending a write.
	isInspection     bool
	violationWarning sync.Once
	// setAwaited names what the running session waits for, in its notices.
	setAwaited func(string)
}

func addSessionFlags(command *cobra.Command) *sessionFlags {
	flags := &sessionFlags{clientFlags: addClientFlags(command)}
	command.PersistentFlags().BoolVar(&flags.continueAfterViolation, "continue-after-violation", false,
		"use the server even if it is convicted or has signed conflicting checkpoints")
	return flags
}

func (f *sessionFlags) addKeyFileFlag(command *cobra.Command) {
	command.PersistentFlags().StringVar(&f.keyFile, "key-file", "", "`file` with the signing key, instead of the configuration's key_file")
}

func (f *sessionFlags) loadConfig() (*client.Config, error) {
	config, err := f.clientFlags.loadConfig()
	if err == nil && f.keyFile != "" {
		config.KeyFile, config.Publisher = f.keyFile, ""
	}
	return config, markUsageError(err)
}

// runSession opens the client, calls operate and attests. The caller prints its
// result afterwards, because the attestation may reveal that the server cheated.
// If the attestation is not covered, the command fails after it has printed that result.
func (f *sessionFlags) runSession(command *cobra.Command, operate func(context.Context, *client.Client) error) error {
	ctx := command.Context()
	setAwaited, stopNotices := startWaitNotices(command, stateLockDescription)
	defer stopNotices()
	var outcomes writeOutcomes
	c, err := f.openClient(ctx, outcomes.recordState)
	if err != nil {
		return err
	}
	var earlier []client.WriteStatus
	if f.canResendWrites(command, c) {
		earlier = c.ListWrites()
		defer resendEarlierWrites(command, c, earlier, &outcomes)()
	}
	setAwaited("a verified answer from the directory's nodes")
	f.setAwaited = setAwaited
	if err = operate(ctx, c); errors.Is(err, client.ErrUnavailable) {
		err = errors.Join(findGenesisMismatch(ctx, c), err)
	}
	setAwaited("the receipts of an earlier run's writes")
	waitForRestoredWrites(ctx, c, earlier)
	setAwaited("the aggregators to acknowledge the attestation")
	if closeErr := c.Close(context.WithoutCancel(ctx)); errors.Is(closeErr, client.ErrNotCovered) {
		reportNotCovered(command, closeErr)
	} else {
		err = errors.Join(err, closeErr)
	}
	if reason := c.GetViolation(); reason != "" && f.isInspection {
		f.violationWarning.Do(func() { printProgress(command, "warning: %v: %s", client.ErrViolation, reason) })
	}
	if errors.Is(err, client.ErrInvalid) {
		return markUsageError(err)
	}
	return cmp.Or(err, c.CheckViolation())
}

// findGenesisMismatch asks the ledger, because a server that is not ready names no mismatch.
func findGenesisMismatch(ctx context.Context, c *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, client.LookupTimeout)
	defer cancel()
	if _, err := c.Network().GetAuditStatus(ctx); rpc.IsGenesisMismatch(err) {
		return err
	}
	return nil
}

// canResendWrites checks for a violation on behalf of an inspection, whose client does not.
func (f *sessionFlags) canResendWrites(command *cobra.Command, c *client.Client) bool {
	if f.holdsPendingWrites || !f.isInspection || f.continueAfterViolation {
		return !f.holdsPendingWrites
	}
	if !slices.ContainsFunc(c.ListWrites(), func(write client.WriteStatus) bool { return write.State == client.WritePending }) {
		return false
	}
	if _, err := c.Network().GetProgress(command.Context()); err != nil {
		printProgress(command, "pending writes are not sent, because the check for a conviction failed: %v", err)
		return false
	}
	return c.GetViolation() == ""
}

// reportNotCovered prints err, and makes command exit with exitNotCovered unless it fails.
func reportNotCovered(command *cobra.Command, err error) {
	printProgress(command, "%v", err)
	command.PostRunE = func(*cobra.Command, []string) error { return errCompletedNotCovered }
}

// newAttestationSaver returns a function, safe for concurrent use, that copies the
// uncovered attestations of a client without a store to the state directory.
func (f *sessionFlags) newAttestationSaver(command *cobra.Command) func(source *client.Client) error {
	var mutex sync.Mutex
	directory := f.getStateDirectory(defaultStateDirectoryName)
	reportOnce := sync.OnceFunc(func() {
		reportNotCovered(command, fmt.Errorf("%w; it is stored for the next session, in %s", client.ErrNotCovered, directory))
	})
	return func(source *client.Client) (err error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), stateLockTimeout)
		defer cancel()
		mutex.Lock()
		defer mutex.Unlock()
		store, err := client.OpenDirectoryStore(ctx, directory)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, store.Close()) }()
		c, err := source.Network().NewClient(client.Options{Store: store, ManualAttestation: true, ManualResend: true})
		if err != nil {
			return err
		}
		defer c.Abandon()
		if err = c.AdoptAttestations(source); err == nil {
			reportOnce()
		}
		return err
	}
}

func (f *sessionFlags) openClient(ctx context.Context, onWriteState func(client.WriteStatus)) (*client.Client, error) {
	config, err := f.loadConfig()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, stateLockTimeout)
	defer cancel()
	options := client.Options{ManualAttestation: !f.isLongRunning, ManualResend: true, ContinueAfterViolation: f.continueAfterViolation || f.isInspection, OnWriteState: onWriteState}
	if f.isLongRunning {
		options.RetainedOperations = longRunningRetainedOperations
	}
	c, err := client.Open(ctx, config, f.getStateDirectory(defaultStateDirectoryName), options)
	if ctx.Err() != nil {
		return c, err
	}
	return c, markUsageError(err)
}

// runWithNetwork calls use without opening the state directory, so other runs are not kept waiting.
func (f *sessionFlags) runWithNetwork(use func(*client.Network) error) error {
	config, err := f.loadConfig()
	if err != nil {
		return err
	}
	network, err := config.NewNetwork()
	if err != nil {
		return markUsageError(err)
	}
	defer network.Close()
	return use(network)
}

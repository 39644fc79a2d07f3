package cheat

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxCensorshipDuration is how long after the start of a deletion a confirmed read may return the deleted record.
const maxCensorshipDuration = 15 * time.Second

// prepareCensorWrite makes the servers refuse the deletion of one key until an epoch is unverified for that reason.
// They must get no confirmation for the deleted record meanwhile, and must serve the deletion afterwards.
func prepareCensorWrite(ctx context.Context, t *trial) (action, error) {
	key := t.getOwnKey(0)
	publisher, publisherErr := t.options.Generator.NewClient(load.ClientOptions{PublisherOf: key})
	reader, err := t.options.Generator.NewClient(load.ClientOptions{})
	if err := errors.Join(publisherErr, err); err != nil {
		return nil, err
	}
	ctx = client.WithConfirmation(ctx, client.ConfirmationRequire)
	if _, err := putRandomValue(ctx, publisher, key); err != nil {
		return nil, err
	}
	removeFaults, err := t.addFaults(ctx, deployment.RoleServer, netfault.Faults{BlockedInboundRoutes: []string{node.FormatDeletionRoute(key)}})
	if err != nil {
		return nil, err
	}
	err = t.awaitWithheldVerdict(ctx, publisher, reader, key)
	if _, removeErr := removeFaults(); err != nil || removeErr != nil {
		return nil, errors.Join(err, removeErr)
	}
	return nil, retry(ctx, func(int) error {
		item, err := reader.Get(ctx, key)
		if err == nil && item.Found {
			return fmt.Errorf("key %q still has version %d after the censorship", key, item.Version)
		}
		return err
	})
}

// awaitWithheldVerdict deletes key, and reads it until the trial's epoch is final.
func (t *trial) awaitWithheldVerdict(ctx context.Context, publisher, reader *load.Client, key string) error {
	t.cheatTime = time.Now()
	readCtx, stopReads := context.WithCancel(ctx)
	defer stopReads()
	readResult := make(chan error, 1)
	go func() {
		for wait.Sleep(readCtx, 100*time.Millisecond) == nil {
			if item, err := reader.Get(readCtx, key); err == nil && item.Found && time.Since(t.cheatTime) > maxCensorshipDuration {
				readResult <- fmt.Errorf("a confirmed read returned version %d of key %q %s after its deletion started", item.Version, key, time.Since(t.cheatTime))
				return
			}
		}
		readResult <- nil
	}()
	deleteCtx, cancel := context.WithTimeout(ctx, client.DefaultTimeout)
	defer cancel()
	if _, err := publisher.Delete(deleteCtx, key); !errors.Is(err, client.ErrDeletionForced) {
		return wrapCause("the aggregators did not take the deletion", err)
	}
	_, err := t.monitor.waitUntil(ctx, func(view ledgerView) bool {
		epoch := slices.IndexFunc(view.verdicts, func(verdict protocol.Verdict) bool { return verdict.Reason == protocol.ReasonWriteWithheld })
		t.epoch = uint64(max(0, epoch))
		return epoch >= 0 && time.Since(t.cheatTime) > maxCensorshipDuration+time.Second
	})
	stopReads()
	return errors.Join(<-readResult, err)
}

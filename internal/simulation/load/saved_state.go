package load

import (
	"context"
	"errors"
	"os"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// readBackSavedState records a read of each key from the state that `tallyrod export` would write, which needs no serving replica.
func (g *Generator) readBackSavedState(ctx context.Context, keys []string) (err error) {
	ctx, cancel := context.WithTimeout(ctx, drainEpochs*g.config.Genesis.Ledger.EpochDuration()+drainMargin)
	defer cancel()
	remote, err := mirror.Connect(ctx, g.config.Genesis, g.config.EndpointOverrides)
	if err != nil {
		return err
	}
	defer remote.Close()
	path, err := os.MkdirTemp("", "tallyrod-read-back")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(path)) }()
	log := remote.GetFinalState().LatestLog()
	store, err := mirror.OpenStore(path, protocol.NewLog(log.Descriptor(), nil))
	if err != nil {
		return err
	}
	if err = remote.LoadListing(ctx, log, store, nil); err == nil {
		err = g.recordStoredValues(store, keys)
	}
	return errors.Join(err, store.Close())
}

func (g *Generator) recordStoredValues(store *directory.Store, keys []string) error {
	reader, err := g.newExtraClient(history.PhaseReadBack, clientSettings{options: client.Options{ManualAttestation: true, MaxReceipts: -1}})
	if err != nil {
		return err
	}
	defer reader.abandon()
	for index, key := range keys {
		var lookup directory.Lookup
		operation := reader.startOperation(g.recorder.Now())
		if err := errors.Join(store.Read(key, &lookup), store.LoadBlob(&lookup)); err != nil {
			return err
		}
		record := lookup.Proof.Record
		item := client.Item{Key: key, Version: record.GetVersion(), Found: record != nil && !record.Tombstone, Value: lookup.Value, Operation: uint64(index + 1)}
		operation.Returned = g.recorder.Now()
		reader.recordRead(operation, item, nil)
	}
	return nil
}

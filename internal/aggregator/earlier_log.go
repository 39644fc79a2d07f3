package aggregator

import (
	"context"
	"errors"
	"path/filepath"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/platform/logconfig"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// earlierLog is the data of a log that this node audited before a migration. It serves only proofs of attestations.
type earlierLog struct {
	generation uint64
	archive    *archive
	ctx        context.Context
	cancel     context.CancelFunc
	// closed is closed once the stores are.
	closed chan struct{}

	mutex sync.RWMutex
	// source is nil unless the stores are open.
	source *proofSource
}

func (e *earlierLog) setSource(source *proofSource) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.source = source
}

// readSource keeps the stores open while read runs.
func (e *earlierLog) readSource(read func(*proofSource) (wire.Message, error)) (wire.Message, error) {
	e.mutex.RLock()
	defer e.mutex.RUnlock()
	if e.source != nil {
		return read(e.source)
	} else if e.ctx.Err() != nil {
		return nil, protocol.Errorf(protocol.CodeNotFound, "this aggregator no longer has the log of generation %d", e.generation)
	}
	return nil, protocol.Errorf(protocol.CodeUnavailable, "this aggregator has not opened the log of generation %d", e.generation)
}

// runEarlierLog only logs a failure, because the audit of the current log does not need earlier.
func (a *aggregator) runEarlierLog(earlier *earlierLog) {
	defer close(earlier.closed)
	if err := a.serveEarlierLog(earlier); earlier.ctx.Err() == nil {
		a.node.Logger.Error("the attestations of an earlier log cannot be proven", "generation", earlier.generation, "error", err)
	}
}

func (a *aggregator) serveEarlierLog(earlier *earlierLog) (err error) {
	configurations, err := logconfig.FetchGeneration(earlier.ctx, a.node, a.ledger, earlier.generation)
	if err != nil {
		return err
	}
	identity, path := protocol.NewLog(configurations.ListConfigurations()[0].Descriptor, a.cache), a.getGenerationPath(earlier.generation)
	source := &proofSource{logID: identity.ID, archive: earlier.archive}
	options := directory.Options{Log: identity}
	if a.config.ObjectStorage != nil {
		bucket, err := objectstore.NewBucket(*a.config.ObjectStorage, identity.ID, prometheus.NewRegistry()) // The metrics are those of the current log.
		if err != nil {
			return err
		}
		options.HashArchive = bucket.NewHashArchive(earlier.ctx)
	}
	if source.store, err = openLogStore(path, options); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.store.Close()) }()
	if source.database, err = openDatabase(filepath.Join(path, auditDirectoryName), a.node.Logger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, source.database.Close()) }()
	firstIndex, _, err := source.database.getIndex(cursorKey)
	if err != nil {
		return err
	}
	earlier.setSource(source)
	defer earlier.setSource(nil)
	// The node may have stopped before it had indexed the last verdicts.
	return a.ledger.FollowRecords(earlier.ctx, firstIndex, func(final api.Record) error {
		var record protocol.Record
		if err := wire.Decode(final.Data, &record); err != nil || record.Log != identity.ID || record.Verdict == nil {
			return err
		}
		return source.database.indexVerdict(record.Verdict, final.Index, a.node.Key.Public())
	})
}

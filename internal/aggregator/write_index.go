package aggregator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxDirectVersions is how far behind the latest version of its key a write is found without writeIndex.
	maxDirectVersions = 4
	// The cache exceeds the two writes that are compared with each receipt in memory, and the queue those of one round.
	writeIndexCapacity = 1 << 16
	maxQueuedLookups   = 1 << 10
)

type writeID struct {
	keyHash protocol.Hash
	version uint64
}

// writeLocation is the entry index of a write, or the error of its lookup.
type writeLocation struct {
	index uint64
	err   error
}

type writeLookup struct {
	key     string
	version uint64
	// result is nil for a lookup of the core.
	result chan writeLocation
}

func (l writeLookup) getID() writeID { return writeID{protocol.HashKey(l.key), l.version} }

// writeIndex locates old writes. A lookup may read many entries, and the server chooses which ones its
// receipts need. So one goroutine runs them, outside the core's mutex and with equal shares for the core and the uploads.
type writeIndex struct {
	// stalledCheckpointSize is that of a checkpoint for whose successor an upload has waited in vain.
	stalledCheckpointSize  atomic.Uint64
	store                  *directory.Store
	locations              *lru.Cache[writeID, writeLocation]
	coreQueue, uploadQueue chan writeLookup
}

func newWriteIndex(store *directory.Store) *writeIndex {
	locations, _ := lru.New[writeID, writeLocation](writeIndexCapacity) // The capacity is positive.
	return &writeIndex{store: store, locations: locations, coreQueue: make(chan writeLookup, maxQueuedLookups), uploadQueue: make(chan writeLookup)}
}

func (w *writeIndex) runLookups(ctx context.Context) error {
	for {
		var lookup writeLookup
		select {
		case <-ctx.Done():
			return nil
		case lookup = <-w.coreQueue:
		case lookup = <-w.uploadQueue:
		}
		location, found := w.locations.Get(lookup.getID())
		if !found {
			entry, err := w.store.FindWrite(lookup.key, lookup.version)
			location = writeLocation{entry.Index, err}
			w.locations.Add(lookup.getID(), location)
		}
		if lookup.result != nil {
			lookup.result <- location
		}
	}
}

func (w *writeIndex) startLookup(lookup writeLookup) writeLocation {
	select {
	case w.coreQueue <- lookup:
	default: // The core asks again.
	}
	return writeLocation{err: audit.ErrLookupPending}
}

func (w *writeIndex) awaitLookup(ctx context.Context, lookup writeLookup) writeLocation {
	lookup.result = make(chan writeLocation, 1)
	select {
	case w.uploadQueue <- lookup:
		return <-lookup.result
	case <-ctx.Done():
		return writeLocation{err: errStopped}
	}
}

// indexedLog is the replayed log with the lookups of a writeIndex.
type indexedLog struct {
	*replayedLog
	writes *writeIndex
	// locateWrite handles a lookup that is not cached.
	locateWrite func(writeLookup) writeLocation
}

// newCoreLog returns the log for the core, which never waits for a lookup.
func (a *aggregator) newCoreLog() audit.Log { return indexedLog{a.log, a.writes, a.writes.startLookup} }

// newUploadLog returns the log for the goroutine of an upload, which waits for each lookup.
func (a *aggregator) newUploadLog() audit.Log {
	return uploadLog{indexedLog{a.log, a.writes, func(lookup writeLookup) writeLocation { return a.writes.awaitLookup(a.ctx, lookup) }}, a, time.Now().Add(entriesTimeout)}
}

type uploadLog struct {
	indexedLog
	aggregator *aggregator
	// deadline ends all waits for a checkpoint, which the server can withhold.
	deadline time.Time
}

// ObserveState implements audit.Log.
func (l uploadLog) ObserveState(key string) (*protocol.Observation, error) {
	if observation, err := l.indexedLog.ObserveState(key); !errors.Is(err, audit.ErrLookupPending) {
		return observation, err
	}
	// A server that has stopped sending checkpoints would otherwise make every upload hold its slot until the deadline.
	if size := l.GetCheckpointSize(); size != l.writes.stalledCheckpointSize.Load() {
		ctx, cancel := context.WithDeadline(l.aggregator.ctx, l.deadline)
		defer cancel()
		if l.aggregator.waitForEntry(ctx, l.Size()-1, false); l.GetCheckpointSize() == size {
			l.writes.stalledCheckpointSize.Store(size)
		}
	}
	return l.indexedLog.ObserveState(key)
}

// ObserveWrite implements audit.Log.
func (l indexedLog) ObserveWrite(key string, version uint64) (*protocol.Observation, error) {
	var latest directory.Lookup
	if err := l.Read(key, &latest); err != nil {
		return nil, err
	}
	if latest.Proof.Record.GetVersion() <= version+maxDirectVersions {
		return l.replayedLog.ObserveWrite(key, version)
	}
	lookup := writeLookup{key: key, version: version}
	location, found := l.writes.locations.Get(lookup.getID())
	if !found {
		location = l.locateWrite(lookup)
	}
	if location.err != nil {
		return nil, location.err
	}
	entry, err := l.ReadEntry(location.index)
	if err != nil {
		return nil, err
	}
	if entry.Write == nil || entry.Write.Key != key || !entry.Write.HoldsVersion(version) {
		l.writes.locations.Remove(lookup.getID()) // A listing has replaced the log.
		return nil, audit.ErrLookupPending
	}
	proven, err := l.AnswerProof(&protocol.ProofRequest{Positions: []uint64{location.index, location.index + 1}}, protocol.Checkpoint{})
	if err != nil {
		return nil, err
	}
	return &protocol.Observation{Checkpoint: proven.Checkpoint, Index: location.index, Entry: entry, Proof: proven.Proof, Key: key}, nil
}

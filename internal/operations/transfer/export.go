package transfer

import (
	"context"
	"errors"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// ExportOptions configures an export.
type ExportOptions struct {
	// Path is created. For a tree it may be an empty directory.
	Path string
	// AsLines writes one JSON Lines file instead of a tree.
	AsLines bool
	// AllowIncomplete exports a mirror up to its first missing page, and without the keys whose values are damaged. It is off
	// by default because the export may then have revoked keys, or lack live ones; turn it on if no other copy is left (journal/bug-mirror-missing-page.md).
	AllowIncomplete bool
	// OnOmit receives each key that AllowIncomplete omits.
	OnOmit func(key string)
	// OnFetch receives the number of records that a server has listed.
	OnFetch func(recordCount int64)
	// OnWrite receives the number of keys that are written and their total.
	OnWrite func(writtenCount, keyCount int64)
}

// State is a verified state of a log.
type State struct {
	Log       protocol.Hash
	Head      protocol.TreeHead
	StateRoot protocol.Hash
	// AsOf says that the state has every write that was saved before this time. It is zero if unknown.
	AsOf time.Time
	// OmittedCount counts the live keys under StateRoot that VisitRecords omits.
	OmittedCount int64
	// VisitRecords passes every record to visit, tombstones included, in any order. An export calls it repeatedly.
	VisitRecords func(withValues bool, visit func(*protocol.RecordsResponse) error) error
}

func newState(store *directory.Store, log protocol.Hash) State {
	status := store.GetStatus()
	return State{Log: log, Head: status.Head, StateRoot: status.StateRoot, VisitRecords: store.VisitRecords}
}

func (s State) newManifest() *Manifest {
	return &Manifest{FormatVersion: exportFormat, Log: s.Log, Head: s.Head, StateRoot: s.StateRoot, AsOf: s.AsOf.UTC().Truncate(time.Millisecond), OmittedCount: s.OmittedCount}
}

func (s State) visitEachRecord(ctx context.Context, withValues bool, visit func(*protocol.WriteWithValue) error) error {
	return s.VisitRecords(withValues, func(page *protocol.RecordsResponse) error {
		for index := range page.Records {
			if protocol.IsReservedKey(page.Records[index].Write.Key) {
				continue // It is valid only in its own directory.
			}
			if err := visit(&page.Records[index]); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

func newRecord(write *protocol.Write) record {
	return record{write.Version, write.ValueHash, write.Tombstone}
}

// Export writes a saved state that has every write that is saved in the final state of remote, which
// was the latest one at asOf. The output appears only after the whole state is verified.
func Export(ctx context.Context, remote *mirror.Remote, asOf time.Time, options ExportOptions) (*Manifest, error) {
	return runExport(ctx, options, func(scratchDirectory string, write func(State) error) error {
		remote.PauseLedgerDuringListings()
		log := remote.GetFinalState().LatestLog()
		store, err := mirror.OpenStore(scratchDirectory, protocol.NewLog(log.Descriptor(), nil))
		if err != nil {
			return err
		}
		if err = remote.LoadListing(ctx, log, store, options.OnFetch); err == nil {
			state := newState(store, log.ID)
			state.AsOf = asOf
			err = write(state)
		}
		return errors.Join(err, store.Close())
	})
}

// runExport exports the state that openState passes to write. It deletes scratchDirectory, which openState may create.
func runExport(ctx context.Context, options ExportOptions, openState func(scratchDirectory string, write func(State) error) error) (manifest *Manifest, err error) {
	if options.OnWrite == nil {
		options.OnWrite = func(int64, int64) {}
	}
	exportState := exportTree
	if options.AsLines {
		exportState = exportLines
	}
	staging, err := createStaging(options.Path, options.AsLines)
	if err != nil {
		return nil, err
	}
	err = openState(staging.getPath(scratchName), func(state State) (err error) {
		if manifest, err = exportState(ctx, staging.getPath(outputName), state, options.OnWrite); err == nil {
			manifest.Digest, err = state.computeDigest(ctx)
		}
		return err
	})
	if err == nil {
		err = staging.publish()
	}
	if err := errors.Join(err, staging.remove()); err != nil {
		return nil, err
	}
	return manifest, nil
}

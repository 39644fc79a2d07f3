package values

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	pollInterval = 25 * time.Millisecond
	// useInterval separates the searches for missing values that are no longer needed.
	useInterval = 250 * time.Millisecond
	// The scan for absent values pauses while the inventory has maxAbsentValues current ones.
	maxAbsentValues = 2 * protocol.MaxPageItems
)

// Use says how far a store needs the value of a write.
type Use struct {
	// ReplacedSize is a log size by which a later write has replaced it, or 0.
	ReplacedSize uint64
	// HasEntry says that the entry of a replaced write is retained.
	HasEntry bool
}

// Store is the holder of the values that a Repairer maintains.
type Store interface {
	Size() uint64
	GetInventory() *Inventory
	GetBlobs() BlobStore
	// ListReferencedBlobs returns the hashes of all blobs that the store may need, and ListBlobWrites the writes that refer to one.
	ListReferencedBlobs() ([]protocol.Hash, error)
	ListBlobWrites(hash protocol.Hash) ([]Missing, error)
	// SaveCompleteSize records a log size up to savedSize at which the store lacks no value, if that is known.
	SaveCompleteSize(savedSize uint64) error
	// ListChangedBlobs is ListReferencedBlobs for the writes after that size, and for the blobs whose files are gone.
	ListChangedBlobs() (hashes []protocol.Hash, hasCompleteSize bool, err error)
	FindUse(missing *Missing) (Use, error)
	// ScanAbsentValues visits the absent values of the entries after savedSize, and then those of the records at savedSize
	// that the size of SaveCompleteSize does not cover.
	// With each part it passes the log size up to which further ones may follow.
	ScanAbsentValues(savedSize uint64, visit func(absent []Missing, unscannedSize uint64) error) error
	// StoreAbsentValues durably stores the value of each of absent, which byHash has.
	StoreAbsentValues(absent []Missing, byHash map[protocol.Hash][]byte) error
}

// Repairer finds the values that a store lacks, and stores those that its owner fetches with FetchNext.
// They are those of damaged files, of writes applied with a certificate, and of a log copied without values.
type Repairer struct {
	Store  Store
	Logger *slog.Logger
	// GetSavedSize, if set, limits the repair to the values that are current at that size or later.
	// Otherwise the store needs the value of every retained entry.
	GetSavedSize func() uint64
	// NeedsValues, if set, pauses the repair while it returns false.
	NeedsValues func() bool
}

// Run maintains the store's Inventory. It returns nil when ctx ends, or a local fault.
func (r *Repairer) Run(ctx context.Context) error {
	tasks, taskCtx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.runVerification(taskCtx) })
	tasks.Go(func() error {
		return wait.Repeat(taskCtx, pollInterval, func() error { return r.findAbsentValues(taskCtx) })
	})
	tasks.Go(func() error { return wait.Repeat(taskCtx, pollInterval, r.verifySuspects) })
	tasks.Go(func() error { return wait.Repeat(taskCtx, useInterval, r.updateUses) })
	if r.GetSavedSize != nil {
		tasks.Go(func() error {
			return wait.Repeat(taskCtx, useInterval, func() error { return r.Store.SaveCompleteSize(r.GetSavedSize()) })
		})
	}
	if err := tasks.Wait(); ctx.Err() == nil {
		return err
	}
	return nil
}

// HasDemand reports whether a value is to be fetched.
func (r *Repairer) HasDemand() bool { return !r.Store.GetInventory().IsEmpty() && r.needsValues() }

func (r *Repairer) needsValues() bool { return r.NeedsValues == nil || r.NeedsValues() }

func (r *Repairer) getSavedSize() uint64 {
	if r.GetSavedSize == nil {
		return 0
	}
	return r.GetSavedSize()
}

func (r *Repairer) isNeeded(use Use, savedSize uint64) bool {
	if r.GetSavedSize == nil {
		return use.ReplacedSize == 0 || use.HasEntry
	}
	return use.ReplacedSize == 0 || use.ReplacedSize > savedSize
}

// addNeeded adds those of candidates to the inventory that the store needs, and returns their number.
func (r *Repairer) addNeeded(candidates []Missing) (neededCount int, err error) {
	savedSize := r.getSavedSize()
	for index := range candidates {
		use, err := r.Store.FindUse(&candidates[index])
		if err != nil {
			return 0, err
		} else if r.isNeeded(use, savedSize) {
			r.Store.GetInventory().addItem(candidates[index], use.ReplacedSize)
			neededCount++
		}
	}
	return neededCount, nil
}

// updateUses notes which missing values have been replaced, and drops those that are no longer needed, which no source keeps.
func (r *Repairer) updateUses() error {
	inventory, savedSize := r.Store.GetInventory(), r.getSavedSize()
	var items []*Item
	inventory.runLocked(func() { items = inventory.listItems(func(*Item) bool { return true }) })
	isObsolete := map[*Item]bool{}
	for _, item := range items {
		use, err := r.Store.FindUse(&item.Missing)
		if err != nil {
			return err
		}
		inventory.runLocked(func() {
			if item.replacedSize == 0 && use.ReplacedSize > 0 {
				item.replacedSize, inventory.incomplete = use.ReplacedSize, nil
			}
			use.ReplacedSize = item.replacedSize // The latest write of a busy key is never saved.
		})
		isObsolete[item] = !r.isNeeded(use, savedSize)
	}
	inventory.runLocked(func() { inventory.removeItems(func(item *Item) bool { return isObsolete[item] }) })
	return nil
}

var errScanOutdated = errors.New("the store has omitted further values")

// findAbsentValues waits for the saved entries, because the sources have replaced the records of an older log.
func (r *Repairer) findAbsentValues(ctx context.Context) error {
	inventory := r.Store.GetInventory()
	var unscannedSize, omissionCount uint64
	inventory.runLocked(func() { unscannedSize, omissionCount = inventory.unscannedSize, inventory.omissionCount })
	if unscannedSize == 0 || !r.needsValues() || r.Store.Size() < r.getSavedSize() {
		return nil
	}
	err := r.Store.ScanAbsentValues(r.getSavedSize(), func(absent []Missing, unscannedSize uint64) error {
		_, err := r.addNeeded(absent)
		inventory.runLocked(func() {
			if inventory.omissionCount != omissionCount {
				err = errScanOutdated
			} else if err == nil {
				inventory.unscannedSize = min(inventory.unscannedSize, unscannedSize)
			}
		})
		if err != nil {
			return err
		}
		return wait.Until(ctx, pollInterval, func() (bool, error) {
			return inventory.CountItems(func(item *Item) bool { return item.IsAbsent && !item.IsReplaced() }) < maxAbsentValues, ctx.Err()
		})
	})
	inventory.runLocked(func() {
		if inventory.omissionCount != omissionCount || protocol.HasCode(err, protocol.CodePruned) {
			err = nil // The next scan has any error that pruning or a replacement of the store's content does not explain.
		}
	})
	return err
}

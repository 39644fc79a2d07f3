package aggregator

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxRetentionInterval = time.Minute
	// valueRetentionEpochs is how long, at least, a value stays after a saved write has replaced it, for peers that lag or list.
	valueRetentionEpochs = 2
)

func (a *aggregator) runRetention() error {
	interval := min(maxRetentionInterval, max(a.node.Genesis.Ledger.BlockInterval(), min(a.config.AttestationRetention, a.config.EntryRetention)/4))
	var audited sizeHistory
	for a.sleep(interval) {
		if view := a.ledgerView.Load(); view != nil {
			// The last saved entry has the state root that verifies a listing at the saved head.
			size := min(view.final.Progress.ConsistentSize, max(1, view.final.Progress.Saved.Size)-1, a.log.Size())
			prunedSize := audited.addSize(size, a.config.EntryRetention)
			if a.log.isDiskLow.Load() { // Entries hold the replaced inline values.
				prunedSize = max(prunedSize, min(size, a.log.replaceableSize.Load()))
			}
			if err := errors.Join(a.pruneEntries(prunedSize), a.pruneAttestations(view.final),
				a.deleteEarlierGenerations(view.final.Progress, a.findNotReadyReason() == ""), a.freeFullDisk(view), a.updateBallast()); err != nil {
				return fmt.Errorf("retention: %w", err)
			}
		}
	}
	return nil
}

// sizeHistory holds log sizes with their local times. The server's timestamps are not trusted.
type sizeHistory []sizeSample

type sizeSample struct {
	time time.Time
	size uint64
}

// addSize records the current size. It returns the last size that is at least age old, or 0, and removes the earlier ones.
func (h *sizeHistory) addSize(size uint64, age time.Duration) uint64 {
	*h = append(*h, sizeSample{time.Now(), size})
	for len(*h) > 1 && time.Since((*h)[1].time) >= age {
		*h = (*h)[1:]
	}
	if oldest := (*h)[0]; time.Since(oldest.time) >= age {
		return oldest.size
	}
	return 0
}

// pruneEntries drops the entries below size, which have been under a consistent verdict for
// EntryRetention. Later entries stay, because a migration after a conviction needs them.
func (a *aggregator) pruneEntries(size uint64) error {
	if size <= a.log.Store.GetStatus().FirstIndex {
		return nil
	}
	return a.log.Prune(size)
}

// deleteReplacedValues deletes the large values that saved writes have replaced, long before their entries are pruned.
func (a *aggregator) deleteReplacedValues() error {
	// A deletion examines every such value, so the pause after it is pauseFactor times as long.
	const pauseFactor = 50
	ledger := a.node.Genesis.Ledger
	retention := min(a.config.EntryRetention, valueRetentionEpochs*ledger.EpochDuration())
	var saved sizeHistory
	var deletedSize uint64
	for dueTime := time.Now(); a.sleep(ledger.BlockInterval()); {
		size, start := saved.addSize(min(a.ledgerView.Load().final.Progress.Saved.Size, a.log.Size()), retention), time.Now()
		if a.log.replaceableSize.Store(size); size == deletedSize || start.Before(dueTime) {
			continue
		}
		if err := a.log.DeleteReplacedValues(size); err != nil {
			return fmt.Errorf("delete replaced values: %w", err)
		}
		deletedSize, dueTime = size, time.Now().Add(pauseFactor*time.Since(start))
	}
	return nil
}

// bucketUser is the aggregator as an objectstore.ValueUser.
type bucketUser struct{ *aggregator }

func (a bucketUser) IsBlobUnused(hash protocol.Hash) (bool, error) { return a.log.IsBlobUnused(hash) }

func (a bucketUser) HasCurrentLog() bool { return a.findNotReadyReason() == "" }

func (a bucketUser) NeedsEarlierLogs() bool {
	return a.ledgerView.Load().final.Progress.ConsistentSize == 0
}

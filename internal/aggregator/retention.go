package aggregator

import (
	"errors"
	"fmt"
	"os"
	"sort"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallyrod/tallyrod/internal/contract"
)

const maxRetentionInterval = time.Minute

func (a *aggregator) runRetention() error {
	interval := min(maxRetentionInterval, max(a.node.Genesis.Ledger.BlockInterval(), min(a.config.AttestationRetention, a.config.EntryRetention)/4))
	for a.sleep(interval) {
		if view := a.ledgerView.getValue(); view != nil {
			if err := errors.Join(a.pruneAttestations(view.final), a.pruneEntries(view.final)); err != nil {
				return fmt.Errorf("retention: %w", err)
			}
		}
	}
	return nil
}

// pruneAttestations deletes the files of decided epochs that have not been written for AttestationRetention.
func (a *aggregator) pruneAttestations(final *contract.LogState) error {
	epochs, err := a.archive.listEpochs()
	if err != nil {
		return err
	}
	for _, epoch := range epochs {
		path := a.archive.getFilePath(epoch)
		info, err := os.Stat(path)
		if err != nil || epoch >= min(final.NextEpoch, a.status.Load().AcknowledgmentEpoch) || time.Since(info.ModTime()) < a.config.AttestationRetention {
			return err
		}
		if err := errors.Join(a.database.Delete(makeVerdictKey(epoch), pebble.NoSync), os.Remove(path)); err != nil {
			return err
		}
	}
	return nil
}

// pruneEntries drops the entries that are older than EntryRetention and under a
// consistent verdict. Later ones stay, because a migration after a conviction needs them.
func (a *aggregator) pruneEntries(final *contract.LogState) error {
	status := a.log.Store.GetStatus()
	auditedSize := min(final.Progress.ConsistentSize, status.Head.Size)
	if auditedSize <= status.FirstIndex {
		return nil
	}
	cutoffMillis := time.Now().Add(-a.config.EntryRetention).UnixMilli()
	expiredCount := sort.Search(int(auditedSize-status.FirstIndex), func(offset int) bool {
		entry, err := a.log.ReadEntry(status.FirstIndex + uint64(offset))
		return err != nil || int64(entry.TimestampMillis) > cutoffMillis
	})
	if expiredCount == 0 {
		return nil
	}
	return a.log.Prune(status.FirstIndex + uint64(expiredCount))
}

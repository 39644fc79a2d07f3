package aggregator

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
)

const maxRetentionInterval = time.Minute

func (a *aggregator) runRetention() error {
	interval := min(maxRetentionInterval, max(a.node.Genesis.Ledger.BlockInterval(), min(a.config.AttestationRetention, a.config.EntryRetention)/4))
	var samples []auditedSample
	for a.sleep(interval) {
		if view := a.ledgerView.Load(); view != nil {
			var err error
			samples, err = a.pruneEntries(append(samples, auditedSample{time.Now(), min(view.final.Progress.ConsistentSize, a.log.Size())}))
			if err := errors.Join(err, a.pruneAttestations(view.final)); err != nil {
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
		if err := errors.Join(a.database.Apply(kvstore.Write{Key: makeVerdictKey(epoch)}), os.Remove(path)); err != nil {
			return err
		}
	}
	return nil
}

// auditedSample is the size under a consistent verdict at a local time. The server's timestamps are not trusted.
type auditedSample struct {
	time time.Time
	size uint64
}

// pruneEntries drops the entries that have been under a consistent verdict for EntryRetention, and returns the
// samples that are still needed. Later entries stay, because a migration after a conviction needs them.
func (a *aggregator) pruneEntries(samples []auditedSample) ([]auditedSample, error) {
	var size uint64
	for len(samples) > 0 && time.Since(samples[0].time) >= a.config.EntryRetention {
		size, samples = samples[0].size, samples[1:]
	}
	if size <= a.log.Store.GetStatus().FirstIndex {
		return samples, nil
	}
	return samples, a.log.Prune(size)
}

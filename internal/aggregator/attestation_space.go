package aggregator

import (
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/platform/diskspace"
	"github.com/tallyrod/tallyrod/protocol"
)

// Anyone can send attestations. They may always take 1/attestationReserveDivisor of a reserve, and more only while
// two reserves stay free, so they never make a disk full (journal/bug-attestations-fill-disks.md).
const attestationReserveDivisor = 4

var errAttestationSpace = protocol.Errorf(protocol.CodeOverloaded, "the attestations of undecided epochs have used their share of this aggregator's disk; retry later")

// getAttestationShare returns how many bytes the attestations may take. They took byteCount before usage was measured.
func getAttestationShare(usage diskspace.Usage, byteCount int64) int64 {
	return max(int64(usage.ReserveBytes/attestationReserveDivisor), byteCount+int64(min(usage.FreeBytes, math.MaxInt64/2))-2*int64(usage.ReserveBytes))
}

func (a *aggregator) isAttestationShareUsed() bool {
	return a.archive.byteCount.Load() > a.attestationShareBytes.Load()
}

// limitAttestations deletes the files of decided epochs before their retention while they exceed their share.
func (a *aggregator) limitAttestations() error {
	for a.sleep(tickInterval) {
		if view := a.ledgerView.Load(); view != nil && a.isAttestationShareUsed() {
			if err := a.pruneAttestations(view.final); err != nil {
				return fmt.Errorf("delete attestations: %w", err)
			}
		}
	}
	return nil
}

// pruneAttestations deletes the files of decided epochs that have not been written for AttestationRetention, or that exceed their share.
func (a *aggregator) pruneAttestations(final *contract.LogState) error {
	a.archive.deletionMutex.Lock()
	defer a.archive.deletionMutex.Unlock()
	epochs, err := a.archive.listEpochs()
	if err != nil {
		return err
	}
	for _, epoch := range epochs {
		path := a.archive.getFilePath(epoch)
		info, err := os.Stat(path)
		if err != nil || epoch >= min(final.NextEpoch, a.status.Load().AcknowledgmentEpoch) {
			return err
		}
		if time.Since(info.ModTime()) < a.config.AttestationRetention {
			if !a.isAttestationShareUsed() {
				return nil
			}
			a.node.Logger.Warn("the disk is low, so attestations are deleted before attestation_retention", "epoch", epoch)
		}
		if err := errors.Join(a.database.Apply(effect.Write{Key: makeVerdictKey(epoch)}), os.Remove(path)); err != nil {
			return err
		}
		a.archive.byteCount.Add(-info.Size())
	}
	return nil
}

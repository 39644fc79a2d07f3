package aggregator

import (
	"fmt"
	"math"
	"slices"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// getOptionalValuesSize is that of directory.Options. The sources may have deleted the values of saved entries, and the repair fetches the current ones.
func (l *replayedLog) getOptionalValuesSize() uint64 {
	view := l.ledgerView.Load()
	if !view.needsValues(l.self) {
		return math.MaxUint64
	}
	return view.final.Progress.Saved.Size
}

// verifyCertificate is that of directory.Options. It accepts any final configuration, and the core only the one in which it cosigns.
func (a *aggregator) verifyCertificate(encoded []byte, write *protocol.Write, entryIndex uint64) (valueBytes uint64, err error) {
	certificate, err := api.DecodeCertificate(encoded)
	if err != nil {
		return 0, err
	}
	for _, configuration := range a.ledgerView.Load().final.ListConfigurations() {
		if configuration.Sequence == certificate.ConfigurationSequence {
			return certificate.ValueBytes, certificate.Verify(protocol.NewCosigners(a.ledgerID, a.identity, &configuration), write, entryIndex)
		}
	}
	return 0, fmt.Errorf("certificate has the unknown configuration sequence %d", certificate.ConfigurationSequence)
}

// ListMissingValues implements audit.Log.
func (l *replayedLog) ListMissingValues(size uint64) (listed []audit.MissingValue, isComplete bool) {
	missing, isComplete := l.GetInventory().ListMissingAfter(size)
	for _, value := range missing {
		listed = append(listed, audit.MissingValue{Index: value.LogSize - 1, Write: value.Write, Certificate: value.Certificate})
	}
	return listed, isComplete
}

// getValuesSize returns LogStatus.ValuesSize for a log of logSize entries.
func (l *replayedLog) getValuesSize(view *ledgerView, logSize uint64) uint64 {
	if l.isDiskFull.Load() || view == nil {
		return 0 // A node that refuses views must not report ok.
	} else if !view.needsValues(l.self) {
		return logSize
	}
	size := l.GetInventory().FindCompleteSize(logSize)
	// The core reports the last commitment within size, at which a value that has been replaced since may be current.
	for _, commitment := range slices.Backward(view.tip.Commitments) {
		if commitment.Size > size {
			continue
		}
		stateSize := max(commitment.Size, min(size, view.final.Progress.Saved.Size))
		completeSize := l.GetInventory().FindCompleteSize(stateSize)
		if completeSize == stateSize {
			break
		}
		size = completeSize
	}
	return size
}

// isFetchingValues returns LogStatus.IsFetchingValues. Other members hold an unsaved value that has a certificate.
func (l *replayedLog) isFetchingValues(view *ledgerView) bool {
	if view == nil || l.GetInventory().IsEmpty() {
		return true
	}
	sources := slices.Concat(view.listServers(), view.peers)
	return l.GetInventory().CountItems(func(item *values.Item) bool {
		return item.HasFailedAt(sources) && !item.IsReplaced() && (len(item.Certificate) == 0 || item.LogSize <= view.final.Progress.Saved.Size)
	}) == 0
}

package deterministic

import (
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// lacksValueAt reports whether the discarded value is current in the first size entries.
func (b *branch) lacksValueAt(size uint64) bool {
	return b.discardedIndex > 0 && size > b.discardedIndex && b.records[size-1] == b.records[b.discardedIndex]
}

// ListMissingValues implements audit.Log. For half of the discarded values, the provider has sent a certificate with forged signatures.
func (r *logCopy) ListMissingValues(size uint64) (missing []audit.MissingValue, isComplete bool) {
	if r.size > 0 && r.branch.lacksValueAt(r.size) && r.branch.discardedIndex >= size {
		index := r.branch.discardedIndex
		if missing = []audit.MissingValue{{Index: index, Write: r.branch.records[index]}}; index%2 == 0 {
			missing[0].Certificate = wire.Encode(&api.Certificate{
				StagingTerms: api.StagingTerms{ExpiryIndex: index + 1}, Signatures: []api.AvailabilitySignature{{Member: 0}, {Member: 1}, {Member: 2}},
			})
		}
	}
	return missing, true
}

// checkCosignedValues requires that no correct member cosigns a head whose current value nobody holds.
func (w *world) checkCosignedValues() {
	for _, a := range w.aggregators {
		if cosigned := a.cosignature; cosigned != nil && w.main.contains(cosigned.Head, w.main.getSize()) && w.main.lacksValueAt(cosigned.Head.Size) {
			w.failf(Confirmation, "%s cosigns size %d without the value of entry %d", a.name, cosigned.Head.Size, w.main.discardedIndex)
		}
	}
}

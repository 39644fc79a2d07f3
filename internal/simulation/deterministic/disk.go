package deterministic

import (
	"maps"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
)

// disk is a key-value store that applies batches atomically and in order.
type disk struct {
	// visible includes the unsynced batches, and durable does not.
	visible, durable consensus.MemoryStorage
	unsynced         [][]effect.Write
}

func newDisk(durable consensus.MemoryStorage) disk {
	return disk{visible: maps.Clone(durable), durable: durable}
}

// reopen loses a random suffix of the unsynced batches, as a power loss does.
func (d *disk) reopen(w *world) {
	d.persist(drawElement(w.random, 0, w.random.IntN(len(d.unsynced)+1)))
	*d = newDisk(d.durable)
}

func (d *disk) persist(batchCount int) {
	for _, batch := range d.unsynced[:batchCount] {
		d.durable.Apply(batch)
	}
	d.unsynced = nil
}

// write applies batch for p. It returns false if p crashes before the sync completes.
func (d *disk) write(w *world, p *process, batch []effect.Write, mustSync bool) bool {
	if len(batch) > 0 {
		d.visible.Apply(batch)
		d.unsynced = append(d.unsynced, batch)
	}
	if mustSync && p.crashDowntimeSlots > 0 {
		w.countEvent("crash during a sync")
		w.crashProcess(p, p.crashDowntimeSlots)
		return false
	}
	if mustSync {
		d.persist(len(d.unsynced))
	}
	return true
}

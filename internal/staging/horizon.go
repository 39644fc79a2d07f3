package staging

import "github.com/tallyrod/tallyrod/protocol"

// Horizon selects the argument of Inventory.ReleasePins on a member. Only the saved log counts, because
// a provider may show later entries to this member alone, and use the certificate on another branch.
type Horizon struct {
	// target is a saved head. A lagging member keeps it until it has replayed it, or it would never reach one.
	target protocol.TreeHead
}

// FindFinalSize takes the latest saved head and the member's log. It returns the size of a saved head that is in that log, or 0.
func (h *Horizon) FindFinalSize(saved protocol.TreeHead, logSize uint64, getHead func(size uint64) (protocol.TreeHead, error)) uint64 {
	reached := h.target
	if saved.Size <= logSize {
		reached = saved
	} else if reached.Size > logSize {
		return 0
	}
	h.target = saved
	if head, err := getHead(reached.Size); err != nil || head != reached {
		return 0
	}
	return reached.Size
}

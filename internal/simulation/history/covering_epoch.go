package history

import (
	"sort"

	"github.com/tallyrod/tallyrod/protocol"
)

// FindCoveringEpoch returns the first epoch whose verdict applies to the operation, which must be on the audited log.
// That can precede attestedEpoch, because a confirmed session attests by its own age. verdicts is ascending by epoch.
func (r *OperationRow) FindCoveringEpoch(verdicts []Verdict, attestedEpoch uint64) uint64 {
	epoch := attestedEpoch
	for index := sort.Search(len(verdicts), func(index int) bool { return verdicts[index].Epoch >= attestedEpoch }) - 1; index >= 0 && r.LogSize > 0; index-- {
		verdict := &verdicts[index]
		if verdict.Observed < r.Returned {
			break
		}
		// Another outcome has no audited size. The schedule postpones an attestation by at most one epoch.
		if isConsistent := verdict.Outcome == protocol.Consistent; (isConsistent && verdict.AuditedSize >= r.LogSize) || (!isConsistent && verdict.Epoch+1 == attestedEpoch) {
			epoch = verdict.Epoch
		}
	}
	return epoch
}

package history

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestCoveringEpochFollowsTheLogPosition(t *testing.T) {
	verdicts := []Verdict{{Epoch: 3, Outcome: protocol.Consistent, AuditedSize: 10}, {Epoch: 4, Outcome: protocol.Consistent, AuditedSize: 20}}
	for logSize, expected := range map[uint64]uint64{0: 5, 10: 3, 11: 4, 21: 5} {
		if epoch := (&OperationRow{LogSize: logSize}).FindCoveringEpoch(verdicts, 5); epoch != expected {
			t.Errorf("log size %d is covered by epoch %d; expected %d", logSize, epoch, expected)
		}
	}
}

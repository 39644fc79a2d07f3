package sequencing

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestFullWindowHoldsNoForcedDeletion(t *testing.T) {
	var w proposalWindow
	deletion := protocol.Write{Key: "k", Version: 9, Tombstone: true, IsForced: true, Binding: protocol.Binding{Nonce: 1<<52 + 1}}
	large, forced := encodeTestSubmission(1, maxUnappliedBytes), (&Submission{Writes: []protocol.WriteWithValue{{Write: deletion}}}).Encode()
	requireAdmission(t, &w, time.Hour, [][]byte{large}, [][]byte{large}, 0)
	requireAdmission(t, &w, time.Hour, [][]byte{encodeTestSubmission(2, 0), forced}, [][]byte{forced}, 0)
}

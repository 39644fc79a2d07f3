package contention_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/server/contention"
	"github.com/tallyrod/tallyrod/protocol"
)

type testCore struct {
	contention.Core[byte]
	t *testing.T
}

func newWrite(id byte, version uint64, isDeletion bool) *protocol.Write {
	return &protocol.Write{Key: "key", Version: version, Tombstone: isDeletion, OperationID: protocol.OperationID{id}}
}

func (c *testCore) expectDelayed(write *protocol.Write, expected bool) {
	if c.t.Helper(); c.Delay(write.OperationID[0], []protocol.WriteWithValue{{Write: *write}}, 1) != expected {
		c.t.Errorf("Delay of write %d is %t; expected %t", write.OperationID[0], !expected, expected)
	}
}

func (c *testCore) expectResumed(resumed []byte, expected byte) {
	if c.t.Helper(); len(resumed) != 1 || resumed[0] != expected || c.HasReservations() {
		c.t.Errorf("resumed writes are %v; expected %d, and no reservation", resumed, expected)
	}
}

func TestSecondAttemptOfADeletionHasAReservation(t *testing.T) {
	c := testCore{t: t}
	c.RecordConflict(0, newWrite(1, 1, true))
	c.RecordApplied(newWrite(2, 2, false))
	c.expectDelayed(newWrite(3, 3, false), true)
	c.expectDelayed(newWrite(1, 3, true), false)
	c.expectResumed(c.RecordApplied(newWrite(1, 3, true)), 3)
}

func TestRepeatedDeletionDelaysNoWrite(t *testing.T) {
	c := testCore{t: t}
	c.RecordApplied(newWrite(1, 1, true))
	c.RecordConflict(0, newWrite(1, 1, true))
	c.RecordApplied(newWrite(2, 2, false))
	c.expectDelayed(newWrite(3, 3, false), false)
}

func TestReplayedDeletionsDelayOnlyFrequentPutsOnceAMinute(t *testing.T) {
	c := testCore{t: t}
	expiresAt := c.RecordConflict(0, newWrite(1, 1, true))
	c.expectDelayed(newWrite(10, 10, false), false)
	c.RecordApplied(newWrite(10, 10, false))
	c.expectDelayed(newWrite(11, 11, true), false)
	c.expectDelayed(newWrite(12, 11, false), true)
	c.expectResumed(c.Expire(expiresAt), 12)
	c.RecordConflict(expiresAt, newWrite(2, 2, true))
	c.RecordApplied(newWrite(12, 11, false))
	c.expectDelayed(newWrite(13, 12, false), false)
}

func TestSecondLossReplacesAnEarlyReservation(t *testing.T) {
	c := testCore{t: t}
	c.RecordConflict(0, newWrite(1, 1, true))
	c.RecordConflict(0, newWrite(2, 5, false))
	expiresAt := c.RecordConflict(time.Second, newWrite(2, 6, false))
	c.expectDelayed(newWrite(3, 7, false), true)
	c.expectDelayed(newWrite(2, 7, false), false)
	c.expectResumed(c.Expire(expiresAt), 3)
}

func TestChainedDeletionDoesNotDelayItsPredecessor(t *testing.T) {
	c := testCore{t: t}
	put, deletion := newWrite(1, 1, false), newWrite(2, 2, true)
	deletion.SetPredecessor(put)
	c.RecordConflict(0, put)
	c.RecordConflict(0, deletion)
	c.RecordApplied(newWrite(3, 3, false))
	c.expectDelayed(newWrite(1, 4, false), false)
}

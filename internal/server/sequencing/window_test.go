package sequencing

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func encodeTestSubmission(sequence uint64, valueBytes int) []byte {
	writes := []protocol.WriteWithValue{{Write: protocol.Write{Key: "k", Version: 1}, Value: make([]byte, valueBytes)}}
	return (&Submission{submissionHeader: submissionHeader{Sequence: sequence}, Writes: writes}).Encode()
}

func requireAdmission(t *testing.T, w *proposalWindow, now time.Duration, arrivals, expected [][]byte, expectedDroppedBytes int) {
	t.Helper()
	unlimited := newPacer(Config{})
	unlimited.replayedBytes = maxBacklogBytes
	admitted, droppedBytes := w.admit(now, uint64(now.Milliseconds()), arrivals, &unlimited)
	if !slices.EqualFunc(admitted, expected, slices.Equal) || droppedBytes != expectedDroppedBytes {
		t.Fatalf("the window admitted %d submissions and dropped %d bytes; expected the given %d and %d", len(admitted), droppedBytes, len(expected), expectedDroppedBytes)
	}
}

func TestWindowHoldsWritesButNotReads(t *testing.T) {
	var w proposalWindow
	now := time.Hour
	first, second, held, late := encodeTestSubmission(1, maxUnappliedBytes/2), encodeTestSubmission(2, maxUnappliedBytes/2), encodeTestSubmission(3, maxUnappliedBytes/2), encodeTestSubmission(0, 0)
	reads := (&Submission{submissionHeader: submissionHeader{Sequence: wire.MaxUint}, ReadsRoot: protocol.Hash{1}}).Encode()
	requireAdmission(t, &w, now, [][]byte{first, second, held}, [][]byte{first, second}, 0)
	requireAdmission(t, &w, now, [][]byte{late, reads}, [][]byte{reads}, 0)
	w.release(uint64(now.Milliseconds() - 1))
	requireAdmission(t, &w, now+maxWindowWait+time.Millisecond, nil, nil, len(late))
	w.release(uint64(now.Milliseconds()))
	requireAdmission(t, &w, now+maxWindowWait+time.Millisecond, nil, [][]byte{held}, 0)
	if len(w.waiting) > 0 {
		t.Fatal("a submission still waits")
	}
}

func TestWindowDropsCopiesWithinATerm(t *testing.T) {
	var w proposalWindow
	now, intact := time.Hour, encodeTestSubmission(1, 10)
	damaged := slices.Clone(intact)
	damaged[len(damaged)/2] ^= 1
	requireAdmission(t, &w, now, [][]byte{damaged, intact, intact}, [][]byte{damaged, intact}, len(intact))
	w.release(uint64(now.Milliseconds()))
	requireAdmission(t, &w, now, [][]byte{intact}, nil, len(intact))
	w.reset()
	requireAdmission(t, &w, now, [][]byte{intact}, [][]byte{intact}, 0)
}

func TestWindowRecoversFromADroppedProposal(t *testing.T) {
	var w proposalWindow
	now, first, second := time.Hour, encodeTestSubmission(1, maxUnappliedBytes/2), encodeTestSubmission(2, maxUnappliedBytes/2)
	requireAdmission(t, &w, now, [][]byte{first, second}, [][]byte{first, second}, 0)
	requireAdmission(t, &w, now+time.Minute, [][]byte{first}, [][]byte{first}, 0)
	if len(w.known) != 1 || len(w.unapplied) != 1 {
		t.Fatalf("the window retains %d fingerprints and %d rounds; expected 1 of each", len(w.known), len(w.unapplied))
	}
}

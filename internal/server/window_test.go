package server

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func encodeTestSubmission(sequence uint64, valueBytes int) []byte {
	writes := []protocol.WriteWithValue{{Write: protocol.Write{Key: "k", Version: 1}, Value: make([]byte, valueBytes)}}
	return (&submission{submissionHeader: submissionHeader{Sequence: sequence}, Writes: writes}).encode(0)
}

func requireAdmission(t *testing.T, w *proposalWindow, now time.Time, arrivals, expected [][]byte, expectedDroppedBytes int) {
	t.Helper()
	admitted, droppedBytes := w.admit(now, arrivals)
	if !slices.EqualFunc(admitted, expected, slices.Equal) || droppedBytes != expectedDroppedBytes {
		t.Fatalf("the window admitted %d submissions and dropped %d bytes; expected the given %d and %d", len(admitted), droppedBytes, len(expected), expectedDroppedBytes)
	}
}

func TestWindowHoldsWritesButNotReads(t *testing.T) {
	var w proposalWindow
	now := time.Now()
	first, second, held, late := encodeTestSubmission(1, maxUnappliedBytes/2), encodeTestSubmission(2, maxUnappliedBytes/2), encodeTestSubmission(3, maxUnappliedBytes/2), encodeTestSubmission(0, 0)
	reads := (&submission{submissionHeader: submissionHeader{Sequence: wire.MaxUint}, ReadsRoot: protocol.Hash{1}}).encode(0)
	requireAdmission(t, &w, now, [][]byte{first, second, held, late}, [][]byte{first, second}, 0)
	requireAdmission(t, &w, now, [][]byte{reads}, [][]byte{reads}, 0)
	w.release(uint64(now.UnixMilli() - 1))
	requireAdmission(t, &w, now.Add(maxWindowWait+time.Millisecond), nil, nil, len(late))
	w.release(uint64(now.UnixMilli()))
	requireAdmission(t, &w, now.Add(maxWindowWait+time.Millisecond), nil, [][]byte{held}, 0)
	if w.hasWaiting() {
		t.Fatal("a submission still waits")
	}
}

func TestWindowDropsCopiesWithinATerm(t *testing.T) {
	var w proposalWindow
	now, intact := time.Now(), encodeTestSubmission(1, 10)
	damaged := slices.Clone(intact)
	damaged[len(damaged)/2] ^= 1
	requireAdmission(t, &w, now, [][]byte{damaged, intact, intact}, [][]byte{damaged, intact}, len(intact))
	w.release(uint64(now.UnixMilli()))
	requireAdmission(t, &w, now, [][]byte{intact}, nil, len(intact))
	w.reset()
	requireAdmission(t, &w, now, [][]byte{intact}, [][]byte{intact}, 0)
}

func TestWindowRecoversFromADroppedProposal(t *testing.T) {
	var w proposalWindow
	now, first, second := time.Now(), encodeTestSubmission(1, maxUnappliedBytes/2), encodeTestSubmission(2, maxUnappliedBytes/2)
	requireAdmission(t, &w, now, [][]byte{first, second}, [][]byte{first, second}, 0)
	requireAdmission(t, &w, now.Add(time.Minute), [][]byte{first}, [][]byte{first}, 0)
	if len(w.known) != 1 || len(w.unapplied) != 1 {
		t.Fatalf("the window retains %d fingerprints and %d rounds; expected 1 of each", len(w.known), len(w.unapplied))
	}
}

func TestLeaderAdmitsFewerReadsWhileReplicationLags(t *testing.T) {
	r := new(replica)
	r.sequencer = newSequencer(r)
	s, proposalTime := newScheduler(r), time.Now().Add(-2*maxReplicationLag)
	requireLimit := func(roundCount int, expected int64) {
		t.Helper()
		for range roundCount {
			s.noteLeaderRound(false)
		}
		if limit := s.getPendingKeyLimit(); limit != expected {
			t.Fatalf("the leader admits %d keys; expected %d", limit, expected)
		}
	}
	requireLimit(1, maxPendingKeys)
	r.sequencer.window.admit(proposalTime, [][]byte{encodeTestSubmission(1, 10)})
	requireLimit(1, maxLateLeaderKeys)
	r.sequencer.window.release(uint64(proposalTime.UnixMilli()))
	requireLimit(lagPenaltyRounds-1, maxLateLeaderKeys)
	requireLimit(1, maxPendingKeys)
}

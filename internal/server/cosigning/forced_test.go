package cosigning

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func (l testLog) GetActiveLog() (*protocol.Log, error) { return l.Log.Log, nil }

func newFormat2System(t *testing.T) *testSystem {
	s := newTestSystem(t)
	s.log.Log.Log = s.log.Activate(s.log.NewActivation(protocol.Hash{}))
	return s
}

// setMinReadSize makes member answer first, with the result of getSize for its head's size.
func (s *testSystem) setMinReadSize(member int, getSize func(uint64) uint64) {
	s.faults[member] = func(answer *api.CosignResponse) time.Duration {
		head := answer.Cosignature.Head
		answer.Cosignature = new(s.cosigners.CosignWithMinReadSize(head, getSize(head.Size), member, protocoltest.NewKey(fmt.Sprint("aggregator", member))))
		return tickInterval
	}
}

func TestOneMemberCannotExcludeReadsFromAQuorum(t *testing.T) {
	s := newFormat2System(t)
	s.runFor(time.Second)
	s.setMinReadSize(0, func(size uint64) uint64 { return size + 1 })
	for range 100 {
		s.runFor(tickInterval)
		size := s.leader.GetStatus().ConfirmedSize
		for _, cosignature := range s.leader.GetCosignatures(size) {
			if cosignature.MinReadSize > size {
				t.Fatalf("the quorum for size %d has a cosignature with MinReadSize %d", size, cosignature.MinReadSize)
			}
		}
	}
}

// Every confirmation is overdue at that distance.
func TestNearMemberCannotExcludeReadsFromADistantQuorum(t *testing.T) {
	s := newFormat2System(t)
	for member := range s.cosigners.Group {
		s.faults[member] = func(*api.CosignResponse) time.Duration { return 300 * time.Millisecond }
	}
	s.runFor(2 * time.Second)
	s.setMinReadSize(0, func(uint64) uint64 { return 1 << 40 })
	s.runFor(3 * time.Second)
	quorum := s.leader.GetCosignatures(s.leader.GetStatus().ConfirmedSize)
	if len(quorum) == 0 || slices.ContainsFunc(quorum, func(cosignature protocol.Cosignature) bool { return cosignature.MinReadSize > 0 }) {
		t.Fatalf("the quorum is %+v; expected one without a MinReadSize", quorum)
	}
}

func TestQuorumWithAMinReadSizeEndsASuspension(t *testing.T) {
	s := newFormat2System(t)
	s.runFor(time.Second)
	s.suspendMembers(func(*api.CosignResponse) {})
	s.runFor(3 * time.Second)
	minReadSize := s.log.Size()
	for member := range s.cosigners.Group {
		s.setMinReadSize(member, func(uint64) uint64 { return minReadSize })
	}
	if s.runFor(100 * time.Millisecond); s.leader.GetStatus().ConfirmedSize <= minReadSize {
		t.Fatalf("status is %+v; expected a confirmed size above %d", s.leader.GetStatus(), minReadSize)
	}
}

// A client of an earlier release cannot decode a confirmation with a MinReadSize.
func TestQuorumOfEntryFormat1HasNoMinReadSize(t *testing.T) {
	s := newTestSystem(t)
	s.setMinReadSize(0, func(uint64) uint64 { return 1 })
	s.runFor(time.Second)
	quorum := s.leader.GetCosignatures(s.leader.GetStatus().ConfirmedSize)
	if len(quorum) == 0 || slices.ContainsFunc(quorum, func(cosignature protocol.Cosignature) bool { return cosignature.MinReadSize > 0 }) {
		t.Fatalf("the quorum is %+v; expected one without a MinReadSize", quorum)
	}
}

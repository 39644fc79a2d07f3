package cosigning

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
)

// setMinReadSize makes member answer first, with the result of getSize for its head's size.
func (s *testSystem) setMinReadSize(member int, getSize func(uint64) uint64) {
	s.faults[member] = func(answer *api.CosignResponse) time.Duration {
		head := answer.Cosignature.Head
		answer.Cosignature = new(s.cosigners.CosignWithMinReadSize(head, getSize(head.Size), member, protocoltest.NewKey(fmt.Sprint("aggregator", member))))
		return tickInterval
	}
}

func TestOneMemberCannotExcludeReadsFromAQuorum(t *testing.T) {
	s := newTestSystem(t)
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

func TestQuorumWithAMinReadSizeEndsASuspension(t *testing.T) {
	s := newTestSystem(t)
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

package cosigning

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// suspendMembers makes two members answer without a cosignature, after change.
func (s *testSystem) suspendMembers(change func(*api.CosignResponse)) {
	for member := range 2 {
		s.faults[member] = func(answer *api.CosignResponse) time.Duration {
			answer.Cosignature = nil
			change(answer)
			return roundTrip
		}
	}
}

func TestReplicaSignsOnlyTheLogThatReplacedItsBranch(t *testing.T) {
	for _, abandonedSize := range []uint64{2, 1000} {
		s := newTestSystem(t)
		abandoned := protocol.TreeHead{Size: abandonedSize, Root: protocol.Hash{1}}
		s.follower.AddHead(0, abandoned)
		s.isLagging[replicaCount-1] = true
		if s.runFor(3 * announcementInterval); s.follower.GetStatus().Checkpoint.TreeHead == abandoned {
			t.Errorf("the replica has signed the abandoned head of size %d", abandonedSize)
		}
		s.isLagging[replicaCount-1] = false
		s.runFor(announcementInterval)
		if head, status := s.follower.GetProposal().Head, s.follower.GetStatus(); head != s.log.heads[s.log.Size()] || !status.HasQuorum {
			t.Errorf("after a branch of size %d, the proposal has size %d and the status is %+v", abandonedSize, head.Size, status)
		}
	}
}

func TestOnlyEvidenceOrTheOptionSignsWithoutAQuorum(t *testing.T) {
	log, key := protocoltest.NewLog(), protocoltest.NewKey("server")
	first, second := log.SignCheckpoint(protocol.TreeHead{Size: 1}, key), log.SignCheckpoint(protocol.TreeHead{Size: 1, Root: protocol.Hash{1}}, key)
	for name, test := range map[string]struct {
		evidence                          *protocol.Evidence
		isConfigured, isRetired, isSigned bool
	}{
		"default":             {},
		"invalid evidence":    {evidence: &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: first, Larger: first}}},
		"evidence":            {evidence: &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: first, Larger: second}}, isSigned: true},
		"option":              {isConfigured: true, isSigned: true},
		"option, retired log": {isConfigured: true, isRetired: true},
	} {
		s := newTestSystem(t)
		s.suspendMembers(func(answer *api.CosignResponse) { answer.Evidence = test.evidence })
		state := new(contract.LogState)
		state.Retired = test.isRetired
		s.follower.SetSignsUnconfirmed(test.isConfigured)
		s.follower.SetLedger(state, state)
		s.runFor(3 * announcementInterval)
		if size := s.follower.GetStatus().Checkpoint.Size; (size > 0) != test.isSigned {
			t.Errorf("%s: the follower's checkpoint has size %d; expected a checkpoint: %t", name, size, test.isSigned)
		}
	}
}

func TestReplicaAdoptsTheCheckpointOfASuspendedMember(t *testing.T) {
	for name, expectedSize := range map[string]uint64{"valid": 1, "other signer": 0, "other branch": 0} {
		s := newTestSystem(t)
		s.suspendMembers(func(answer *api.CosignResponse) {
			head, signer := s.log.heads[1], "server"
			switch name {
			case "other signer":
				signer = "stranger"
			case "other branch":
				head.Root[0]++
			}
			answer.Checkpoint = s.log.SignCheckpoint(head, protocoltest.NewKey(signer))
		})
		if s.runFor(3 * roundTrip); s.leader.GetStatus().Checkpoint.Size != expectedSize {
			t.Errorf("%s: the checkpoint has size %d; expected %d", name, s.leader.GetStatus().Checkpoint.Size, expectedSize)
		}
	}
}

package replication

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

func TestPositionBeyondTheLogHasNoProposals(t *testing.T) {
	if proposals, err := ListProposals(raft.NewMemoryStorage(), Position{Index: 1}); proposals != nil || err != nil {
		t.Errorf("ListProposals returned %v and error %v; expected neither", proposals, err)
	}
}

// generateBoundaryMessage returns a message in the term of sender whose other fields are absent, zero, plausible or maximal.
func generateBoundaryMessage(random *rand.Rand, messageType raftpb.MessageType, sender, receiver *testReplica) *raftpb.Message {
	drawField := func(plausible uint64) *uint64 {
		values := []*uint64{nil, new(uint64(0)), new(uint64(1)), new(plausible), new(plausible), new(plausible), new(plausible + 1), new(uint64(math.MaxUint64))}
		return values[random.IntN(len(values))]
	}
	last := receiver.state.Last
	message := &raftpb.Message{
		Type: &messageType, From: &sender.id, To: &receiver.id, Term: new(sender.state.Term), Reject: new(random.IntN(2) == 0),
		LogTerm: drawField(last.Term), Index: drawField(last.Index), Commit: drawField(last.Index), RejectHint: drawField(last.Index),
		Context:  [][]byte{nil, nil, {0}, make([]byte, 8)}[random.IntN(4)],
		Snapshot: []*raftpb.Snapshot{nil, {}}[random.IntN(2)],
	}
	for offset := range random.Uint64N(3) {
		message.Entries = append(message.Entries, &raftpb.Entry{Term: drawField(last.Term), Index: drawField(last.Index + 1 + offset)})
	}
	return message
}

func TestReplicasSurviveBoundaryMessagesOfTheirTerm(t *testing.T) {
	const seedCount = 200
	for number, name := range raftpb.MessageType_name {
		t.Run(name, func(t *testing.T) {
			var message *raftpb.Message
			defer func() {
				if cause := recover(); cause != nil {
					t.Errorf("message %v caused the panic %v", message, cause)
				}
			}()
			g := startGroup(t, "abc", 0)
			for seed := range uint64(seedCount) {
				sender := g.findLeader()
				receiver := g.listOthers(sender)[0]
				if seed%2 == 0 {
					sender, receiver = receiver, sender
				}
				message = generateBoundaryMessage(rand.New(rand.NewPCG(seed, 0)), raftpb.MessageType(number), sender, receiver)
				receiver.update(func() {
					receiver.Receive(g.now, sender.config.Key, RouteRaft, sender.clusterID.AppendTag(encodeRaftMessage(message)))
				})
				g.runFor(50 * time.Millisecond)
			}
			g.requireRecentCommit()
		})
	}
}

package replication

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// demotion is the latest entry of the log that makes a replica a read replica. It commits without that replica's
// acknowledgment. Otherwise one of two remaining voters could lack committed entries, and the other's disk be the only copy that recovery asks for.
// A majority of an even number of voters has a majority of the remaining ones, so every acknowledgment counts then.
type demotion struct {
	index, id uint64
}

// recordEntries takes entries that replace any from the index of the first on.
func (d *demotion) recordEntries(entries []*raftpb.Entry) {
	for _, entry := range entries {
		if entry.GetIndex() <= d.index {
			*d = demotion{}
		}
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		if change := new(raftpb.ConfChange); proto.Unmarshal(entry.GetData(), change) == nil && change.GetType() == raftpb.ConfChangeAddLearnerNode {
			*d = demotion{entry.GetIndex(), change.GetNodeId()}
		}
	}
}

// isLeavingVotersAcknowledgment reports whether message would count a voter toward the commit of its own demotion.
func (c *Core) isLeavingVotersAcknowledgment(message *raftpb.Message) bool {
	d := c.demotion
	return c.applied.Index < d.index && len(c.membership.Voters)%2 == 1 && message.GetFrom() == d.id &&
		message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() >= d.index
}

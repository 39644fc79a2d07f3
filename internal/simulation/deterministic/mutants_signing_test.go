package deterministic

const (
	checkpointSigningPath = "internal/server/cosigning/signing.go"
	cosigningStreamPath   = "internal/server/cosigning/stream.go"
)

var signingMutants = map[string]mutant{
	"signs without a quorum":      {Rule, []patch{{checkpointSigningPath, "c.findQuorum(head.Size) == nil &&", "head.Size == 0 &&"}}},
	"signs beyond the quorum":     {Rule, []patch{{checkpointSigningPath, "c.findQuorum(head.Size) == nil &&", "c.findQuorum(1) == nil &&"}}},
	"signs early without a cause": {Rule, []patch{{checkpointSigningPath, "final.ConvictionCount > 0", "final.NextEpoch > 0"}}},
	"signs after f+1 cosignatures": {Rule, []patch{
		{cosigningStreamPath, "sizes[len(sizes)-group.Group.Quorum()]", "sizes[len(sizes)-2]"}, {cosigningStreamPath, "selected[:group.Group.Quorum()]", "selected[:2]"},
	}},
	"streams a checkpoint as its proposal": {Rule, []patch{
		{checkpointSigningPath, "c.config.Identity.SignProposal(c.head, c.config.SigningKey)", "new(c.config.Identity.SignCheckpoint(c.head, c.config.SigningKey)).AsProposal()"},
	}},
}

package deterministic

const (
	forcedCorePath   = "internal/aggregator/audit/forced.go"
	forcedOffersPath = "internal/aggregator/audit/forced_offers.go"
	forcedPeersPath  = "internal/aggregator/audit/forced_peers.go"
)

var forcingMutants = map[string]mutant{
	"cosigns despite a due deletion":             {Confirmation, []patch{{forcedOffersPath, "\t\t\treturn held.Key\n", ""}}},
	"deletion is not stored":                     {Confirmation, []patch{{forcedCorePath, "c.putValue(held.makeKey(), held)", ""}}},
	"recovered deletion is not due":              {Confirmation, []patch{{forcedPeersPath, "[peer], !c.cosigner.hasHandover", "[peer], false"}}},
	"peers' deletions are ignored":               {Confirmation, []patch{{forcedPeersPath, "len(summary.Deletions)+len(summary.Backlog) == 0 ||", "true ||"}}},
	"ok despite a withheld deletion":             {Detection, []patch{{"internal/aggregator/audit/reports.go", " && !c.isWriteWithheld()", ""}}},
	"outage counts as withholding":               {NoGuess, []patch{{forcedOffersPath, "held.withheldMillis >= ForcedDelayMillis", "c.nowMillis >= held.dueMillis"}}},
	"peer's deletion is not verified":            {Suspension, []patch{{forcedPeersPath, "if isDeletionSigned(c.config.Identity, &claimed.Write) {", "if true {"}}},
	"server submits no deletion":                 {Suspension, []patch{{"internal/server/forcing/forcing.go", "if deletion.IsForced &&", "if false &&"}}},
	"forced copy replaces its ordinary deletion": {Saved, []patch{{"protocol/forced.go", "current.OperationID == w.OperationID || ", ""}}},
	"forced copy replaces a later put":           {Saved, []patch{{"protocol/forced.go", " || current.Version > w.MaxChainStart+current.ChainDepth", ""}}},
	"chain depth counts a tombstone":             {Saved, []patch{{"protocol/write.go", "0; !previous.Tombstone {", "0; true {"}}},
	"cosignature has no minimum read size":       {Confirmation, []patch{{forcedCorePath, "c.setMinReadSize(held.obsoleteHead.Size)", ""}}},
	"client ignores the minimum read size":       {Confirmation, []patch{{"internal/client/session/call.go", "case !call.isWrite && call.checkpoint.Size < call.minReadSize:", "case false:"}}},
	"client takes the largest claim":             {Detection, []patch{{outboxPath + "forced_copy.go", "claims[len(claims)-1-a.Quorum/2]", "slices.Max(claims) + 1"}}},
}

package deterministic

const forcedCorePath = "internal/aggregator/audit/forced.go"

var forcingMutants = map[string]mutant{
	"cosigns despite a due deletion":  {Confirmation, []patch{{forcedCorePath, "if held.isValid && c.nowMillis >= held.dueMillis {", "if false {"}}},
	"deletion is not stored":          {Confirmation, []patch{{forcedCorePath, "c.putValue(added.makeKey(), added)", ""}}},
	"recovered deletion is not due":   {Confirmation, []patch{{forcedCorePath, "isStarting := !c.cosigner.hasHandover", "isStarting := false"}}},
	"peers' deletions are ignored":    {Confirmation, []patch{{forcedCorePath, "len(summary.Deletions) == 0 ||", "true ||"}}},
	"ok despite a withheld deletion":  {Detection, []patch{{"internal/aggregator/audit/reports.go", " && !c.isWriteWithheld()", ""}}},
	"outage counts as withholding":    {NoGuess, []patch{{forcedCorePath, "held.withheldMillis >= ForcedDelayMillis", "c.nowMillis >= held.dueMillis"}}},
	"peer's deletion is not verified": {Suspension, []patch{{forcedCorePath, "if !isDeletionSigned(c.config.Identity, &deletion) {", "if false {"}}},
	"server submits no deletion":      {Suspension, []patch{{"internal/server/forcing/forcing.go", "if deletion.IsForced &&", "if false &&"}}},
	"client takes the largest claim":  {Detection, []patch{{"internal/client/enforcement/enforcement.go", "claims[len(claims)-1-quorum/2]", "slices.Max(claims) + 1"}}},
}

package deterministic

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"
)

const (
	forcedQuotaPath   = "internal/aggregator/audit/forced_quota.go"
	withheldSizesPath = "internal/aggregator/audit/withheld_sizes.go"
	ownerPolicyPath   = "internal/aggregator/audit/owner_policy.go"

	modelSeedCount, modelBatchSize = 64, 8
)

// memberMutants need several keys and publishers, so TestDeletionModel of package audit must catch them.
var memberMutants = map[string][]patch{
	"voided deletion is dropped":         {{forcedCorePath, "!held.TargetsRecord(read.record, held.RecordVersion)", "true"}},
	"voided deletion targets any record": {{"protocol/voided_deletions.go", "(current.Version == recordVersion ||", "(true ||"}},
	"voided deletion is enforced":        {{forcedCorePath, "state = deletionVoided; !held", "state = deletionValid; !held"}},
	"one peer proves a voided deletion":  {{forcedPeersPath, "!c.isInHonestBacklog(peer, claimed)", "false"}},
	"backlog is not recovered":           {{forcedPeersPath, "len(summary.Backlog) > 0 &&", "false &&"}},
	"replaced owner key stays valid":     {{forcedCorePath, " || c.policy.signed.ExcludesSigner(&held.Write)", ""}},
	"clocks of a queued deletion run":    {{forcedOffersPath, "false, c.nowMillis+ForcedDelayMillis, 0", "false, held.dueMillis, 0"}},
	"one signer takes every slot":        {{forcedQuotaPath, "used < maxFreeRatio*(free-pool/reserveDivisor)", "true"}},
	"withheld size outlasts cosigning":   {{forcedOffersPath, "held.withheldSize = 0", "_ = held"}},
	"empty disk ignores its peers' sizes": {
		{withheldSizesPath, "bound = max(bound, claims[group.Quorum()-1])", ""}, {withheldSizesPath, ", c.findConfirmedPrefixSize())", ")"},
	},
	"policy size precedes a cosignature": {{ownerPolicyPath, "return size\n", "return min(size, 1)\n"}},
}

func TestMemberMutantsAreCaught(t *testing.T) {
	violationPattern := regexp.MustCompile(`violation in .*`)
	for name, patches := range memberMutants {
		t.Run(name, func(t *testing.T) {
			overlayPath := writeOverlay(t, patches) // It notices a patch that no longer matches.
			if !*testsMutants {
				t.Skip("requires -mutants")
			}
			t.Parallel()
			var output []byte
			for seed := 0; seed < modelSeedCount && !violationPattern.Match(output); seed += modelBatchSize {
				output, _ = exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=1", "-cpu=1", "-overlay", overlayPath, "-run=^TestDeletionModel$",
					"../../aggregator/audit", fmt.Sprint("-model-seed=", seed), fmt.Sprint("-model-seeds=", modelBatchSize)).CombinedOutput()
			}
			if !violationPattern.Match(output) { // A build error or a panic does not count as caught.
				t.Fatalf("none of %d seeds reports a violation:\n%s", modelSeedCount, output)
			}
			t.Logf("%s", violationPattern.Find(output))
		})
	}
}

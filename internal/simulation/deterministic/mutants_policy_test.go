package deterministic

var policyMutants = map[string]mutant{
	"withheld_policy_is_cosigned": {Suspension, []patch{{"internal/aggregator/audit/owner_policy.go", "case stored.Sequence < sequence:", "case false:"}}},
}

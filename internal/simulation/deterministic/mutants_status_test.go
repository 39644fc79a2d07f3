package deterministic

var statusMutants = map[string]mutant{
	"status_ignores_the_nonce": {Suspension, []patch{{"protocol/relayed_status.go", "&ledgerID, &challengeRoot, s)", "&ledgerID, s)"}}},
	"status_needs_f_signers": {Suspension, []patch{
		{"protocol/relayed_status.go", "f.Signatures, genesis.GetValidatorWitnessCount())", "f.Signatures, min(max(len(f.Signatures), 1), genesis.GetValidatorWitnessCount()))"},
	}},
	"partitioned_validator_signs_its_status": {Suspension, []patch{{"internal/ledger/consensus/status_signer.go", " || clockSlot >= s.expirySlot", ""}}},
	"status_skips_the_aggregators":           {Rule, []patch{{"internal/client/status/check.go", "check.askedMemberCount < t.GetMemberCount()", "false"}}},
}

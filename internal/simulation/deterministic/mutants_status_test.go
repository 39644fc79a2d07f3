package deterministic

var statusMutants = map[string]mutant{
	"status_ignores_the_nonce": {Suspension, []patch{{"protocol/relayed_status.go", "&ledgerID, &challengeRoot, s,", "&ledgerID, s,"}}},
	"status_needs_f_signers": {Suspension, []patch{
		{"protocol/relayed_status.go", "len(f.Signatures) != genesis.GetValidatorWitnessCount()", "len(f.Signatures) == 0"},
	}},
	"status_quorum_is_a_third": {Suspension, []patch{
		{"protocol/relayed_status.go", "len(f.Signatures) == g.GetValidatorQuorum()", "len(f.Signatures) >= g.GetValidatorWitnessCount()"},
	}},
	"partitioned_validator_signs_its_status": {Suspension, []patch{
		{"internal/ledger/consensus/status_signer.go", "lagSlots := s.maxLagSlots", "lagSlots := s.maxLagSlots - 1"},
	}},
	"status_hides_its_lag":         {Suspension, []patch{{"internal/ledger/consensus/status_signer.go", "subtractSaturating(s.maxLagSlots, s.expirySlot-clockSlot)", "uint64(0)"}}},
	"status_skips_the_aggregators": {Rule, []patch{{"internal/client/status/check.go", "check.askedMemberCount < t.GetMemberCount()", "false"}}},
}

var clockMutants = map[string]mutant{
	"status_lag_omits_a_pause": {Suspension, []patch{{"internal/ledger/consensus/clock.go", "!c.clock.isUncertain && finalSlot", "finalSlot"}}},
}

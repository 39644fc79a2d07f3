package deterministic

const (
	inventoryPath = "internal/staging/inventory.go"
	uploadPath    = "internal/staging/upload.go"
)

// stagingMutants each remove one rule for large values.
var stagingMutants = map[string]mutant{
	"staging_on_a_minority_of_voters":      {Rule, []patch{{uploadPath, "len(environment.Voters)/2 + 1", "len(environment.Voters) / 2"}}},
	"certificate_without_a_quorum":         {Rule, []patch{{uploadPath, "members.stagedCount >= group.Quorum()", "members.stagedCount >= group.Quorum()-1"}}},
	"unverified_availability_signature":    {Rule, []patch{{uploadPath, "!call.IsMember || !response.IsStaged", "true || !response.IsStaged"}}},
	"terms_are_not_renewed":                {Rule, []patch{{uploadPath, "u.terms.ExpiryIndex <= environment.LogSize+u.lifetime/2", "u.terms.ExpiryIndex == 0"}}},
	"member_signs_without_the_value":       {Confirmation, []patch{{inventoryPath, "!hasValue && (held == nil || !held.isStored)", "false"}}},
	"pin_ends_before_its_expiry":           {Confirmation, []patch{{inventoryPath, "held.ExpiryIndex <= finalSize", "true"}}},
	"pin_ends_at_an_unsaved_write":         {Rule, []patch{{inventoryPath, "held.isTaken && held.takenSize <= finalSize", "held.isTaken"}}},
	"pins_end_by_the_replayed_log":         {Rule, []patch{{"internal/staging/horizon.go", "return reached.Size", "return logSize"}}},
	"pins_are_lost_in_a_restart":           {Rule, []patch{{inventoryPath, "range stored {", "range stored[:0] {"}}},
	"staging_without_a_signature":          {Rule, []patch{{inventoryPath, "log.VerifyWriteSignature(write); err != nil", "log.VerifyWriteSignature(write); false"}}},
	"staging_for_an_unauthorized_signer":   {Rule, []patch{{inventoryPath, "state.Registration); err != nil", "state.Registration); false"}}},
	"staging_of_another_value":             {Rule, []patch{{inventoryPath, "request.CheckValue()", "nil"}}},
	"staging_of_a_replayed_write":          {Rule, []patch{{inventoryPath, "write.Version <= state.Version", "false"}}},
	"one_publisher_takes_the_entire_quota": {BoundedState, []patch{{inventoryPath, "publisherShareDivisor = 4", "publisherShareDivisor = 1"}}},
}

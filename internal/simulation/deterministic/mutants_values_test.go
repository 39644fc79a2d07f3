package deterministic

// valueMutants each remove one part of the rule that a cosignature covers values.
var valueMutants = map[string]mutant{
	"cosigns_without_the_value":    {Confirmation, removeSuspension("c.lacksValues(membership)")},
	"accepts_a_forged_certificate": {Confirmation, []patch{{auditPath + "values.go", "certificate.Verify(membership.Cosigners, value.Write, value.Index) != nil", "certificate == nil"}}},
}

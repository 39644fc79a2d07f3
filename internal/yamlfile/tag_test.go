package yamlfile

import "testing"

func TestTaggedScalarForAListIsAnError(t *testing.T) {
	var target struct{ Faults []int }
	if err := Decode([]byte("faults:\n  ! 000\n"), &target); err == nil {
		t.Fatalf("Decode returned %v and no error", target)
	}
}

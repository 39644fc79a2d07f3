package yamlfile

import (
	"strings"
	"testing"
)

func TestTaggedScalarForAListIsAnError(t *testing.T) {
	var target struct{ Faults []int }
	if err := Decode([]byte("faults:\n  ! 000\n"), &target); err == nil {
		t.Fatalf("Decode returned %v and no error", target)
	}
}

func TestAnotherFormatVersionIsRefusedByVersion(t *testing.T) {
	var target struct {
		FormatVersion uint64 `yaml:"format_version"`
	}
	if err := Decode([]byte("new_field: 1\nformat_version: 2\n"), &target); err == nil || !strings.Contains(err.Error(), "format_version is 2") {
		t.Fatalf("error is %v; expected one that names format_version 2", err)
	}
}

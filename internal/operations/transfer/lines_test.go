package transfer

import (
	"strings"
	"testing"
)

func TestLineOfALaterFormatVersionIsRefused(t *testing.T) {
	if key, value, err := parseLine([]byte(`{"format_version": 1, "key": "a", "value": "b"}`)); key != "a" || string(value) != "b" || err != nil {
		t.Errorf("version 1 gives key %q, value %q and error %v; expected a, b and none", key, value, err)
	}
	_, _, err := parseLine([]byte(`{"format_version": 2, "key": "a", "new_field": "b"}`))
	if err == nil || !strings.Contains(err.Error(), "format_version is 2") {
		t.Errorf("error is %v; expected one that names format_version 2", err)
	}
}

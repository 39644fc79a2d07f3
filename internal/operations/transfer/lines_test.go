package transfer

import (
	"strings"
	"testing"
)

func TestLineOfALaterFormatVersionIsRefused(t *testing.T) {
	if parsed, err := parseLine([]byte(`{"format_version": 1, "key": "a", "value": "b"}`)); err != nil || parsed.Key != "a" || *parsed.Value != "b" {
		t.Errorf("version 1 gives %+v and error %v; expected key a and value b", parsed, err)
	}
	_, err := parseLine([]byte(`{"format_version": 3, "key": "a", "new_field": "b"}`))
	if err == nil || !strings.Contains(err.Error(), "format_version is 3") {
		t.Errorf("error is %v; expected one that names format_version 3", err)
	}
}

func TestUnversionedExportIsToldFromOrdinaryLines(t *testing.T) {
	// The hash of demo/a is below that of demo/empty.
	const version, first, second = `{"format_version": 1, `, `"key": "demo/a", "value": ""}` + "\n", `"key": "demo/empty", "value": ""}` + "\n"
	for content, expected := range map[string]bool{
		version + first + "{" + second:                           true,
		version + second + "{" + first:                           false,
		version + first + version + second:                       false,
		"{" + first + "{" + second:                               false,
		"{" + first + `{"key": "_publishers/demo", "value": ""}`: true,
	} {
		if isExport, err := walkLines(strings.NewReader(content), new(filter), func(next item) error { return next.problem }); isExport != expected || err != nil {
			t.Errorf("%q is an export: %t, error %v; expected %t", content, isExport, err, expected)
		}
	}
}

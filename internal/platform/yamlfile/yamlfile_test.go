package yamlfile

import (
	"fmt"
	"maps"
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

func TestExpansionBeyondTheLimitsIsRefused(t *testing.T) {
	nestAliases := func(format string) string {
		lines := []string{"a0: &a0 {k: v}"}
		for level := 1; level <= 12; level++ {
			aliases := strings.Repeat(fmt.Sprintf("*a%d,", level-1), 9)
			lines = append(lines, fmt.Sprintf("a%d: &a%d "+format, level, level, strings.TrimSuffix(aliases, ",")))
		}
		return strings.Join(lines, "\n") + "\nformat_version: *a12\n"
	}
	repeatLines := func(count int, formatLine func(index int) string) string {
		lines := make([]string, count)
		for index := range lines {
			lines[index] = formatLine(index)
		}
		return strings.Join(lines, "\n")
	}
	for content, expected := range map[string]string{
		strings.Repeat("k", 100_000) + ":\n- 1\n": "line 1: the name and those above it exceed",
		repeatLines(5, func(index int) string { return strings.Repeat("  ", index) + "- " + strings.Repeat("k", 300) + ":" }): "line 4: the name and those above it exceed",
		repeatLines(30_000, func(index int) string { return fmt.Sprintf("k%d:", index) }):                                     "the limit of 20000 names",
		strings.Repeat("- 1\n", 200_000):         "the limit is 200000",
		nestAliases("[%s]"):                      "expands the file beyond the limit",
		nestAliases("{<<: [%s]}"):                "expands the file beyond the limit",
		"a: &a [*a, *a]":                         "line 1: alias *a does not follow a complete anchor",
		"a: &a [1]\nb: &a [*a, *a]":              "line 2: anchor &a is defined twice",
		"a: " + strings.Repeat("[", 50_000):      "nesting exceeds the limit",
		strings.Repeat("- ", 50_000):             "nesting exceeds the limit",
		"a: " + strings.Repeat("text", MaxBytes): "the limit is 1048576",
	} {
		if err := Decode([]byte(content), new(any)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%.30q gives error %v; expected %q", content, err, expected)
		}
	}
}

func TestNestingByIndentationIsLimited(t *testing.T) {
	for _, line := range []string{"a:\n", "-\n"} {
		for depth, isAccepted := range map[int]bool{maxDepth: true, maxDepth + 1: false} {
			var content strings.Builder
			for level := range depth {
				content.WriteString(strings.Repeat(" ", level) + line)
			}
			if _, err := parseWithinLimits(content.String()); (err == nil) != isAccepted {
				t.Errorf("%d levels of %q give the error %v; expected acceptance %t", depth, line, err, isAccepted)
			}
		}
	}
}

func TestAliasesWithinTheLimitsAreExpanded(t *testing.T) {
	var target struct{ First, Second map[string]int }
	err := Decode([]byte("# comment\nfirst: &base {a: 1}\nsecond: {<<: *base, b: 2}\n"), &target)
	if expected := map[string]int{"a": 1, "b": 2}; err != nil || !maps.Equal(target.Second, expected) {
		t.Fatalf("second is %v, error %v; expected %v", target.Second, err, expected)
	}
}

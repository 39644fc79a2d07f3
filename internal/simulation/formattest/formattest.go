// Package formattest compares a package's stored and signed formats with its
// committed testdata/formats.txt, so that no format changes by accident.
package formattest

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const fixturePath = "testdata/formats.txt"

var shouldUpdate = flag.Bool("update-formats", false, "rewrite "+fixturePath)

// CompareWithFixture requires each of formats to equal the fixture's line of the same name.
// A wire.Message or []byte is in hexadecimal there, and any other value is JSON.
func CompareWithFixture(t *testing.T, formats map[string]any) {
	t.Helper()
	var lines []string
	for _, name := range slices.Sorted(maps.Keys(formats)) {
		lines = append(lines, fmt.Sprintf("%s: %s\n", name, formatValue(t, formats[name])))
	}
	if *shouldUpdate {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Dir(fixturePath), 0o755))
		testutil.RequireNoError(t, os.WriteFile(fixturePath, []byte(strings.Join(lines, "")), 0o644))
	}
	content, err := os.ReadFile(fixturePath)
	testutil.RequireNoError(t, err)
	committed := slices.Collect(strings.Lines(string(content)))
	if slices.Equal(lines, committed) {
		return
	}
	changed := slices.DeleteFunc(lines, func(line string) bool { return slices.Contains(committed, line) })
	t.Errorf("%s is stale. If a format changed on purpose, run this test with -update-formats; a released format also needs a new version. Changed:\n%s",
		fixturePath, strings.Join(changed, ""))
}

func formatValue(t *testing.T, value any) string {
	switch value := value.(type) {
	case wire.Message:
		return hex.EncodeToString(wire.Encode(value))
	case []byte:
		return hex.EncodeToString(value)
	}
	document, err := json.Marshal(value)
	testutil.RequireNoError(t, err)
	return string(document)
}

// RequireLeadingVersion requires each of messages to start with version 1, and to refuse version 2 by name.
func RequireLeadingVersion(t *testing.T, messages ...wire.Message) {
	t.Helper()
	for _, message := range messages {
		encoded := wire.Encode(message)
		if encoded[0] != 1 {
			t.Errorf("%T starts with %d; expected version 1", message, encoded[0])
		}
		encoded[0] = 2
		RequireVersionError(t, wire.Decode(encoded, message))
	}
}

// RequireVersionError requires err to name format version 2.
func RequireVersionError(t *testing.T, err error) {
	t.Helper()
	if text := fmt.Sprint(err); !strings.Contains(text, "format version 2") && !strings.Contains(text, "format_version is 2") {
		t.Errorf("error is %v; expected one that names format version 2", err)
	}
}

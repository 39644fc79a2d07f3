package transfer

import (
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func openSource(t *testing.T, options SourceOptions) *Source {
	t.Helper()
	options.AllowUnverified = true
	source, err := OpenSource(t.Context(), options)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, source.Close()) })
	return source
}

// readBatches reads source as one pass of Import does, and returns the values that the pass could write.
func readBatches(t *testing.T, source *Source) (values []string, err error) {
	batches := make(chan []item, 1)
	err = (&importer{source: source}).sendBatches(t.Context(), batches)
	close(batches)
	for _, next := range <-batches {
		value, _, readErr := next.readValue()
		if err = cmp.Or(err, readErr); readErr == nil {
			values = append(values, string(value))
		}
	}
	return values, err
}

func readFileLines(t *testing.T, path string) []string {
	t.Helper()
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	return slices.Collect(strings.Lines(string(content)))
}

func writeFileLines(t *testing.T, path string, lines []string) {
	t.Helper()
	testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644))
}

func TestExportThatChangesAfterItsCheckIsRefused(t *testing.T) {
	directory, forgedValues := t.TempDir(), maps.Clone(exportedValues)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	forgedValues["demo/a/b"] = "forged"
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS("testdata/version1")))
	exportValues(t, exportedValues, getPath("genuine.jsonl"))
	exportValues(t, forgedValues, getPath("forged.jsonl"))
	for _, change := range []struct {
		export, file string
		keyCount     int
		lines        []string
	}{
		{"genuine.jsonl", "genuine.jsonl", 0, readFileLines(t, getPath("forged.jsonl"))},
		{"lines.jsonl", "lines.jsonl", 5, readFileLines(t, getPath("lines.jsonl"))[:3]},
		{"tree", "tree/demo/a/b", 0, []string{"forged"}},
	} {
		source := openSource(t, SourceOptions{Path: getPath(change.export), Prefix: "copy/", ExpectedKeyCount: change.keyCount})
		_, err := readBatches(t, source)
		testutil.RequireNoError(t, err)
		writeFileLines(t, getPath(change.file), change.lines)
		if values, err := readBatches(t, source); err == nil || slices.Contains(values, "forged") {
			t.Errorf("the changed %s has values %q and error %v; expected an error and no forged value", change.export, values, err)
		}
	}
}

func TestReorderedExportWithItsDigestIsAnExport(t *testing.T) {
	const genuinePath = "testdata/version1/lines.jsonl"
	lines := slices.DeleteFunc(readFileLines(t, genuinePath), func(text string) bool { return strings.Contains(text, "_publishers/") })
	slices.Reverse(lines)
	path := filepath.Join(t.TempDir(), "reversed.jsonl")
	writeFileLines(t, path, lines)
	digest := openSource(t, SourceOptions{Path: genuinePath, ExpectedKeyCount: 5, Exclude: []string{"_publishers"}}).Digest
	if !openSource(t, SourceOptions{Path: path, ExpectedDigest: digest}).IsExport {
		t.Error("IsExport is false, so an import would undo newer writes")
	}
}

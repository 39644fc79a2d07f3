package transfer

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// exportedValues are also those of testdata/version1, which the first release wrote.
var exportedValues = map[string]string{"demo/a": "file", "demo/a/b": "child\n", "demo/binary": "\x00\xff", "demo/empty": ""}

func expectRefusal(t *testing.T, path, expected string) {
	t.Helper()
	if _, err := readSource(t, SourceOptions{Path: path}); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error is %v; expected %q", err, expected)
	}
}

// expectCorruptionIsDetected applies each damage to a copy of tree, and expects an error that contains its key.
func expectCorruptionIsDetected(t *testing.T, tree string, damages map[string]func(*os.Root) error) {
	t.Helper()
	for expected, damage := range damages {
		path := t.TempDir()
		testutil.RequireNoError(t, os.CopyFS(path, os.DirFS(tree)))
		root, err := os.OpenRoot(path)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, damage(root))
		testutil.RequireNoError(t, root.Close())
		expectRefusal(t, path, expected)
	}
}

func removePath(name string) func(*os.Root) error {
	return func(root *os.Root) error { return root.RemoveAll(name) }
}

func replaceText(name, oldText, newText string) func(*os.Root) error {
	return func(root *os.Root) error {
		content, _ := root.ReadFile(name) // An absent file is created.
		return root.WriteFile(name, []byte(strings.Replace(string(content), oldText, newText, 1)), 0o644)
	}
}

func TestDamagedTreeIsRefused(t *testing.T) {
	tree := t.TempDir()
	exportValues(t, exportedValues, tree)
	expectCorruptionIsDetected(t, tree, map[string]func(*os.Root) error{
		`the file of key "demo/a/b" is missing`:                           removePath("demo/a"),
		`the file of key "demo/a" is missing`:                             removePath(escapedDirectory),
		`file ".tallyrod/records.jsonl": no such file`:                    removePath(recordsPath),
		"not a complete export":                                           removePath(manifestPath),
		`file "demo/a/b": the export is damaged: the value of 0 bytes`:    replaceText("demo/a/b", "child\n", ""),
		`file "demo/binary": the export is damaged: the value of 2 bytes`: replaceText("demo/binary", "\xff", "\xfe"),
		`file "added": it is no part of the export`:                       replaceText("added", "", "content"),
		`file "deleted": it is no part of the export`:                     replaceText("deleted", "", "content"),
		"the export is altered":                                           replaceText(recordsPath, `"version":1`, `"version":9`),
	})
	testutil.RequireNoError(t, os.RemoveAll(filepath.Join(tree, "demo/a")))
	expectValues(t, SourceOptions{Path: tree, Exclude: []string{"demo/a/b", "binary"}}, map[string]string{"demo/a": "file", "demo/empty": ""})
}

func TestDamagedLinesAreRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys.jsonl")
	exportValues(t, exportedValues, path)
	content, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	writeLines := func(lines ...string) string {
		testutil.RequireNoError(t, os.WriteFile(path, []byte(strings.Join(lines, "")), 0o644))
		return path
	}
	lines := slices.Collect(strings.Lines(string(content)))
	for index := 1; index < len(lines); index++ {
		expectRefusal(t, writeLines(lines[:index]...), "the export is incomplete")
		expectRefusal(t, writeLines(slices.Concat(lines[:index], lines[index+1:])...), "the export is incomplete")
	}
	expectRefusal(t, writeLines(), "the file is empty")
	expectRefusal(t, writeLines(lines[1:]...), "the manifest, is missing")
	expectRefusal(t, writeLines(strings.Replace(string(content), `"file"`, `""`, 1)), "the export is damaged")
	expectRefusal(t, writeLines(strings.Replace(string(content), `demo/empty`, `demo/other`, 1)), "the export is altered")
	expectRefusal(t, writeLines(string(content), `{"key": "added", "value": ""}`), "no part of the export")
	slices.Sort(lines[1:])
	expectValues(t, SourceOptions{Path: writeLines("\ufeff", strings.ReplaceAll(strings.Join(lines, "\n"), "\n", "\r\n"))}, exportedValues)
}

func TestExportsOfVersion1AreReadAndChecked(t *testing.T) {
	for path, keyCount := range map[string]int{"testdata/version1/tree": 0, "testdata/version1/lines.jsonl": 5} {
		expectValues(t, SourceOptions{Path: path, ExpectedKeyCount: keyCount, Exclude: []string{"_publishers"}}, exportedValues)
	}
	expectCorruptionIsDetected(t, "testdata/version1/tree", map[string]func(*os.Root) error{
		"it has 4 keys":                         removePath("demo/a"),
		"with 38 value bytes":                   replaceText("demo/a/b", "child\n", ""),
		"hidden directory .tallyrod is missing": removePath(metadataDirectory),
		"is not the hash of its key":            replaceText(escapedDirectory+"/"+protocol.HashKey("demo/a").String()+keyNameSuffix, "a", "c"),
	})
}

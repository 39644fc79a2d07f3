package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func writeFiles(t *testing.T, files map[string]string) string {
	t.Helper()
	directory := t.TempDir()
	for name, content := range files {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	return directory
}

func readSource(t *testing.T, options SourceOptions) (map[string]string, error) {
	options.AllowUnverified = true
	source, err := OpenSource(t.Context(), options)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	values := map[string]string{}
	_, err = source.walkItems(t.Context(), func(next item) error {
		if source.isSkipped(next) || next.isDeleted {
			return nil
		}
		value, _, err := next.readValue()
		values[next.key] = string(value)
		return err
	})
	return values, err
}

func expectProblems(t *testing.T, err error, expected ...string) {
	t.Helper()
	problems, isInputError := errors.AsType[*InputError](err)
	if !isInputError || len(problems.Problems) != len(expected) {
		t.Fatalf("error is %v; expected %d problems", err, len(expected))
	}
	for index, prefix := range expected {
		if !strings.HasPrefix(problems.Problems[index], prefix) {
			t.Errorf("problem %d is %q; expected it to start with %q", index, problems.Problems[index], prefix)
		}
	}
}

func TestLinesAsPeopleSaveThem(t *testing.T) {
	const clean = `{"key": "é", "value": "one\r\n"}` + "\n" + `{"key": "b", "value_base64": "AP8="}` + "\n" + `{"key": "c", "value": ""}` + "\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	expected := map[string]string{"p/é": "one\r\n", "p/b": "\x00\xff", "p/c": ""}
	for name, content := range map[string]string{
		"clean": clean, "byte-order mark": "\ufeff" + clean, "CRLF": strings.ReplaceAll(clean, "\n", "\r\n"), "UTF-16": utf16,
		"blank lines": "\n" + strings.ReplaceAll(clean, "\n", "\n \t\n"), "no final newline": strings.TrimSpace(clean),
		"letter case": strings.ReplaceAll(clean, `"key"`, `"Key"`),
	} {
		path := filepath.Join(writeFiles(t, map[string]string{"input": content}), "input")
		if actual, err := readSource(t, SourceOptions{Path: path, Prefix: "p/"}); err != nil || !maps.Equal(actual, expected) {
			t.Errorf("%s: values are %q, error %v; expected %q", name, actual, err, expected)
		}
	}
}

func TestEveryBadLineIsNamed(t *testing.T) {
	lines := []string{
		`{"key": "a", "value": "1"}`, ``, `{"key": "a", "value": "2"}`, `{"key": "b"`, `{"key": "c", "value": 1}`, `{"key": "d"}`, `{"value": "1"}`,
		`{"key": "e\n", "value": "1"}`, "{\"key\": \"f\", \"value\": \"\xff\"}", `{"key": "g", "value": "\ud800"}`, `{"key": "h", "value": "1", "value": "2"}`,
		`{"key": "i", "value": "1", "version": 2}`, `{"key": "j", "value_base64": "!"}`, `{"key": "k", "value": "1"}`,
	}
	_, err := readSource(t, SourceOptions{Path: filepath.Join(writeFiles(t, map[string]string{"input": strings.Join(lines, "\n")}), "input")})
	expectProblems(t, err, `line 3: key "a" is already on line 1`, "line 4:", "line 5:", "line 6:", "line 7:", "line 8:", "line 9:", "line 10:", "line 11:", "line 12:", "line 13:")
}

func TestTreeRefusesWhatIsNotItsOwnFile(t *testing.T) {
	parent := writeFiles(t, map[string]string{"secret": "secret", "tree/directory/file": "content"})
	tree := filepath.Join(parent, "tree")
	getPath := func(name string) string { return filepath.Join(tree, name) }
	if err := errors.Join(os.Symlink("directory/file", getPath("inside")), os.Symlink("../secret", getPath("outside")), os.Symlink(".", getPath("loop")),
		os.Symlink("absent", getPath("dangling")), syscall.Mkfifo(getPath("pipe"), 0o644)); err != nil {
		t.Fatal(err)
	}
	_, err := readSource(t, SourceOptions{Path: tree})
	expectProblems(t, err, `file "dangling"`, `file "loop"`, `file "outside"`, `file "pipe"`)
	values, err := readSource(t, SourceOptions{Path: tree, SkipSpecialFiles: true})
	if expected := map[string]string{"directory/file": "content", "inside": "content"}; err != nil || !maps.Equal(values, expected) {
		t.Errorf("values are %q, error %v; expected %q", values, err, expected)
	}
	if err := os.Truncate(getPath("directory/file"), protocol.MaxValueBytes+1); err != nil {
		t.Fatal(err)
	}
	_, err = readSource(t, SourceOptions{Path: parent, SkipSpecialFiles: true, KeyFile: filepath.Join(parent, "secret")})
	expectProblems(t, err, `file "secret": it is the private signing key`, `file "tree/directory/file": value has 16777217 bytes`, `file "tree/inside"`, `file "tree/outside": it is the private`)
}

func expectValues(t *testing.T, options SourceOptions, expected map[string]string) {
	t.Helper()
	if actual, err := readSource(t, options); err != nil || !maps.Equal(actual, expected) {
		t.Errorf("%s has values %q, error %v; expected %q", options.Path, actual, err, expected)
	}
}

func createLinks(t *testing.T, directory string, targets map[string]string) {
	t.Helper()
	for name, target := range targets {
		testutil.RequireNoError(t, os.Symlink(target, filepath.Join(directory, name)))
	}
}

func TestTreeFollowsLinksToDirectories(t *testing.T) {
	tree := writeFiles(t, map[string]string{"dists/bookworm/Release": "release", "pool/a.deb": "package"})
	createLinks(t, tree, map[string]string{"dists/stable": "bookworm", "dists/bookworm/main": "../../pool/"})
	expected := map[string]string{
		"dists/bookworm/Release": "release", "dists/stable/Release": "release",
		"pool/a.deb": "package", "dists/bookworm/main/a.deb": "package", "dists/stable/main/a.deb": "package",
	}
	expectValues(t, SourceOptions{Path: tree}, expected)
	createLinks(t, tree, map[string]string{"pool/root": "..", "outside": ".."})
	expectValues(t, SourceOptions{Path: tree, SkipSpecialFiles: true}, expected)
}

func TestTreeRefusesLinksThatMultiplyItsPaths(t *testing.T) {
	files, links := map[string]string{"30/file": ""}, map[string]string{}
	for level := range 30 {
		files[fmt.Sprint(level, "/file")] = ""
		links[fmt.Sprint(level, "/a")], links[fmt.Sprint(level, "/b")] = fmt.Sprint("../", level+1), fmt.Sprint("../", level+1)
	}
	tree := writeFiles(t, files)
	createLinks(t, tree, links)
	if _, err := readSource(t, SourceOptions{Path: tree}); err == nil || !strings.Contains(err.Error(), "more than 256 paths") {
		t.Errorf("error is %v; expected one that names the limit", err)
	}
}

func TestPrefixMustEndInASeparator(t *testing.T) {
	tree := writeFiles(t, map[string]string{"file": "content"})
	if _, err := readSource(t, SourceOptions{Path: tree, Prefix: "a/b"}); err == nil || !strings.Contains(err.Error(), `pass "a/b/"`) {
		t.Errorf("error is %v; expected one that suggests a/b/", err)
	}
	expectValues(t, SourceOptions{Path: tree, Prefix: "a/b-"}, map[string]string{"a/b-file": "content"})
}

func TestTreeRefusesUnusableExport(t *testing.T) {
	for expected, files := range map[string]map[string]string{
		"not a complete export": {metadataDirectory + "/staging/database": ""},
		"format_version is 3":   {manifestPath: `{"new_field": 1, "format_version": 3}`},
	} {
		if _, err := readSource(t, SourceOptions{Path: writeFiles(t, files)}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected %q", err, expected)
		}
	}
}

func FuzzWalkLines(f *testing.F) {
	f.Add([]byte("\ufeff{\"key\": \"a\", \"value\": \"b\"}\r\n\n{\"key\": \"c\", \"value_base64\": \"AA==\"}"))
	f.Fuzz(func(t *testing.T, content []byte) {
		previous := 0
		_, _ = walkLines(bytes.NewReader(content), new(filter), func(next item) error {
			if next.lineNumber == 0 && next.problem != nil { // a problem of the whole file
				return nil
			}
			if next.lineNumber <= previous || (next.problem == nil && next.key == "") {
				t.Fatalf("item %+v follows line %d", next, previous)
			}
			previous = next.lineNumber
			return nil
		})
	})
}

package transfer

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/text/encoding/unicode"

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
	source, err := OpenSource(t.Context(), options)
	if err != nil {
		return nil, err
	}
	defer source.Close()
	values := map[string]string{}
	return values, source.walkItems(t.Context(), func(next item) error {
		if source.isSkipped(next) {
			return nil
		}
		value, err := next.readValue()
		values[next.key] = string(value)
		return err
	})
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

func TestTreeRefusesUnusableExport(t *testing.T) {
	for expected, files := range map[string]map[string]string{
		"not a complete export": {stagingPath + "/database": ""},
		"format_version is 2":   {manifestPath: `{"format_version": 2}`},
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
		_ = walkLines(bytes.NewReader(content), func(next item) error {
			if next.lineNumber <= previous || (next.problem == nil && next.key == "") {
				t.Fatalf("item %+v follows line %d", next, previous)
			}
			previous = next.lineNumber
			return nil
		})
	})
}

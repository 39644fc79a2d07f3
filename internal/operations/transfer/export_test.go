package transfer

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

// exportValues exports a mirror that holds values and one deleted key.
func exportValues(t *testing.T, values map[string]string, path string) *Manifest {
	t.Helper()
	log := protocoltest.NewLog()
	source, err := mirror.Open(mirror.Options{Path: t.TempDir()}, log.LogDescriptor)
	if err != nil {
		t.Fatal(err)
	}
	defer source.Close()
	batch := directory.Batch{Writes: []protocol.WriteWithValue{{Write: *log.NewWrite("owner", "deleted", nil)}}}
	for key, value := range values {
		batch.Writes = append(batch.Writes, protocol.WriteWithValue{Write: *log.NewWrite("owner", key, []byte(value)), Value: []byte(value)})
	}
	_, sequenceErr := source.Store.Sequence(batch, directory.Commit{})
	manifest, err := ExportMirror(t.Context(), source, ExportOptions{Path: path, AsLines: filepath.Ext(path) == ".jsonl"})
	if err := errors.Join(sequenceErr, err); err != nil {
		t.Fatal(err)
	}
	return manifest
}

func TestExportKeepsEveryKeyInsideItsDirectory(t *testing.T) {
	components := []string{"a", "A", "b", "..", ".", "", "é", "e\u0301", ".tallyrod", ".TALLYROD", "escaped", "export.json", `c:\d`, " ", strings.Repeat("n", 255), strings.Repeat("n", 256)}
	random, values := rand.New(rand.NewPCG(1, 2)), map[string]string{strings.Repeat("d/", 511) + "d": "deep"}
	for range 1500 {
		parts := make([]string, 1+random.IntN(3))
		for index := range parts {
			parts[index] = components[random.IntN(len(components))]
		}
		if key := strings.Join(parts, "/"); key != "" {
			values[key] = "value of " + key
		}
	}
	parent := t.TempDir()
	path := filepath.Join(parent, "1", "2", "3", "output")
	manifest := exportValues(t, values, path)

	spellings := map[string]string{}
	err := fs.WalkDir(os.DirFS(parent), ".", func(name string, entry fs.DirEntry, err error) error {
		folded := strings.ToLower(norm.NFC.String(name))
		if other, isTaken := spellings[folded]; isTaken || (!entry.IsDir() && !strings.HasPrefix(name, "1/2/3/output/")) {
			t.Errorf("path %q is outside the output directory, or collides with %q", name, other)
		}
		spellings[folded] = name
		return err
	})
	imported, importErr := readSource(t, SourceOptions{Path: path})
	if err := errors.Join(err, importErr); err != nil || !maps.Equal(imported, values) || manifest.KeyCount != int64(len(values)) {
		t.Fatalf("%d of %d keys were exported and %d read again, error %v", manifest.KeyCount, len(values), len(imported), err)
	}
}

func TestExportEscapesOnlyTheKeyThatIsAlsoADirectory(t *testing.T) {
	path := t.TempDir()
	manifest := exportValues(t, map[string]string{"a": "file", "a/b": "child", "a/c": "child"}, path)
	child, childErr := os.ReadFile(filepath.Join(path, "a/b"))
	file, fileErr := os.ReadFile(filepath.Join(path, escapedDirectory, protocol.HashKey("a").String()))
	if err := errors.Join(childErr, fileErr); err != nil || string(child) != "child" || string(file) != "file" || manifest.EscapedCount != 1 {
		t.Fatalf("a/b has %q and the escaped a has %q, of %d escaped keys; error %v", child, file, manifest.EscapedCount, err)
	}
}

func TestExportedLinesRestoreEveryValue(t *testing.T) {
	values := map[string]string{"empty": "", "text": "\ufeffa\r\n\"\u2028\x00é", "binary": "\xff\xfe", "surrogate": "\xed\xa0\x80", "../\"<é>": strings.Repeat("\x01", 100_000)}
	path := filepath.Join(t.TempDir(), "keys.jsonl")
	manifest := exportValues(t, values, path)
	imported, err := readSource(t, SourceOptions{Path: path})
	if err != nil || !maps.Equal(imported, values) || manifest.KeyCount != int64(len(values)) {
		t.Fatalf("%d of %d keys were exported and %d read again, error %v", manifest.KeyCount, len(values), len(imported), err)
	}
	if entries, err := os.ReadDir(filepath.Dir(path)); err != nil || len(entries) != 1 {
		t.Fatalf("the directory has entries %v, error %v; expected only the export", entries, err)
	}
}

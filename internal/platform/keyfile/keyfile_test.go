package keyfile

import (
	"bytes"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

var testKey = protocol.NewKeyFromSeed([32]byte{1})

func createTestFile(t testing.TB) (path string, content []byte) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "keys", "node.key")
	if err := Create(path, testKey); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, content
}

func TestCreateDoesNotOverwrite(t *testing.T) {
	path, _ := createTestFile(t)
	if err := Create(path, protocol.NewKeyFromSeed([32]byte{2})); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Create returned %v", err)
	}
	if key, err := Load(path); err != nil || key.Seed() != testKey.Seed() {
		t.Errorf("Load returned another key or error %v", err)
	}
	if entries, _ := os.ReadDir(filepath.Dir(path)); len(entries) != 1 {
		t.Errorf("directory has %d entries, expected 1", len(entries))
	}
}

func TestLoadRefusesMissingAndReadableFiles(t *testing.T) {
	path, _ := createTestFile(t)
	if _, err := Load(path + ".missing"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing file: Load returned %v", err)
	}
	if err := os.Chmod(path, secretVolumeMode); err != nil {
		t.Fatal(err)
	} else if _, err := Load(path); err != nil {
		t.Errorf("mode %o: Load returned %v", secretVolumeMode, err)
	}
	for _, mode := range []fs.FileMode{0o640, 0o604, 0o444} {
		if err := os.Chmod(path, mode); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(path); err == nil || !strings.Contains(err.Error(), "chmod 600") {
			t.Errorf("mode %o: Load returned %v", mode, err)
		}
	}
}

func TestParseKeyEncodings(t *testing.T) {
	_, content := createTestFile(t)
	edited := append([]byte("\uFEFF"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...)
	if key, err := Parse(edited); err != nil || key.Seed() != testKey.Seed() {
		t.Errorf("BOM and CRLF: Parse returned another key or error %v", err)
	}
	block, _ := pem.Decode(content)
	block.Bytes[4] = 6 // the value of the version field
	if _, err := Parse(pem.EncodeToMemory(block)); err == nil || !strings.Contains(err.Error(), "version 7") {
		t.Errorf("unknown version: Parse returned %v", err)
	}
}

func FuzzParseKey(f *testing.F) {
	_, content := createTestFile(f)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if key, err := Parse(content); (key == nil) == (err == nil) {
			t.Fatalf("Parse returned error %v, and a key: %t", err, key != nil)
		}
	})
}

package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestCreateKeepsAndReplaceOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "a", "b", "file")
	expectOnlyFile := func(expectedContent string, expectedMode fs.FileMode) {
		t.Helper()
		content, readErr := os.ReadFile(path)
		info, statErr := os.Stat(path)
		entries, listErr := os.ReadDir(filepath.Dir(path))
		testutil.RequireNoError(t, errors.Join(readErr, statErr, listErr))
		if string(content) != expectedContent || info.Mode() != expectedMode || len(entries) != 1 {
			t.Fatalf("content is %q with mode %s among %d files; expected only %q with mode %s", content, info.Mode(), len(entries), expectedContent, expectedMode)
		}
	}
	testutil.RequireNoError(t, CreateFile(path, []byte("first"), 0o600))
	if err := CreateFile(path, []byte("second"), 0o644); !errors.Is(err, fs.ErrExist) {
		t.Fatalf("CreateFile on an existing file returned %v; expected fs.ErrExist", err)
	}
	expectOnlyFile("first", 0o600)
	testutil.RequireNoError(t, ReplaceFile(path, []byte("third"), 0o644))
	expectOnlyFile("third", 0o644)
	if MakeDirectory(path, 0o700) == nil {
		t.Fatal("MakeDirectory accepted the path of a file")
	}
}

func TestOutputIsWrittenThroughALink(t *testing.T) {
	target, link := filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")
	testutil.RequireNoError(t, errors.Join(os.Symlink(target, link), WriteOutput(link, []byte("content"), 0o644)))
	if content, err := os.ReadFile(target); string(content) != "content" {
		t.Errorf("the link's target has %q, with error %v", content, err)
	}
}

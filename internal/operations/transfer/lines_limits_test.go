package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// smallReader returns at most 16 bytes at a time.
type smallReader struct{ input *strings.Reader }

func (r smallReader) Read(buffer []byte) (int, error) {
	return r.input.Read(buffer[:min(len(buffer), 16)])
}

func TestScanOfOneLineTakesLinearTime(t *testing.T) {
	measureScan := func(lineCount int) time.Duration {
		input, start := strings.Repeat(strings.Repeat(" ", 8<<20/lineCount)+"\n", lineCount), time.Now()
		testutil.RequireNoError(t, scanLines(smallReader{strings.NewReader(input)}, nil))
		return time.Since(start)
	}
	// A quadratic scan would search 2 TiB.
	if short, long := measureScan(8192), measureScan(1); long > 50*short+10*time.Second {
		t.Errorf("one line took %s, and the same bytes on 8,192 lines %s", long, short)
	}
}

// checkRefused returns an error if OpenSource accepts content.
func checkRefused(t *testing.T, content []byte, allowUnverified bool) error {
	path := filepath.Join(t.TempDir(), "export.jsonl")
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o644))
	source, err := OpenSource(t.Context(), SourceOptions{Path: path, AllowUnverified: allowUnverified})
	if _, isRefused := errors.AsType[*InputError](err); isRefused {
		return nil
	}
	testutil.RequireNoError(t, err)
	return errors.Join(errors.New("the export was accepted"), source.Close())
}

func TestTruncatedExportOfVersion1IsRefused(t *testing.T) {
	content, err := os.ReadFile("testdata/version1/lines.jsonl")
	testutil.RequireNoError(t, err)
	truncated, path := content[:bytes.LastIndexByte(bytes.TrimSpace(content), '\n')], filepath.Join(t.TempDir(), "export.jsonl")
	testutil.RequireNoError(t, errors.Join(checkRefused(t, truncated, true), os.WriteFile(path, truncated, 0o644)))
	if _, err := readSource(t, SourceOptions{Path: path, ExpectedKeyCount: 5}); err == nil || !strings.Contains(err.Error(), "it has 4 keys") {
		t.Errorf("error is %v; expected one with the number of keys", err)
	}
}

func TestForgedExportIsRefused(t *testing.T) {
	forged := &line{Key: "key", Version: 1, ValueHash: protocol.HashBytes([]byte("forged")), Value: new("forged")}
	manifest := &Manifest{FormatVersion: exportFormat, StateRoot: protocol.Hash{1}}
	manifest.addRecord(forged.Key, forged.getRecord())
	first, firstErr := json.Marshal(&line{FormatVersion: exportFormat, Export: manifest})
	second, secondErr := json.Marshal(forged)
	testutil.RequireNoError(t, errors.Join(firstErr, secondErr))
	testutil.RequireNoError(t, checkRefused(t, fmt.Appendf(nil, "%s\n%s\n", first, second), false))
}

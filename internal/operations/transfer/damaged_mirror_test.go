package transfer

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestIncompleteExportOmitsOnlyTheDamagedValue(t *testing.T) {
	log, mirrorPath := protocoltest.NewLog(), t.TempDir()
	source, err := mirror.Open(mirror.Options{Path: mirrorPath}, log.LogDescriptor)
	testutil.RequireNoError(t, err)
	defer source.Close()
	values := map[string]string{"small": "value", "large": strings.Repeat("1", 100_000), "damaged": strings.Repeat("2", 100_000)}
	var batch directory.Batch
	for key, value := range values {
		batch.Writes = append(batch.Writes, protocol.WriteWithValue{Write: *log.NewWrite("owner", key, []byte(value)), Value: []byte(value)})
	}
	_, sequenceErr := source.Store.Sequence(batch, directory.Commit{})
	blobPaths, globErr := filepath.Glob(filepath.Join(mirrorPath, "*", "*", "blobs", protocol.HashBytes([]byte(values["damaged"])).String()))
	testutil.RequireNoError(t, errors.Join(sequenceErr, globErr, os.WriteFile(blobPaths[0], []byte("other"), 0o600)))
	delete(values, "damaged")

	for _, name := range []string{"tree", "lines.jsonl"} {
		var omittedKeys []string
		options := ExportOptions{Path: filepath.Join(t.TempDir(), name), AsLines: name != "tree", OnOmit: func(key string) { omittedKeys = append(omittedKeys, key) }}
		if _, err := ExportMirror(t.Context(), source, options); !errors.Is(err, mirror.ErrMissingValues) {
			t.Fatalf("without AllowIncomplete, %s has error %v; expected ErrMissingValues", name, err)
		}
		options.AllowIncomplete = true
		manifest, err := ExportMirror(t.Context(), source, options)
		testutil.RequireNoError(t, err)
		imported, err := readSource(t, SourceOptions{Path: options.Path, ExpectedDigest: manifest.Digest})
		if err != nil || !maps.Equal(imported, values) || manifest.OmittedCount != 1 || manifest.DeletedCount != 0 || !slices.Equal(omittedKeys, []string{"damaged"}) {
			t.Errorf("%s has %d keys, omits %q, and has manifest %+v and error %v; expected all keys but one", name, len(imported), omittedKeys, manifest, err)
		}
	}
}

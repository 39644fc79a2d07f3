package aggregator

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestEarlierGenerationsAreDeletedOnlyOnceTheSuccessorIsHeld(t *testing.T) {
	a := &aggregator{config: Config{Config: node.Config{DataDirectory: t.TempDir()}, Generation: 2}}
	for generation := range uint64(4) {
		testutil.RequireNoError(t, os.MkdirAll(filepath.Join(a.getGenerationPath(generation), "values"), 0o700))
	}
	for _, test := range []struct {
		consistentSize, firstKept uint64
		isReady                   bool
	}{{0, 0, true}, {1, 0, false}, {1, 2, true}} {
		testutil.RequireNoError(t, a.deleteEarlierGenerations(protocol.Progress{ConsistentSize: test.consistentSize}, test.isReady))
		for generation := range uint64(4) {
			if _, err := os.Stat(a.getGenerationPath(generation)); (err == nil) != (generation >= test.firstKept) {
				t.Errorf("after %+v, the directory of generation %d has error %v", test, generation, err)
			}
		}
	}
}

func TestEarlierGenerationKeepsItsAttestationsForTheirRetention(t *testing.T) {
	a := &aggregator{ctx: t.Context(), config: Config{Config: node.Config{DataDirectory: t.TempDir()}, Generation: 1, AttestationRetention: time.Hour}}
	path := a.getGenerationPath(0)
	valuesPath, retained := filepath.Join(path, logDirectoryName, "blobs"), &archive{path: filepath.Join(path, attestationsDirectoryName)}
	testutil.RequireNoError(t, errors.Join(os.MkdirAll(valuesPath, 0o700), os.Mkdir(retained.path, 0o700), os.WriteFile(retained.getFilePath(7), nil, 0o600)))
	a.earlierLogs = a.listEarlierLogs()
	earlier := a.earlierLogs[0]
	context.AfterFunc(earlier.ctx, func() { close(earlier.closed) })

	testutil.RequireNoError(t, a.deleteEarlierGenerations(protocol.Progress{ConsistentSize: 1}, true))
	if _, err := os.Stat(valuesPath); err == nil || a.findRetainedArchive(0) == nil || earlier.ctx.Err() != nil {
		t.Fatalf("the values have error %v, and the log %v; expected an open log with attestations and without values", err, earlier.ctx.Err())
	}
	testutil.RequireNoError(t, os.Chtimes(retained.getFilePath(7), time.Time{}, time.Now().Add(-2*time.Hour)))
	testutil.RequireNoError(t, a.deleteEarlierGenerations(protocol.Progress{ConsistentSize: 1}, true))
	if _, err := os.Stat(path); err == nil || earlier.ctx.Err() == nil {
		t.Fatalf("after the retention, the directory has error %v, and the log %v; expected a closed and deleted log", err, earlier.ctx.Err())
	}
}

package aggregator

import (
	"os"
	"path/filepath"
	"testing"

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

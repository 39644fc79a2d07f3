package transfer

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func startStaging(t *testing.T, outputPath string) *staging {
	t.Helper()
	started, err := createStaging(outputPath, false)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = started.remove() })
	testutil.RequireNoError(t, os.WriteFile(started.getPath(outputName), []byte("partial"), 0o644))
	return started
}

func TestExportRemovesOnlyTheStagingOfKilledExports(t *testing.T) {
	parent := t.TempDir()
	output := filepath.Join(parent, "output")
	testutil.RequireNoError(t, os.Mkdir(output, 0o755))
	running := startStaging(t, filepath.Join(parent, "running"))
	for _, killed := range []*staging{startStaging(t, output), startStaging(t, filepath.Join(parent, "other"))} {
		testutil.RequireNoError(t, killed.lock.Close()) // The kernel does this when a process is killed.
	}
	exportValues(t, exportedValues, output)
	for path, expected := range map[string][]string{parent: {"output", filepath.Base(running.path)}, output: {metadataDirectory, "demo"}} {
		if actual, err := listDirectory(path); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("%s has entries %q, error %v; expected %q", path, actual, err, expected)
		}
	}
}

func TestRefusedOutputPathNamesWhatIsInTheWay(t *testing.T) {
	parent := writeFiles(t, map[string]string{"file": "content", "hidden/.entry": ""})
	createLinks(t, parent, map[string]string{"dangling": "absent"})
	testutil.RequireNoError(t, os.Mkdir(filepath.Join(parent, "busy"), 0o755))
	startStaging(t, filepath.Join(parent, "busy"))
	for name, expected := range map[string]string{
		"file": "a file of 7 bytes", "file/a/b": "/file, which is not a directory", "hidden": `among them [".entry"]`,
		"dangling": "is no readable directory", "busy": "in use by another export",
	} {
		if _, err := createStaging(filepath.Join(parent, name), false); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s gives error %v; expected %q", name, err, expected)
		}
	}
}

package mirror

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{
		"ledger.json": formattest.NewSample[ledgerFile](), "current.json": formattest.NewSample[currentFile](), "page": formattest.NewSample[storedPage](),
		"target.json": formattest.NewSample[targetFile](), "archived log": formattest.NewSample[archivedLog](),
	})
	formattest.RequireLeadingVersion(t, new(storedPage))
	path := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(path, "current.json"), []byte(`{"format_version": 2}`), 0o600))
	_, err := ReadDescriptor(path)
	formattest.RequireVersionError(t, err)
}

package migration

import (
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/internal/deployment"
	"github.com/tallyrod/tallyrod/internal/formattest"
	"github.com/tallyrod/tallyrod/internal/testutil"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{summaryFileName: formattest.NewSample[Summary](), LaterWritesFileName: formattest.NewSample[LaterWrite]()})
	m := migration{successor: &deployment.Deployment{Directory: t.TempDir()}}
	testutil.RequireNoError(t, os.WriteFile(m.getPath(summaryFileName), []byte(`{"format_version": 2}`), 0o600))
	_, err := m.readSummary()
	formattest.RequireVersionError(t, err)
}

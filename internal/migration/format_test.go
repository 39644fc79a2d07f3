package migration

import (
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{summaryFileName: formattest.NewSample[Summary](), LaterWritesFileName: formattest.NewSample[LaterWrite]()})
	m := migration{successor: &deployment.Deployment{Directory: t.TempDir()}}
	testutil.RequireNoError(t, os.WriteFile(m.getPath(summaryFileName), []byte(`{"format_version": 2}`), 0o600))
	_, err := m.readSummary()
	formattest.RequireVersionError(t, err)
}

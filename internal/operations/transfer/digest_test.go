package transfer

import (
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestDigestRefusesAnExportWithAForgedManifest(t *testing.T) {
	forgedValues := maps.Clone(exportedValues)
	forgedValues["demo/a"] = "forged"
	for _, name := range []string{"tree", "lines.jsonl"} {
		genuinePath, forgedPath := filepath.Join(t.TempDir(), name), filepath.Join(t.TempDir(), name)
		digest := exportValues(t, exportedValues, genuinePath).Digest
		exportValues(t, forgedValues, forgedPath)
		_, err := readSource(t, SourceOptions{Path: genuinePath, Prefix: "copy/", ExpectedDigest: digest})
		testutil.RequireNoError(t, err)
		if _, err := readSource(t, SourceOptions{Path: forgedPath, ExpectedDigest: digest}); err == nil || !strings.Contains(err.Error(), "--digest") {
			t.Errorf("the forged %s has error %v; expected one that names --digest", name, err)
		}
	}
}

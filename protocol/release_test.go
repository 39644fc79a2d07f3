package protocol_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestPackagesHaveTheReleaseVersion(t *testing.T) {
	for _, path := range []string{"../package.json", "../sdk/typescript/package.json"} {
		content, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		var manifest struct{ Version string }
		if err := json.Unmarshal(content, &manifest); err != nil || manifest.Version != protocol.ReleaseVersion {
			t.Errorf("%s has version %q and error %v; expected %q", path, manifest.Version, err, protocol.ReleaseVersion)
		}
	}
}

package transfer

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{manifestPath: formattest.NewSample[Manifest](), "line": formattest.NewSample[line](), "escaped key": escapedDirectory + "/HASH" + keyNameSuffix})
}

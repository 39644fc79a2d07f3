package transfer

import (
	"os"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{manifestPath: formattest.NewSample[Manifest](), "line": formattest.NewSample[line](), "escaped key": escapedDirectory + "/HASH" + keyNameSuffix})
}

func TestFormatsOfVersion1StillDecode(t *testing.T) {
	content, err := os.ReadFile("testdata/version1/formats.txt")
	testutil.RequireNoError(t, err)
	samples := map[string]string{}
	for text := range strings.Lines(string(content)) {
		name, sample, _ := strings.Cut(text, ": ")
		samples[name] = sample
	}
	for name, target := range map[string]any{manifestPath: new(Manifest), "line": new(line)} {
		testutil.RequireNoError(t, protocol.DecodeJSON([]byte(samples[name]), target))
	}
}

package logconfig

import (
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestStoredConfigurationsNeedNoLedger(t *testing.T) {
	for generation, name := range []string{"configurations-0.bin", "configurations-1.bin"} {
		self := &node.Node{Config: node.Config{DataDirectory: t.TempDir()}, Genesis: protocoltest.NewGenesis(1), Logger: slog.New(slog.DiscardHandler)}
		final := &contract.LogState{OpenEpoch: 15}
		for sequence := range uint64(3) {
			configuration := self.Genesis.Log
			configuration.Sequence, configuration.FirstEpoch = sequence, 10*sequence
			final.Configurations = append(final.Configurations, configuration)
		}
		written := &Cache{path: filepath.Join(self.Config.DataDirectory, name)}
		testutil.RequireNoError(t, written.Update(final))
		testutil.RequireNoError(t, written.Update(&contract.LogState{Configurations: []protocol.LogConfiguration{self.Genesis.Log}}))
		cache, err := WaitForGeneration(t.Context(), self, nil, uint64(generation))
		testutil.RequireNoError(t, err)
		if actual, expected := cache.ListConfigurations(), final.Configurations[1:]; !reflect.DeepEqual(actual, expected) {
			t.Errorf("generation %d has configurations %+v; expected %+v", generation, actual, expected)
		}

		content, err := os.ReadFile(written.path)
		testutil.RequireNoError(t, err)
		content[len(content)/2] ^= 1
		if testutil.RequireNoError(t, os.WriteFile(written.path, content, 0o600)); written.load() == nil {
			t.Error("a damaged file was loaded")
		}
	}
}

func TestFormatsMatchTheirFixture(t *testing.T) {
	formattest.CompareWithFixture(t, map[string]any{"configurations": formattest.NewSample[cacheFile]()})
	formattest.RequireLeadingVersion(t, new(cacheFile))
}

package deployment

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestRerunCompletesInterruptedSuccessor(t *testing.T) {
	directory, genesis, members := t.TempDir(), protocoltest.NewGenesis(1), slices.Repeat([]Member{{Host: "localhost"}}, 7)
	description := Description{Servers: members[:3], AggregatorGroups: [][]Member{members[3:]}}
	// A dangling link fails the writes of one node, after the check that none of the files exists.
	link := filepath.Join(directory, "aggregator-2")
	testutil.RequireNoError(t, os.Symlink("absent/directory", link))
	if _, _, err := OpenSuccessor(directory, description, genesis, genesis.Log.Descriptor); err == nil {
		t.Fatal("the first run wrote every file")
	}
	testutil.RequireNoError(t, os.Remove(link))
	successor, _, err := OpenSuccessor(directory, description, genesis, genesis.Log.Descriptor)
	testutil.RequireNoError(t, err)
	for _, n := range successor.Nodes {
		key, keyErr := n.LoadKey()
		if _, err := os.Stat(n.ConfigPath()); err != nil || keyErr != nil || key.Public() != n.PublicKey {
			t.Errorf("%s lacks its configuration (%v) or its key (%v)", n.Name, err, keyErr)
		}
	}
}

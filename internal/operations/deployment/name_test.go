package deployment

import (
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRecreatedClusterRefusesWritesOfTheEarlierOne(t *testing.T) {
	ownerKey := protocoltest.NewKey("owner")
	for _, name := range []string{"woodvale", strings.Repeat("n", 64)} {
		description := newDescription()
		description.Name, description.OwnerKey = name, ownerKey.Public()
		earlier, _, err := Create(t.TempDir(), description)
		testutil.RequireNoError(t, err)
		write := &protocol.Write{Key: "key", Version: 2, Tombstone: true}
		protocol.NewLog(earlier.Genesis.Log.Descriptor, nil).SignWrite(write, ownerKey)
		for _, reused := range []Description{description, earlier.Description} {
			recreated, _, err := Create(t.TempDir(), reused)
			testutil.RequireNoError(t, err)
			if directory.VerifySignatures(protocol.NewLog(recreated.Genesis.Log.Descriptor, nil), []*protocol.Write{write})[0] {
				t.Errorf("a write of directory %q is valid in the recreated %q", earlier.Description.Name, recreated.Description.Name)
			}
		}
	}
}

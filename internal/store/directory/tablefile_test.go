package directory

import (
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestOverlappingIngestsKeepEveryTable(t *testing.T) {
	database := openFollower(t, false).database
	var ingests errgroup.Group
	for index := range byte(4) {
		ingests.Go(func() error {
			return database.ingestTable(func(add func(key, value []byte) error) error {
				time.Sleep(20 * time.Millisecond)
				return add([]byte{byte(lastKeyspace), index}, nil)
			})
		})
	}
	testutil.RequireNoError(t, ingests.Wait())
	for index := range byte(4) {
		if found, err := database.get([]byte{byte(lastKeyspace), index}, new(wire.Empty)); !found || err != nil {
			t.Errorf("the pair of table %d is missing: %v", index, err)
		}
	}
}

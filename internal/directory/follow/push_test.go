package follow

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestAnonymousPushQueuesEachSignedPageOnce(t *testing.T) {
	t.Parallel()
	p := newProvider(t)
	h := p.openHolder(vfs.NewCrashableMem(), refuseRequest)
	p.appendWrites(3)
	for _, test := range []struct {
		name          string
		edit          func(*protocol.EntriesResponse)
		expectedCount int
	}{
		{"forged entry", func(page *protocol.EntriesResponse) { page.Entries[0] = []byte("forged") }, 0},
		{"forged signature", func(page *protocol.EntriesResponse) { page.Checkpoint.Signature[0]++ }, 0},
		{"genuine page", func(*protocol.EntriesResponse) {}, 1},
		{"duplicate", func(*protocol.EntriesResponse) {}, 1},
	} {
		page, err := p.store.AnswerEntries(&protocol.EntriesRequest{WithValues: true}, p.checkpoint.Load())
		testutil.RequireNoError(t, err)
		test.edit(page)
		if h.PushAnonymous(0, page); len(h.pushedEntries.pages) != test.expectedCount {
			t.Fatalf("%d pages are queued after the %s; expected %d", len(h.pushedEntries.pages), test.name, test.expectedCount)
		}
	}
	h.startRun().waitForCopy()
}

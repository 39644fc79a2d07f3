package mirror

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestCatchUpFetchesUnsavedEntriesFromASlowServer(t *testing.T) {
	log := protocoltest.NewLog()
	appendValues(log, "key", "saved")
	saved, state := log.Fork(), newLogState(log, 0)
	state.Configurations[0].AggregatorGroups = protocoltest.NewGenesis(1).Log.AggregatorGroups
	for range 20 {
		appendValues(log, "key", strings.Repeat("v", 200_000))
	}
	remote := newRemote(state)
	remote.call = func(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
		if endpoint != state.Configurations[0].Servers[0] {
			return newSource(saved, nil)(route, request, response)
		} else if err := wait.Sleep(ctx, 7*time.Second); err != nil {
			return err
		}
		return newSource(log, func(response wire.Message) {
			if page, isPage := response.(*protocol.EntriesResponse); isPage {
				start := request.(*protocol.EntriesRequest).Start
				page.Entries, page.Values, page.Proof = page.Entries[:2], page.Values[:2], log.Prove(log.Size(), start, start+2)
			}
		})(route, request, response)
	}
	for _, limitsUnsaved := range []bool{false, true} {
		m := openMirror(t, Options{Path: t.TempDir()})
		expectNoError(t, m.openArchive()) // Its goroutines must start outside the synctest bubble.
		expectNoError(t, fetchLog(m, saved))
		synctest.Test(t, func(t *testing.T) {
			expectNoError(t, m.CatchUp(t.Context(), remote, state, log.Size(), limitsUnsaved))
		})
		if size := m.GetHead().Size; (size < log.Size()) != limitsUnsaved {
			t.Errorf("with limitsUnsaved %t, the mirror has %d of %d entries", limitsUnsaved, size, log.Size())
		}
	}
}

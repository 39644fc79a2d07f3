package migration

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// With one member down, the quorum needs the faulty member's head, so no bound applies to its download.
func TestSignedHeadThatAQuorumNeedsDoesNotDelayTheMigration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		honest, invented, pageCount := newSavedLog(), inventedLog{4000}, 0
		lastHeads := []memberHead{{LastHead: protocol.LastHead{Member: 3, Head: invented.getHead()}}}
		for member := range uint64(2) {
			lastHeads = append(lastHeads, memberHead{LastHead: protocol.LastHead{Member: member, Head: honest.Checkpoint().TreeHead}})
		}
		log, startTime := &contract.LogState{Configurations: []protocol.LogConfiguration{protocoltest.NewGenesis(1).Log}}, time.Now()
		_, _ = new(migration).fetchConfirmed(t.Context(), newInventingNetwork(honest, invented, "server", &pageCount), log, lastHeads) // Only its duration matters.
		var err error
		if duration := time.Since(startTime); duration > time.Minute {
			err = fmt.Errorf("%d invented pages took %s; expected at most a minute", pageCount, duration)
		}
		testutil.ExpectFailure(t, err)
	})
}

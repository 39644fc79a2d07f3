package aggregator

import (
	"context"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// answerWithoutLedger commits in the epoch that a signed request proves. It answers an empty one in epoch 0, or not at all.
func (s *mockServer) answerWithoutLedger(encoded []byte, hasOutdatedTip bool) ([]byte, error) {
	var request protocol.CommitmentRequest
	if len(encoded) > 0 || !hasOutdatedTip {
		if wire.Decode(encoded, &request) != nil || request.Final == nil {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "this replica has not reached the ledger yet")
		}
		if err := request.Final.Verify(s.genesis, nil); err != nil {
			return nil, err
		}
		if !s.log.VerifyCommitmentRequest(s.genesis.ID(), &request) {
			return nil, protocol.Errorf(protocol.CodeInvalid, "the request has an invalid signature")
		}
		request.Epoch = min(request.Epoch, s.genesis.Ledger.EpochAt(request.Final.Header.Height))
	}
	return wire.Encode(new(s.log.SignCommitment(s.genesis.ID(), request.Epoch, s.log.Checkpoint(), protocoltest.NewKey("server")))), nil
}

func TestAggregatorsShowTheEpochToAServerWithoutTheLedger(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	for name, hasOutdatedTip := range map[string]bool{"no tip": false, "outdated tip": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t)
			c.server.answerCommitment.Store(new(func(_ context.Context, encoded []byte) ([]byte, error) {
				c.server.mutex.Lock()
				defer c.server.mutex.Unlock()
				return c.server.answerWithoutLedger(encoded, hasOutdatedTip)
			}))
			c.startAggregators(0, 1, 2)
			c.requireOutcome(1, protocol.Consistent)
		})
	}
}

package session_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

// A page that is killed 5 s after a cheat needs the rest of that time for a handshake and an upload.
const maxTimeToHonestMember = 3600 * time.Millisecond

func (h *harness) readKeys(policy session.Policy, keyCount int) protocol.TreeHead {
	call, err := h.StartCall(h.now, policy, false)
	expectError(h.t, err, nil)
	queries := make([]protocol.KeyQuery, keyCount)
	for index := range queries {
		queries[index].Key = fmt.Sprint("key", index)
	}
	request := call.NewReadRequest(h.config.GenerateHash(), queries)
	response := h.served.Read(&request)
	call.VerifyRead(&request, response, nil)
	expectError(h.t, h.ReceiveResponse(h.now, call), nil)
	return response.Checkpoint.TreeHead
}

// The first f members that the client asks are faulty. They sign each decoy after answerDelay, and never answer for the cheated view.
func TestViewReachesAnHonestMemberInTime(t *testing.T) {
	for name, test := range map[string]struct {
		faultCount, decoyKeyCount, keyCount int
		answerDelay                         time.Duration
	}{
		"silent member":              {1, 0, 1, 0},
		"many receipts":              {1, 0, 256, 0},
		"slow answer to a decoy":     {1, 1, 1, 2700 * time.Millisecond},
		"large decoy":                {1, 256, 1, time.Minute},
		"several attempts of decoys": {1, 1000, 1, 2700 * time.Millisecond},
		"two silent members":         {2, 0, 1, 0},
		"two members and a decoy":    {2, 1, 64, 1300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			config := manualConfig
			config.SelectFirstMember = func(protocol.AggregatorGroup) int { return 0 }
			h := newHarness(t, config)
			for group := &h.genesis.Log.AggregatorGroups[0]; len(*group) <= 3*test.faultCount; {
				*group = append(*group, protocol.Endpoint{PublicKey: protocoltest.NewKey(fmt.Sprint("aggregator", len(*group))).Public()})
			}
			h.Core = session.New(h.config, h.getGenesisStatus().Merge(session.LogFacts{IsChecked: true}, nil))
			for remaining := test.decoyKeyCount; remaining > 0; remaining -= 256 {
				h.readKeys(session.PolicyRequire, min(remaining, 256))
			}
			h.advanceClock(10 * time.Millisecond)
			cheatedView, cheatedAt := h.readKeys(session.PolicyRequire, test.keyCount), h.now
			decoys := map[time.Duration][]*session.ReportRequest{}
			for ; h.now-cheatedAt <= maxTimeToHonestMember; h.advanceClock(10 * time.Millisecond) {
				for _, decoy := range decoys[h.now] {
					h.finishReport(decoy, buildAnswer(decoy, protocol.ViewUnknown, protocol.ViewUnknown, protocol.ViewUnknown, protocol.ViewUnknown, protocol.ViewUnknown))
				}
				for len(h.collectRequests().Reports) > 0 {
					switch request := h.takeReport(); {
					case request.Message.View.TreeHead == cheatedView && request.Member >= test.faultCount:
						return
					case request.Member >= test.faultCount:
						h.finishReport(request, buildAnswer(request, unknownQuorum...))
					case request.Message.View.TreeHead != cheatedView:
						decoys[h.now+test.answerDelay] = append(decoys[h.now+test.answerDelay], request)
					}
				}
			}
			t.Errorf("no honest member got the view within %s", maxTimeToHonestMember)
		})
	}
}

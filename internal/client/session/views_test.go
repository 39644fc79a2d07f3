package session_test

import (
	"fmt"
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// readConcurrently starts readCount reads before any response arrives, as on a slow link. Each gets its own checkpoint.
func (h *harness) readConcurrently(readCount int, isConfirmed bool) {
	h.t.Helper()
	var calls []*session.Call
	for range readCount {
		call, err := h.StartCall(h.now, session.PolicyRequire, false)
		expectError(h.t, err, nil)
		calls = append(calls, call)
	}
	for _, call := range calls {
		request := call.NewReadRequest(h.config.GenerateHash(), []protocol.KeyQuery{{Key: "key"}})
		response := h.served.Read(&request)
		var confirmation *protocol.Confirmation
		if isConfirmed {
			confirmation = &h.confirmView(response.Checkpoint.TreeHead, 0, 1, 2).Confirmation
		}
		call.VerifyRead(&request, response, confirmation)
		expectError(h.t, h.ReceiveResponse(h.now, call), nil)
	}
}

func TestConcurrentConfirmedReadsKeepFewViews(t *testing.T) {
	h := newHarness(t, manualConfig)
	for range 4 {
		h.readConcurrently(64, true)
		views := h.GetViews()
		expectEqual(t, fmt.Sprint("the bound on ", len(views), " views"), len(views) <= 4*protocol.MaxViews+1, true)
		expectEqual(t, "largest view", views[len(views)-1].TreeHead, h.log.Checkpoint().TreeHead)
	}
}

func TestStateAtTheViewLimitRecoversAndAttestsEveryView(t *testing.T) {
	const viewLimit = 128
	for _, isAttested := range []bool{true, false} {
		t.Run(fmt.Sprint("isAttested=", isAttested), func(t *testing.T) {
			h := newHarness(t, manualConfig)
			h.config.Limits.MaxUnattestedViews = viewLimit
			h.readConcurrently(viewLimit, false)
			views := h.GetViews()
			if isAttested {
				h.sealSession()
			}
			h.restartCore()
			h.readConcurrently(viewLimit, true)
			h.readConfirmed()
			attested := map[protocol.Checkpoint]bool{}
			for _, attestation := range h.ListAttestations() {
				for _, view := range attestation.Views {
					attested[view] = true
				}
			}
			for _, view := range views {
				expectEqual(t, fmt.Sprint("attestation of the view of size ", view.Size), attested[view], true)
			}
		})
	}
}

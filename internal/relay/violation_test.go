package relay

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestClientsOfOneViewShareTheViolationNotices(t *testing.T) {
	for _, injected := range []fault{"", faultRefusing, faultSilent, faultInvalidSignature} {
		t.Run(string(injected), func(t *testing.T) {
			t.Parallel()
			r := startRelay(t, injected)
			view, relayed := r.log.Checkpoint(), new(protocol.ViolationNotices)
			testutil.RequireNoError(t, r.call(protocol.RouteRelayViolation, &view, relayed))
			firstCount := r.noticeCount.Load()
			for range 20 {
				testutil.RequireNoError(t, r.call(protocol.RouteRelayViolation, &view, relayed))
				_, err := r.cosigners.VerifyViolationNotices(view.TreeHead, relayed)
				testutil.RequireNoError(t, err)
			}
			if count := r.noticeCount.Load() - firstCount; count > 4 {
				t.Errorf("20 further queries caused %d notices; expected at most the late ones of the first", count)
			}
		})
	}
}

func TestViolationQueryFailsWithoutAQuorumOrASignedView(t *testing.T) {
	t.Parallel()
	r := startRelay(t, faultRefusing, faultInvalidSignature)
	view := r.log.Checkpoint()
	if err := r.call(protocol.RouteRelayViolation, &view, new(protocol.ViolationNotices)); !protocol.HasCode(err, protocol.CodeUnavailable) {
		t.Errorf("the error without a quorum is %v; expected CodeUnavailable", err)
	}
	view.Size++
	if err := r.call(protocol.RouteRelayViolation, &view, new(protocol.ViolationNotices)); !protocol.HasCode(err, protocol.CodeInvalid) {
		t.Errorf("the error for an unsigned view is %v; expected CodeInvalid", err)
	}
}

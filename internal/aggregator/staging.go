package aggregator

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/staging"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// handleStage syncs a large value and signs for it. A suspended member does so too, since that says nothing about the log.
func (a *aggregator) handleStage(_ context.Context, encoded []byte) ([]byte, error) {
	var request api.StageRequest
	if err := wire.DecodeShared(encoded, &request); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	if !a.identity.ServerKey.Verify(request.MakeServerStatement(a.ledgerID, a.identity), request.ServerSignature) {
		return nil, protocol.Errorf(protocol.CodeForbidden, "the request is not signed by server key %s", a.identity.ServerKey)
	}
	if a.log.isDiskFull.Load() {
		return nil, protocol.Errorf(protocol.CodeNoSpace, "this aggregator's disk has less free space than its reserve")
	}
	var response api.StageResponse
	var err error
	if response.IsStaged, err = a.log.StageValue(&request); response.IsStaged {
		response.Signature = request.Sign(a.ledgerID, a.identity, &request.Write, a.node.Key)
	} else if failure := a.log.GetFailure(); failure != nil {
		a.stop(failure)
	}
	return wire.Encode(&response), err
}

// releasePins deletes the staged values of writes that the saved log excludes.
func (a *aggregator) releasePins() error {
	var horizon staging.Horizon
	return wait.Repeat(a.ctx, time.Second, func() error {
		if view := a.ledgerView.Load(); view != nil {
			return a.log.ReleasePins(horizon.FindFinalSize(view.final.Progress.Saved, a.log.Size(), a.log.HeadAt))
		}
		return nil
	})
}

package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestReadOutlastsASuspensionOfCosigning(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations, f.answersViews = true, true })
	for _, aggregator := range f.aggregators {
		var hasAnswered atomic.Bool // Only the first answer lacks the cosignature.
		f.intercept(onRoute(protocol.RouteReport, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
			response, err := answer()
			if err != nil || hasAnswered.Swap(true) {
				return response, err
			}
			var suspended protocol.ViewAnswer
			err = wire.Decode(response, &suspended)
			suspended.Confirmation = nil
			return wire.Encode(&suspended), err
		}), aggregator)
	}
	_, err := f.newClient(client.Options{Confirmation: client.ConfirmationRequire}).Get(f.ctx, "key")
	expectError(t, err, nil)
}

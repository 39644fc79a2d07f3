package server

import (
	"context"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

func (r *replica) handleOffer(_ context.Context, request []byte) ([]byte, error) {
	var offer api.Offer
	if err := protocol.DecodeRequest(request, &offer); err != nil {
		return nil, err
	}
	r.confirmer.update(func(core *cosigningCore, now time.Duration) { core.AddOffer(now, offer.Cosignatures) })
	return nil, nil
}

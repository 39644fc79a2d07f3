package server

import (
	"context"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxDetachedAnswers covers the checkpoints of several seconds. Hundreds of clients ask for each.
const maxDetachedAnswers = 1024

// detachedKey identifies a quorum by its first cosignature, so that no answer outlives its configuration.
type detachedKey struct {
	view   protocol.TreeHead
	quorum *protocol.Cosignature
}

// detachedConfirmer serves protocol.RouteConfirmation. The metrics omit its calls, which are no operations and include monitors' probes.
type detachedConfirmer struct {
	replica *replica
	answers *lru.Cache[detachedKey, []byte]
}

// newConfirmationHandler repeats a recent answer without starting a goroutine.
func (r *replica) newConfirmationHandler() inbound.Handler {
	answers, _ := lru.New[detachedKey, []byte](maxDetachedAnswers) // It fails only for a size below 1.
	handleUncached := serveQuery(r, (&detachedConfirmer{r, answers}).answerConfirmation)
	return func(call *inbound.Call) {
		var view protocol.TreeHead
		if err := protocol.DecodeRequest(call.Request, &view); err != nil {
			call.Fail(err)
			return
		}
		if cosignatures := r.confirmer.getCosignatures(view.Size); cosignatures != nil {
			if encoded, found := answers.Peek(detachedKey{view, &cosignatures[0]}); found {
				call.Respond(encoded)
				return
			}
		}
		handleUncached(call)
	}
}

// answerConfirmation confirms the view of an earlier response.
func (d *detachedConfirmer) answerConfirmation(ctx context.Context, view *protocol.TreeHead) (*protocol.DetachedConfirmation, error) {
	r := d.replica
	if err := r.checkHead(*view); err != nil {
		return nil, err
	}
	released := make(chan []protocol.Cosignature, 1)
	r.confirmer.hold(view.Size, func(cosignatures []protocol.Cosignature) { released <- cosignatures })
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case cosignatures := <-released:
		if cosignatures == nil {
			return nil, protocol.Errorf(protocol.CodeUnavailable, "no quorum of aggregators has cosigned size %d", view.Size)
		}
		confirmation, err := protocol.NewDetachedConfirmation(view.Size, cosignatures, r.store.ReadNode)
		if err == nil {
			d.answers.Add(detachedKey{*view, &cosignatures[0]}, wire.Encode(confirmation))
		}
		return confirmation, err
	}
}

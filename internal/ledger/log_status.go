package ledger

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// endorsementTimeout is how long a request waits for the endorsements of a new status.
const endorsementTimeout = 500 * time.Millisecond

// These are calls per second by all callers without a registered key. Clients ask for proofs only if no relay answers them,
// and only the nodes of a replaced configuration ask for signatures without such a key.
const anonymousProofRate, anonymousSignatureRate = 10_000, 1_000

// limitAnonymousCalls allows the callers without a registered key callRate calls a second, and as many at once.
func limitAnonymousCalls(callRate int, handle inbound.Handler) inbound.Handler {
	limiter := rate.NewLimiter(rate.Limit(callRate), callRate)
	refusal := protocol.Errorf(protocol.CodeOverloaded, "this validator answers at most %d such calls a second from unregistered callers", callRate)
	return func(call *inbound.Call) {
		if call.IsFromRegisteredNode() || limiter.Allow() {
			handle(call)
		} else {
			call.Fail(refusal)
		}
	}
}

func (v *validator) handleSignStatus(call *inbound.Call) {
	var request protocol.StatusRequest
	if err := protocol.DecodeRequest(call.Request, &request); err != nil {
		call.Fail(err)
	} else if signed, err := v.statusSigner.Load().SignStatus(v.node.Genesis.GetSlot(time.Now()), request); err != nil {
		call.Fail(err)
	} else {
		call.Respond(wire.Encode(signed))
	}
}

// logStatusCache answers protocol.RouteLogStatus without the core, so that no number of clients delays consensus.
type logStatusCache struct {
	current atomic.Pointer[cachedLogStatus]
}

type cachedLogStatus struct {
	// proof and encoded are nil while the core has no proof.
	proof    *protocol.LogStatusProof
	encoded  []byte
	replaced chan struct{}
}

func newLogStatusCache() *logStatusCache {
	cache := new(logStatusCache)
	cache.current.Store(&cachedLogStatus{replaced: make(chan struct{})})
	return cache
}

// setProof reports whether proof is new. It must not be called concurrently with itself.
func (c *logStatusCache) setProof(proof *protocol.LogStatusProof) bool {
	if proof == c.current.Load().proof {
		return false
	}
	next := &cachedLogStatus{proof: proof, replaced: make(chan struct{})}
	if proof != nil {
		next.encoded = wire.Encode(proof)
	}
	close(c.current.Swap(next).replaced)
	return true
}

func (c *logStatusCache) handleCall(call *inbound.Call) {
	current := c.current.Load()
	if current.encoded != nil {
		call.Respond(current.encoded)
		return
	}
	inbound.Blocking(func(ctx context.Context, _ []byte) ([]byte, error) {
		select {
		case <-current.replaced:
		case <-time.After(endorsementTimeout):
		case <-ctx.Done():
		}
		if encoded := c.current.Load().encoded; encoded != nil {
			return encoded, nil
		}
		return nil, protocol.Errorf(protocol.CodeUnavailable, "this validator is catching up, or too few validators have endorsed its final log status")
	})(call)
}

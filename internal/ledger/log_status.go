package ledger

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// endorsementTimeout is how long a request waits for the endorsements of a new status.
const endorsementTimeout = 500 * time.Millisecond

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

package recovery

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// partialLog fails with err for the head of size 1.
type partialLog struct {
	Log
	err error
}

func (l partialLog) HeadAt(size uint64) (protocol.TreeHead, error) {
	if size == 1 {
		return protocol.TreeHead{}, l.err
	}
	return l.Log.HeadAt(size)
}

func TestOldViewOfOneMemberDelaysAColdStartOnlyInAGap(t *testing.T) {
	for lookupErr, expected := range map[error]bool{api.ErrHashesArchived: true, protocol.Errorf(protocol.CodeUnavailable, "in a gap"): false} {
		store := openLog(t, "abc")
		c := newLeader(store)
		c.config.Log = partialLog{store, lookupErr}
		c.Tick(0)
		for index, query := range c.TakeEffects().Queries {
			response := compareLog(t, store, query.Request)
			if index == 0 {
				response.View = identity.SignCheckpoint(openLog(t, "a").GetStatus().Head, serverKey)
			}
			c.AddComparison(query, response)
		}
		if c.Tick(1); c.GetStatus().IsCurrent != expected {
			t.Errorf("with lookup error %q, IsCurrent is %t", lookupErr, !expected)
		}
	}
}

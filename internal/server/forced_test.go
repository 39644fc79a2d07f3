package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// The members are distant, so every confirmation is overdue.
func TestForcedDeletionsFailNoCallOfAnotherKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	(&session{cluster: c}).requireWrite(c.replicas[0], c.makeOwnerWrite("key", 1, []byte("value")))
	var version atomic.Uint64
	for _, mock := range c.aggregators {
		mock.editResponse.Store(new(func(response *api.CosignResponse) {
			deletion := protocol.Write{Key: "other", Version: version.Add(1), Tombstone: true, IsForced: true, Binding: protocol.Binding{Nonce: 1<<52 + 1}}
			c.log.SignBoundWrite(&deletion, ownerKey)
			response.Deletions = []protocol.Write{deletion}
			time.Sleep(time.Duration(260+20*mock.member) * time.Millisecond)
		}))
	}
	for range 5 {
		if _, _, isConfirmed := c.readConfirmed(c.replicas[0], "key"); !isConfirmed {
			t.Fatal("a read is not confirmed")
		}
	}
}

package server

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

// Each value counts for a second, and has a connection of its own.
func TestPublisherIsRefusedBeyondItsShareOnlyBesideALightClient(t *testing.T) {
	t.Parallel()
	const requestCount = 8
	c := startCluster(t, 3, 0, func(config *Config) { config.ShareRate = 1000 })
	_, followers := c.findLeader()
	var keyCount atomic.Int64
	countRefusals := func(runBeside func()) int64 {
		var finishedCount, refusedCount atomic.Int64
		runBeside()
		for range requestCount {
			go func() {
				defer finishedCount.Add(1)
				write := c.makeOwnerWrite(fmt.Sprint(keyCount.Add(1)), 1, make([]byte, 128<<10))
				if _, err := (&session{cluster: c}).write(followers[0], write); protocol.HasCode(err, protocol.CodeOverloaded) {
					refusedCount.Add(1)
				}
			}()
		}
		waitUntil(t, "every write is answered", func() bool { runBeside(); return finishedCount.Load() == requestCount })
		return refusedCount.Load()
	}
	target := followers[0].running
	waitUntil(t, "a write is refused", func() bool {
		return countRefusals(func() { (&session{cluster: c}).requireRead(followers[1], protocol.KeyQuery{Key: "key"}) }) > 0
	})
	waitUntil(t, "the replica is idle", func() bool {
		return !target.sequencer.getStatus().HasLightClients && target.pendingWriteBytes.GetTotal() == 0
	})
	if count := countRefusals(func() {}); count > 0 {
		t.Errorf("an idle cluster refuses %d writes", count)
	}
}

func TestPartsOfALargeRequestAreVerifiedAndAppliedInOrder(t *testing.T) {
	t.Parallel()
	const forgedIndex = protocol.MaxRequestWrites - 1
	c := startCluster(t, 3, 0)
	client, keyCount := &session{cluster: c}, 0
	waitUntil(t, "a request spans several ticks", func() bool {
		keyCount++
		writes := make([]protocol.WriteWithValue, protocol.MaxRequestWrites)
		for index := range writes {
			writes[index] = c.makeOwnerWrite(fmt.Sprint(keyCount), uint64(index+1), make([]byte, 8<<10))
		}
		writes[forgedIndex].Write.Signature[0]++
		(&session{cluster: c}).requireRead(c.replicas[1], protocol.KeyQuery{Key: "light"})
		results := retryTimeouts(c, func() ([]protocol.WriteResult, error) { return client.write(c.replicas[0], writes...) })
		for index, result := range results {
			if isApplied := result.Holder != nil && *result.Holder.Entry.Write == writes[index].Write; isApplied != (index != forgedIndex) {
				t.Fatalf("write %d has result %+v; expected only write %d to be refused", index, result, forgedIndex)
			}
		}
		return results[forgedIndex-1].Holder.Index-results[0].Holder.Index >= forgedIndex
	})
}

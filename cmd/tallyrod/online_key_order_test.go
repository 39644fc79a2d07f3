package main

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// A new client learns that its key is the online key only after a refusal, which another call can get first.
func TestFirstBatchOfAnOnlineKeyAppliesInOrder(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	c := startOwnerCluster(t, 0)
	c.runCommand(fmt.Sprintf("owner propose policy.json --config owner.yaml --threshold 1 --root %s --online-key %s", c.generateKey("root"), c.generateKey("online")))
	c.runCommand("owner sign policy.json --key-file root.key")
	c.runCommand("owner sign policy.json --key-file nodes/owner.key")
	c.runCommand("owner apply policy.json")
	for round := range 3 {
		writer, key := c.openClient("online.yaml", client.Options{}), fmt.Sprint("site/key-", round)
		var mutations []client.Mutation
		for index := range 20 {
			mutations = append(mutations, client.Mutation{Key: key, Value: fmt.Append(nil, index)})
		}
		var other sync.WaitGroup
		other.Go(func() { _, _ = writer.Put(t.Context(), "other", nil) }) // It only reveals the ownership.
		results := writer.WriteBatch(t.Context(), mutations)
		other.Wait()
		for index, result := range results {
			if result.Err != nil || result.Version != uint64(index+1) {
				t.Fatalf("mutation %d has version %d, with error %v", index, result.Version, result.Err)
			}
		}
	}
}

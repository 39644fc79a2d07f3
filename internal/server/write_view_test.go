package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRepeatedWriteWithAViewBeyondTheLogHasOneEntry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	target, client := c.replicas[0], &session{cluster: c}
	request := protocol.WriteRequest{Writes: []protocol.WriteWithValue{c.makeOwnerWrite("key", 1, []byte("value"))}}
	request.Views.Sizes = []uint64{1 << 30}
	for range 10 {
		if err := c.call(target.client, protocol.RouteWrite, &request, new(protocol.WriteResponse)); err == nil {
			t.Fatal("a view beyond the log got a receipt")
		}
	}
	client.requireWrite(target, request.Writes[0])
	writeCount := 0
	for index := range target.running.store.Size() {
		entry, err := target.running.store.ReadEntry(index)
		if testutil.RequireNoError(t, err); entry.Write != nil {
			writeCount++
		}
	}
	if writeCount != 1 {
		t.Errorf("the log has %d writes; expected 1", writeCount)
	}
}

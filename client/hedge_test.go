package client

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestOverloadedCallGoesToTwoNodesOnly(t *testing.T) {
	nodes := make([]*node, 12)
	for index := range nodes {
		nodes[index] = new(node)
	}
	var mutex sync.Mutex
	attemptCounts := map[*node]int{}
	_, err := hedgedCall[struct{}]{nodes: nodes, delay: time.Hour, attempt: func(_ context.Context, target *node) (struct{}, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if attemptCounts[target]++; attemptCounts[target] == 3 {
			return struct{}{}, nil
		}
		return struct{}{}, protocol.Errorf(protocol.CodeOverloaded, "overloaded")
	}}.getFirst(t.Context())
	mutex.Lock()
	defer mutex.Unlock()
	if err != nil || len(attemptCounts) != 2 {
		t.Fatalf("the call tried %d nodes and returned %v; expected 2 nodes and no error", len(attemptCounts), err)
	}
}

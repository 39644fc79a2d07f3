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

func TestNodeWithTheLatestSlowMarkComesLast(t *testing.T) {
	nodes := []*node{{}, {}, {}, {}}
	if slowCount := markSlowNodes(nodes[:3], []*node{nodes[1], nodes[3]}); slowCount != 1 || nodes[3].isSlow() {
		t.Fatalf("%d nodes are marked, the spare: %t; expected 1 and false", slowCount, nodes[3].isSlow())
	}
	nodes[0].slowUntil.Store(nodes[1].slowUntil.Load() + 1)
	for seed := range uint32(12) {
		if ordered := orderNodes(nodes, seed); ordered[2] != nodes[1] || ordered[3] != nodes[0] {
			t.Errorf("seed %d does not order the slow nodes by the time of their marks", seed)
		}
	}
}

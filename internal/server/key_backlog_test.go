package server

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlySmallWritesOfOneKeyAreAKeyBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		lastKey    string
		writeBytes int
		expected   bool
	}{"one key": {"", 300, true}, "two keys": {"other", 300, false}, "large values": {"", 32 << 10, false}} {
		writes := make([]protocol.WriteWithValue, protocol.MaxRequestWrites)
		writes[len(writes)-1].Write.Key = test.lastKey
		if isKeyBacklog(writes, sequencing.GetWriteCost(len(writes), len(writes)*test.writeBytes)) != test.expected {
			t.Errorf("%s: isKeyBacklog is %t; expected %t", name, !test.expected, test.expected)
		}
	}
}

package edge

import (
	"bytes"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestForwardedReadsShareTheirValues(t *testing.T) {
	log, value := protocoltest.NewLog(), []byte("value")
	log.AppendWrite(log.NewWrite("owner", "key", value))
	response := log.Read(&protocol.ReadRequest{Queries: []protocol.KeyQuery{{Key: "key"}}})
	for route, message := range map[string]wire.Message{protocol.RouteRead: response, protocol.RouteConfirmedRead: &protocol.ConfirmedResponse{Receipt: response}} {
		if shared := listSharedValues(route, wire.Encode(message)); len(shared) != 1 || !bytes.Equal(shared[0].Bytes, value) || shared[0].Hash != protocol.HashBytes(value) {
			t.Errorf("route %s shares %v; expected the value with its hash", route, shared)
		}
	}
}

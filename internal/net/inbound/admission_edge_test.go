package inbound

import "testing"

func TestEdgesCannotUseTheReserveOfOtherRegisteredNodes(t *testing.T) {
	const limit, size = 64 << 20, 1 << 20
	server := listenEcho(t, ServerOptions{MaxRequestBytes: limit, MaxResponseBytes: limit, MaxCalls: 32})
	edge, aggregator := &serverConn{server: server, ctx: t.Context()}, &serverConn{server: server, ctx: t.Context()}
	edge.isRegistered.Store(true)
	edge.isEdge.Store(true)
	aggregator.isRegistered.Store(true)
	for name, admit := range map[string]func(*serverConn) error{
		"call":    (*serverConn).admitCall,
		"request": func(conn *serverConn) error { return (&Call{conn: conn}).reserveRequestBytes(size) },
		"response": func(conn *serverConn) error {
			defer conn.getByteCounts().responses.Add(size)
			return (&Call{conn: conn}).AdmitResponse(size)
		},
	} {
		for admit(edge) == nil {
			continue
		}
		if err := admit(aggregator); err != nil {
			t.Errorf("the aggregator's %s was refused: %v", name, err)
		}
	}
}

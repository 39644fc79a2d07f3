package inbound

import "testing"

func TestAnonymousCallersCannotUseTheReserveOfRegisteredNodes(t *testing.T) {
	const limit, size = 64 << 20, 1 << 20
	server := listenEcho(t, ServerOptions{MaxRequestBytes: limit, MaxResponseBytes: limit})
	anonymous, registered := &serverConn{server: server, ctx: t.Context()}, &serverConn{server: server, ctx: t.Context()}
	registered.isRegistered.Store(true)
	countAdmitted := func(conn *serverConn, size int) (requestCount, responseCount int) {
		for ; (&Call{conn: conn}).reserveRequestBytes(size) == nil; requestCount++ {
			continue
		}
		for ; responseCount*size < 2*limit && (&Call{conn: conn}).AdmitResponse(size) == nil; responseCount++ {
			conn.getByteCounts().responses.Add(int64(size))
		}
		return requestCount, responseCount
	}
	for _, size := range []int{size, 500 << 10, 8 << 10} {
		countAdmitted(anonymous, size)
	}
	if requestCount, responseCount := countAdmitted(registered, size); requestCount != limit/reserveDivisor/size || responseCount != requestCount {
		t.Errorf("a registered node got %d requests and %d responses of 1 MiB; expected %d", requestCount, responseCount, limit/reserveDivisor/size)
	}
}

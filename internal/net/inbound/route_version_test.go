package inbound

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestRouteOfAnotherReleaseIsRefusedWithTheCause(t *testing.T) {
	var log strings.Builder
	server, err := Listen("127.0.0.1:0", ServerOptions{MaxConnections: 16, Logger: slog.New(slog.NewTextHandler(&log, nil))})
	testutil.RequireNoError(t, err)
	defer server.Close()
	for _, route := range []string{nodeRoutePrefix + "cosign", "/v1/read"} {
		server.Handle(route, 0, func(call *Call) { call.Respond(nil) })
	}
	for route, namesRelease := range map[string]bool{"/v1/cosign": true, "/v50/cosign": true, "/v2/read": false, "/x/cosign": false} {
		_, err := server.startCall(new(serverConn), []byte(route), 0)
		if !protocol.HasCode(err, protocol.CodeNotFound) || strings.Contains(err.Error(), "another release") != namesRelease {
			t.Errorf("%s has error %v; expected CodeNotFound, and the release as its cause: %t", route, err, namesRelease)
		}
	}
	if recordCount := strings.Count(log.String(), "\n"); recordCount != 1 {
		t.Errorf("the log has %d records; expected 1", recordCount)
	}
}

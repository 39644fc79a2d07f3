package webserver

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestIdleConnectionsExcludeNoNewClient(t *testing.T) {
	server, err := Listen(Options{Address: "127.0.0.1:0"})
	testutil.RequireNoError(t, err)
	server.connectionLimit = 4
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
		return server.Serve(ctx, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	})
	for range 3 * server.connectionLimit {
		client := &http.Client{Transport: new(http.Transport), Timeout: 30 * time.Second}
		defer client.CloseIdleConnections()
		response, err := client.Get(server.GetURL())
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
	}
}

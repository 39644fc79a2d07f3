package inbound

import (
	"context"
	"io"
	"net/http"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestProbeInFlightIsAnsweredAfterTheMountsStop(t *testing.T) {
	server, err := Listen("127.0.0.1:0", ServerOptions{})
	testutil.RequireNoError(t, err)
	defer server.Close()
	started, released := make(chan struct{}), make(chan struct{})
	server.Mount("/healthz", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		close(started)
		<-released
		_, _ = io.WriteString(writer, "ok")
	}))
	stop := server.ServeMounts(nil, "/healthz")
	go func() {
		<-started
		stop()
		close(released)
	}()
	ctx, cancel := context.WithTimeout(t.Context(), 10*lingerTimeout)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+server.Address()+"/healthz", nil)
	response, err := http.DefaultClient.Do(request)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || !response.Close {
		t.Errorf("the status is %d, and the connection closes: %t", response.StatusCode, response.Close)
	}
}

package mirror

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyTheNodesOwnRefusalIsAnAnswer(t *testing.T) {
	for _, status := range []int{200, 301, 400, 403, 404, 410, 413, 429, 500, 502, 503, 504} {
		for _, isFromNode := range []bool{false, true} {
			server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				if isFromNode {
					response.Header().Set(framing.RefusalHeader, "1")
				}
				http.Error(response, "<html>", status)
			}))
			remote := &Remote{clients: map[protocol.Endpoint]*transport.Client{}, stop: server.Close}
			err := remote.callNode(t.Context(), protocol.Endpoint{URL: server.URL}, protocol.RouteRecords, new(protocol.RecordsRequest), new(protocol.RecordsResponse))
			if expected := isFromNode && (status == 404 || status == 410 || status == 500); err == nil || IsAnswer(err) != expected {
				t.Errorf("status %d, from the node %t: error %v; expected IsAnswer to be %t", status, isFromNode, err, expected)
			}
			remote.Close()
		}
	}
}

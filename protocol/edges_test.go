package protocol_test

import (
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestEdgeListAcceptsOnlyOriginsWithTheServersScheme(t *testing.T) {
	for url, isValid := range map[string]bool{
		"https://b.example": true, "https://[::1]:7900": true, "https://a.example": false, "http://127.0.0.1:7900": false,
		"https://b.example/path": false, "https://b.example?query": false, "https://user@b.example": false, "b.example": false, "": false,
	} {
		edges := protocol.EdgeList{{URL: "https://a.example"}, {URL: url}}
		if err := edges.Validate("https://server.example/prefix"); (err == nil) != isValid {
			t.Errorf("Validate of %q returned %v", url, err)
		}
	}
}

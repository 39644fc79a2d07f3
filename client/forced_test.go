package client_test

import (
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// The provider has inflated the estimate of a round trip. One member is ahead of the others, so the claims of a quorum do not decide the query.
func TestDeletionIsForcedWithASilentMemberAndAnInflatedRoundTrip(t *testing.T) {
	f := newFixture(t)
	f.startFormat2Log()
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: 2 * time.Second}))
	defer f.network.Close()
	must(f.network.GetProgress(f.ctx))
	var servers, members []*mockNode
	f.change(func() {
		_, members = f.findCosigners()
		for index, version := range []uint64{1, 1, 2, 1} {
			members[index].keyState = &protocol.KeyState{Version: version, RegistrationVersion: 1, WriteNonce: format2Nonce}
		}
		for _, node := range f.nodes {
			if node.keyState == nil {
				servers = append(servers, node)
			}
		}
	})
	f.intercept(onRoute(protocol.RouteRead, stallCall), servers...)
	f.intercept(onRoute(protocol.RouteForce, stallCall), members[3])
	_, err := f.newClient(client.Options{Publisher: "alice"}).Delete(f.ctx, "alice/key")
	expectError(t, err, client.ErrDeletionForced)
}

package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// startForcingLog starts a log whose members claim versions for every key. The client's estimate of a round trip is roundTrip.
func (f *fixture) startForcingLog(roundTrip time.Duration, versions ...uint64) (servers, members []*mockNode) {
	f.startFormat2Log()
	f.network = must(client.NewNetwork(f.genesis, client.NetworkOptions{RoundTrip: roundTrip}))
	f.t.Cleanup(f.network.Close)
	must(f.network.GetProgress(f.ctx))
	f.change(func() {
		_, members = f.findCosigners()
		for index, version := range versions {
			members[index].keyState = &protocol.KeyState{Version: version, RegistrationVersion: 1, WriteNonce: format2Nonce}
		}
		for _, node := range f.nodes {
			if node.keyState == nil {
				servers = append(servers, node)
			}
		}
	})
	return servers, members
}

// One member is ahead of the others, so the claims of a quorum do not decide the query.
func TestDeletionIsForcedWithASilentMemberAndAnInflatedRoundTrip(t *testing.T) {
	f := newFixture(t)
	servers, members := f.startForcingLog(2*time.Second, 1, 1, 2, 1)
	f.intercept(onRoute(protocol.RouteRead, stallCall), servers...)
	f.intercept(onRoute(protocol.RouteForce, stallCall), members[3])
	_, err := f.newClient(client.Options{Publisher: "alice"}).Delete(f.ctx, "alice/key")
	expectError(t, err, client.ErrDeletionForced)
}

func TestDeletionIsForcedWithASlowQuorumAndAShortRoundTrip(t *testing.T) {
	f := newFixture(t)
	servers, members := f.startForcingLog(time.Microsecond, 1, 1, 1, 1)
	f.intercept(onRoute(protocol.RouteRead, failWith(protocol.CodeForbidden)), servers...)
	f.intercept(failWith(protocol.CodeUnavailable), members[3])
	f.intercept(onRoute(protocol.RouteForce, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		time.Sleep(1500 * time.Millisecond)
		return answer()
	}), members[2])
	_, err := f.newClient(client.Options{Publisher: "alice"}).Delete(f.ctx, "alice/key")
	expectError(t, err, client.ErrDeletionForced)
}

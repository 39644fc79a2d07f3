package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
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

// A round ends 2.75 s after its start, and the one claim of the record that it has by then may be a faulty member's.
func TestDeletionIsForcedWithALyingALaggingAndASlowMember(t *testing.T) {
	f := newFixture(t)
	servers, members := f.startForcingLog(time.Microsecond, 0, 0, 1, 1)
	f.intercept(onRoute(protocol.RouteRead, failWith(protocol.CodeForbidden)), servers...)
	f.intercept(onRoute(protocol.RouteForce, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		time.Sleep(3750 * time.Millisecond)
		return answer()
	}), members[3])
	_, err := f.newClient(client.Options{Publisher: "alice"}).Delete(f.ctx, "alice/key")
	if errors.Is(err, client.ErrDeletionForced) {
		err = nil
	} else {
		expectEqual(t, "the error is the servers' refusal", protocol.HasCode(err, protocol.CodeForbidden), true)
	}
	testutil.ExpectFailure(t, err)
}

// That lookup would make the answer of the members too old for an offer.
func TestStoredDeletionIsForcedWithoutALookupOfTheOwnerPolicies(t *testing.T) {
	f := newFixture(t)
	servers, members := f.startForcingLog(time.Millisecond, 1, 1, 1, 1)
	store := client.NewMemoryStore()
	c := f.newClient(client.Options{Store: store, Publisher: "alice"}) // It needs no lookup.
	f.put(c, "alice/key", "first")
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	f.intercept(onRoute(protocol.RouteWrite, func(ctx context.Context, route string, answer func() ([]byte, error)) ([]byte, error) {
		cancel()
		return stallCall(ctx, route, answer)
	}), servers...)
	f.intercept(onRoute(protocol.RouteForce, failWith(protocol.CodeForbidden)), members...)
	deletion, err := c.Delete(ctx, "alice/key")
	expectError(t, err, client.ErrUnknownOutcome)
	f.restartProcess()
	f.intercept(nil, members...)
	f.newClient(client.Options{Store: store})
	testutil.WaitUntil(t, time.Minute, "the members hold the deletion", func() (hasCopy bool) {
		f.change(func() { hasCopy = members[0].forcedOperationID == deletion.OperationID })
		return hasCopy
	})
	f.change(func() {
		expectEqual(t, "read count", members[0].callCounts[protocol.RouteMemberRead]+members[1].callCounts[protocol.RouteMemberRead], 0)
	})
}

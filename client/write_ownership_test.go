package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestCallsOfANewOnlineKeyKeepTheirOrder(t *testing.T) {
	t.Parallel()
	// The first key could be a publisher's, so its registration is read first.
	for _, key := range []string{"site/key", "key"} {
		t.Run(key, func(t *testing.T) {
			f := newFixture(t)
			log := f.startFormat2Log()
			f.change(func() {
				policy := protocol.NewPolicyWrite(protocoltest.NewPolicy(f.genesis.ID(), log.Log, 1))
				log.SignWrite(policy, protocoltest.NewKey("server"))
				log.AppendWrite(policy)
				must(log.LearnPolicy(log.GetInitialPolicy(), policy))
				log.Log = log.AtState(func(key string) *protocol.Write { return log.Records[key] })
			})
			// The first call reads the owner policies in the second read, or in the first if it needs no registration.
			var isHeld atomic.Bool
			policyReadStarted, policyReadReleased, policyReadNumber := make(chan struct{}), make(chan struct{}), map[string]int{"site/key": 2, "key": 1}[key]
			f.intercept(onRoute(protocol.RouteRead, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
				response, err := answer()
				if f.countReads() == policyReadNumber {
					if isHeld.CompareAndSwap(false, true) {
						close(policyReadStarted)
					}
					<-policyReadReleased
				}
				return response, err
			}), f.nodes...)
			c := f.newClient(client.Options{SigningKey: protocoltest.NewKey("online1"), ManualResend: true})
			first := make(chan client.WriteResult)
			go func() { first <- c.WriteBatch(f.ctx, []client.Mutation{{Key: key}})[0] }()
			<-policyReadStarted
			time.AfterFunc(200*time.Millisecond, func() { close(policyReadReleased) }) // An overtaking call ends meanwhile.
			expectEqual(t, "version of the second call", f.put(c, key, "second").Version, 2)
			expectError(t, (<-first).Err, nil)
		})
	}
}

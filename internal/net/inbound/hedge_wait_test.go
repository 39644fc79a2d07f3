package inbound

import (
	"crypto/tls"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestHandshakeWithoutATicketWaitsBehindAQueue(t *testing.T) {
	for _, defersHedges := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(clockOrigin) + time.Hour) // Virtual time starts in the year 2000.
			server, config := newTLSServer(t), &tls.Config{InsecureSkipVerify: true, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
			server.options.DefersHedges = defersHedges
			measureSession := func(queueDelay time.Duration) time.Duration {
				for range 3 {
					time.Sleep(time.Second)
					server.RecordQueueDelay(queueDelay)
					server.limiter.Advance(time.Since(clockOrigin))
				}
				start := time.Now()
				_, err := runSession(t, server, config)
				testutil.RequireNoError(t, err)
				return time.Since(start)
			}
			expectedWait := map[bool]time.Duration{true: 640 * time.Millisecond}[defersHedges]
			if first, resumed := measureSession(40*time.Millisecond), measureSession(40*time.Millisecond); first != expectedWait || resumed != 0 {
				t.Errorf("DefersHedges %t: the first handshake waited %v and the resumed one %v; expected %v and 0", defersHedges, first, resumed, expectedWait)
			}
			config.ClientSessionCache = nil
			if duration := measureSession(5 * time.Millisecond); duration != 0 {
				t.Errorf("a handshake waited %v at a node without a queue", duration)
			}
		})
	}
}

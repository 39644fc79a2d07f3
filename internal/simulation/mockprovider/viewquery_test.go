package mockprovider

import (
	"context"
	"errors"
	"math/bits"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Anonymous clients query the victim's view before it does, first with an invalid signature, so it gets cached answers.
func TestEarlierQueriesOfTheViewPreventNoConviction(t *testing.T) {
	c := startCluster(t)
	stale := c.revokeKey(honestMembers...)
	stale.appendTicks(paddingCount)
	c.provider.runLocked(func() {
		c.provider.editRead = func(_ *branch, response *protocol.ReadResponse) {
			for _, view := range []protocol.Checkpoint{{TreeHead: response.Checkpoint.TreeHead}, response.Checkpoint} {
				for _, member := range honestMembers {
					_, err := c.anonymousConnections[member].Call(c.Context(), protocol.RouteView, wire.Encode(&protocol.ViewQuery{Log: c.cosigners.Log.ID, View: view, OmitsEvidence: true}))
					if isSigned := view == response.Checkpoint; (err == nil) != isSigned {
						t.Errorf("member %d answered a view with isSigned=%t with error %v", member, isSigned, err)
					}
				}
			}
		}
	})
	c.requireConviction(c.readStale(c.newClient(client.Options{ManualAttestation: true}), stale, 1), victimKey)
}

// Until its last repeat, or its second with -full, the victim reaches only the faulty member, which answers matched.
func TestEveryRepeatOfAViewQueryIsSent(t *testing.T) {
	c, failureCount := startCluster(t), int32(4)
	if *isFull {
		failureCount = 2
	}
	stale := c.revokeKey(honestMembers...)
	stale.appendTicks(paddingCount)
	c.answerViewsFalsely(stale)
	var dialCounts sync.Map
	victim := c.newClientOnNetwork(client.NetworkOptions{Dial: c.dialHonestMembersIf(func(address string) bool {
		dialCount, _ := dialCounts.LoadOrStore(address, new(atomic.Int32))
		return dialCount.(*atomic.Int32).Add(1) > failureCount
	})}, client.Options{ManualAttestation: true})
	c.requireConviction(c.readStale(victim, stale, 1), victimKey)
}

func hasAddress(endpoints []protocol.Endpoint, address string) bool {
	return slices.ContainsFunc(endpoints, func(endpoint protocol.Endpoint) bool { return endpoint.URL == "https://"+address })
}

// dialHonestMembersIf fails each dial of an honest member for which isReachable is false.
func (c *cluster) dialHonestMembersIf(isReachable func(address string) bool) transport.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		if hasAddress(c.cosigners.Group[faultyMember+1:], address) && !isReachable(address) {
			return nil, errors.ErrUnsupported
		}
		return transport.DialTCP(ctx, address)
	}
}

// filteredConn sends only the writes for which filter returns true.
type filteredConn struct {
	net.Conn
	filter func(byteCount int) bool
}

func (c filteredConn) Write(data []byte) (int, error) {
	if !c.filter(len(data)) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestWithheldConfirmationArrivesFromTheAggregators(t *testing.T) {
	c := startCluster(t)
	c.provider.withholdConfirmations()
	reader := c.newClient(client.Options{Confirmation: client.ConfirmationRequire})
	c.waitUntil("a confirmed read", func() bool {
		item, err := reader.Get(c.Context(), victimKey)
		return err == nil && item.Confirmed
	})
	c.waitUntil("a covered attestation", func() bool {
		_, err := reader.Attest(c.Context())
		return err == nil
	})
}

// The honest members hold the retirement, and the faulty one calls the status normal. The provider and one validator hide the retirement.
func TestFirstCallOnARetiredLogSeesTheRetirement(t *testing.T) {
	t.Parallel()
	for name, filterWrite := range map[string]func(byteCount int) bool{
		"prompt answers": func(int) bool { return true },
		// The provider causes this by spending the budget for receipts.
		"slow upload": func(byteCount int) bool {
			if byteCount > 1200 {
				time.Sleep(2100 * time.Millisecond)
			}
			return true
		},
		"no answer": func(int) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			skipUnlessFull(t)
			c := startCluster(t)
			var isRetired atomic.Bool
			var statusQueryCount atomic.Int32
			reader := c.newClientOnNetwork(client.NetworkOptions{Dial: func(ctx context.Context, address string) (net.Conn, error) {
				socket, err := transport.DialTCP(ctx, address)
				countQuery := sync.OnceFunc(func() { statusQueryCount.Add(1) })
				return filteredConn{socket, func(byteCount int) bool {
					if isRetired.Load() && hasAddress(c.genesis.Validators, address) {
						countQuery()
					}
					return !isRetired.Load() || !hasAddress(c.cosigners.Group, address) || filterWrite(byteCount)
				}}, err
			}}, client.Options{ManualAttestation: true})
			must(reader.Get(c.Context(), otherKey))
			c.attestSession(reader)
			c.startFaultyAggregator(func(listener *inbound.Server) {
				c.answerReports(listener, protocol.ViewMatched, func(protocol.Checkpoint, *protocol.ReportAnswer) {})
			})
			retirement := c.sealTransaction(protocol.Transaction{Retire: &protocol.Retirement{}}, ownerKey)
			for _, member := range honestMembers {
				_, err := c.anonymousConnections[member].Call(c.Context(), protocol.RouteRetire, retirement)
				testutil.RequireNoError(t, err)
			}
			testutil.RequireNoError(t, c.ledger.Submit(c.Context(), retirement))
			for _, endpoint := range c.genesis.Validators {
				validator := c.connectTo(endpoint, nil)
				c.waitUntil("the final retirement", func() bool {
					var proof protocol.LogStatusProof
					return transport.CallWire(c.Context(), validator, protocol.RouteLogStatus, new(wire.Empty), &proof) == nil && proof.Status.Retired
				})
			}
			c.waitForHeight(c.tipHeight.Load() + c.genesis.Ledger.EpochBlocks/4) // The reader's status expires.
			var private *branch
			c.provider.runLocked(func() { private = c.provider.public.clone() })
			private.appendTicks(paddingCount - 1000)
			isRetired.Store(true)
			c.provider.serveOnce(victimKey, private)
			if item, err := reader.Get(c.Context(), victimKey); !errors.Is(err, client.ErrRetired) {
				t.Errorf("the read returned %+v with error %v; expected the retirement", item, err)
			}
			// One validator relays a status with the signatures of more than a third.
			if name == "no answer" && statusQueryCount.Load() == 0 {
				t.Error("the reader asked no validator; expected at least 1")
			}
		})
	}
}

// The faulty member answers first, with evidence that no other node has.
func TestPrivateEvidencePreventsNoConviction(t *testing.T) {
	c := startCluster(t)
	stale := c.revokeKey(honestMembers...)
	stale.appendTicks(paddingCount)
	var hasAnswered atomic.Bool
	c.startFaultyAggregator(func(listener *inbound.Server) {
		c.answerReports(listener, protocol.ViewMatched, func(_ protocol.Checkpoint, answer *protocol.ReportAnswer) {
			answer.Evidence = &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: c.fabricateView(1), Larger: c.fabricateView(1)}}
			hasAnswered.Store(true)
		})
	})
	victim := c.newClientOnNetwork(client.NetworkOptions{Dial: c.dialHonestMembersIf(func(string) bool { return hasAnswered.Load() })}, client.Options{ManualAttestation: true})
	c.requireConviction(c.readStale(victim, stale, 1), victimKey)
}

// Each round is 18,000 queries for one view that waits for the replay. The provider also queries the victim's view first.
func TestFullQueueOfJoinedQueriesDelaysNoConviction(t *testing.T) {
	skipUnlessFull(t)
	c := startCluster(t)
	stale := c.revokeKey(honestMembers...)
	stale.appendTicks(1000)
	encodeQuery := func(view protocol.Checkpoint) []byte {
		return wire.Encode(&protocol.ViewQuery{Log: c.cosigners.Log.ID, View: view})
	}
	c.provider.refuseProbes()
	var fullMembers atomic.Uint32
	var roundCount atomic.Uint64 // Two views of one size would convict.
	for _, member := range honestMembers {
		c.runRepeatedly(1, 0, func(ctx context.Context) {
			query, calls := encodeQuery(c.fabricateView(2000+roundCount.Add(1))), make([]transport.PendingCall, 18_000)
			for index := range calls {
				calls[index] = c.anonymousConnections[member].Start(ctx, protocol.RouteView, query)
			}
			for index := range calls {
				if _, err := calls[index].Finish(ctx); protocol.HasCode(err, protocol.CodeOverloaded) {
					fullMembers.Or(1 << member)
				}
			}
		})
	}
	c.waitUntil("status 429 from each honest member", func() bool { return bits.OnesCount32(fullMembers.Load()) == len(honestMembers) })
	c.provider.runLocked(func() {
		c.provider.editRead = func(_ *branch, response *protocol.ReadResponse) {
			for _, member := range honestMembers {
				go func() {
					_, _ = c.serverConnections[member].Call(c.Context(), protocol.RouteView, encodeQuery(response.Checkpoint))
				}()
			}
		}
	})
	c.requireConviction(c.readStale(c.newClient(client.Options{ManualAttestation: true}), stale, 1), victimKey)
}

package mockprovider

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// repeatCall calls route on callCount goroutines, each 200 ms after its previous call.
func (c *cluster) repeatCall(connection *transport.Client, callCount int, route string, request []byte) {
	c.runRepeatedly(callCount, 200*time.Millisecond, func(ctx context.Context) { _, _ = connection.Call(ctx, route, request) })
}

// floodValidators fills a queue of each validator. key identifies the connections, and may be nil.
func (c *cluster) floodValidators(key *protocol.PrivateKey, route string, request []byte) {
	for _, validator := range c.genesis.Validators {
		c.saturateRoute(c.connectTo(validator, key), route, request)
	}
}

// saturateRoute replaces each of 1,200 calls as soon as it ends, or 20 ms after status 429.
func (c *cluster) saturateRoute(connection *transport.Client, route string, request []byte) {
	c.runRepeatedly(1200, 0, func(ctx context.Context) {
		if _, err := connection.Call(ctx, route, request); protocol.HasCode(err, protocol.CodeOverloaded) {
			time.Sleep(20 * time.Millisecond)
		}
	})
}

// sealInvalidEvidence returns a transaction that is refused only after its signatures and proofs are checked.
func (c *cluster) sealInvalidEvidence(key *protocol.PrivateKey) []byte {
	p := c.provider
	p.Lock()
	defer p.Unlock()
	served := p.public.observeKey(victimKey)
	served.State.Siblings = slices.Repeat([]protocol.Hash{{1}}, 256)
	return c.sealTransaction(protocol.Transaction{Evidence: &protocol.Evidence{StaleRead: &protocol.StaleRead{Served: served, Current: served}}}, key)
}

// ledgerFloods need no signature of the server.
var ledgerFloods = map[string]func(*cluster){
	"anonymous submissions": func(c *cluster) {
		c.floodValidators(nil, protocol.RouteSubmit, c.sealInvalidEvidence(protocol.GenerateKey()))
	},
	"registered submissions":    func(c *cluster) { c.floodValidators(faultyKey, protocol.RouteSubmit, c.sealInvalidEvidence(faultyKey)) },
	"registered queries":        func(c *cluster) { c.floodValidators(faultyKey, "/v1/ledger/final", make([]byte, 32)) },
	"registered status queries": func(c *cluster) { c.floodValidators(faultyKey, "/v1/ledger/status", nil) },
}

var aggregatorFloods = map[string]func(*cluster){
	"attested views": func(c *cluster) {
		c.runRepeatedly(16, 50*time.Millisecond, func(ctx context.Context) {
			views := make([]protocol.Checkpoint, protocol.MaxViews)
			for index := range views {
				views[index] = c.fabricateView(paddingCount/2 + rand.Uint64N(paddingCount))
			}
			c.attestAnonymously(ctx, honestMembers[rand.IntN(3)], views...)
		})
	},
	"view queries": func(c *cluster) {
		query := wire.Encode(&protocol.ViewQuery{Log: c.cosigners.Log.ID, View: c.fabricateView(paddingCount)})
		for _, member := range honestMembers {
			c.repeatCall(c.anonymousConnections[member], 2000, protocol.RouteView, query)
		}
	},
	"held receipt uploads": func(c *cluster) {
		query := &protocol.ViewQuery{Log: c.cosigners.Log.ID}
		c.provider.runLocked(func() {
			query.Observations = []protocol.Observation{c.provider.public.observeKey(otherKey)}
			query.View = c.fabricateView(c.provider.public.size + 100)
		})
		for _, member := range honestMembers {
			c.saturateRoute(c.anonymousConnections[member], protocol.RouteView, wire.Encode(query))
		}
	},
	"held reports": func(c *cluster) {
		report := &protocol.ViewReport{Log: c.cosigners.Log.ID, NeedsForwarding: true}
		c.provider.runLocked(func() {
			report.Receipts = [][]byte{wire.Encode(new(c.provider.public.observeKey(otherKey)))}
			report.View = c.fabricateView(c.provider.public.size + 100)
		})
		for _, member := range honestMembers {
			c.repeatCall(c.anonymousConnections[member], 2000, protocol.RouteReport, wire.Encode(report))
		}
	},
	"full receipt uploads":  func(c *cluster) { c.floodReceipts(16, protocol.MaxUploadedReceipts) },
	"small receipt uploads": func(c *cluster) { c.floodReceipts(1500, 1) },
}

// floodReceipts uploads receipts of a padded branch that contradict nothing.
func (c *cluster) floodReceipts(callCount, receiptCount int) {
	var decoy *branch
	c.provider.runLocked(func() { decoy = c.provider.public.clone() })
	decoy.appendTicks(paddingCount)
	for range callCount {
		query := &protocol.ViewQuery{Log: c.cosigners.Log.ID}
		for range receiptCount {
			query.Observations = append(query.Observations, decoy.observeKey(otherKey))
		}
		query.View = decoy.signCheckpoint(decoy.size)
		for _, member := range honestMembers {
			c.repeatCall(c.anonymousConnections[member], 1, protocol.RouteView, wire.Encode(query))
		}
	}
}

func TestFloodDelaysNoConviction(t *testing.T) {
	t.Parallel()
	skipUnlessFull(t)
	for _, floods := range []map[string]func(*cluster){ledgerFloods, aggregatorFloods} {
		for name, startFlood := range floods {
			t.Run(name, func(t *testing.T) {
				c := startCluster(t)
				stale := c.revokeKey(honestMembers...)
				stale.appendTicks(paddingCount - 1000)
				c.provider.refuseProbes()
				startFlood(c)
				c.waitForHeight(c.tipHeight.Load() + 30)
				epoch := c.getEpoch()
				c.requireConviction(c.readStale(c.newClient(client.Options{}), stale, 1), victimKey)
				c.requireVerdict(epoch, protocol.Convicted)
			})
		}
	}
}

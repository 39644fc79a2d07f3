package mockprovider

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// startFalseReports has the faulty aggregator and anonymous clients misuse what an honest provider signs.
func (c *cluster) startFalseReports() {
	p := c.provider
	c.startFaultyAggregator(func(listener *inbound.Server) {
		c.answerReports(listener, protocol.ViewConflicting, func(view protocol.Checkpoint, answer *protocol.ReportAnswer) {
			answer.Evidence = &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: view, Larger: view}}
		})
		handleRoute(listener, protocol.RouteEntries, func(_ context.Context, request *api.PageRequest) (wire.Message, error) {
			p.Lock()
			defer p.Unlock()
			return p.public.buildPage(request.Start, request.Start+rand.Uint64N(2), false), nil
		})
	})
	var connections [4]*transport.Client
	for _, member := range honestMembers {
		connections[member] = c.connectTo(c.cosigners.Group[member], faultyKey)
	}
	c.runRepeatedly(1, c.genesis.Ledger.BlockInterval(), func(ctx context.Context) {
		p.Lock()
		start := p.public.size
		p.public.appendWrite(p.public.state.NewWrite("owner", victimKey, []byte(protocol.GenerateHash().String())))
		page, oldView := p.public.buildPage(start, start+1, true), p.public.signCheckpoint(1+rand.Uint64N(start))
		p.Unlock()
		page.Values[0] = []byte("another value")
		for _, member := range honestMembers {
			_, _ = connections[member].Call(ctx, api.RouteCosign, wire.Encode(&api.CosignRequest{Start: start, Page: &api.Page{EntriesResponse: *page}}))
			c.attestAnonymously(ctx, member, oldView, page.Checkpoint)
		}
		tip, key := c.tip.Load(), protocol.GenerateKey()
		overdue := &protocol.OverdueReport{Epoch: tip.NextEpoch, Height: c.tipHeight.Load(), Reason: protocol.ReasonLogWithheld, Unaccounted: &page.Checkpoint}
		c.submitToAll(ctx, protocol.Transaction{Report: &protocol.Report{Overdue: overdue}}, faultyKey)
		c.submitToAll(ctx, protocol.Transaction{Bundle: &protocol.Bundle{BundleSummary: protocol.BundleSummary{Epoch: tip.OpenEpoch}, Folded: &oldView, Unknown: &page.Checkpoint}}, faultyKey)
		c.submitToAll(ctx, protocol.Transaction{DirectAttestation: c.newAttestation(key, oldView, page.Checkpoint)}, key)
	})
}

func (c *cluster) requireHonestProviderIsConsistent() {
	c.startFalseReports()
	c.provider.withholdConfirmations()
	reader := c.newClient(client.Options{})
	c.runRepeatedly(1, 200*time.Millisecond, func(ctx context.Context) {
		if _, err := reader.Get(ctx, otherKey); errors.Is(err, client.ErrViolation) || errors.Is(err, client.ErrRejected) {
			c.Errorf("a read from the honest provider returned %v", err)
		}
	})
	c.requireVerdict(0, protocol.Consistent)
	// The faulty member reports no ok, so the next verdict needs the restarted one.
	c.waitForHeight(2*c.genesis.Ledger.EpochBlocks + 8)
	c.stopAggregators[1]()
	c.waitForHeight(2*c.genesis.Ledger.EpochBlocks + 20)
	c.startAggregator(1)
	c.requireVerdict(1, protocol.Consistent)
}

// With short blocks, a busy machine would itself exceed the deadline.
func TestHonestProviderStaysConsistent(t *testing.T) {
	t.Parallel()
	skipUnlessFull(t)
	t.Run("false reports", func(t *testing.T) { startCluster(t).requireHonestProviderIsConsistent() })
	for name, startFlood := range ledgerFloods {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t)
			startFlood(c)
			c.requireHonestProviderIsConsistent()
		})
	}
}

// Each client asks a random member first, so some start with the faulty one.
func TestEndlessAnswerOfOneMemberPreventsNoConfirmation(t *testing.T) {
	skipUnlessFull(t)
	c := startCluster(t)
	c.answerSlowly()
	c.provider.withholdConfirmations()
	var sessions sync.WaitGroup
	for range 16 {
		reader := c.newClient(client.Options{})
		sessions.Go(func() {
			if item, err := reader.Get(c.Context(), otherKey); err != nil || !item.Confirmed {
				t.Errorf("Get returned Confirmed=%t and error %v; expected a confirmed item", item.Confirmed, err)
			}
		})
	}
	sessions.Wait()
}

// pushForgedPages streams 10 pages a second to each honest member under key. Each has a genuine checkpoint, and 8,192 writes with invalid signatures.
func (c *cluster) pushForgedPages(key *protocol.PrivateKey) {
	p := c.provider
	p.Lock()
	forged := p.public.state.NewWrite("owner", "k", []byte("value"))
	p.Unlock()
	forged.Version++
	entries := slices.Repeat([]protocol.Bytes{wire.Encode(&protocol.Entry{Write: forged})}, protocol.MaxPageItems)
	for _, member := range honestMembers {
		connection := c.connectTo(c.cosigners.Group[member], key)
		c.runRepeatedly(1, 100*time.Millisecond, func(ctx context.Context) {
			p.Lock()
			request := &api.CosignRequest{Start: p.public.size, Page: &api.Page{EntriesResponse: *p.public.buildPage(p.public.size, p.public.size, false)}}
			p.Unlock()
			request.Page.Entries = entries
			_, _ = connection.Call(ctx, api.RouteCosign, wire.Encode(request))
		})
	}
}

func TestForgedPagesDelayNoVerdict(t *testing.T) {
	t.Parallel()
	skipUnlessFull(t)
	t.Run("from the faulty aggregator", func(t *testing.T) {
		c := startCluster(t)
		c.pushForgedPages(faultyKey)
		c.requireHonestProviderIsConsistent()
	})
	t.Run("from the provider", func(t *testing.T) {
		c := startCluster(t)
		stale := c.revokeKey(honestMembers...)
		stale.appendTicks(paddingCount)
		c.pushForgedPages(protocoltest.NewKey("server0"))
		c.waitForHeight(c.tipHeight.Load() + 30)
		c.requireConviction(c.readStale(c.newClient(client.Options{}), stale, 1), victimKey)
	})
}

// The faulty member answers its peers first: with cosignatures of other heads, and with acknowledgment trees that are malformed or name a late epoch.
func TestFaultyPeerSpoilsNoAnswerOfAnHonestMember(t *testing.T) {
	c := startCluster(t)
	c.startFaultyAggregator(func(listener *inbound.Server) {
		handleRoute(listener, api.RouteCosign, func(_ context.Context, request *api.CosignRequest) (wire.Message, error) {
			return &api.CosignResponse{Cosignature: new(c.cosigners.Cosign(c.fabricateView(request.MinimumSize).TreeHead, faultyMember, faultyKey))}, nil
		})
		handleRoute(listener, protocol.RouteAttestBatch, func(_ context.Context, batch *protocol.AttestationBatch) (wire.Message, error) {
			late := protocol.AcknowledgmentTree{Epoch: 1000, Leaves: []protocol.AcknowledgedAttestation{{Statuses: []protocol.ViewStatus{protocol.ViewMatched}}}}
			c.cosigners.Log.SignAcknowledgmentTree(c.cosigners.Ledger, &late, []protocol.Hash{batch.Attestations[0].Hash()}, faultyKey)
			return &protocol.AcknowledgmentBatch{Trees: []protocol.AcknowledgmentTree{{}, late, late, {Leaves: []protocol.AcknowledgedAttestation{{Index: wire.MaxUint}}}}}, nil
		})
	})
	var view protocol.Checkpoint
	c.provider.runLocked(func() { view = c.provider.public.signCheckpoint(c.provider.public.size) })
	connection := c.anonymousConnections[honestMembers[0]]
	c.waitUntil("2f+1 relayed acknowledgments of a current epoch", func() bool {
		attestation, relayed := c.newAttestation(protocol.GenerateKey(), view), new(protocol.RelayedAcknowledgments)
		err := transport.CallWire(c.Context(), connection, protocol.RouteRelayAttest, attestation, relayed)
		return err == nil && len(slices.DeleteFunc(relayed.Acknowledgments, func(next protocol.RelayedAcknowledgment) bool {
			return next.Acknowledgment.Epoch == 1000 || c.cosigners.Log.VerifyRelayedAcknowledgment(c.cosigners.Ledger, c.cosigners.Group, attestation, &next) != nil
		})) == c.cosigners.Group.Quorum()
	})
	c.waitUntil("a confirmation in one view answer", func() bool {
		var answer protocol.ViewAnswer
		c.provider.runLocked(func() { view = c.provider.public.observeKey(otherKey).Checkpoint })
		if transport.CallWire(c.Context(), connection, protocol.RouteView, &protocol.ViewQuery{Log: c.cosigners.Log.ID, View: view}, &answer) != nil || answer.Confirmation == nil {
			return false
		}
		members, err := c.cosigners.VerifyDetachedConfirmation(view.TreeHead, answer.Confirmation)
		if err != nil {
			t.Errorf("an honest member sent an invalid confirmation: %v", err)
		}
		return c.cosigners.IsQuorum(members)
	})
}

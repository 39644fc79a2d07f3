package mockprovider

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// attestSession returns the covering epoch of the operations of session.
func (c *cluster) attestSession(session *client.Client) uint64 {
	c.Helper()
	results, err := session.Attest(c.Context())
	testutil.RequireNoError(c, err)
	if len(results) == 0 {
		// The schedule has already attested them.
		return c.genesis.Ledger.OpenEpochAt(c.tipHeight.Load() + 1)
	}
	return results[0].Epoch
}

// cheatWithoutEvidence receipts the revocation on one private branch, and serves the old version at a lower index of another.
// The two receipts do not contradict each other. It returns the covering epoch.
func (c *cluster) cheatWithoutEvidence(base *branch) uint64 {
	p, written, stale := c.provider, base.clone(), base.clone()
	written.appendTicks(4 * paddingCount)
	stale.appendTicks(2 * paddingCount)
	revocation := written.answerWrite(&protocol.WriteRequest{Writes: []protocol.WriteWithValue{{Write: *written.state.NewWrite("owner", victimKey, nil)}}})
	p.refuseProbes()
	for _, member := range honestMembers {
		c.attestAnonymously(c.Context(), member, revocation.Checkpoint)
	}
	victim := c.newClient(client.Options{})
	c.readStale(victim, stale, 1)
	return c.attestSession(victim)
}

// frontRunCommitments keeps 12 commitments pending that each add one entry and stay behind the clients' views.
func (c *cluster) frontRunCommitments(getEpoch func() uint64) {
	p := c.provider
	var sizes []uint64
	p.public.appendTicks(5000)
	c.runRepeatedly(1, 5*time.Millisecond, func(ctx context.Context) {
		latestSize := c.tip.Load().LatestCommitment().Size
		if sizes = slices.DeleteFunc(sizes, func(size uint64) bool { return size <= latestSize }); len(sizes) == 12 {
			return
		}
		previousSize := slices.Max(append([]uint64{latestSize}, sizes...))
		p.Lock()
		p.public.appendTicks(20)
		commitment := &protocol.ProvenCommitment{Commitment: p.signCommitment(getEpoch(), previousSize+1), Proof: p.public.proveRanges(previousSize+1, latestSize, previousSize)}
		view := p.public.signCheckpoint(p.public.size)
		p.Unlock()
		if c.submitToAll(ctx, protocol.Transaction{Commitment: commitment}, serverKey) {
			sizes = append(sizes, previousSize+1)
			c.attestAnonymously(ctx, honestMembers[len(sizes)%3], view)
		}
	})
}

// delayStrategies run with the provider's mutex held. Each tries to make the aggregators defer their overdue reports.
var delayStrategies = map[string]func(c *cluster, p *provider){
	"none": func(*cluster, *provider) {},
	"endless log": func(_ *cluster, p *provider) {
		p.public.appendTicks(paddingCount)
		p.delayPages(protocol.MaxPageItems, 200*time.Millisecond)
	},
	"slow full pages": func(_ *cluster, p *provider) {
		p.public.appendTicks(paddingCount)
		p.delayPages(protocol.MaxPageItems, 1500*time.Millisecond)
	},
	"slow values": func(_ *cluster, p *provider) {
		for index := range 400 {
			p.public.appendWrite(p.public.state.NewWrite("owner", fmt.Sprint("key", index), fmt.Append(nil, "value", index)))
		}
		p.buildPage = func(served *branch, request *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration) {
			if request.WithValues {
				return served.buildPage(request.Start, request.Start+1, true), time.Second
			}
			return served.buildPage(request.Start, served.size, false), 0
		}
	},
	"pruned log": func(_ *cluster, p *provider) {
		p.public.appendTicks(paddingCount)
		p.buildPage = func(*branch, *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration) { return nil, 0 }
	},
	"outdated commitments": func(c *cluster, _ *provider) { c.frontRunCommitments(func() uint64 { return 0 }) },
	"small commitments":    func(c *cluster, _ *provider) { c.frontRunCommitments(c.getEpoch) },
}

func (p *provider) delayPages(entryCount uint64, delay time.Duration) {
	p.buildPage = func(served *branch, request *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration) {
		return served.buildPage(request.Start, request.Start+entryCount, request.WithValues), delay
	}
}

// With -full the delay starts one epoch before the cheat, because epochs are decided in order.
func TestCheatWithoutEvidenceIsUnverifiedInTime(t *testing.T) {
	t.Parallel()
	for name, startDelay := range delayStrategies {
		t.Run(name, func(t *testing.T) {
			if name != "none" {
				skipUnlessFull(t)
			}
			c := startClusterWithDefaultBlocks(t)
			if *isFull {
				c.waitForHeight(c.genesis.Ledger.EpochBlocks - 10)
			}
			p := c.provider
			p.Lock()
			base := p.public.clone()
			startDelay(c, p)
			view := p.public.signCheckpoint(p.public.size)
			p.Unlock()
			c.attestAnonymously(c.Context(), 1, view)
			if *isFull {
				c.waitUntil("the close of epoch 0", func() bool { return c.tip.Load().OpenEpoch > 0 })
			}
			c.requireVerdict(c.cheatWithoutEvidence(base), protocol.Unverified)
		})
	}
}

// One member gets a view in the last moments of the window, so that the others may count it in the next epoch. The faulty member reports nothing.
func TestViewForOneMemberDoesNotSplitTheReports(t *testing.T) {
	t.Parallel()
	skipUnlessFull(t)
	for _, delayMillis := range []int{300, 500, 1000} {
		delay := time.Duration(delayMillis) * time.Millisecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			c := startCluster(t)
			c.provider.refuseProbes()
			c.waitForHeight(c.genesis.Ledger.EpochBlocks + c.genesis.Ledger.WindowBlocks - 1)
			time.Sleep(delay)
			c.attestAnonymously(c.Context(), 1, c.fabricateView(paddingCount))
			c.requireVerdict(0, protocol.Consistent, protocol.Unverified)
			c.requireVerdict(1, protocol.Unverified)
		})
	}
}

func TestWriteWithAWithheldValueIsNotSaved(t *testing.T) {
	c := startClusterWithDefaultBlocks(t)
	p, value := c.provider, []byte("manifest")
	p.runLocked(func() {
		p.buildPage = func(served *branch, request *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration) {
			served.state.Values[protocol.HashBytes(value)] = []byte("another value")
			return served.buildPage(request.Start, served.size, request.WithValues), 0
		}
	})
	c.runRepeatedly(1, c.genesis.Ledger.BlockInterval(), func(ctx context.Context) {
		tip := c.tip.Load()
		head := tip.LatestCommitment().TreeHead
		c.submitToAll(ctx, protocol.Transaction{Report: &protocol.Report{Held: &head}}, faultyKey)
		c.submitToAll(ctx, protocol.Transaction{Report: &protocol.Report{OK: &protocol.OKReport{Epoch: tip.NextEpoch, Commitment: head}}}, faultyKey)
	})
	owner := c.newClient(client.Options{SigningKey: ownerKey})
	write, err := owner.Put(c.Context(), "bob/manifest", value)
	testutil.RequireNoError(t, err)
	c.requireVerdict(c.attestSession(owner), protocol.Unverified)
	if saved := c.tip.Load().Progress.Saved.Size; saved >= write.Receipt.Head.Size {
		t.Errorf("the saved size is %d; expected less than the receipt size %d", saved, write.Receipt.Head.Size)
	}
}

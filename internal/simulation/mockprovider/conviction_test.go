package mockprovider

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// readStale has victim read keyCount keys from stale, with victimKey in the middle, and returns the time of the cheat.
func (c *cluster) readStale(victim *client.Client, stale *branch, keyCount int) time.Time {
	c.Helper()
	queries := make([]client.Query, keyCount+1)
	for index := range queries {
		queries[index].Key = fmt.Sprintf("%01024d", index)
	}
	queries[keyCount/2].Key, queries[keyCount].Key = victimKey, "marker"
	// The provider tells this request from a probe by one more key.
	c.provider.serveOnce("marker", stale)
	cheatTime := time.Now()
	items, err := victim.GetMany(c.Context(), queries)
	if err == nil && items[keyCount/2].Confirmed {
		c.Errorf("the stale read of version %d is confirmed", items[keyCount/2].Version)
	}
	c.Logf("the stale read returned error %v after %v", err, time.Since(cheatTime).Round(time.Millisecond))
	return cheatTime
}

// closeClient ends a session as a process does when it exits.
func (c *cluster) closeClient(session *client.Client) {
	if err := session.Close(c.Context()); err != nil {
		c.Logf("Close returned %v", err)
	}
	session.Network().Close()
}

// answerViewsFalsely makes the faulty aggregator call each view of stale matched, and cosign it.
func (c *cluster) answerViewsFalsely(stale *branch) {
	c.startFaultyAggregator(func(listener *inbound.Server) {
		c.answerReports(listener, protocol.ViewMatched, func(view protocol.Checkpoint, answer *protocol.ReportAnswer) {
			cosignatures := slices.Repeat([]protocol.Cosignature{c.cosigners.Cosign(view.TreeHead, faultyMember, faultyKey)}, 3)
			c.provider.runLocked(func() {
				answer.Acknowledgments[0].Confirmation, _ = protocol.NewDetachedConfirmation(view.Size, cosignatures, stale.readNode)
			})
		})
	})
}

// answerReports makes the faulty aggregator acknowledge each report with status, and forward none.
func (c *cluster) answerReports(listener *inbound.Server, status protocol.ViewStatus, edit func(protocol.Checkpoint, *protocol.ReportAnswer)) {
	handleRoute(listener, protocol.RouteReport, func(_ context.Context, report *protocol.ViewReport) (wire.Message, error) {
		answer := &protocol.ReportAnswer{Acknowledgments: []protocol.ReportAcknowledgment{c.cosigners.AcknowledgeReport(report, faultyMember, status, true, faultyKey)}}
		edit(report.View, answer)
		return answer, nil
	})
}

// answerSlowly makes the faulty aggregator send endless responses at 40 KiB/s, which the SDK counts as progress.
func (c *cluster) answerSlowly() {
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Length", "8000000")
		for wait.Sleep(request.Context(), 25*time.Millisecond) == nil {
			_, _ = writer.Write(make([]byte, 1024))
			if http.NewResponseController(writer).Flush() != nil {
				return
			}
		}
	})}
	listener := must(net.Listen("tcp", c.aggregators[faultyMember].ListenAddress))
	go func() { _ = server.Serve(listener) }()
	c.Cleanup(func() { _ = server.Close() })
}

// inflateProofs adds valid cuts to each range proof of stale, up to about 400 KiB. The reader must have no view.
func (c *cluster) inflateProofs(stale *branch) {
	c.provider.editRead = func(served *branch, response *protocol.ReadResponse) {
		if served == stale {
			cuts := response.Proof.Cuts
			for index := range uint64(400) {
				cuts = append(cuts, index*(served.size/401))
			}
			response.Proof = served.proveRanges(served.size, cuts...)
		}
	}
}

func TestReadThatMissesAConfirmedWriteIsConvicted(t *testing.T) {
	testutil.RequireLongTests(t)
	t.Parallel()
	cases := map[string]struct {
		tickCount uint64
		keyCount  int
		// prepare runs with the provider's mutex held.
		prepare func(c *cluster, stale *branch)
	}{
		"smaller branch":                 {0, 1, nil},
		"slightly larger branch":         {10, 1, nil},
		"largest branch":                 {protocol.MaxTreeSize - 2, 1, nil},
		"one of 1023 keys":               {paddingCount, 1023, nil},
		"false view answers":             {paddingCount, 1, (*cluster).answerViewsFalsely},
		"endless view answers":           {paddingCount, 1, func(c *cluster, _ *branch) { c.answerSlowly() }},
		"inflated proof":                 {paddingCount, 1, (*cluster).inflateProofs},
		"inflated proof of several keys": {paddingCount, 8, (*cluster).inflateProofs},
		"repeated cosignature": {paddingCount, 1, func(c *cluster, _ *branch) {
			c.provider.editConfirmation = func(_ *branch, confirmation *protocol.Confirmation) {
				confirmation.Cosignatures = slices.Repeat(confirmation.Cosignatures[:1], 3)
			}
		}},
		"cosignatures of the public branch": {1, 1, func(c *cluster, _ *branch) {
			c.provider.editConfirmation = func(served *branch, confirmation *protocol.Confirmation) {
				for _, cosignature := range c.provider.lastCosignatures {
					confirmation.Cosignatures = append(confirmation.Cosignatures, protocol.CompactCosignature{Member: cosignature.Member, Size: served.size, Signature: cosignature.Signature})
				}
			}
		}},
		"branch streamed to every member": {10, 1, func(c *cluster, _ *branch) {
			c.provider.selectMembers = func(*branch) []int { return honestMembers }
		}},
		"endless public branch": {2 * paddingCount, 1, func(c *cluster, _ *branch) { c.provider.public.appendTicks(paddingCount) }},
	}
	quickCases := []string{"smaller branch", "one of 1023 keys", "false view answers", "inflated proof of several keys", "repeated cosignature", "cosignatures of the public branch"}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			if !slices.Contains(quickCases, name) {
				skipUnlessFull(t)
			}
			c := startCluster(t)
			stale := c.revokeKey(honestMembers...)
			stale.appendTicks(min(test.tickCount, protocol.MaxTreeSize-stale.size-1))
			if test.prepare != nil {
				c.provider.runLocked(func() { test.prepare(c, stale) })
			}
			victim := c.newClient(client.Options{})
			cheatTime := c.readStale(victim, stale, test.keyCount)
			c.closeClient(victim)
			c.requireConviction(cheatTime, victimKey)
			c.waitUntil("ErrViolation in a new session", func() bool {
				item, err := c.newClient(client.Options{}).Get(c.Context(), otherKey)
				if item.Confirmed {
					t.Fatal("a read after the final conviction is confirmed")
				}
				return errors.Is(err, client.ErrViolation)
			})
		})
	}
}

// The session is established, so its calls do not wait. It closes before its first view query is due.
func TestBackgroundVictimThatClosesAtOnceConvicts(t *testing.T) {
	t.Parallel()
	for _, laterReadCount := range []int{0, 100} {
		t.Run(fmt.Sprint(laterReadCount, " later reads"), func(t *testing.T) {
			c := startCluster(t)
			victim := c.newClient(client.Options{Confirmation: client.ConfirmationBackground})
			must(victim.Get(c.Context(), otherKey))
			stale := c.revokeKey(honestMembers...)
			stale.appendTicks(paddingCount)
			c.answerViewsFalsely(stale)
			cheatTime := c.readStale(victim, stale, 1)
			for range laterReadCount {
				c.provider.serveOnce("later", stale)
				_, _ = victim.Get(c.Context(), "later")
			}
			c.closeClient(victim)
			c.requireConviction(cheatTime, victimKey)
		})
	}
}

// Each concurrent read gets its own branch. The stale one is neither the largest nor the smallest, and one is confirmed.
func TestStaleReadAmongConcurrentBranchesIsConvicted(t *testing.T) {
	const decoyCount = 24
	c := startCluster(t)
	p, stale := c.provider, c.revokeKey(honestMembers...)
	stale.appendTicks(paddingCount + 4500)
	branches := map[string]*branch{victimKey: stale, otherKey: p.public}
	var arrivals, calls sync.WaitGroup
	p.runLocked(func() {
		for index := range uint64(decoyCount) {
			decoy := p.public.clone()
			decoy.appendTicks(paddingCount + 1000*index)
			branches[fmt.Sprint("decoy", index)] = decoy
		}
		p.selectBranch = func(key string) *branch { return branches[key] }
	})
	victim, cheatTime := c.newClient(client.Options{}), time.Now()
	arrivals.Add(len(branches))
	for key := range branches {
		calls.Go(func() {
			arrivals.Done()
			arrivals.Wait()
			if item, _ := victim.Get(c.Context(), key); item.Confirmed && key != otherKey {
				t.Errorf("the read of %q on a private branch is confirmed", key)
			}
		})
	}
	calls.Wait()
	c.closeClient(victim)
	c.requireConviction(cheatTime, "")
}

// Members 1 and 2 cosign the revocation. The provider then offers the other branch to member 3, and to member 1 after a restart.
func TestTwoBranchesAreNotBothConfirmed(t *testing.T) {
	c := startCluster(t)
	p := c.provider
	c.stopAggregators[3]()
	stale := c.revokeKey(1, 2)
	stale.appendTicks(10)
	c.stopAggregators[1]()
	p.runLocked(func() { p.public = stale })
	c.answerViewsFalsely(stale)
	c.startAggregator(1)
	c.startAggregator(3)
	c.requireConviction(c.readStale(c.newClient(client.Options{}), stale, 1), "")
}

// The public branch itself returns to the old state root, in a tick.
func TestInvalidTickIsNotConfirmed(t *testing.T) {
	t.Parallel()
	for _, isWithheld := range []bool{false, true} {
		t.Run(fmt.Sprint("withheld=", isWithheld), func(t *testing.T) {
			c := startCluster(t)
			p, stale := c.provider, c.revokeKey(honestMembers...)
			p.runLocked(func() {
				p.public.state, p.public.stateRoot = stale.state, stale.stateRoot
				if validSize := p.public.size; isWithheld {
					p.buildPage = func(served *branch, request *protocol.EntriesRequest) (*protocol.EntriesResponse, time.Duration) {
						return served.buildPage(request.Start, validSize, request.WithValues), 0
					}
				}
			})
			victim := c.newClient(client.Options{})
			if cheatTime := c.readStale(victim, p.public, 1); !isWithheld {
				c.requireConviction(cheatTime, "")
				return
			}
			results, err := victim.Attest(c.Context())
			testutil.RequireNoError(t, err)
			c.requireVerdict(results[0].Epoch, protocol.Convicted)
		})
	}
}

// The receipts of more than 64 keys have a longer batch path than the response. One that exceeds the limit cannot be sent.
func TestReadWithoutEncodableReceiptsIsRejected(t *testing.T) {
	c := startCluster(t)
	stale := c.revokeKey(honestMembers...)
	stale.appendTicks(paddingCount)
	stale.path.Siblings = make([]protocol.Hash, protocol.MaxBatchDepth)
	c.provider.serveOnce("marker", stale)
	queries := append(slices.Repeat([]client.Query{{Key: victimKey}}, protocol.MaxReadKeys), client.Query{Key: "marker"})
	if _, err := c.newClient(client.Options{}).GetMany(c.Context(), queries); !errors.Is(err, client.ErrRejected) {
		t.Errorf("GetMany returned %v; expected ErrRejected", err)
	}
}

// The budget has no room for the receipts of the other keys, which the SDK sends first.
func TestSpentReceiptBudgetDelaysNoConviction(t *testing.T) {
	skipUnlessFull(t)
	c := startCluster(t)
	stale := c.revokeKey(honestMembers...)
	stale.appendTicks(paddingCount - 1000)
	c.provider.refuseProbes()
	c.floodReceipts(32, protocol.MaxUploadedReceipts)
	c.waitForHeight(c.tipHeight.Load() + 30)
	victim := c.newClient(client.Options{})
	cheatTime := c.readStale(victim, stale, 1023)
	c.closeClient(victim)
	c.requireConviction(cheatTime, victimKey)
}

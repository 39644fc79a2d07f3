package client_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

// countReceiptHolders returns the number of aggregators that have got a receipt of key.
func (f *fixture) countReceiptHolders(key string) (holderCount int) {
	f.change(func() {
		for _, aggregator := range f.aggregators {
			if slices.ContainsFunc(aggregator.uploads, func(observation protocol.Observation) bool { return observation.Key == key }) {
				holderCount++
			}
		}
	})
	return holderCount
}

func TestReceiptsOutlastAViewQueryThatReachesNobody(t *testing.T) {
	f := newFixture(t)
	fork, c := f.startLargerFork(), f.newClient(client.Options{Confirmation: client.ConfirmationWait})
	queries := []client.Query{{Key: "alice/key"}}
	for index := range protocol.MaxUploadedReceipts {
		queries = append(queries, client.Query{Key: fmt.Sprint("key", index)})
	}
	f.intercept(onRoute(protocol.RouteReport, failWith(protocol.CodeForbidden)), f.aggregators...)
	must(c.GetMany(client.WithServer(f.ctx, fork.endpoint), queries))
	expectError(t, c.Close(f.ctx), nil)
	expectEqual(t, "f+1 aggregators have the first receipt", f.countReceiptHolders("alice/key") >= 2, true)
}

func TestRefusedReceiptsAreOfferedInTheNextSession(t *testing.T) {
	f := newFixture(t)
	options := client.Options{Store: client.NewMemoryStore(), Confirmation: client.ConfirmationWait}
	fork, c := f.startLargerFork(), f.newClient(options)
	f.change(func() { f.answersViews = false })
	f.intercept(onRoute(protocol.RouteReceipts, failWith(protocol.CodeOverloaded)), f.aggregators...)
	must(c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key"))
	expectError(t, c.Close(f.ctx), nil)
	f.restartProcess()
	f.intercept(nil, f.aggregators...)
	expectError(t, f.newClient(options).Close(f.ctx), nil)
	expectEqual(t, "f+1 aggregators have the receipt", f.countReceiptHolders("alice/key") >= 2, true)
	expectEqual(t, "stored attestations", countKeys(options.Store, "attestation/"), 0)
}

// A provider that withholds its log makes every client upload receipts, and so makes the uploads slow.
func TestStalledReceiptUploadsLeaveTheAttestationCovered(t *testing.T) {
	f := newFixture(t)
	fork, c := f.startLargerFork(), f.newClient(client.Options{Confirmation: client.ConfirmationWait, ManualAttestation: true})
	var queries []client.Query
	for index := range 2 * protocol.MaxUploadedReceipts { // Their two uploads outlast the wait for a quorum.
		queries = append(queries, client.Query{Key: fmt.Sprint("key", index)})
	}
	f.intercept(onRoute(protocol.RouteReport, failWith(protocol.CodeForbidden)), f.aggregators...)
	must(c.GetMany(client.WithServer(f.ctx, fork.endpoint), queries))
	f.intercept(onRoute(protocol.RouteReceipts, stallCall), f.aggregators...)
	result := f.attest(c)
	expectEqual(t, "covered by the aggregators", result.Covered && !result.Direct, true)

	f.intercept(onRoute(protocol.RouteReport, failWith(protocol.CodeForbidden)), f.aggregators...)
	expectError(t, c.Close(f.ctx), nil)
	expectEqual(t, "f+1 aggregators have the receipt", f.countReceiptHolders("key0") >= 2, true)
}

func TestAttestationThatIsKeptForItsReceiptsStaysCovered(t *testing.T) {
	f := newFixture(t)
	var reportCount atomic.Int32
	options := client.Options{
		Store: client.NewMemoryStore(), Confirmation: client.ConfirmationWait, ManualAttestation: true,
		OnAttestation: func(client.AttestationResult) { reportCount.Add(1) },
	}
	fork, c := f.startLargerFork(), f.newClient(options)
	f.change(func() { f.answersViews = false })
	f.intercept(onRoute(protocol.RouteReceipts, failWith(protocol.CodeForbidden)), f.aggregators...)
	must(c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key"))
	expectError(t, c.Close(f.ctx), nil)

	f.restartProcess()
	f.intercept(onRoute(protocol.RouteAttest, failWith(protocol.CodeForbidden)), f.aggregators...)
	expectError(t, f.newClient(options).Close(f.ctx), nil)
	expectEqual(t, "stored attestations without a quorum", countKeys(options.Store, "attestation/"), 1)

	f.restartProcess()
	f.intercept(nil, f.aggregators...)
	expectError(t, f.newClient(options).Close(f.ctx), nil)
	expectEqual(t, "f+1 aggregators have the receipt", f.countReceiptHolders("alice/key") >= 2, true)
	expectEqual(t, "reports of coverage or of a post", reportCount.Load(), 1)
	expectEqual(t, "stored keys", countKeys(options.Store, "attestation/")+countKeys(options.Store, "covered/"), 0)
}

// A confirmed read needs no request to an aggregator. The audit needs an unconfirmed one's view and receipt at f+1 of them.
func TestReadOfAWithheldLogNeedsTwoRequestsPerWitness(t *testing.T) {
	const maxRequestCount = 4
	f := newFixture(t)
	fork, c := f.startLargerFork(), f.newClient(client.Options{Confirmation: client.ConfirmationWait})
	var requestCount atomic.Int32
	f.intercept(onRoute(protocol.RouteReport, func(_ context.Context, _ string, answer func() ([]byte, error)) ([]byte, error) {
		requestCount.Add(1)
		return answer()
	}), f.aggregators...)
	must(c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key"))
	if count := requestCount.Load(); count > maxRequestCount {
		t.Errorf("one read has caused %d requests to the aggregators; expected at most %d", count, maxRequestCount)
	}
	expectEqual(t, "f+1 aggregators have the receipt", f.countReceiptHolders("alice/key") >= 2, true)
}

func TestReadOfAWithheldLogNeedsOneRequest(t *testing.T) {
	f := newFixture(t)
	fork, c := f.startLargerFork(), f.newClient(client.Options{Confirmation: client.ConfirmationWait})
	f.change(func() { f.answersViews = true })
	must(c.Get(client.WithServer(f.ctx, fork.endpoint), "alice/key"))
	expectEqual(t, "request count", f.countCalls(protocol.RouteReport, f.aggregators...), 1)
	expectEqual(t, "2f+1 aggregators have the receipt", f.countReceiptHolders("alice/key") >= 3, true)
}

func TestReadsPauseUntilTheReportIsAcknowledged(t *testing.T) {
	f := newFixture(t)
	f.change(func() { f.withholdsConfirmations = true })
	c := f.newClient(client.Options{Confirmation: client.ConfirmationRequire})
	expectUnconfirmedRead := func() {
		ctx, cancel := context.WithTimeout(f.ctx, 1200*time.Millisecond)
		defer cancel()
		expectError(t, getError(c.Get(ctx, "key")), client.ErrUnconfirmed)
	}
	var firstRead sync.WaitGroup
	defer firstRead.Wait()
	firstRead.Go(expectUnconfirmedRead)
	waitUntil(t, "the view is reported", func() bool { return f.countCalls(protocol.RouteReport, f.aggregators...) > 0 })
	time.Sleep(time.Second) // The pause starts 1 s after the report, and not after the call.
	firstRead.Wait()
	for range 2 {
		expectUnconfirmedRead()
	}
	expectEqual(t, "reads at the provider", f.countCalls(protocol.RouteRead, f.servers...), 1)
	f.change(func() { f.withholdsConfirmations = false }) // The aggregators still refuse.
	expectEqual(t, "confirmed", f.get(c, "key").Confirmed, true)
}

package aggregator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestBatchEndsWhenFullOrAtTimeout(t *testing.T) {
	i, timeout := newIntake(nil), make(chan time.Time, 1)
	enqueue := func(count int) {
		for range count {
			i.enqueueAttestation(nil, nil)
		}
	}
	requireBatchSize := func(expected int) {
		t.Helper()
		if batch := i.collectBatch(<-i.received, timeout); len(batch) != expected {
			t.Fatalf("batch has %d submissions; expected %d", len(batch), expected)
		}
	}
	go enqueue(fullBatchSize)
	requireBatchSize(fullBatchSize)
	enqueue(maxBatchSize + 3)
	requireBatchSize(maxBatchSize)
	timeout <- time.Now()
	requireBatchSize(3)
}

type recordedFailure struct {
	responder
	err error
}

func (r *recordedFailure) Fail(err error) { r.err = err }

func TestBacklogOfAttestationsExpiresAndDelaysNoViewQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		i, call := newIntake(&aggregator{metrics: &metrics{refusedAttestations: prometheus.NewCounter(prometheus.CounterOpts{Name: "refused"})}}), new(recordedFailure)
		for range 2 * maxBatchSize {
			i.enqueueAttestation(call, nil)
		}
		query := &submission{kind: kindViewQuery}
		i.enqueueSubmission(query)
		time.Sleep(verificationTimeout + time.Millisecond)
		verified := i.verifyBatch(i.collectBatch(<-i.received, nil), new(protocol.SignatureBatch))
		if !slices.Equal(verified, []*submission{query}) || !protocol.HasCode(call.err, protocol.CodeOverloaded) {
			t.Errorf("%d submissions of the first batch pass, and the error is %v; expected only the query, and status 429", len(verified), call.err)
		}
	})
}

func TestViewBeyondLogWaitsOnlyWithoutBacklog(t *testing.T) {
	source := protocoltest.NewLog()
	store, err := directory.Open(directory.Options{Path: "log", FileSystem: vfs.NewMem(), Log: source.Log, MayLackValues: true})
	testutil.RequireNoError(t, err)
	defer store.Close()
	i, view := newIntake(&aggregator{identity: source.Log, log: &replayedLog{Store: store}}), source.AppendTick(protocol.Hash{})
	submitted := &submission{attestation: protocol.Attestation{Views: []protocol.Checkpoint{view}}, awaitedSize: view.Size}
	if i.routeBatch([]*submission{submitted}); len(i.waiting) != 1 || len(i.checked) != 0 {
		t.Fatalf("without a backlog, %d batches wait and %d are checked; expected 1 and 0", len(i.waiting), len(i.checked))
	}
	i.log.isFarBehind.Store(true)
	if i.routeBatch([]*submission{submitted}); len(i.checked) != 1 || !slices.Equal(submitted.statuses, []protocol.ViewStatus{protocol.ViewUnknown}) {
		t.Fatalf("with a backlog, %d batches are checked and the statuses are %v; expected 1 and [unknown]", len(i.checked), submitted.statuses)
	}
}

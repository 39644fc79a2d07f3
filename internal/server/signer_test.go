package server

import (
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestTicksBehindACommitmentAreHeldUntilTheLogReachesIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	client, target := &session{cluster: c}, c.replicas[0]
	var heads [3]protocol.TreeHead
	for index := range heads {
		client.requireValue(target, "key", nil)
		heads[index] = client.views.Checkpoints[0].TreeHead
	}
	// A second signer on the replica's store gets its events from the test, so no timer takes part.
	running := target.running
	r := &replica{cluster: running.cluster, store: running.store, log: running.log, signingKey: running.signingKey, metrics: running.metrics, ledger: new(ledgerFollower)}
	r.isHistoryChecked.Store(true)
	r.ledger.requiredSize.Store(heads[2].Size)
	s := newSigner(r)
	confirmTick := func(index uint64, head protocol.TreeHead) *appliedTick {
		tick := &appliedTick{rootReport: rootReport{index, head}, submissions: []*pendingSubmission{{}}}
		testutil.RequireNoError(t, s.handleEvent(signerEvent{tick: tick}))
		testutil.RequireNoError(t, s.handleEvent(signerEvent{peer: c.replicas[1].key, rootReport: tick.rootReport}))
		return tick
	}

	heads[1].Root[0]++
	prefix, nonPrefix := confirmTick(1, heads[0]), confirmTick(2, heads[1])
	if size := s.getCheckpoint().Size; size != 0 || prefix.submissions == nil || nonPrefix.submissions == nil {
		t.Fatalf("behind the commitment, size %d is signed or a tick is refused; expected both ticks to wait", size)
	}
	confirmTick(3, heads[2])
	if actual := s.getCheckpoint().TreeHead; actual != heads[2] || len(s.ticks) != 0 {
		t.Fatalf("signed head is %v with %d ticks waiting; expected %v and none", actual, len(s.ticks), heads[2])
	}
	if prefix.submissions == nil {
		t.Error("a held tick was refused although the confirmed log extends it")
	}
	if nonPrefix.submissions != nil {
		t.Error("a held tick was signed although the confirmed log does not extend it")
	}
}

func TestReplicaThatStaysBehindACommitmentStopsAdmitting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	target := c.replicas[0]
	target.running.ledger.requiredSize.Store(1 << 40)
	_, err := (&session{cluster: c}).read(target, protocol.KeyQuery{Key: "key"})
	requireCode(t, err, protocol.CodeUnavailable)
	waitUntil(t, "the replica reports that it is behind", func() bool { return strings.Contains(c.getStatus(target).Reason, "behind a checkpoint") })
}

package sequencing

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const testTickInterval = 6 * time.Millisecond

// testCore is the core of replica 1 with its store. Its requests are names.
type testCore struct {
	*Core[string]
	t     *testing.T
	store *directory.Store
}

// newTestCore returns a core whose log is current, in a cluster of three voters.
func newTestCore(t *testing.T, leader byte, readReplicaCount int) *testCore {
	configuration := &protocoltest.NewGenesis(1).Log
	identity := protocol.NewLog(configuration.Descriptor, nil)
	store, err := directory.Open(directory.Options{Path: "/store", FileSystem: vfs.NewMem(), Log: identity})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	membership := &replication.Membership{Voters: []protocol.PublicKey{{1}, {2}, {3}}}
	for index := range readReplicaCount {
		membership.ReadReplicas = append(membership.ReadReplicas, protocol.PublicKey{byte(4 + index)})
	}
	core := New[string](Config{
		Key: protocol.PublicKey{1}, Identity: identity, Configuration: configuration, Log: store,
		TickInterval: testTickInterval, ElectionTimeout: time.Second,
	}, replication.Status{Term: 2, Leader: protocol.PublicKey{leader}, HasAppliedTerm: true, Membership: membership, Configured: membership})
	core.Recovery.SetLedger(&contract.LogState{Configurations: []protocol.LogConfiguration{*configuration}})
	core.Recovery.Tick(0)
	for _, query := range core.Recovery.TakeEffects().Queries {
		core.Recovery.AddComparison(query, &api.LogComparison{IsRecovered: true})
	}
	core.Recovery.Tick(0)
	return &testCore{core, t, store}
}

func (c *testCore) takeEffects() Effects[string] {
	c.t.Helper()
	effects, err := c.TakeEffects()
	testutil.RequireNoError(c.t, err)
	return effects
}

// commit submits content and applies a batch of it, whose Raft index is the size of the log. damage may change the head.
func (c *testCore) commit(name string, content *Submission, damage func(*protocol.TreeHead)) protocol.TreeHead {
	c.Submit(c.now, name, content)
	return c.apply(content, damage)
}

func (c *testCore) apply(content *Submission, damage func(*protocol.TreeHead)) protocol.TreeHead {
	batch, err := DecodeBatch(wire.Encode(&encodedBatch{Submissions: [][]byte{content.Encode()}}))
	testutil.RequireNoError(c.t, err)
	sequenced, err := c.store.Sequence(directory.Batch{ReadsRoot: batch.ReadsRoot}, directory.Commit{})
	testutil.RequireNoError(c.t, err)
	if damage != nil {
		damage(&sequenced.Head)
	}
	c.AddTick(c.now, c.RecordBatch(c.now, sequenced.Head.Size, batch, sequenced.Head))
	return sequenced.Head
}

func (c *testCore) receiveRoot(peer byte, head protocol.TreeHead) {
	c.Receive(c.now, protocol.PublicKey{peer}, RouteRoot, wire.Encode(&rootReport{head.Size, head}))
}

// requireOutcomes compares the requests that were signed and refused since the previous effects.
func (c *testCore) requireOutcomes(expected string) {
	c.t.Helper()
	var signed, failed []string
	effects := c.takeEffects()
	for _, tick := range effects.Agreed {
		for _, pending := range tick.Submissions {
			signed = append(signed, pending.Requests)
		}
	}
	for _, failure := range effects.Failures {
		failed = append(failed, failure.Requests)
	}
	if actual := fmt.Sprint("signed ", signed, ", failed ", failed); actual != expected {
		c.t.Fatalf("%s; expected %s", actual, expected)
	}
}

func flipBit(head *protocol.TreeHead) { head.Root[0] ^= 1 }

func makeWrites(valueBytes int) *Submission {
	return &Submission{Writes: []protocol.WriteWithValue{{Write: protocol.Write{Key: "k", Version: 1}, Value: make([]byte, valueBytes)}}}
}

func TestHeadIsSignedOnlyAfterAPeerAgrees(t *testing.T) {
	c := newTestCore(t, 2, 0)
	head := c.commit("read", new(Submission), nil)
	other := head
	flipBit(&other)
	c.receiveRoot(2, other)
	c.requireOutcomes("signed [], failed []")
	if _, err := new(c.GetStatus()).CheckExport(head.Size, time.Minute); err == nil {
		t.Error("a disputed state may be exported")
	}
	c.receiveRoot(3, head)
	c.requireOutcomes("signed [read], failed []")

	other = c.commit("outvoted", new(Submission), flipBit)
	flipBit(&other)
	c.receiveRoot(2, other)
	c.receiveRoot(3, other)
	if _, err := c.TakeEffects(); !errors.Is(err, ErrDiverged) || c.GetStatus().Head != head {
		t.Errorf("an outvoted replica has error %v and checkpoint %v", err, c.GetStatus().Head)
	}
}

func TestTicksBehindACommitmentAreHeldUntilTheLogReachesIt(t *testing.T) {
	c := newTestCore(t, 2, 0)
	c.SetLedger(&contract.LogState{Configurations: []protocol.LogConfiguration{*c.config.Configuration}, Views: []contract.View{{Checkpoint: protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: 3}}}}})
	c.receiveRoot(2, c.commit("prefix", new(Submission), nil))
	c.receiveRoot(2, c.commit("branch", new(Submission), flipBit))
	c.requireOutcomes("signed [], failed []")
	c.receiveRoot(2, c.commit("last", new(Submission), nil))
	c.requireOutcomes("signed [prefix last], failed [branch]")
}

func TestReplicaThatStaysBehindACommitmentStopsAdmitting(t *testing.T) {
	c := newTestCore(t, 2, 0)
	c.receiveRoot(2, c.commit("first", new(Submission), nil))
	c.Tick(TimerInterval)
	c.Tick(2 * TimerInterval)
	c.SetLedger(&contract.LogState{Configurations: []protocol.LogConfiguration{*c.config.Configuration}, Views: []contract.View{{Checkpoint: protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: 100}}}}})
	c.receiveRoot(2, c.commit("held", new(Submission), nil))
	if c.Tick(3 * TimerInterval); c.GetStatus().Refusal != "" {
		t.Errorf("a replica that has just fallen behind refuses: %s", c.GetStatus().Refusal)
	}
	if c.Tick(2 * RequestTimeout); !strings.Contains(c.GetStatus().Refusal, "behind a checkpoint") {
		t.Errorf("refusal is %q; expected it to name the checkpoint", c.GetStatus().Refusal)
	}
	c.requireOutcomes("signed [first], failed [held]")
}

func TestQueuedWritesAreNotResent(t *testing.T) {
	c, first := newTestCore(t, 2, 0), makeWrites(1)
	requireResends := func(expected int, description string) {
		t.Helper()
		isOtherRoute := func(message Message) bool { return message.Route != RouteVerify }
		if actual := len(slices.DeleteFunc(c.takeEffects().Messages, isOtherRoute)); actual != expected {
			t.Fatalf("%s: %d submissions were sent; expected %d", description, actual, expected)
		}
	}
	c.Submit(0, "first", first)
	c.Submit(100*time.Millisecond, "second", makeWrites(1))
	requireResends(2, "at first")
	c.now = 600 * time.Millisecond
	c.apply(first, nil)
	c.Tick(c.now)
	requireResends(0, "after a predecessor that took longer")
	cluster := c.cluster
	cluster.Term++
	c.SetCluster(c.now, cluster)
	requireResends(1, "in a new term")
	c.Tick(1700 * time.Millisecond)
	requireResends(1, "shortly before the request timeout")
}

func TestLeaderShedsItsClientsWhileReplicationNeedsIt(t *testing.T) {
	const heavyBytes = 16 << 10
	for name, test := range map[string]struct {
		readReplicaCount, valueBytes int
		isLate, isUnapplied          bool
		expected                     Admission
	}{
		"light writes":              {3, 10, false, false, AdmitAll},
		"heavy writes, four peers":  {2, heavyBytes, false, false, AdmitNone},
		"heavy writes, three peers": {1, heavyBytes, false, false, AdmitAll},
		"late rounds, only voters":  {0, 10, true, false, AdmitAll},
		"late rounds, three peers":  {1, 10, true, false, AdmitFew},
		"late rounds, five peers":   {3, 10, true, false, AdmitNone},
		"writes that do not commit": {0, 10, false, true, AdmitFew},
	} {
		c := newTestCore(t, 1, test.readReplicaCount)
		for now := time.Duration(0); now < 2*loadWindow; {
			step := c.NextStep(now, 0, true)
			if step.SubmitsWrites {
				c.Receive(now, protocol.PublicKey{2}, RoutePropose, encodeTestSubmission(uint64(now), test.valueBytes))
			}
			for _, message := range c.takeEffects().Messages {
				if message.Route == RouteCollect {
					c.Receive(now, message.To, RouteCollected, message.Data)
				}
			}
			if step.Wait != WaitForDeadline {
				continue
			}
			if now = step.Deadline; test.isLate {
				now += 2 * testTickInterval
			}
			if !test.isUnapplied {
				c.apply(new(Submission), nil)
			}
		}
		if actual := c.GetStatus().Admission; actual != test.expected {
			t.Errorf("%s: admission is %d; expected %d", name, actual, test.expected)
		}
		if expected := test.isUnapplied || test.valueBytes == heavyBytes; c.GetStatus().IsUplinkBusy != expected {
			t.Errorf("%s: IsUplinkBusy is not %t", name, expected)
		}
		if c.Tick(c.now + sheddingDuration); c.GetStatus().Admission != AdmitAll {
			t.Errorf("%s: an idle leader has admission %d", name, c.GetStatus().Admission)
		}
	}
}

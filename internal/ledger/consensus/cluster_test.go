package consensus

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const stepsPerSlot = 10

var (
	testCache = protocol.NewSignatureCache(1 << 16)
	bothModes = []protocol.FinalityMode{protocol.FinalityQuorum, protocol.FinalityDepth}
)

// member is one process. Two members with the same index equivocate.
type member struct {
	index       int
	application api.Application
	core        *Core // nil while down
	// storage includes the writes after the last sync, and durable does not.
	storage, durable MemoryStorage
	unsynced         []effect.Write
	side             int
	isFaulty         bool
	// clockStep is the error of its clock, in slots.
	clockStep    int64
	lastVoteSlot uint64
}

type delivery struct {
	from, to *member
	encoded  []byte
}

// cluster runs cores on a virtual clock. It fails the test as soon as two honest members disagree on a final block.
type cluster struct {
	t       testing.TB
	genesis *protocol.Genesis
	random  *rand.Rand
	members []*member
	step    uint64
	queue   map[uint64][]delivery
	// A message takes minDelay to maxDelay steps, or is lost with probability lossRate.
	minDelay, maxDelay uint64
	lossRate           float64
	retainedBlocks     uint64
	mayHalt            bool
	finalHashes        map[uint64]protocol.Hash
}

func newCluster(t testing.TB, validatorCount int, mode protocol.FinalityMode, seed uint64) *cluster {
	return newClusterWithApplications(t, ledgertest.NewGenesis(validatorCount, mode), seed, func(int) api.Application { return ledgertest.Application{} })
}

func newClusterWithApplications(t testing.TB, genesis *protocol.Genesis, seed uint64, newApplication func(index int) api.Application) *cluster {
	c := &cluster{
		t: t, genesis: genesis, random: rand.New(rand.NewPCG(seed, 0)), queue: map[uint64][]delivery{},
		minDelay: 1, maxDelay: 3, retainedBlocks: 40, finalHashes: map[uint64]protocol.Hash{},
	}
	for index := range genesis.Validators {
		c.members = append(c.members, &member{index: index, application: newApplication(index), durable: MemoryStorage{}})
	}
	for _, m := range c.members {
		c.start(m)
	}
	return c
}

func (c *cluster) getSlot() uint64 { return c.step / stepsPerSlot }

func (c *cluster) readClock(m *member) uint64 { return uint64(max(0, int64(c.getSlot())+m.clockStep)) }

// start starts or restarts m as after a power loss.
func (c *cluster) start(m *member) {
	m.storage, m.unsynced = maps.Clone(m.durable), nil
	core, err := New(Config{
		Genesis: c.genesis, Key: ledgertest.NewKey(m.index), Application: m.application, Storage: m.storage, Cache: testCache,
		StartSlot: c.readClock(m), Incarnation: c.step << 20, RetainedBlocks: c.retainedBlocks,
	})
	if err != nil {
		c.t.Fatalf("start validator %d: %v", m.index, err)
	}
	m.core = core
	c.applyEffects(m)
}

func (c *cluster) applyEffects(m *member) {
	effects := m.core.TakeEffects()
	m.storage.Apply(effects.Writes)
	if m.unsynced = append(m.unsynced, effects.Writes...); effects.Sync {
		m.durable.Apply(m.unsynced)
		m.unsynced = nil
	}
	for _, envelope := range slices.Concat(effects.Messages, effects.MessagesAfterSync) {
		c.sendMessage(m, envelope)
	}
	if m.isFaulty {
		return
	}
	if err := m.core.Err(); err != nil && !c.mayHalt {
		c.t.Fatalf("validator %d halted in slot %d: %v", m.index, c.getSlot(), err)
	}
	if effects.Sync && !c.mayHalt {
		c.checkFinalBlocks(m)
	}
}

func (c *cluster) checkFinalBlocks(m *member) {
	for n := m.core.tree.final; n != nil; n = n.parent {
		expected, found := c.finalHashes[n.Header.Height]
		if found && expected != n.hash {
			c.t.Fatalf("slot %d: validator %d has final block %s at height %d; expected %s", c.getSlot(), m.index, n.hash, n.Header.Height, expected)
		}
		c.finalHashes[n.Header.Height] = n.hash
	}
}

func (c *cluster) sendMessage(from *member, envelope Envelope) {
	if vote := envelope.Message.Vote; vote != nil && !from.isFaulty {
		if vote.Target.Slot <= from.lastVoteSlot {
			c.t.Fatalf("validator %d voted for slot %d after slot %d", from.index, vote.Target.Slot, from.lastVoteSlot)
		}
		from.lastVoteSlot = vote.Target.Slot
	}
	encoded := wire.Encode(envelope.Message)
	for _, to := range c.members {
		if (envelope.To == Broadcast || envelope.To == to.index) && to.side == from.side && c.random.Float64() >= c.lossRate {
			step := c.step + c.minDelay + c.random.Uint64N(c.maxDelay-c.minDelay+1)
			c.queue[step] = append(c.queue[step], delivery{from, to, encoded})
		}
	}
}

// runSteps advances the clock. A step delivers its messages, then starts the slot if one begins.
func (c *cluster) runSteps(count uint64) {
	for range count {
		c.step++
		for _, d := range c.queue[c.step] {
			message := new(Message)
			if err := wire.Decode(d.encoded, message); err != nil {
				c.t.Fatal(err)
			}
			if d.to.core != nil {
				d.to.core.Receive(d.from.index, message)
				c.applyEffects(d.to)
			}
		}
		delete(c.queue, c.step)
		for _, m := range c.members {
			if m.core != nil {
				m.core.Tick(c.readClock(m))
				c.applyEffects(m)
			}
		}
	}
}

// runSlots stops in the middle of a slot, after its block has arrived.
func (c *cluster) runSlots(count uint64) {
	c.runSteps((c.getSlot()+count)*stepsPerSlot + stepsPerSlot/2 - c.step)
}

func (c *cluster) submit(m *member, transaction []byte) error {
	err := m.core.Submit(transaction)
	c.applyEffects(m)
	return err
}

func (c *cluster) mustSubmit(m *member, transaction []byte) {
	c.t.Helper()
	if err := c.submit(m, transaction); err != nil {
		c.t.Fatalf("submit to validator %d: %v", m.index, err)
	}
}

func (c *cluster) listRunning() (running []*member) {
	for _, m := range c.members {
		if m.core != nil && !m.isFaulty {
			running = append(running, m)
		}
	}
	return running
}

func (m *member) getTip() *chainBlock { return m.core.tree.getTip() }

func (m *member) getFinalHeight() uint64 { return m.core.tree.final.Header.Height }

// requireNormal checks that all running validators share a tip and that finality is exactly k behind it.
func (c *cluster) requireNormal() {
	c.t.Helper()
	running := c.listRunning()
	for _, m := range running {
		tip := m.getTip()
		if err := m.core.CheckReady(); err != nil {
			c.t.Fatalf("slot %d: %v", c.getSlot(), err)
		}
		if tip.hash != running[0].getTip().hash {
			c.t.Fatalf("slot %d: validator %d has tip %+v; expected %+v", c.getSlot(), m.index, tip.Header, running[0].getTip().Header)
		}
		if expected := subtractSaturating(tip.Header.Height, ledgertest.GetFinalityDepth(c.genesis)); m.getFinalHeight() != expected {
			c.t.Fatalf("slot %d: validator %d has final height %d; expected %d", c.getSlot(), m.index, m.getFinalHeight(), expected)
		}
	}
}

// listRecords returns the verified final records of m.
func (c *cluster) listRecords(m *member) (records []api.Record) {
	c.t.Helper()
	for {
		page, err := m.core.GetRecordPage(uint64(len(records)))
		if err == nil {
			_, err = page.Verify(c.genesis, testCache, uint64(len(records)))
		}
		if err != nil {
			c.t.Fatalf("records of validator %d: %v", m.index, err)
		}
		if len(page.Records) == 0 {
			return records
		}
		records = append(records, page.Records...)
	}
}

func (c *cluster) getHighestFinal() uint64 {
	return slices.MaxFunc(c.listRunning(), func(first, second *member) int {
		return cmp.Compare(first.getFinalHeight(), second.getFinalHeight())
	}).getFinalHeight()
}

func newRegistered(sender uint8, sequence uint64) []byte {
	return ledgertest.NewTransaction(api.ClassRegistered, sender, sequence, 1)
}

func runInBothModes(t *testing.T, test func(*testing.T, protocol.FinalityMode)) {
	for _, mode := range bothModes {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			test(t, mode)
		})
	}
}

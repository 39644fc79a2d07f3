package ledgerfault

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

var testCache = protocol.NewSignatureCache(1 << 16)

// cluster runs cores on a virtual clock, and delivers each message within its slot.
type cluster struct {
	*testing.T
	genesis *protocol.Genesis
	// cores are those that run.
	cores       []*Core
	storages    map[*Core]consensus.MemoryStorage
	slot        uint64
	deliveries  []func()
	mayHalt     bool
	finalHashes map[uint64]protocol.Hash
}

func newCluster(t *testing.T, validatorCount int, mode protocol.FinalityMode) *cluster {
	c := &cluster{T: t, genesis: ledgertest.NewGenesis(validatorCount, mode), storages: map[*Core]consensus.MemoryStorage{}, finalHashes: map[uint64]protocol.Hash{}}
	for index := range validatorCount {
		storage := consensus.MemoryStorage{}
		core, err := consensus.New(consensus.Config{Genesis: c.genesis, Key: ledgertest.NewKey(index), Application: ledgertest.Application{}, Storage: storage, Cache: testCache})
		testutil.RequireNoError(t, err)
		c.cores = append(c.cores, NewCore(c.genesis, core))
		c.storages[c.cores[index]] = storage
	}
	c.runSlots(20)
	return c
}

func (c *cluster) applyEffects(from *Core) {
	effects := from.TakeEffects()
	c.storages[from].Apply(effects.Writes)
	for _, envelope := range slices.Concat(effects.Messages, effects.MessagesAfterSync) {
		for _, to := range c.cores {
			if envelope.To == consensus.Broadcast || envelope.To == to.GetIndex() {
				c.deliveries = append(c.deliveries, func() {
					to.Receive(from.GetIndex(), envelope.Message)
					c.applyEffects(to)
				})
			}
		}
	}
	final, _ := from.GetFinal()
	if expected, found := c.finalHashes[final.Height]; !c.mayHalt && (from.Err() != nil || (found && final.Hash() != expected)) {
		c.Fatalf("validator %d has a conflicting final block at height %d, or error %v", from.GetIndex(), final.Height, from.Err())
	}
	c.finalHashes[final.Height] = final.Hash()
}

func (c *cluster) deliverMessages() {
	for ; len(c.deliveries) > 0; c.deliveries = c.deliveries[1:] {
		c.deliveries[0]()
	}
}

func (c *cluster) runSlots(count uint64) {
	for range count {
		c.slot++
		for _, core := range c.cores {
			core.Tick(c.slot)
			c.applyEffects(core)
		}
		c.deliverMessages()
	}
}

func (c *cluster) submit(sender uint8, sequence uint64) ([]byte, error) {
	transaction := ledgertest.NewTransaction(api.ClassRegistered, sender, sequence, 1)
	err := c.cores[0].Submit(transaction)
	c.applyEffects(c.cores[0])
	c.deliverMessages()
	return transaction, err
}

func (c *cluster) injectFault(fault Fault) {
	for _, core := range c.cores {
		core.InjectFault(fault)
	}
}

func getStatus(core *Core) *api.Status { return core.GetStatus(api.StatusRequest{}) }

// requireNormal checks that all validators share a tip and that finality is exactly k behind it.
func (c *cluster) requireNormal() {
	c.Helper()
	expected := getStatus(c.cores[0]).Tip
	for _, core := range c.cores {
		if status := getStatus(core); status.Tip != expected || status.Final.Height+ledgertest.GetFinalityDepth(c.genesis) != expected.Height {
			c.Fatalf("slot %d: validator %d has tip %+v and final height %d; expected tip %+v", c.slot, status.Validator, status.Tip, status.Final.Height, expected)
		}
	}
}

// runFork submits one transaction per slot until the fork ends, and returns them.
func (c *cluster) runFork(depth, firstSequence uint64) (fork Fork, transactions [][]byte) {
	var running []int
	for _, core := range c.cores {
		running = append(running, core.GetIndex())
	}
	fork = PlanFork(c.genesis, running, c.slot+1, depth)
	return fork, c.runPlannedFork(fork, firstSequence)
}

func (c *cluster) runPlannedFork(fork Fork, firstSequence uint64) (transactions [][]byte) {
	c.injectFault(Fault{Fork: &fork})
	for c.runSlots(fork.StartSlot - 1 - c.slot); slices.ContainsFunc(c.cores, (*Core).IsForking); c.runSlots(1) {
		transaction, err := c.submit(0, firstSequence+uint64(len(transactions)))
		testutil.RequireNoError(c.T, err)
		transactions = append(transactions, transaction)
	}
	return transactions
}

func (c *cluster) requireLosersReorganized(fork Fork) {
	c.Helper()
	for _, core := range c.cores {
		if all := getStatus(core).Reorganizations; slices.Contains(fork.Losers, core.GetIndex()) && (len(all) == 0 || all[len(all)-1].Depth != fork.Depth) {
			c.Fatalf("loser %d has reorganizations %+v; expected depth %d", core.GetIndex(), all, fork.Depth)
		}
	}
}

func TestForkHasExactDepthAndOrphansReturnInOrder(t *testing.T) {
	for _, mode := range []protocol.FinalityMode{protocol.FinalityQuorum, protocol.FinalityDepth} {
		for _, size := range []struct{ validators, down int }{{7, 0}, {7, 2}, {31, 0}} {
			c := newCluster(t, size.validators, mode)
			c.cores = slices.Delete(c.cores, 1, 1+size.down)
			observer, sequence := c.cores[0], uint64(0)
			for depth := uint64(1); depth <= protocol.MaxForkDepth; depth++ {
				fork, expected := c.runFork(depth, sequence)
				if sequence += uint64(len(expected)); size.down == 0 && uint64(len(expected)) != 2*depth+1 {
					t.Errorf("%s %+v: a fork of depth %d took %d slots", mode, size, depth, len(expected))
				}
				c.requireLosersReorganized(fork)
				c.requireNormal()
				headsSequence := observer.GetSequence()
				for winningTip := getStatus(observer).Tip; getStatus(observer).Tip == winningTip; {
					c.runSlots(1)
				}
				c.requireNormal()
				heads, err := observer.GetHeads(headsSequence)
				if testutil.RequireNoError(t, err); size.down == 0 && !reflect.DeepEqual(heads.Blocks[0].Transactions, expected) {
					t.Fatalf("%s %+v: the block after a fork of depth %d has %x; expected %x", mode, size, depth, heads.Blocks[0].Transactions, expected)
				}
				c.runSlots(3)
			}
			if status := getStatus(observer); status.OrphanedTransactions == 0 || status.OrphanedTransactions != status.ReincludedTransactions {
				t.Errorf("%s %+v: %d transactions orphaned and %d included again", mode, size, status.OrphanedTransactions, status.ReincludedTransactions)
			}
		}
	}
}

func TestForkDeeperThanKChangesNoFinalBlockInQuorumMode(t *testing.T) {
	c := newCluster(t, 7, protocol.FinalityQuorum)
	fork, _ := c.runFork(20, 0)
	c.requireLosersReorganized(fork)
	c.runSlots(12)
	c.requireNormal()
}

func TestForkDeeperThanKHaltsTheLosersInDepthMode(t *testing.T) {
	c := newCluster(t, 7, protocol.FinalityDepth)
	c.mayHalt = true
	// Only a majority can finalize the losing branch.
	fork := PlanFork(c.genesis, []int{0, 1, 2, 3, 4, 5, 6}, c.slot+1, 15)
	fork.Losers = []int{0, 2, 4, 6}
	c.runPlannedFork(fork, 0)
	c.runSlots(40)
	for index, core := range c.cores {
		if isLoser := slices.Contains(fork.Losers, index); errors.Is(core.Err(), consensus.ErrFinalityConflict) != isLoser {
			t.Errorf("validator %d (loser: %t) has error %v", index, isLoser, core.Err())
		}
	}
}

func TestOutageKeepsBlocksEmptyAndLosesNoPendingTransaction(t *testing.T) {
	for haltBlocks, expectedBlocks := range map[bool]uint64{false: 20, true: 0} {
		c := newCluster(t, 7, protocol.FinalityQuorum)
		before, _ := c.cores[0].GetTip()
		_, err := c.submit(0, 0)
		testutil.RequireNoError(t, err)
		c.injectFault(Fault{Outage: &Outage{StartSlot: c.slot, EndSlot: c.slot + 21, HaltBlocks: haltBlocks}})
		if _, err := c.submit(1, 0); !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Fatalf("submission during an outage: %v", err)
		}
		c.runSlots(20)
		if tip, _ := c.cores[0].GetTip(); tip.Height != before.Height+expectedBlocks || tip.TotalWrites != 0 {
			t.Fatalf("haltBlocks %t: tip is %+v after %+v", haltBlocks, tip, before)
		}
		c.runSlots(2)
		if _, state := c.cores[0].GetTip(); state != (ledgertest.State{1}) {
			t.Fatalf("haltBlocks %t: state is %v after the outage", haltBlocks, state)
		}
	}
}

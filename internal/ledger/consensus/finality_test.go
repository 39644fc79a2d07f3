package consensus

import (
	"flag"
	"fmt"
	"maps"
	"reflect"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestFinalityArrivesAtDepthK(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		for _, validatorCount := range []int{4, 7, 31} {
			c := newCluster(t, validatorCount, mode, 1)
			for slot := uint64(1); slot <= 30; slot++ {
				c.runSlots(1)
				c.requireNormal()
				if height := c.members[0].getTip().Header.Height; height != slot {
					t.Fatalf("%d validators: tip height is %d in slot %d", validatorCount, height, slot)
				}
			}
		}
	})
}

func TestLongEvenPartitionDelaysFinalityAndBoundsMemory(t *testing.T) {
	c := newCluster(t, 4, protocol.FinalityQuorum, 4)
	c.runSlots(30)
	c.members[1].side, c.members[3].side = 1, 1
	partitionHeight := c.members[0].getTip().Header.Height
	c.mustSubmit(c.members[0], newRegistered(0, 0))
	c.mustSubmit(c.members[1], newRegistered(1, 0))
	c.runSlots(2*maxUnfinalizedBlocks + 100)
	for _, m := range c.members {
		if unfinalized := m.getTip().Header.Height - m.getFinalHeight(); m.getFinalHeight() > partitionHeight || unfinalized != maxUnfinalizedBlocks {
			t.Fatalf("validator %d has final height %d and %d unfinalized blocks", m.index, m.getFinalHeight(), unfinalized)
		}
	}
	c.members[1].side, c.members[3].side = 0, 0
	c.runSlots(60)
	c.requireNormal()
	if records := c.listRecords(c.members[2]); len(records) != 2 {
		t.Fatalf("%d final records; expected one from each side", len(records))
	}
}

func TestFinalityContinuesWhenMessagesTakeNearlyASlot(t *testing.T) {
	c := newCluster(t, 7, protocol.FinalityQuorum, 5)
	c.minDelay, c.maxDelay = stepsPerSlot/2, 2*stepsPerSlot
	c.runSlots(200)
	if tipHeight := c.members[0].getTip().Header.Height; c.members[0].getFinalHeight()+20 < tipHeight {
		t.Fatalf("final height is %d at tip height %d", c.members[0].getFinalHeight(), tipHeight)
	}
}

func TestWipedValidatorSyncsStateAndRecordsAfterPruning(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		c := newCluster(t, 7, mode, 6)
		c.runSlots(2)
		const recordCount = 2*maxPageRecords + 100
		for sequence := range uint64(recordCount) {
			if c.mustSubmit(c.members[0], newRegistered(0, sequence)); sequence%50 == 0 {
				c.runSlots(1)
			}
		}
		c.runSlots(2 * c.retainedBlocks)
		wiped := c.members[3]
		wiped.durable = MemoryStorage{}
		c.start(wiped)
		if _, err := wiped.core.GetHeads(0); !protocol.HasCode(err, protocol.CodeUnavailable) {
			t.Fatalf("a recovering validator answered with %v", err)
		}
		c.runSlots(16)
		c.start(wiped)
		c.runSlots(16)
		c.requireNormal()

		expected := c.listRecords(c.members[0])
		if actual := c.listRecords(wiped); len(expected) != recordCount || !reflect.DeepEqual(actual, expected) {
			t.Fatalf("the validators have %d and %d records; expected %d identical ones", len(actual), len(expected), recordCount)
		}
		for index := uint64(0); index < recordCount; index += 37 {
			proof, err := wiped.core.GetRecordProof(index)
			if err != nil || proof.Verify(c.genesis, testCache) != nil || proof.Block.Hash() != c.finalHashes[proof.Block.Height] {
				t.Fatalf("record %d has proof %+v and error %v", index, proof, err)
			}
		}
		if blocks, _ := c.members[0].storage.List(blockPrefix); uint64(len(blocks)) != c.retainedBlocks+1+c.genesis.Ledger.ConfirmationDepth {
			t.Errorf("%d blocks are stored with %d retained", len(blocks), c.retainedBlocks)
		}
	})
}

func TestWholeClusterRestartsHoursLater(t *testing.T) {
	runInBothModes(t, func(t *testing.T, mode protocol.FinalityMode) {
		c := newCluster(t, 7, mode, 7)
		c.runSlots(2)
		c.mustSubmit(c.members[0], newRegistered(0, 0))
		c.runSlots(30)
		finalHeight := c.getHighestFinal()
		c.step += 100_000 * stepsPerSlot
		for _, m := range c.members {
			if c.start(m); m.getFinalHeight() != finalHeight {
				t.Fatalf("validator %d restarted at final height %d; expected %d", m.index, m.getFinalHeight(), finalHeight)
			}
		}
		c.runSlots(16)
		c.requireNormal()
		if len(c.listRecords(c.members[6])) != 1 || c.getHighestFinal() < finalHeight+12 {
			t.Fatalf("final height is %d after %d", c.getHighestFinal(), finalHeight)
		}
	})
}

// runRandomFaults runs 7 validators. Validator 0 has a twin with the same key,
// which equivocates whenever the two see different chains, and validator 1 may
// restart with an old or empty disk. All others lose power at random.
func runRandomFaults(t testing.TB, seed uint64) *cluster {
	c := newCluster(t, 7, protocol.FinalityQuorum, seed)
	twin := &member{index: 0, application: ledgertest.Application{}, durable: MemoryStorage{}, isFaulty: true}
	c.members[0].isFaulty, c.members = true, append(c.members, twin)
	c.start(twin)
	oldDisk := MemoryStorage{}
	for range 10 {
		c.maxDelay, c.lossRate = 1+c.random.Uint64N(3*stepsPerSlot), []float64{0, 0, 0.05, 0.3}[c.random.IntN(4)]
		sideCount := 1 + c.random.IntN(2)
		for _, m := range c.members {
			m.side = c.random.IntN(sideCount)
			if action := c.random.IntN(12); action == 0 {
				m.core = nil
			} else if m.core == nil || action == 1 {
				c.start(m)
			}
		}
		c.members[0].side, twin.side = 0, sideCount-1
		if action := c.random.IntN(6); action == 0 {
			c.members[1].durable = maps.Clone(oldDisk)
			c.start(c.members[1])
		} else if action == 1 {
			oldDisk = maps.Clone(c.members[1].durable)
		}
		for range 1 + c.random.IntN(45) {
			if m := c.members[c.random.IntN(len(c.members))]; m.core != nil {
				sender := uint8(c.random.IntN(3))
				_, state := m.core.GetTip()
				_ = c.submit(m, newRegistered(sender, state.(ledgertest.State)[sender])) // a recovering validator refuses
			}
			c.runSlots(1)
		}
	}
	c.maxDelay, c.lossRate = 3, 0
	for _, m := range c.members {
		if m.side = 0; m.isFaulty {
			m.core = nil
		} else if m.core == nil {
			c.start(m)
		}
	}
	return c
}

var seedCount = flag.Uint64("seeds", 40, "number of seeds of the random fault test")

func TestRandomFaultsKeepSafetyAndRestoreProgress(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := runRandomFaults(t, seed)
			finalHeight := c.getHighestFinal()
			c.runSlots(45)
			c.requireNormal()
			if c.getHighestFinal() <= finalHeight {
				t.Fatalf("final height stays at %d", finalHeight)
			}
			if !reflect.DeepEqual(c.listRecords(c.members[1]), c.listRecords(c.members[2])) {
				t.Fatal("validators 1 and 2 have different final records")
			}
		})
	}
}

func TestSeedDeterminesStorage(t *testing.T) {
	first, second := runRandomFaults(t, 1), runRandomFaults(t, 1)
	for index, m := range first.members {
		if !reflect.DeepEqual(m.storage, second.members[index].storage) {
			t.Fatalf("member %d has different storage in two runs of one seed", index)
		}
	}
}

func BenchmarkSlot(b *testing.B) {
	for _, validatorCount := range []int{7, 31} {
		b.Run(fmt.Sprint(validatorCount), func(b *testing.B) {
			c := newCluster(b, validatorCount, protocol.FinalityQuorum, 1)
			for b.Loop() {
				c.runSlots(1)
			}
		})
	}
}

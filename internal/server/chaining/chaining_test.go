package chaining

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func newRequest(key string, version uint64) Request[uint64] {
	write := protocol.Write{Key: key, Version: version, Predecessor: protocol.Hash{1}}
	return Request[uint64]{Call: version, Writes: []protocol.WriteWithValue{{Write: write}}, Cost: 1}
}

func getZeroVersion(string) uint64 { return 0 }

func expectCalls(t *testing.T, actual []uint64, expected ...uint64) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("the calls are %v; expected %v", actual, expected)
	}
}

// Submissions commit in any order, as they do when different replicas check their signatures.
func TestShuffledChainAppliesInOrder(t *testing.T) {
	const chainLength = 40
	for seed := range uint64(200) {
		random, core, version := rand.New(rand.NewPCG(seed, 0)), Core[uint64]{}, uint64(0)
		var submissions [][]uint64
		for arrivals := random.Perm(chainLength); len(arrivals)+len(submissions) > 0; {
			var due []uint64
			if len(submissions) == 0 || (len(arrivals) > 0 && random.IntN(2) == 0) {
				request := newRequest("key", uint64(arrivals[0]+1))
				request.IsLarge, arrivals = random.IntN(5) == 0, arrivals[1:]
				due = core.Admit(0, []Request[uint64]{request}, func(string) uint64 { return version })
			} else {
				index := random.IntN(len(submissions))
				for _, next := range submissions[index] {
					if version++; next != version {
						t.Fatalf("seed %d: version %d is submitted; expected %d", seed, next, version)
					}
					due = append(due, core.RecordApplied(&protocol.Write{Key: "key", Version: next})...)
				}
				submissions = slices.Delete(submissions, index, index+1)
			}
			if len(due) > 0 {
				submissions = append(submissions, due)
			}
		}
		if _, isHolding := core.GetNextExpiry(); version != chainLength || isHolding || len(core.waiters) > 0 || core.heldCost != 0 {
			t.Fatalf("seed %d: the key has version %d and the core is %+v; expected %d and no held request", seed, version, core, chainLength)
		}
	}
}

func TestWaitingChainSharesOneSubmission(t *testing.T) {
	var core Core[uint64]
	large := newRequest("key", 5)
	large.IsLarge = true
	expectCalls(t, core.Admit(0, []Request[uint64]{large, newRequest("key", 4), newRequest("key", 3), newRequest("other", 1)}, getZeroVersion), 1)
	expectCalls(t, core.RecordApplied(&protocol.Write{Key: "key", Version: 2}), 3, 4)
	expectCalls(t, core.RecordApplied(&protocol.Write{Key: "key", Version: 4}), 5)
}

func TestHoldIsBoundedInTimeAndMemory(t *testing.T) {
	var core Core[uint64]
	costly, unchained := newRequest("costly", 7), newRequest("unchained", 8)
	costly.Cost, unchained.Writes[0].Write.Predecessor = maxHeldCost, protocol.Hash{}
	expectCalls(t, core.Admit(0, []Request[uint64]{newRequest("key", 2), costly, unchained}, getZeroVersion), 7, 8)
	expectCalls(t, core.Admit(1, []Request[uint64]{newRequest("key", 3)}, getZeroVersion))
	expectCalls(t, core.Expire(MaxHoldTime-1))
	expectCalls(t, core.Expire(MaxHoldTime), 2, 3)
	if expiresAt, isHolding := core.GetNextExpiry(); isHolding {
		t.Errorf("a request is still held until %s", expiresAt)
	}
}

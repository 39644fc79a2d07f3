package aggregator

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// hintedLog has a zero root at every size.
type hintedLog struct {
	audit.Log
	size atomic.Uint64
}

func (l *hintedLog) GetCheckpointSize() uint64 { return l.size.Load() }

func (*hintedLog) HeadAt(size uint64) (protocol.TreeHead, error) {
	return protocol.TreeHead{Size: size}, nil
}

func TestOnlySignedViewsThatTheLogLacksGetPriority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, key, adopted := new(hintedLog), protocol.GenerateKey(), make(chan uint64, 8)
		identity := &protocol.Log{}
		identity.Origin, identity.ServerKey = "hints", key.Public()
		hints := newViewHints(log, identity, func(view protocol.Checkpoint) { adopted <- view.Size })
		sign := func(size uint64, root byte, key *protocol.PrivateKey) []byte {
			return wire.Encode(new(identity.SignCheckpoint(protocol.TreeHead{Size: size, Root: protocol.Hash{root}}, key)))
		}
		classify := func(encoded ...[]byte) func() inbound.HandshakeClass { return hints.classifyHints(encoded) }
		log.size.Store(10)
		if classify(sign(5, 0, key), sign(6, 1, protocol.GenerateKey()), sign(20, 1, protocol.GenerateKey()), []byte("invalid"), nil) != nil {
			t.Error("a matched, forged or invalid hint has priority")
		}
		dials := []func() inbound.HandshakeClass{classify(sign(5, 0, key), sign(6, 1, key)), classify(sign(11, 0, key)), classify(sign(12, 1, key)), classify(sign(20, 1, key))}
		if classify(sign(6, 1, key)) != nil {
			t.Error("a repeated hint has priority")
		}
		requireClasses := func(expected ...inbound.HandshakeClass) {
			t.Helper()
			for index, getClass := range dials {
				if getClass == nil || getClass() != expected[index] {
					t.Fatalf("dial %d does not have class %d", index, expected[index])
				}
			}
		}
		requireClasses(inbound.HandshakeUrgent, inbound.HandshakeUndecided, inbound.HandshakeUndecided, inbound.HandshakeUndecided)
		log.size.Store(15)
		time.Sleep(hintReplayTimeout)
		requireClasses(inbound.HandshakeUrgent, inbound.HandshakeOrdinary, inbound.HandshakeUrgent, inbound.HandshakeElevated)
		time.Sleep(hintAdoptionDelay)
		if len(adopted) != 3 || !slices.Equal(slices.Sorted(slices.Values([]uint64{<-adopted, <-adopted, <-adopted})), []uint64{6, 12, 20}) {
			t.Error("the adopted views are not those that the log lacks")
		}
		if classify(sign(6, 1, key)) == nil {
			t.Error("the repetition of a report has no priority")
		}

		for size := range uint64(maxHintChecksPerSecond) {
			classify(wire.Encode(&protocol.Checkpoint{TreeHead: protocol.TreeHead{Size: 100 + size}}))
		}
		if classify(sign(21, 1, key)) != nil || classify(sign(7, 1, key)) == nil {
			t.Error("a flood of views beyond the log must exhaust their signature checks, and only theirs")
		}
	})
}

// The provider signs any number of views beyond the log, and only a receipt shows which one is a victim's.
func TestFloodOfHintsLeavesPriorityToAPaddedBranch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, identity := protocol.GenerateKey(), &protocol.Log{}
		identity.Origin, identity.ServerKey = "hints", key.Public()
		hints := newViewHints(new(hintedLog), identity, func(protocol.Checkpoint) {})
		var err error
		for size := range uint64(maxHintChecksPerSecond) {
			if hints.classifyHints([][]byte{wire.Encode(new(identity.SignCheckpoint(protocol.TreeHead{Size: 1 + size}, key)))}) == nil {
				err = fmt.Errorf("the view of size %d gets no priority", 1+size)
			}
		}
		testutil.ExpectFailure(t, err)
	})
}

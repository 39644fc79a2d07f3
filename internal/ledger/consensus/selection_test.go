package consensus

import (
	"math"
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
)

type acceptingExecution struct{ api.Execution }

func (acceptingExecution) Apply([]byte) error { return nil }

func TestPaddedTransactionsLeaveCapacityForDirectAttestations(t *testing.T) {
	server, aggregator := api.Admission{Class: api.ClassRegistered}, api.Admission{Class: api.ClassRegistered, Sender: [32]byte{1}}
	for name, padded := range map[string][]*mempoolEntry{
		"the server":                   {{admission: server, writes: 24}, {admission: server, writes: 76}},
		"the server and an aggregator": {{admission: server, writes: 80}, {admission: aggregator, writes: 20}},
	} {
		for _, hasAttestation := range []bool{false, true} {
			m, expected := newMempool(100, DefaultLimits()), padded
			if m.pending = padded; hasAttestation {
				expected = []*mempoolEntry{{admission: api.Admission{Class: api.ClassQueued}, writes: 5}}
				m.pending = slices.Concat(padded, expected)
			}
			selected := m.selectEntries(acceptingExecution{}, m.blockWrites, math.MaxInt).selected
			for _, entry := range expected {
				if !slices.Contains(selected, entry) {
					t.Errorf("with padding by %s, the block lacks the entry of class %d and %d writes", name, entry.admission.Class, entry.writes)
				}
			}
		}
	}
}

func TestDirectAttestationsLeaveCapacityForTheLargestTransaction(t *testing.T) {
	for _, blockWrites := range []uint64{80, 100} {
		m, largest := newMempool(blockWrites, DefaultLimits()), &mempoolEntry{admission: api.Admission{Class: api.ClassRegistered}, writes: 80}
		for sender := range byte(200) {
			m.pending = append(m.pending, &mempoolEntry{admission: api.Admission{Class: api.ClassQueued, Sender: [32]byte{sender}}, writes: 1})
		}
		if m.pending = append(m.pending, largest); !slices.Contains(m.selectEntries(acceptingExecution{}, blockWrites, math.MaxInt).selected, largest) {
			t.Errorf("a block of %d writes lacks the largest transaction", blockWrites)
		}
	}
}

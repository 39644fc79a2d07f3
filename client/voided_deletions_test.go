package client

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOneMemberCannotProveAVoidedDeletion(t *testing.T) {
	group, held, invented := protocoltest.NewGenesis(1).Log.AggregatorGroups[0], protocol.VoidedDeletion{Key: "held", Version: 1}, protocol.VoidedDeletion{Key: "invented", Version: 1}
	lists := [][]protocol.VoidedDeletion{{held}, {held}, {invented, invented}, nil}
	for responseCount, expected := range map[int][]VoidedDeletion{4: {{held, true}}, 3: {{held, true}, {invented, false}}} {
		if actual := mergeVoidedDeletions(group, lists[:responseCount]); !slices.Equal(actual, expected) {
			t.Errorf("%d responses give %+v; expected %+v", responseCount, actual, expected)
		}
	}
}

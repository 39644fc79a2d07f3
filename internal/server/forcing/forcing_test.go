package forcing

import (
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestDeletionOfAReplacedOwnerKeyIsNotSubmitted(t *testing.T) {
	replaced, online := protocol.PublicKey{1}, protocol.PublicKey{2}
	deletions := []protocol.Write{{Key: "key", IsForced: true, Signer: replaced}, {Key: "key", IsForced: true, Signer: online}, {Key: "name/key", IsForced: true, RegistrationVersion: 1}}
	policy := &protocol.SignedPolicy{OwnerPolicy: protocol.OwnerPolicy{OnlineKey: online}}
	if selected := new(Core).SelectDeletions(0, protocol.PublicKey{3}, policy, deletions); !slices.Equal(selected, deletions[1:]) {
		t.Errorf("the selected deletions are %+v; expected those of the online key and of the publisher", selected)
	}
}

func TestFaultyMemberUsesOnlyItsOwnRate(t *testing.T) {
	var core Core
	flood := make([]protocol.Write, 10*api.MaxForcedDeletions)
	for index := range flood {
		flood[index] = protocol.Write{Key: "flood", Version: uint64(index), IsForced: true}
	}
	faulty, honest, deletion := protocol.PublicKey{1}, protocol.PublicKey{2}, []protocol.Write{{Key: "key", IsForced: true}, {Key: "ordinary"}}
	for index, step := range []struct {
		now       time.Duration
		member    protocol.PublicKey
		deletions []protocol.Write
		expected  int
	}{
		{0, faulty, flood, 4 * api.MaxForcedDeletions}, {0, faulty, deletion, 0}, {0, honest, deletion, 1},
		{resubmitInterval - 1, honest, deletion, 0}, {resubmitInterval, honest, deletion, 1}, {time.Second, faulty, flood, 2 * api.MaxForcedDeletions},
	} {
		if count := len(core.SelectDeletions(step.now, step.member, nil, step.deletions)); count != step.expected {
			t.Errorf("step %d selects %d deletions; expected %d", index, count, step.expected)
		}
	}
}

package mirror

import (
	"errors"
	"testing"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

func TestTrustedSizeFollowsTheMembers(t *testing.T) {
	m := openMirror(t, Options{Path: t.TempDir()})
	defer m.Close()
	deletion := aggregator.Status{Status: audit.Status{WithheldKey: "key"}}
	policy := aggregator.Status{Status: audit.Status{PolicySuspension: audit.SuspensionPolicyWithheld}, Suspension: audit.SuspensionMissingView}
	var cosignedSize uint64
	for _, step := range []struct {
		name         string
		statuses     []aggregator.Status
		expectedSize uint64
	}{
		{"one member overstates its size", []aggregator.Status{{CosignedSize: 900}, {CosignedSize: 7}, {CosignedSize: 8}, {}}, wire.MaxUint},
		{"one member claims a withholding", []aggregator.Status{deletion, {}, {}, {}}, wire.MaxUint},
		{"two members claim it", []aggregator.Status{deletion, deletion, {CosignedSize: 900}, {}}, 7},
		{"no member answers", make([]aggregator.Status, 4), 7},
		{"a quorum cosigns again", []aggregator.Status{deletion, {CosignedSize: 20}, {CosignedSize: 21}, {CosignedSize: 22}}, wire.MaxUint},
		{"a policy is withheld", []aggregator.Status{policy, policy, {}, {}}, 20},
		{"the policy has applied", []aggregator.Status{{CosignedSize: 30}, {CosignedSize: 30}, {CosignedSize: 30}, {}}, wire.MaxUint},
		{"members without policy_suspension", []aggregator.Status{{Suspension: audit.SuspensionPolicyWithheld, CosignedSize: 30}, {Suspension: audit.SuspensionUnknownPolicy, CosignedSize: 30}, {CosignedSize: 30}, {}}, 30},
	} {
		var err error
		cosignedSize, err = m.recordMemberStatuses(make(protocol.AggregatorGroup, 4), step.statuses, cosignedSize)
		expectNoError(t, err)
		if size, err := m.FindTrustedSize(); size != step.expectedSize || errors.Is(err, ErrWithheld) != (size != wire.MaxUint) {
			t.Errorf("%s: the size is %d, with error %v; expected %d", step.name, size, err, step.expectedSize)
		}
	}
}

// Only one member answers, and the others have stopped cosigning for the same deletion.
func TestMirrorThatReachesOneMemberKnowsOfAWithheldRevocation(t *testing.T) {
	m := openMirror(t, Options{Path: t.TempDir()})
	defer m.Close()
	statuses := []aggregator.Status{{Status: audit.Status{WithheldKey: "key"}}, {}, {}, {}}
	_, err := m.recordMemberStatuses(make(protocol.AggregatorGroup, 4), statuses, 7)
	expectNoError(t, err)
	var failure error
	if _, err := m.FindTrustedSize(); !errors.Is(err, ErrWithheld) {
		failure = errors.New("an export takes every entry that the provider has signed")
	}
	testutil.ExpectFailure(t, failure)
}

package migration

import (
	"slices"
	"testing"

	"github.com/tallyrod/tallyrod/protocol"
)

func TestUncertainHeadsSufficeOnlyBesideAMemberThatIsCatchingUp(t *testing.T) {
	group := protocol.AggregatorGroup{{URL: "0"}, {URL: "1"}, {URL: "2"}, {URL: "3"}}
	configurations := []protocol.LogConfiguration{{AggregatorGroups: []protocol.AggregatorGroup{group}}}
	for name, c := range map[string]struct {
		headCount      uint64
		catchingUpURLs []string
		isSufficient   bool
	}{
		"the fourth is catching up":        {3, []string{"3"}, true},
		"the fourth is silent":             {3, nil, false},
		"one with a head is catching up":   {3, []string{"0"}, false},
		"more than f have lost their disk": {2, []string{"2", "3"}, false},
	} {
		var heads []memberHead
		for member := range c.headCount {
			heads = append(heads, memberHead{LastHead: protocol.LastHead{Member: member}, isUncertain: true})
		}
		isCatchingUp := func(member protocol.Endpoint) bool { return slices.Contains(c.catchingUpURLs, member.URL) }
		if actual := hasSufficientHeads(configurations, heads, isCatchingUp); actual != c.isSufficient {
			t.Errorf("%s: hasSufficientHeads is %t; expected %t", name, actual, c.isSufficient)
		}
	}
}

package recovery

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

var (
	configuration = &protocoltest.NewGenesis(1).Log
	identity      = protocol.NewLog(configuration.Descriptor, nil)
	serverKey     = protocoltest.NewKey("server")
)

// openLog returns a log with one tick for each letter of ticks.
func openLog(t *testing.T, ticks string) *directory.Store {
	store, err := directory.Open(directory.Options{Path: "/store", FileSystem: vfs.NewMem(), Log: identity})
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	for _, letter := range ticks {
		_, err := store.Sequence(directory.Batch{TimestampMillis: uint64(letter)}, directory.Commit{})
		testutil.RequireNoError(t, err)
	}
	return store
}

func newLeader(store *directory.Store) *Core {
	c, membership := New(Config{Key: protocol.PublicKey{1}, Identity: identity, Configuration: configuration, Log: store}), &replication.Membership{Voters: []protocol.PublicKey{{1}, {2}, {3}}}
	c.SetCluster(replication.Status{Leader: protocol.PublicKey{1}, HasAppliedTerm: true, Membership: membership, Configured: membership})
	c.SetLedger(&contract.LogState{Configurations: []protocol.LogConfiguration{*configuration}})
	return c
}

func compareLog(t *testing.T, store *directory.Store, request api.CompareRequest) *api.LogComparison {
	head := store.GetStatus().Head
	prefix, err := store.HeadAt(min(request.Size, head.Size))
	response := &api.LogComparison{IsRecovered: true, Size: head.Size, Prefix: prefix}
	if request.WithPage && request.Size < head.Size {
		pageRequest := &api.PageRequest{EntriesRequest: protocol.EntriesRequest{Start: request.Size, WithValues: true}, AcceptsProposal: true}
		response.Page, err = store.AnswerPage(pageRequest, protocol.Checkpoint{}, identity.SignProposal(head, serverKey))
	}
	testutil.RequireNoError(t, err)
	return response
}

func TestLeaderContinuesTheLogOfAQuorum(t *testing.T) {
	distantView := identity.SignCheckpoint(protocol.TreeHead{Size: 1 << 40}, serverKey)
	setRecoveredCount := func(count int) func(int, *api.LogComparison) {
		return func(member int, response *api.LogComparison) { response.IsRecovered = member < count }
	}
	for name, test := range map[string]struct {
		own, members, expected, refusal string
		change                          func(member int, response *api.LogComparison)
	}{
		"longest log":             {own: "a", members: "ab abc abcd a", expected: "abcd"},
		"empty log":               {members: "ab ab a", expected: "ab"},
		"longer abandoned branch": {own: "a", members: "axyz ab ab a", expected: "ab"},
		"undecided branches":      {own: "a", members: "axyz ab a", expected: "a", refusal: RefusalUnchecked},
		"two responses":           {own: "a", members: "a a", expected: "a", refusal: RefusalUnchecked},
		"split":                   {own: "ab", members: "ab ab ax ax", expected: "ab", refusal: RefusalSplit},
		"split beyond the log":    {own: "a", members: "abc abc abx abx", expected: "ab", refusal: RefusalSplit},
		"ledger outage":           {own: "a", members: "a a a ab", expected: "ab", change: setRecoveredCount(2)},
		"outage without a member": {own: "a", members: "a a a", expected: "a", refusal: RefusalUnchecked, change: setRecoveredCount(2)},
		"one recovered member":    {own: "a", members: "a a a a", expected: "a", refusal: RefusalUnchecked, change: setRecoveredCount(1)},
		"new group is ahead":      {own: "a", members: "a a a a abc abc abc a", expected: "abc"},
		"old group is ahead":      {own: "a", members: "axyz ab ab ab a a a a", expected: "ab"},
		"new group is silent":     {own: "a", members: "a a a a a a", expected: "a", refusal: RefusalUnchecked},
		"new group from a listing": {own: "a", members: "abc abc abc abc abcd abcd abcd", expected: "abcd", change: func(member int, response *api.LogComparison) {
			if member >= 4 && response.Prefix.Size < 3 {
				response.FirstIndex, response.Page = 3, nil
			}
		}},
		"forged proposal": {own: "a", members: "abx ab ab ab", expected: "ab", change: func(member int, response *api.LogComparison) {
			if member == 0 && response.Page != nil {
				response.Page.Proposal.Signature[0]++
			}
		}},
		"pruned entries": {own: "a", members: "abc abc abc", expected: "a", refusal: RefusalPruned, change: func(_ int, response *api.LogComparison) {
			response.FirstIndex, response.Page = 2, nil
		}},
		"view beyond every log": {own: "a", members: "a a a a", expected: "a", refusal: "tallyrod migrate", change: func(_ int, response *api.LogComparison) {
			response.View = distantView
		}},
	} {
		t.Run(name, func(t *testing.T) {
			store := openLog(t, test.own)
			var members []*directory.Store
			for ticks := range strings.FieldsSeq(test.members) {
				members = append(members, openLog(t, ticks))
			}
			c, endpoints := newLeader(store), slices.Clone(configuration.AggregatorGroups[0])
			if groupSize := len(endpoints); len(members) > groupSize { // The further members take over in a handover.
				for index := range groupSize {
					endpoints = append(endpoints, protocol.Endpoint{PublicKey: protocol.PublicKey{byte(10 + index)}})
				}
				c.tip.Configurations = append(c.tip.Configurations, protocol.LogConfiguration{FirstEpoch: 1, AggregatorGroups: []protocol.AggregatorGroup{endpoints[groupSize:]}})
			}
			for now := time.Duration(0); now < 5*GracePeriod; now += QueryTimeout {
				c.Tick(now)
				effects := c.TakeEffects()
				for _, query := range effects.Queries {
					if member := slices.Index(endpoints, query.To); member < len(members) {
						response := compareLog(t, members[member], query.Request)
						if test.change != nil {
							test.change(member, response)
						}
						c.AddComparison(query, response)
					}
				}
				if load := new(Load); effects.Proposal != nil {
					testutil.RequireNoError(t, wire.Decode(effects.Proposal, load))
					for range 2 { // The repetition must change nothing.
						testutil.RequireNoError(t, store.RestoreEntries(load.Start, load.Entries, load.Values, directory.Commit{}))
					}
				}
			}
			if actual, expected := store.GetStatus().Head, openLog(t, test.expected).GetStatus().Head; actual != expected {
				t.Errorf("the head is %v; expected %v", actual, expected)
			}
			if refusal := c.FindRefusal(store.Size()); !strings.Contains(refusal, test.refusal) || (refusal == "") != (test.refusal == "") {
				t.Errorf("the refusal is %q; expected %q", refusal, test.refusal)
			}
		})
	}
}

func TestServedHeadProvesOnlyALogThatContainsIt(t *testing.T) {
	for served, expected := range map[string]bool{"a": true, "x": false, "ab": false} {
		c := newLeader(openLog(t, "a"))
		c.Tick(0)
		c.AddServedHead(protocol.PublicKey{2}, openLog(t, served).GetStatus().Head)
		if c.Tick(1); c.GetStatus().IsCurrent != expected {
			t.Errorf("beside a voter with the log %q, IsCurrent is %t", served, !expected)
		}
	}
}

func TestCurrentLogServesDespiteAnAggregatorsLargerView(t *testing.T) {
	store := openLog(t, "ab")
	c := newLeader(store)
	for now := time.Duration(0); now < 5*monitorInterval; now += QueryTimeout {
		wasCurrent := c.GetStatus().IsCurrent
		c.Tick(now)
		for _, query := range c.TakeEffects().Queries {
			response := compareLog(t, store, query.Request)
			if wasCurrent {
				response.View = identity.SignCheckpoint(protocol.TreeHead{Size: 1 << 40}, serverKey)
			}
			c.AddComparison(query, response)
		}
	}
	if refusal := c.FindRefusal(store.Size()); refusal != "" {
		t.Errorf("refusal is %q; expected none", refusal)
	}
}

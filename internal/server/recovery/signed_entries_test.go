package recovery

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// runRestore lets c load into store what the members of group 0 respond.
func runRestore(t *testing.T, c *Core, store *directory.Store, respond func(member int, request api.CompareRequest) *api.LogComparison) {
	for now := time.Duration(0); now < 30*time.Second; now += QueryTimeout {
		c.Tick(now)
		effects := c.TakeEffects()
		for _, query := range effects.Queries {
			c.AddComparison(query, respond(slices.Index(configuration.AggregatorGroups[0], query.To), query.Request))
		}
		if load := new(Load); effects.Proposal != nil {
			testutil.RequireNoError(t, wire.Decode(effects.Proposal, load))
			testutil.RequireNoError(t, store.RestoreEntries(load.Start, load.Entries, load.Values, directory.Commit{}))
		}
	}
}

// compareSignedLog is compareLog with a page of one entry under a checkpoint.
func compareSignedLog(t *testing.T, store *directory.Store, request api.CompareRequest) *api.LogComparison {
	response, head := compareLog(t, store, request), store.GetStatus().Head
	if page := response.Page; page != nil {
		proof, err := protocol.ProveRanges(protocol.NormalizeCuts(head.Size, request.Size, request.Size+1), store.ReadNode)
		testutil.RequireNoError(t, err)
		page.Checkpoint, page.Proposal, page.Proof, page.Entries, page.Values = identity.SignCheckpoint(head, serverKey), nil, proof, page.Entries[:1], page.Values[:1]
	}
	return response
}

func TestSignedEntriesAreLoadedFromAnyMember(t *testing.T) {
	for rebuiltCount := range 5 {
		for _, isSigned := range []bool{true, false} {
			store, held := openLog(t, "a"), openLog(t, "abc")
			c := newLeader(store)
			runRestore(t, c, store, func(member int, request api.CompareRequest) *api.LogComparison {
				response := compareLog(t, held, request)
				if isSigned {
					response = compareSignedLog(t, held, request)
				}
				if member < rebuiltCount {
					response.FirstIndex, response.Page = 3, nil
				}
				return response
			})
			expected := ""
			if rebuiltCount == 4 {
				expected = RefusalPruned
			} else if rebuiltCount > 1 && !isSigned { // The proposal may be an abandoned one.
				expected = RefusalUnchecked
			}
			if actual := c.FindRefusal(store.Size()); actual != expected || (store.Size() == 3) != (expected == "") {
				t.Errorf("%d rebuilt members, isSigned %t: refusal is %q at size %d; expected %q", rebuiltCount, isSigned, actual, store.Size(), expected)
			}
		}
	}
}

func TestOnlyAWriteThatASavedOneReplacesIsLoadedWithoutItsValue(t *testing.T) {
	held := openLog(t, "")
	var secondSize uint64
	for version := uint64(1); version <= 3; version++ {
		value := fmt.Append(nil, "value ", version)
		write := protocol.Write{Key: "key", Version: version, ValueHash: protocol.HashBytes(value)}
		identity.SignWrite(&write, protocoltest.NewKey("owner"))
		_, err := held.Sequence(directory.Batch{TimestampMillis: version, Writes: []protocol.WriteWithValue{{Write: write, Value: value}}}, directory.Commit{})
		if testutil.RequireNoError(t, err); version == 2 {
			secondSize = held.Size()
		}
	}
	for name, test := range map[string]struct {
		savedSize, firstValueIndex, expectedVersion uint64
	}{
		"replaced values":     {held.Size(), secondSize, 3},
		"current value":       {held.Size(), held.Size(), 2},
		"unsaved replacement": {secondSize, secondSize, 1},
	} {
		store := openLog(t, "")
		c := newLeader(store)
		c.tip.Progress.Saved.Size = test.savedSize
		runRestore(t, c, store, func(_ int, request api.CompareRequest) *api.LogComparison {
			response := compareSignedLog(t, held, request)
			if response.Page != nil && request.Size < test.firstValueIndex {
				clear(response.Page.Values)
			}
			return response
		})
		if _, err := store.FindWrite("key", test.expectedVersion); err != nil {
			t.Errorf("%s: version %d is not loaded: %v", name, test.expectedVersion, err)
		}
		if _, err := store.FindWrite("key", test.expectedVersion+1); err == nil {
			t.Errorf("%s: version %d is loaded", name, test.expectedVersion+1)
		}
		if actual, expected := store.GetStatus(), held.GetStatus(); test.expectedVersion == 3 && (actual.Head != expected.Head || actual.Usage != expected.Usage || !c.GetStatus().IsCurrent) {
			t.Errorf("%s: head is %v and usage %v; expected %v and %v", name, actual.Head, actual.Usage, expected.Head, expected.Usage)
		}
	}
}

func TestSupersededStoreIsObsoleteWithoutAServingVoter(t *testing.T) {
	for _, convictionCount := range []uint64{0, 1} {
		c := newLeader(openLog(t, "a"))
		c.tip.ConvictionCount = convictionCount
		c.SetCluster(replication.Status{IsRecovering: true, IsAbandoned: true, IsSuperseded: true, Configured: c.cluster.Configured})
		if c.Tick(0); c.GetStatus().IsStoreObsolete != (convictionCount == 0) {
			t.Errorf("after %d convictions, IsStoreObsolete is %t", convictionCount, c.GetStatus().IsStoreObsolete)
		}
	}
}

func TestVoterWithoutALeaderComparesItsStoreWithAQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		own, members                string
		lacksHashes                 bool
		isCompatible, isConflicting bool
	}{
		"prefix":                  {own: "ab", members: "abc abc abc", isCompatible: true},
		"unconfirmed entries":     {own: "abc", members: "ab ab a ax", isCompatible: true},
		"larger abandoned branch": {own: "axyz", members: "ab ab ab axyz", isConflicting: true},
		"two lagging members":     {own: "axyz", members: "ab ab a a"},
		"two responses":           {own: "ab", members: "ab ab"},
		"members lack the hashes": {own: "ax", members: "abc abc abc abc", lacksHashes: true},
	} {
		var members []*directory.Store
		for ticks := range strings.FieldsSeq(test.members) {
			members = append(members, openLog(t, ticks))
		}
		for _, cluster := range []replication.Status{{}, {IsRecovering: true, IsAbandoned: true}, {IsRecovering: true, HasOtherCluster: true}} {
			store := openLog(t, test.own)
			c := newLeader(store)
			cluster.Configured = c.cluster.Configured
			c.SetCluster(cluster)
			runRestore(t, c, store, func(member int, request api.CompareRequest) *api.LogComparison {
				if request.WithPage && cluster.IsRecovering {
					t.Errorf("%s: a recovering voter has fenced member %d", name, member)
				}
				if member >= len(members) {
					return nil
				}
				response := compareLog(t, members[member], request)
				if test.lacksHashes {
					response.Prefix = protocol.TreeHead{}
				}
				return response
			})
			if audit := c.GetStatus().Audit; audit.IsCompatible != test.isCompatible || audit.IsConflicting != test.isConflicting {
				t.Errorf("%s, IsAbandoned %t, HasOtherCluster %t: the AuditState is %+v", name, cluster.IsAbandoned, cluster.HasOtherCluster, audit)
			}
		}
	}
}

// The backup has a batch that a later leader has replaced.
func TestVotersRecoverFromABackupWithAnUncommittedBatch(t *testing.T) {
	store, held := openLog(t, "ax"), openLog(t, "abc")
	c := newLeader(store)
	runRestore(t, c, store, func(_ int, request api.CompareRequest) *api.LogComparison { return compareSignedLog(t, held, request) })
	var err error
	if status := c.GetStatus(); !status.IsCurrent && !status.IsStoreObsolete {
		err = fmt.Errorf("the voter refuses to serve: %s", c.FindRefusal(store.Size()))
	}
	testutil.ExpectFailure(t, err)
}

// The members have the directory, and could provide it as a listing.
func TestVotersRecoverAfterTheMembersHavePrunedTheirNextEntries(t *testing.T) {
	store, held := openLog(t, "a"), openLog(t, "abc")
	c := newLeader(store)
	runRestore(t, c, store, func(_ int, request api.CompareRequest) *api.LogComparison {
		response := compareSignedLog(t, held, request)
		response.FirstIndex, response.Page = 3, nil
		return response
	})
	var err error
	if !c.GetStatus().IsCurrent {
		err = fmt.Errorf("the voter refuses to serve: %s", c.FindRefusal(store.Size()))
	}
	testutil.ExpectFailure(t, err)
}

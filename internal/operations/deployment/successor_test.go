package deployment

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestSuccessorRerunValidatesAsTheFirstRunDoes(t *testing.T) {
	directory, genesis, otherKey := t.TempDir(), protocoltest.NewGenesis(1), protocol.GenerateKey().Public()
	predecessor := genesis.Log.Descriptor
	openSuccessor := func(latest protocol.LogDescriptor, edit func(*Description)) (*Deployment, error) {
		members := slices.Repeat([]Member{{Host: "localhost"}}, 7)
		description := Description{Servers: members[:3], AggregatorGroups: [][]Member{members[3:]}}
		edit(&description)
		successor, _, err := OpenSuccessor(directory, description, genesis, latest)
		return successor, err
	}
	created, err := openSuccessor(predecessor, func(*Description) {})
	testutil.RequireNoError(t, err)
	for _, latest := range []protocol.LogDescriptor{predecessor, created.BuildLogConfiguration().Descriptor} {
		if resumed, err := openSuccessor(latest, func(*Description) {}); err != nil || resumed.Description.SigningKey != created.Description.SigningKey {
			t.Errorf("a rerun at generation %d returned error %v or another signing key", latest.Generation, err)
		}
	}
	for expected, edit := range map[string]func(*Description){
		"takes name, owner_key":             func(d *Description) { d.OwnerKey = otherKey },
		"from the ledger; omit them":        func(d *Description) { d.Ledger.EpochBlocks = 90 },
		"expected a new key":                func(d *Description) { d.SigningKey = predecessor.ServerKey },
		"other values of signing_key":       func(d *Description) { d.SigningKey = otherKey },
		"other values of retention":         func(d *Description) { d.Retention = time.Hour },
		"other values of plaintext":         func(d *Description) { d.Plaintext = true },
		"other values of servers":           func(d *Description) { d.Servers[1].PeerPort = 9000 },
		"other values of aggregator_groups": func(d *Description) { d.AggregatorGroups[0][2].PublicKey = otherKey },
		"servers has 2 entries":             func(d *Description) { d.Servers = d.Servers[:2] },
	} {
		if _, err := openSuccessor(predecessor, edit); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v; expected %q", err, expected)
		}
	}
}

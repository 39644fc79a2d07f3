package deployment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func newDescription() Description {
	newMembers := func(host string, count int) []Member { return slices.Repeat([]Member{{Host: host}}, count) }
	return Description{
		Name: "test", Validators: newMembers("127.0.0.1", 4), Servers: newMembers("server.example.com", 3),
		ReadReplicas: newMembers("2001:db8::1", 1), AggregatorGroups: [][]Member{newMembers("a.example.com", 4), newMembers("b.example.com", 4)},
	}
}

func TestCreatedFilesDescribeOneDeployment(t *testing.T) {
	description := newDescription()
	description.TickInterval = 7 * time.Millisecond
	created, _, err := Create(t.TempDir(), description)
	testutil.RequireNoError(t, err)
	loaded, err := Load(created.Directory)
	testutil.RequireNoError(t, err)
	if loaded.Genesis.ID() != created.Genesis.ID() || !reflect.DeepEqual(loaded.Nodes, created.Nodes) {
		t.Fatalf("loaded %+v, expected %+v", loaded, created)
	}
	endpoints := slices.Concat(loaded.Genesis.Validators, loaded.Genesis.Log.Servers, slices.Concat(loaded.Genesis.Log.AggregatorGroups...))
	for index, n := range loaded.Nodes {
		key, err := n.LoadKey()
		testutil.RequireNoError(t, err)
		if n.Endpoint != endpoints[index] || key.Public() != n.PublicKey {
			t.Errorf("%s has endpoint %v and key %s, expected %v", n.Name, n.Endpoint, key.Public(), endpoints[index])
		}
	}
	replica := loaded.ListNodes(RoleServer)[3]
	config, err := node.LoadYAML[server.Config](replica.ConfigPath())
	testutil.RequireNoError(t, err)
	if len(config.Voters) != 3 || slices.Contains(config.Voters, replica.PublicKey) || config.Peers[3].Address != "[2001:db8::1]:7601" ||
		config.ListenAddress != ":7600" || config.TickInterval != description.TickInterval || config.ControlKey != (protocol.PublicKey{}) {
		t.Errorf("the read replica has configuration %+v", config)
	}
	if description.Validators[0] != (Member{Host: "127.0.0.1"}) {
		t.Errorf("Create changed its argument to %+v", description.Validators[0])
	}
}

func TestLoopbackHostBindsLoopbackOnly(t *testing.T) {
	created, _, err := Create(t.TempDir(), newDescription())
	testutil.RequireNoError(t, err)
	config, err := node.LoadYAML[node.Config](created.Nodes[1].ConfigPath())
	testutil.RequireNoError(t, err)
	if config.ListenAddress != "127.0.0.1:7402" || config.PeerListenAddress != "127.0.0.1:7403" {
		t.Errorf("listen addresses are %q and %q", config.ListenAddress, config.PeerListenAddress)
	}
}

func TestGivenKeysAreNotGenerated(t *testing.T) {
	description := newDescription()
	description.SigningKey = protocoltest.NewKey("signing").Public()
	description.Validators[2].PublicKey = protocoltest.NewKey("validator").Public()
	created, keyFiles, err := Create(t.TempDir(), description)
	testutil.RequireNoError(t, err)
	givenCount := 0
	for _, file := range keyFiles {
		if _, err := os.Stat(file.Path); (err == nil) != file.IsGenerated {
			t.Errorf("%+v has stat error %v", file, err)
		}
		if !file.IsGenerated {
			givenCount++
		}
	}
	if givenCount != 5 || created.Genesis.Validators[2].PublicKey != description.Validators[2].PublicKey ||
		created.Genesis.Log.Descriptor.ServerKey != description.SigningKey {
		t.Errorf("%d key files are left to their holders, expected 5; genesis is %+v", givenCount, created.Genesis)
	}
}

func TestOneExistingFileStopsAllWrites(t *testing.T) {
	directory := t.TempDir()
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, OwnerKeyFileName), nil, 0o600))
	_, _, err := Create(directory, newDescription())
	if entries, _ := os.ReadDir(directory); !errors.Is(err, fs.ErrExist) || len(entries) != 1 {
		t.Errorf("Create returned %v and left %d files", err, len(entries))
	}
}

func TestInvalidDescriptionsAreRefused(t *testing.T) {
	key := protocoltest.NewKey("shared").Public()
	for expected, change := range map[string]func(*Description){
		"name is required":                       func(d *Description) { d.Name = "" },
		"outside a devnet":                       func(d *Description) { d.Ledger.Finality = protocol.FinalityDepth },
		"control_key is set":                     func(d *Description) { d.ControlKey = key },
		"server-0: plaintext needs a loopback":   func(d *Description) { d.Plaintext = true },
		"validator-0 and validator-1 both use":   func(d *Description) { d.Validators[1].Port = 7401 },
		"owner_key and server-1 both have":       func(d *Description) { d.OwnerKey, d.Servers[1].PublicKey = key, key },
		`validator-3: host "https://a" is not`:   func(d *Description) { d.Validators[3].Host = "https://a" },
		"belongs in listen_host":                 func(d *Description) { d.Validators[3].Host = "0.0.0.0" },
		"peer_port is required":                  func(d *Description) { d.Servers[0].Port = 65535 },
		"aggregator group 1 has 3 members":       func(d *Description) { d.AggregatorGroups[1] = d.AggregatorGroups[1][:3] },
		"ledger: block_interval is 1.5ms":        func(d *Description) { d.Ledger.BlockInterval = 1500 * time.Microsecond },
		"ledger: deadline_blocks is 3":           func(d *Description) { d.Ledger.DeadlineBlocks = 3 },
		"times block_interval is 600ms":          func(d *Description) { d.Ledger.BlockInterval = 50 * time.Millisecond },
		"ledger: confirmation_depth is 6":        func(d *Description) { d.Ledger.ConfirmationDepth = 6 },
		"is not an Ed25519 point of large order": func(d *Description) { d.Servers[0].PublicKey = protocol.PublicKey{1} },
	} {
		description, directory := newDescription(), t.TempDir()
		change(&description)
		_, _, err := Create(directory, description)
		if entries, _ := os.ReadDir(directory); err == nil || !strings.Contains(err.Error(), expected) || len(entries) > 0 {
			t.Errorf("Create returned %v and wrote %d files, expected %q", err, len(entries), expected)
		}
	}
}

func TestGenesisFileIsValidatedByTheRulesOfEveryRelease(t *testing.T) {
	genesis := protocoltest.NewGenesis(1)
	genesis.Ledger.DeadlineBlocks, genesis.Log.Servers[0].PublicKey = 1, protocol.PublicKey{}
	if err := genesis.Validate(); err != nil {
		t.Errorf("a stored genesis file with deadline_blocks 1 and a server without a key gives %v", err)
	}
	genesis.Log.Servers[0].PublicKey = protocol.PublicKey{1}
	if err := genesis.Validate(); err == nil || !strings.Contains(err.Error(), "large order") {
		t.Errorf("a server key of small order gives %v; expected a refusal", err)
	}
}

func TestParseMember(t *testing.T) {
	key := protocoltest.NewKey("member").Public()
	for text, expected := range map[string]Member{
		"a.example.com":           {Host: "a.example.com"},
		" a:9000=" + key.String(): {Host: "a", Port: 9000, PublicKey: key},
		"[::1]:80":                {Host: "::1", Port: 80},
		"2001:db8::1":             {Host: "2001:db8::1"},
	} {
		if member, err := ParseMember(text); err != nil || member != expected {
			t.Errorf("ParseMember(%q) returned %+v, %v", text, member, err)
		}
	}
	for _, text := range []string{"", "a:0", "a:65536", "a=1234", "a b", "https://a"} {
		if member, err := ParseMember(text); err == nil {
			t.Errorf("ParseMember(%q) returned %+v, expected an error", text, member)
		}
	}
}

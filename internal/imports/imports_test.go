package imports

import (
	"go/build"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

const modulePrefix = "github.com/tallyrod/tallyrod/"

var (
	inputOutput  = []string{"os", "net/http", "syscall", "log/slog", "internal/net/transport", "internal/net/inbound", "internal/net/framing", "internal/platform/node", "internal/platform/durable", "internal/platform/wait"}
	nodeOnly     = []string{"github.com/cockroachdb/pebble", "github.com/prometheus", "go.etcd.io/raft", "internal/platform/node", "internal/store/directory"}
	testingTools = []string{"testing", "internal/simulation", "internal/ledger/ledgertest"}
)

// rules forbid each package to import a path or any path below it, directly or through other packages of this module.
var rules = []struct {
	name                string
	packages, forbidden []string
}{
	{"protocol and verifier stand alone", []string{"protocol", "verify"}, []string{"internal", "client"}},
	{
		"cores are pure",
		[]string{"protocol", "verify", "internal/contract", "internal/poster", "internal/staging", "internal/ledger/consensus", "internal/aggregator/audit", "internal/client/session", "internal/client/status", "internal/client/outbox"},
		slices.Concat(inputOutput, nodeOnly),
	},
	{
		"server cores are pure",
		[]string{"internal/server/replication", "internal/server/sequencing", "internal/server/cosigning", "internal/server/contention"},
		append([]string{"github.com/cockroachdb/pebble", "github.com/prometheus", "internal/store/directory"}, inputOutput...),
	},
	{"ledger is independent of the contract", []string{"internal/ledger", "internal/ledger/rpc"}, []string{"internal/contract"}},
	{"SDK links no node", []string{"client", "mobile"}, nodeOnly},
	{"SDK links no HTTP server", []string{"client", "mobile"}, []string{"internal/net/inbound"}},
	{
		"production code cannot cheat",
		[]string{"client", "verify", "internal/ledger", "internal/server", "internal/edge", "internal/aggregator", "internal/operations/deployment", "internal/migration", "internal/operations/transfer"},
		testingTools,
	},
	{"an edge stores no directory", []string{"internal/edge"}, []string{"internal/store/directory", "internal/server/sequencing", "github.com/cockroachdb/pebble", "client"}},
	{"server and aggregator are independent", []string{"internal/server"}, []string{"internal/aggregator", "client"}},
	{"aggregator and server are independent", []string{"internal/aggregator"}, []string{"internal/server", "client"}},
}

func TestImportRules(t *testing.T) {
	for _, rule := range rules {
		t.Run(rule.name, func(t *testing.T) {
			for _, root := range rule.packages {
				for path, importer := range mapImporters(t, root) {
					if slices.ContainsFunc(rule.forbidden, func(forbidden string) bool { return strings.HasPrefix(path+"/", forbidden+"/") }) {
						t.Errorf("%s depends on %s, which %s imports", root, path, importer)
					}
				}
			}
		})
	}
}

// mapImporters maps each dependency of root to one of its importers. Paths in this module lack modulePrefix.
func mapImporters(t *testing.T, root string) map[string]string {
	importers := map[string]string{}
	for queue := []string{root}; len(queue) > 0; queue = queue[1:] {
		source, err := build.ImportDir(filepath.Join("..", "..", queue[0]), 0)
		testutil.RequireNoError(t, err)
		for _, imported := range source.Imports {
			path, isOwn := strings.CutPrefix(imported, modulePrefix)
			if isOwn && importers[path] == "" {
				queue = append(queue, path)
			}
			importers[path] = queue[0]
		}
	}
	return importers
}

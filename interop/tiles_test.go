package interop

import (
	"fmt"
	"testing"

	"filippo.io/torchwood"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// keysPerImport fills more than two tiles.
const keysPerImport = 600

func (c *cluster) importKeys(prefix string) {
	var lines []byte
	for index := range keysPerImport {
		lines = fmt.Appendf(lines, `{"key": "%d", "value": "value"}`+"\n", index)
	}
	c.writeFile("keys.jsonl", lines)
	c.runCommand("import", "keys.jsonl", "--prefix", prefix)
}

// fetchTree verifies the checkpoint with nothing but the origin and the server's key.
func fetchTree(t *testing.T, fetcher *torchwood.TileFetcher, log *protocol.Log) tlog.Tree {
	verifierKey, err := note.NewEd25519VerifierKey(log.Origin, log.ServerKey[:])
	testutil.RequireNoError(t, err)
	verifier, err := note.NewVerifier(verifierKey)
	testutil.RequireNoError(t, err)
	signed, err := fetcher.ReadEndpoint(t.Context(), "checkpoint")
	testutil.RequireNoError(t, err)
	opened, err := note.Open(signed, note.VerifierList(verifier))
	testutil.RequireNoError(t, err)
	checkpoint, err := torchwood.ParseCheckpoint(opened.Text)
	if err != nil || checkpoint.Origin != log.Origin {
		t.Fatalf("checkpoint has origin %q and error %v", checkpoint.Origin, err)
	}
	return checkpoint.Tree
}

func TestTorchwoodVerifiesTheLog(t *testing.T) {
	c := startCluster(t)
	log := protocol.NewLog(c.Genesis.Log.Descriptor, nil)
	var fetchers []*torchwood.TileFetcher
	for _, server := range c.Genesis.Log.Servers {
		fetcher, err := torchwood.NewTileFetcher(fmt.Sprintf("%s/log/%s/", server.URL, log.ID))
		testutil.RequireNoError(t, err)
		fetchers = append(fetchers, fetcher)
	}
	c.importKeys("demo/first/")
	earlier := fetchTree(t, fetchers[0], log)
	c.importKeys("demo/second/")
	for _, fetcher := range fetchers {
		tree := fetchTree(t, fetcher, log)
		proof, err := tlog.ProveTree(tree.N, earlier.N, torchwood.TileHashReaderWithContext(t.Context(), tree, fetcher))
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, tlog.CheckTree(proof, tree.N, tree.Hash, earlier.N, earlier.Hash))
		// The partial tiles of an earlier checkpoint remain available.
		for tree, expected := range map[tlog.Tree]int{earlier: keysPerImport, tree: 2 * keysPerImport} {
			if actual := countWrites(t, fetcher, tree); actual != expected+1 { // the publisher's registration
				t.Errorf("the log of size %d has %d writes, expected %d", tree.N, actual, expected+1)
			}
		}
	}
}

// countWrites has torchwood verify every entry against tree.
func countWrites(t *testing.T, fetcher *torchwood.TileFetcher, tree tlog.Tree) (writeCount int) {
	client, err := torchwood.NewClient(fetcher)
	testutil.RequireNoError(t, err)
	for next := int64(0); next < tree.N; {
		for index, encoded := range client.Entries(t.Context(), tree, next) {
			var entry protocol.Entry
			testutil.RequireNoError(t, wire.Decode(encoded, &entry))
			if next = index + 1; entry.Write != nil {
				writeCount++
			}
		}
		testutil.RequireNoError(t, client.Err())
	}
	return writeCount
}

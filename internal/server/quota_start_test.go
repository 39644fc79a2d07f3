package server

import (
	"archive/zip"
	"io/fs"
	"log/slog"
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

func TestOnlyStoredBatchesOfTheFirstReleaseIgnoreTheQuota(t *testing.T) {
	t.Parallel()
	descriptor := protocol.LogDescriptor{Directory: "test", Owner: protocol.NewKeyFromSeed([32]byte{1}).Public(), ServerKey: protocol.NewKeyFromSeed([32]byte{2}).Public()}
	r := &replica{node: &node.Node{Logger: slog.New(slog.DiscardHandler)}, log: protocol.NewLog(descriptor, nil)}
	r.config.DataDirectory, r.config.CacheBytes = t.TempDir(), 64<<20
	archive, err := zip.OpenReader("../store/directory/testdata/released-store.zip")
	testutil.RequireNoError(t, err)
	defer archive.Close()
	released, err := fs.Sub(archive, "store")
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.CopyFS(r.getPath("directory"), released))
	for restartCount := range 2 {
		r.quotaStart = quotaStart{}
		testutil.RequireNoError(t, r.openStore(t.Context()))
		testutil.RequireNoError(t, r.store.Close())
		testutil.RequireNoError(t, r.loadQuotaStart())
		for formatVersion, expected := range map[uint64]bool{1: true, 2: false} {
			if actual := r.makeStoreBatch(100, &sequencing.Batch{FormatVersion: formatVersion}).IgnoresQuota; actual != expected {
				t.Errorf("after %d restarts, a batch of format version %d has IgnoresQuota %t; expected %t", restartCount, formatVersion, actual, expected)
			}
		}
	}
}

package server

import (
	"archive/zip"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// firstReleaseFilter hides routeQuotaStart until isUpgraded.
type firstReleaseFilter struct {
	node.TrafficFilter
	isUpgraded *atomic.Bool
}

func (f firstReleaseFilter) FilterInbound(key protocol.PublicKey, route string) error {
	if route == routeQuotaStart && !f.isUpgraded.Load() {
		return protocol.Errorf(protocol.CodeNotFound, "route %s is disabled", route)
	}
	return f.TrafficFilter.FilterInbound(key, route)
}

func TestQuotaAppliesOnlyAfterTheLastReplicaIsUpgraded(t *testing.T) {
	t.Parallel()
	var isUpgraded atomic.Bool
	c := startCluster(t, 3, 0, func(config *Config) {
		config.SetTrafficFilter(func(n *node.Node) node.TrafficFilter { return firstReleaseFilter{netfault.NewFilter(n), &isUpgraded} })
	})
	origin, client, publisher := c.replicas[0], &session{cluster: c}, protocoltest.NewKey("acme")
	publicKey := publisher.Public()
	registrationKey, _ := protocol.GetRegistrationKey("acme/key")
	client.requireWrite(origin, c.makeOwnerWrite(registrationKey, 1, publicKey[:]))
	client.requireWrite(origin, c.makeOwnerWrite(directory.QuotaKey, 1, []byte("1 KiB")))
	c.stopAll()
	for _, target := range c.replicas { // The metadata of earlier releases has no cluster ID.
		store, err := directory.Open(directory.Options{Path: filepath.Join(target.config.DataDirectory, "directory"), Log: c.log})
		testutil.RequireNoError(t, err)
		applied, err := replication.DecodeApplied(store.GetStatus().Metadata)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, store.SaveMetadata(directory.Commit{Metadata: wire.Encode(&applied), Sync: true}))
		testutil.RequireNoError(t, store.Close())
	}
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	client.requireWrite(origin, c.makeWrite(publisher, 1, "acme/first", 1, make([]byte, 2048)))

	isUpgraded.Store(true)
	waitUntil(t, "the quota is activated", func() bool { return origin.running.quota.startIndex.Load() != quotaStartPending })
	c.stop(origin)
	c.wipeDisk(origin)
	c.start(origin)
	c.waitUntilServing(c.replicas...)
	results := retryTimeouts(c, func() ([]protocol.WriteResult, error) {
		return client.write(origin, c.makeWrite(publisher, 1, "acme/second", 1, make([]byte, 2048)))
	})
	if results[0].Refusal == nil || results[0].Refusal.Error.Code != protocol.CodeTooLarge {
		t.Errorf("a write above the quota has result %+v; expected CodeTooLarge", results[0])
	}
}

func TestStoreOfTheFirstReleaseAwaitsTheQuotaActivation(t *testing.T) {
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
		r.quota.startIndex.Store(quotaStartUnknown)
		testutil.RequireNoError(t, r.openStore(t.Context()))
		testutil.RequireNoError(t, r.store.Close())
		testutil.RequireNoError(t, r.loadQuotaStart())
		if index := r.quota.startIndex.Load(); index != quotaStartPending {
			t.Errorf("after %d restarts, the quota starts at Raft index %d; expected a pending activation", restartCount, index)
		}
	}
}

package server

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"

	"github.com/tallyrod/tallyrod/internal/server/cluster"
	"github.com/tallyrod/tallyrod/internal/simulation/netfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The extra write is valid, so only its absence from the Raft log reveals it.
func TestMiscomputedSnapshotOfTheOnlyCurrentVoterIsRefused(t *testing.T) {
	testutil.RequireLongTests(t)
	checkMiscomputedSnapshotIsRefused(t, func(*testCluster, *testReplica) {})
}

func TestMiscomputedSnapshotIsRefusedWithoutItsRaftLog(t *testing.T) {
	testutil.RequireLongTests(t)
	checkMiscomputedSnapshotIsRefused(t, (*testCluster).deleteRaftLog)
}

// checkMiscomputedSnapshotIsRefused calls damageDisk with the stopped voter whose store is wrong.
func checkMiscomputedSnapshotIsRefused(t *testing.T, damageDisk func(*testCluster, *testReplica)) {
	t.Parallel()
	c := startCluster(t, 3, 0, dropProbes)
	corrupt, followers := c.findLeader()
	lagging, importer := followers[0], followers[1]
	c.stop(lagging) // Its shorter log loses the next election.
	(&session{cluster: c}).requireWrite(corrupt, c.makeOwnerWrite("key", 1, []byte("value")))
	c.stopAll()
	c.appendOffline(corrupt, c.makeOwnerWrite("other", 1, []byte("not in the Raft log")), 0)
	c.wipeDisk(importer)
	damageDisk(c, corrupt)
	// No replica recovers before all run, and each attempt of an import first asks on routeFinalState.
	faults := netfault.Faults{BlockedInboundRoutes: []string{routeFinalState}}
	c.start(corrupt, lagging)
	c.waitUntilListening(corrupt)
	c.waitUntilListening(lagging)
	c.setFaults(corrupt, faults)
	c.setFaults(lagging, netfault.Faults{BlockedInboundRoutes: []string{"/v4/raft/message", cluster.RouteSnapshot}})
	c.start(importer)
	c.waitUntilListening(importer)
	waitUntil(t, "the importer starts its third attempt", func() bool {
		if size := importer.running.store.Size(); size > 0 {
			t.Fatalf("the replica loaded a miscomputed snapshot of size %d", size)
		}
		return c.setFaults(corrupt, faults) >= 3
	})
}

func TestAgreedStoreIsExportedAfterARestartWithoutItsRaftLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0, dropProbes)
	exporter, followers := c.findLeader()
	client := &session{cluster: c}
	c.stop(followers[0])
	client.requireWrite(exporter, c.makeOwnerWrite("key", 1, []byte("value")))
	c.stop(followers[1])
	waitUntil(t, "the exporter has stored its agreed head", func() bool {
		content, _ := os.ReadFile(exporter.running.getPath(agreedHeadFileName))
		return bytes.HasSuffix(content, wire.Encode(new(exporter.running.store.GetStatus().Head)))
	})
	c.stopAll()
	c.deleteRaftLog(exporter)
	c.wipeDisk(followers[1])
	c.start(c.replicas...)
	c.waitUntilServing(c.replicas...)
	client.requireValue(followers[1], "key", []byte("value"))
}

// A restarted voter has no agreed root.
func TestSnapshotWithoutAnAgreedRootHasBatches(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, 0)
	exporter := c.replicas[0]
	c.stopAll()
	c.start(exporter)
	c.waitUntilListening(exporter)
	peer := c.dialAsPeer(c.replicas[1], exporter)
	stream, err := peer.Call(t.Context(), cluster.RouteSnapshot, wire.Append([]byte{0, 1}, new(directory.Audit))) // offset 0, with an audit
	testutil.RequireNoError(t, err)
	var frameTypes []byte
	for ; len(stream) > 0; stream = stream[9+binary.BigEndian.Uint32(stream[1:])+binary.BigEndian.Uint32(stream[5:]):] {
		frameTypes = append(frameTypes, stream[0])
	}
	if !bytes.HasSuffix(frameTypes, []byte("ec")) || !bytes.ContainsAny(frameTypes, "tur") {
		t.Errorf("the snapshot has frames %q; expected a link and batches", frameTypes)
	}
}

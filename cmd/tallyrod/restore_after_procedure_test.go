package main

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/server/recovery"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/objectstore/s3test"
	"github.com/tallyrod/tallyrod/protocol"
)

var runsAllProcedures = flag.Bool("all-procedures", false, "run every procedure of TestRestoreAfterProcedure, and require each recovery within 30 s")

// overwritingLoad keeps overwriting a few small and large values, and records the last confirmed write of each.
type overwritingLoad struct {
	confirmed sync.Map
	count     atomic.Int64
}

func (l *overwritingLoad) overwriteKey(ctx context.Context, writer *client.Client, key string, repeatCount int) {
	for index := 0; ctx.Err() == nil; index++ {
		value := bytes.Repeat(fmt.Appendf(nil, "%10d", index), repeatCount)
		if status, err := writer.Put(ctx, key, value); err == nil {
			l.confirmed.Store(key, client.Item{Version: status.Version, Value: value})
			l.count.Add(1)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// restoreTrial is a cluster under an overwritingLoad.
type restoreTrial struct {
	*ownerCluster
	load overwritingLoad
	// voters are the servers of the devnet that still vote, and addedVoters the successors of the others.
	voters      []*deployment.Node
	addedVoters []*addedVoter
	// keepsAddedDisk says that the restore leaves addedVoters running.
	keepsAddedDisk bool
}

type addedVoter struct {
	addedNode
	process *backgroundProcess
}

// restoreProcedure is what happens between a backup of the voters and their restore.
type restoreProcedure struct {
	prepare, run func(*restoreTrial)
	groupCount   int
	// startCluster, if set, replaces the devnet of the current program.
	startCluster func(*testing.T) *ownerCluster
	// needsMigration says that no member has the entries after the backup.
	needsMigration bool
}

func listRestoreProcedures() map[string]restoreProcedure {
	procedures := map[string]restoreProcedure{
		"replace_server": {run: (*restoreTrial).replaceServer},
		"replace_2_servers": {run: func(r *restoreTrial) {
			r.replaceServer()
			r.replaceServer()
			r.removeReplacedPeers()
		}},
		"start_from_empty_disks": {run: func(r *restoreTrial) {
			injectFault(r.T, r.cluster, devnet.Fault{Kind: devnet.FaultWipeDisk, Role: deployment.RoleServer, Count: len(r.voters)})
			r.voters = r.voters[1:] // The first one keeps its disk, which has the new Raft history.
		}},
		"replace_server_and_start_from_empty_disks": {run: (*restoreTrial).replaceCluster},
		"exchange_groups": {groupCount: 2, run: func(r *restoreTrial) {
			r.editNodeList(func(nodes *nodeList) { slices.Reverse(nodes.AggregatorGroups) })
			r.runCommand("configure nodes.yaml --config owner.yaml --wait handover")
		}},
		"prune_with_bucket": {
			prepare: func(r *restoreTrial) {
				storage := s3test.Start(r.T)
				r.restartServers(func(config *server.Config) {
					config.ObjectStorage, config.Retention, config.RaftLogBytes = &storage.Config, time.Second, 64<<10
				})
			},
			run: (*restoreTrial).pruneServers,
		},
	}
	for count := 1; count <= 4; count++ {
		procedures[fmt.Sprintf("replace_%d_aggregators", count)] = restoreProcedure{run: func(r *restoreTrial) { r.replaceAggregators(count) }}
		procedures[fmt.Sprintf("rebuild_%d_aggregators", count)] = restoreProcedure{
			prepare: (*restoreTrial).pruneFirstEntries, needsMigration: count == 4,
			run: func(r *restoreTrial) {
				for _, n := range r.cluster.ListNodes(deployment.RoleAggregator)[:count] {
					r.wipeNode(n, "loaded the directory from a listing")
				}
			},
		}
	}
	return procedures
}

// editVoters edits the configuration of every current voter, and raises its membership version.
func (r *restoreTrial) editVoters(edit func(*server.Config)) {
	var paths []string
	for _, n := range r.voters {
		paths = append(paths, n.ConfigPath())
	}
	for _, added := range r.addedVoters {
		paths = append(paths, r.getPath(added.name+".yaml"))
	}
	for _, path := range paths {
		editYAML(r.ownerCluster, path, path, func(config *server.Config) {
			config.MembershipVersion++
			edit(config)
		})
	}
}

func (r *restoreTrial) replaceServer() {
	replaced, index := r.voters[0], len(r.addedVoters)
	added := &addedVoter{addedNode: r.prepareNode(fmt.Sprint("new-server-", index))}
	r.editVoters(func(config *server.Config) {
		config.Peers = append(config.Peers, added.peer)
		config.Voters[slices.Index(config.Voters, replaced.PublicKey)] = added.peer.PublicKey
	})
	r.voters, r.addedVoters = r.voters[1:], append(r.addedVoters, added)
	editYAML(r.ownerCluster, replaced.ConfigPath(), r.getPath(added.name+".yaml"), func(config *server.Config) { added.applyTo(&config.Config) })
	r.stopNodes(replaced)
	added.process = r.startProcess("server --config " + added.name + ".yaml")
	r.waitUntilReady(added.endpoint)
	testutil.WaitUntil(r.T, commandTimeout, added.name+" votes", func() bool {
		var status struct{ Voters []protocol.PublicKey }
		encoded, err := transport.Get(r.Context(), added.endpoint, server.StatusPath)
		return err == nil && json.Unmarshal(encoded, &status) == nil && slices.Contains(status.Voters, added.peer.PublicKey)
	})
	r.editNodeList(func(nodes *nodeList) { nodes.Servers[index] = added.endpoint })
	r.runCommand("configure nodes.yaml --config owner.yaml")
}

func (r *restoreTrial) removeReplacedPeers() {
	r.editVoters(func(config *server.Config) {
		config.Peers = slices.DeleteFunc(config.Peers, func(peer node.PeerConfig) bool { return !slices.Contains(config.Voters, peer.PublicKey) })
	})
}

// replaceCluster replaces a server and starts all voters from empty disks, which gives them another cluster ID than their backups have.
func (r *restoreTrial) replaceCluster() {
	r.replaceServer()
	restartAll := r.stopNodes(r.voters...)
	for _, n := range r.voters {
		r.expectNoError(os.RemoveAll(n.DataDirectory()))
	}
	r.removeReplacedPeers()
	r.wipeAddedVoters()
	restartAll()
	r.keepsAddedDisk = true
}

func (r *restoreTrial) wipeAddedVoters() {
	for _, added := range r.addedVoters {
		added.process.stopWith(syscall.SIGKILL)
	}
	for _, added := range r.addedVoters {
		r.expectNoError(os.RemoveAll(r.getPath(added.name + "-data")))
		added.process = r.startProcess("server --config " + added.name + ".yaml")
	}
}

// replaceAggregators replaces the first one and then the others, whose replay then finds certificates of an unknown configuration.
func (r *restoreTrial) replaceAggregators(count int) {
	for _, indexes := range [][]int{{0}, []int{1, 2, 3}[:count-1]} {
		if len(indexes) == 0 {
			continue
		}
		r.editNodeList(func(nodes *nodeList) {
			for _, index := range indexes {
				nodes.AggregatorGroups[0][index] = r.addAggregator(fmt.Sprint("new-aggregator-", index)).endpoint
			}
		})
		r.runCommand("configure nodes.yaml --config owner.yaml --wait handover")
		for _, index := range indexes {
			r.stopNodes(r.cluster.ListNodes(deployment.RoleAggregator)[index])
		}
	}
}

func (r *restoreTrial) pruneServers() {
	r.saveWrites("client.yaml", client.Mutation{Key: "demo/pruned", Value: []byte("first")})
	r.saveWrites("client.yaml", client.Mutation{Key: "demo/pruned", Value: []byte("second")})
	r.fillLog("demo/fill/")
	r.waitUntilWritePruned(deployment.RoleServer, "demo/pruned", 1)
}

// pruneFirstEntries makes the log older than every retention, so that an empty aggregator loads a listing. The aggregators retain all later entries.
func (r *restoreTrial) pruneFirstEntries() {
	setEntryRetention := func(retention time.Duration) {
		for _, n := range r.cluster.ListNodes(deployment.RoleAggregator) {
			editYAML(r.ownerCluster, n.ConfigPath(), n.ConfigPath(), func(config *aggregator.Config) { config.EntryRetention = retention })
		}
	}
	setEntryRetention(time.Second)
	r.restartServers(func(config *server.Config) { config.Retention = time.Second })
	r.pruneServers()
	r.waitUntilWritePruned(deployment.RoleAggregator, "demo/pruned", 1)
	setEntryRetention(time.Hour)
	injectFault(r.T, r.cluster, devnet.Fault{Kind: devnet.FaultRestart})
}

func (r *restoreTrial) waitUntilReady(endpoint protocol.Endpoint) {
	testutil.WaitUntil(r.T, commandTimeout, endpoint.URL+" is ready", func() bool {
		_, err := transport.Get(r.Context(), endpoint, node.ReadinessPath)
		return err == nil
	})
}

func (r *restoreTrial) waitForConfirmedWrites() {
	expectedCount := r.load.count.Load() + 16
	testutil.WaitUntil(r.T, commandTimeout, "writes are confirmed", func() bool { return r.load.count.Load() >= expectedCount })
}

// backUpVoters returns the function that starts the remaining voters from their backups, and the added ones from empty disks.
func (r *restoreTrial) backUpVoters() (restore func()) {
	getBackupPath := func(n *deployment.Node) string { return r.getPath("backup-" + n.Name) }
	for _, n := range r.voters {
		injectFault(r.T, r.cluster, devnet.Fault{Kind: devnet.FaultKill, NodeNames: []string{n.Name}, OnStart: func() {
			r.expectNoError(os.CopyFS(getBackupPath(n), os.DirFS(n.DataDirectory())))
		}})
	}
	return func() {
		restartAll := r.stopNodes(r.voters...)
		for _, n := range r.voters {
			r.expectNoError(os.RemoveAll(n.DataDirectory()))
			r.expectNoError(os.Rename(getBackupPath(n), n.DataDirectory()))
		}
		if !r.keepsAddedDisk {
			r.wipeAddedVoters()
		}
		if len(r.voters) == 2 && len(r.addedVoters) == 0 {
			testutil.WaitUntil(r.T, commandTimeout, "the third voter stops serving", func() bool {
				_, err := transport.Get(r.Context(), r.cluster.ListNodes(deployment.RoleServer)[0].Endpoint, node.ReadinessPath)
				return err != nil
			})
		}
		restartAll()
	}
}

func (p *restoreProcedure) openCluster(t *testing.T) *ownerCluster {
	if p.startCluster != nil {
		return p.startCluster(t)
	}
	d := newTestDirectory(t)
	cluster, err := devnet.Start(t.Context(), devnet.Options{
		Directory: d.path, Executable: "tallyrod", ValidatorCount: 4, AggregatorGroupCount: p.groupCount,
		Settings: deployment.Settings{Ledger: deployment.Ledger{BlockInterval: 100 * time.Millisecond, EpochBlocks: 46}},
	})
	d.expectNoError(err)
	t.Cleanup(cluster.Stop)
	d.expectNoError(cluster.WriteClientFiles(t.Context()))
	return &ownerCluster{d, cluster}
}

func runRestoreTrial(t *testing.T, procedure restoreProcedure) {
	r := &restoreTrial{ownerCluster: procedure.openCluster(t)}
	r.voters = r.cluster.ListNodes(deployment.RoleServer)
	if procedure.prepare != nil {
		procedure.prepare(r)
	}
	options := client.Options{Confirmation: client.ConfirmationRequire}
	writer := r.openClient("client.yaml", options)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	for index, repeatCount := range []int{1, 1, 100, 4000} {
		writers.Go(func() { r.load.overwriteKey(ctx, writer, fmt.Sprint("demo/load/", index), repeatCount) })
	}
	r.waitForConfirmedWrites()
	restore := r.backUpVoters()
	unchanged := client.Mutation{Key: "demo/key", Value: bytes.Repeat([]byte("unchanged"), 5000)}
	r.saveWrites("client.yaml", unchanged)
	procedure.run(r)
	r.waitForConfirmedWrites()
	time.Sleep(5 * 46 * 100 * time.Millisecond / 2) // The aggregators delete a replaced value after 2 epochs.

	restore()
	startTime, generation := time.Now(), uint64(0)
	if procedure.needsMigration {
		testutil.WaitUntil(t, commandTimeout, "status names the remedy", func() bool {
			output, _ := r.newCommand("status").Output()
			return strings.Contains(string(output), recovery.RefusalPruned)
		})
	} else {
		r.waitForConfirmedWrites()
	}
	t.Logf("the voters served, or status named the remedy, after %s", time.Since(startTime).Round(time.Millisecond))
	if *runsAllProcedures && time.Since(startTime) > 30*time.Second {
		t.Error("that is over 30 s")
	}
	stopWriters()
	writers.Wait()
	if procedure.needsMigration {
		r.describeSuccessor()
		r.startSuccessor("")
		generation++
	}
	reader := r.openClient("client.yaml", options)
	r.expectItem(reader, unchanged.Key, 1, string(unchanged.Value))
	for key, confirmed := range r.load.confirmed.Range {
		// A later write has a higher counter as its value, and may have applied without a confirmation.
		if actual, expected := r.readItem(reader, key.(string)), confirmed.(client.Item); actual.Version < expected.Version || bytes.Compare(actual.Value, expected.Value) < 0 {
			t.Errorf("key %q has version %d and value %.10q; expected at least %d and %.10q", key, actual.Version, actual.Value, expected.Version, expected.Value)
		}
	}
	r.waitUntilConsistent(reader, generation)
	if procedure.needsMigration {
		return
	}
	// No node has the replaced large values, and readiness must not wait for a stopped voter to say so.
	if len(r.addedVoters) == 0 {
		r.waitUntilReady(r.voters[0].Endpoint)
		r.stopNodes(r.voters[0])
		time.Sleep(2 * time.Second) // Each value is requested every second.
	}
	r.waitUntilReady(r.voters[min(1, len(r.voters)-1)].Endpoint)
	r.expectNoError(r.cluster.CheckExits())
}

// TestRestoreAfterProcedure takes a backup, runs one procedure and restores the voters, all under load.
func TestRestoreAfterProcedure(t *testing.T) {
	testutil.RequireLongTests(t)
	procedures, names := listRestoreProcedures(), []string{"replace_server", "exchange_groups"}
	if *runsAllProcedures {
		names = slices.Sorted(maps.Keys(procedures))
	}
	t.Parallel()
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runRestoreTrial(t, procedures[name])
		})
	}
}

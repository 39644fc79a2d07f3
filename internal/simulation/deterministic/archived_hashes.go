package deterministic

import (
	"math/rand/v2"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

// archivedTileWidth leaf hashes are loaded together. A node of a higher level is never archived.
const archivedTileWidth = 4

// archivePlan is the part of a plan that only WorkloadArchive sets.
type archivePlan struct {
	// archivesHashes gives every node a bucket, and makes the faulty aggregator replay old messages.
	archivesHashes bool
	// isProviderBucketDown fails every load of a server.
	isProviderBucketDown bool
}

func (p *plan) addArchives(random *rand.Rand) {
	if random.IntN(2) == 0 {
		p.addClusterFaults(random)
	}
	p.hasFaultyAggregator, p.archivesHashes, p.isProviderBucketDown = true, true, random.IntN(2) == 0
}

// hashArchive is the archived part of one node's log: the tiles that a final consistent verdict covers, and that the running process has not loaded.
type hashArchive struct {
	world  *world
	owner  *process
	isDown bool
	// isLoaded has each tile whose load has started.
	isLoaded map[uint64]bool
}

func newHashArchive(w *world, owner *process, isDown bool) hashArchive {
	return hashArchive{w, owner, isDown, map[uint64]bool{}}
}

// checkTile returns api.ErrHashesArchived, and starts the load, if the tile with the leaf at index is archived in a log of size entries.
func (h hashArchive) checkTile(index, size uint64) error {
	w, tile := h.world, index/archivedTileWidth
	if !w.plan.archivesHashes || w.observer == nil || (tile+1)*archivedTileWidth >= min(size, w.observer.getFinal().getLog().Progress.ConsistentSize) {
		return nil
	}
	isLoaded, isStarted := h.isLoaded[tile]
	if isLoaded {
		return nil
	}
	if w.countEvent("lookup of an archived hash"); !isStarted && !h.isDown {
		h.isLoaded[tile] = false
		w.scheduleOn(h.owner, w.drawBetween(1, 200), func() { h.isLoaded[tile] = true })
	}
	return api.ErrHashesArchived
}

// checkCuts is checkTile for a proof with cuts at positions.
func (h hashArchive) checkCuts(size uint64, positions ...uint64) error {
	for _, position := range positions {
		if position%archivedTileWidth == 0 {
			continue
		}
		if err := h.checkTile(position, size); err != nil {
			return err
		}
	}
	return nil
}

func (h hashArchive) checkNode(id protocol.NodeID, size uint64) error {
	if 1<<id.Level >= archivedTileWidth {
		return nil
	}
	return h.checkTile(id.Index<<id.Level, size)
}

// archivingLog is the log of an aggregator as its core sees it.
type archivingLog struct {
	*policyLog
	archive hashArchive
}

var _ audit.Log = archivingLog{}

func (l archivingLog) HeadAt(size uint64) (protocol.TreeHead, error) {
	if err := l.archive.checkCuts(l.size, size); err != nil {
		return protocol.TreeHead{}, err
	}
	return l.policyLog.HeadAt(size)
}

func (l archivingLog) ReadNode(id protocol.NodeID) (protocol.Hash, error) {
	if err := l.archive.checkNode(id, l.size); err != nil {
		return protocol.Hash{}, err
	}
	return l.policyLog.ReadNode(id)
}

func (l archivingLog) Prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	if err := l.archive.checkCuts(l.size, append([]uint64{size}, positions...)...); err != nil {
		return protocol.RangeProof{}, err
	}
	return l.policyLog.Prove(size, positions...)
}

// archivingStore is the log of a replica as its cores see it. Its handlers wait for their loads, so they read the replica.
type archivingStore struct {
	*serverReplica
	archive hashArchive
}

func (s archivingStore) HeadAt(size uint64) (protocol.TreeHead, error) {
	if err := s.archive.checkCuts(s.Size(), size); err != nil {
		return protocol.TreeHead{}, err
	}
	return s.serverReplica.HeadAt(size)
}

func (s archivingStore) ReadNode(id protocol.NodeID) (protocol.Hash, error) {
	if err := s.archive.checkNode(id, s.Size()); err != nil {
		return protocol.Hash{}, err
	}
	return s.serverReplica.ReadNode(id)
}

// recordOldMessages keeps the provider's current log, whose checkpoint and pages the faulty aggregator replays later.
func (b *byzantineAggregator) recordOldMessages() {
	if log := b.world.main.getCopy(); b.world.plan.archivesHashes && log.size > 0 && (len(b.oldLogs) == 0 || b.oldLogs[len(b.oldLogs)-1].size < log.size) {
		b.oldLogs = append(b.oldLogs, log)
	}
}

// drawOldLog returns one of the first recorded logs, which are the first to be archived.
func (b *byzantineAggregator) drawOldLog() (log logCopy, isFound bool) {
	if len(b.oldLogs) == 0 {
		return log, false
	}
	b.world.countEvent("replayed message")
	return drawElement(b.world.random, b.oldLogs[:min(len(b.oldLogs), 3)]...), true
}

// addOldMessages gives summary an old view, and a cosignature and a proposal of it.
func (b *byzantineAggregator) addOldMessages(summary *audit.Summary) {
	if old, isFound := b.drawOldLog(); isFound {
		w := b.world
		summary.Views, summary.Proposal = append(summary.Views, old.checkpoint), old.getProposal()
		summary.Cosignature = &b.cosign(protocol.NewCosigners(w.ledgerID, w.identity, &w.genesis.Log), old.checkpoint.TreeHead)[0]
	}
}

package deterministic

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// aggregatorStorage is everything in an aggregator's data directory.
type aggregatorStorage struct {
	disk disk
	// log is synced before it becomes visible, as in production.
	log logCopy
	// archive holds the acknowledged epoch of each attestation.
	archive map[*attestation]uint64
	staged  stagedValues
}

func newAggregatorStorage() aggregatorStorage {
	return aggregatorStorage{disk: newDisk(consensus.MemoryStorage{}), archive: map[*attestation]uint64{}}
}

func (s *aggregatorStorage) clone() aggregatorStorage {
	return aggregatorStorage{disk: newDisk(maps.Clone(s.disk.durable)), log: logCopy{branch: s.log.branch, size: s.log.size, checkpoint: s.log.checkpoint}, archive: maps.Clone(s.archive), staged: s.staged}
}

// aggregator runs a production audit.Core the way internal/aggregator does.
type aggregator struct {
	*process
	aggregatorStorage
	world    *world
	index    int
	core     *audit.Core
	follower *follower
	// startMillis is the origin of the core's clock.
	startMillis uint64
	selector    *follow.Selector[logSource]
	peerSources []logSource
	isLogBehind bool
	holder      *valueHolder
	policies    policyLog
	cosigningState

	// The other fields are the state of the checks.
	lostLogs          []logCopy
	isRecoveryChecked bool
	// causeMillis has the start of each cause of a suspension.
	causeMillis map[suspensionCause]uint64
	// unsignedEpoch follows the last epoch of any bundle or ok report since the disk was replaced.
	unsignedEpoch uint64
}

func newAggregator(w *world, index int) *aggregator {
	a := &aggregator{world: w, index: index, aggregatorStorage: newAggregatorStorage(), causeMillis: map[suspensionCause]uint64{}}
	a.policies = policyLog{logCopy: &a.log, world: w}
	a.process = w.addProcess(fmt.Sprint("aggregator", index), a)
	return a
}

func (a *aggregator) start() {
	w := a.world
	a.disk.reopen(w)
	a.startHolder()
	var stored []effect.Write
	for _, key := range slices.Sorted(maps.Keys(a.disk.durable)) {
		stored = append(stored, effect.Write{Key: key, Value: a.disk.durable[key]})
	}
	config := audit.Config{
		Genesis: w.genesis, Identity: w.identity, Key: aggregatorKeys[a.index], Log: archivingLog{&a.policies, newHashArchive(w, a.process, false)},
		SummarizeEpoch: a.summarizeEpoch, ScanStored: a.scanStored, Limits: w.plan.auditLimits,
	}
	core, err := audit.New(config, stored)
	if err != nil {
		w.failf(Progress, "%s does not start: %v", a.name, err)
		a.isRunning = false
	}
	a.core, a.follower, a.startMillis, a.isRecoveryChecked = core, newFollower(w, a.process), w.nowMillis, false
	a.selector, a.peerSources, a.cosigningState = follow.NewSelector[logSource](w.nowMillis, follow.EntryTiming), nil, cosigningState{}
}

func (a *aggregator) scanStored(prefix, start string, limit int) (stored []effect.Write, err error) {
	for key, value := range a.disk.visible {
		if strings.HasPrefix(key, prefix) && key >= start {
			stored = append(stored, effect.Write{Key: key, Value: value})
		}
	}
	slices.SortFunc(stored, func(left, right effect.Write) int { return strings.Compare(left.Key, right.Key) })
	return stored[:min(limit, len(stored))], nil
}

func (a *aggregator) replaceStorage(storage aggregatorStorage) {
	a.lostLogs = append(a.lostLogs, a.log)
	a.aggregatorStorage, a.unsignedEpoch = storage, 0
}

func (a *aggregator) summarizeEpoch(epoch uint64) protocol.BundleSummary {
	summary := protocol.BundleSummary{Epoch: epoch}
	for _, acknowledged := range a.archive {
		if acknowledged == epoch {
			summary.Attestations.Size++
		}
	}
	return summary
}

func (a *aggregator) tick() {
	w := a.world
	if update, hasUpdate := a.follower.takeUpdate(); hasUpdate && a.step(func() { a.policies.addFinalPolicy(update.Final.GetSignedPolicy()); a.core.UpdateLedger(update) }) {
		a.peerSources = a.listPeerSources()
		isHidden := func(transaction []byte) bool { return bytes.Equal(transaction, w.cheater.hiddenCommitment) }
		if w.cheater != nil && slices.ContainsFunc(update.Transactions, isHidden) {
			w.cheater.isExposed = true
		}
		if update.Tip.Retired {
			a.recordCause(causeRetirement, w.nowMillis)
		}
	}
	if !a.isRunning {
		return
	}
	a.releaseCalls()
	elapsedSteps := w.step - a.startMillis/stepMillis
	if elapsedSteps%2 == 0 {
		a.fetchPages()
	}
	if elapsedSteps%5 != 0 || !a.step(func() {}) {
		return
	}
	status := a.core.GetStatus()
	if a.isLogBehind = status.IsLogBehind; elapsedSteps%(2*stepsPerSlot) == 0 || !status.IsRecovered {
		a.pollPeers()
		a.fetchPeerState()
	}
}

// step runs use on the core. It returns true once the effects are durable and sent, and false after a crash.
func (a *aggregator) step(use func()) bool {
	w := a.world
	if !a.isRunning {
		return false
	}
	a.core.Tick(w.nowMillis - a.startMillis)
	use()
	cosignature, suspension := a.core.Cosign()
	effects, err := a.core.TakeEffects()
	if err != nil {
		w.failf(Progress, "%s halted: %v", a.name, err)
	}
	if !a.disk.write(w, a.process, effects.Writes, effects.Sync) {
		return false
	}
	a.checkRecovery()
	a.checkPolicy(cosignature)
	a.checkTransactions(effects.Transactions)
	w.submitTransactions(a.process, effects.Transactions)
	a.sendRequests(&effects)
	a.publishCosignature(cosignature, suspension)
	return true
}

// listPeers returns the correct aggregators among the core's peers.
func (a *aggregator) listPeers() (peers []*aggregator) {
	for _, endpoint := range a.core.ListPeers() {
		if peer := a.world.findAggregator(endpoint.PublicKey); peer != nil {
			peers = append(peers, peer)
		}
	}
	return peers
}

// servePeer is step for a request that only a peer may make.
func (a *aggregator) servePeer(sender *aggregator, use func()) bool {
	return slices.Contains(a.listPeers(), sender) && a.step(use)
}

func (a *aggregator) sendRequests(effects *audit.Effects) {
	w := a.world
	if !effects.Gossip.IsEmpty() {
		for _, peer := range a.listPeers() {
			gossip := copyMessage(&effects.Gossip)
			w.send(a.process, peer.process, func() { peer.servePeer(a, func() { peer.core.ReceiveGossip(gossip) }) })
		}
	}
	for _, view := range effects.Probes {
		probe := audit.NewProbe(view, w.drawHash(), recordKey)
		w.sendRead(a.process, &probe.Request, func(response *protocol.ReadResponse) { a.step(func() { a.core.AddProbeAnswer(probe, response) }) })
	}
	for _, request := range effects.ProofRequests {
		a.readSources(func(source logCopy) {
			checkpoint := request.Checkpoint
			if checkpoint.Size == 0 {
				checkpoint = source.checkpoint
			}
			if proof, err := source.Prove(checkpoint.Size, request.Positions...); err == nil {
				a.step(func() { a.core.AddProof(checkpoint, &proof) })
			}
		})
	}
	for _, server := range w.endpoints {
		if r, isHonest := server.(*serverReplica); isHonest && len(effects.Offer) > 0 {
			w.countEvent("offer of cosignatures")
			w.send(a.process, r.process, func() { r.updateCosigning(func() { r.cosigning.AddOffer(r.getNow(), effects.Offer) }) })
		}
		if view := effects.UnconfirmedView; view != nil {
			confirm := func(respond func(*protocol.DetachedConfirmation)) { server.confirm(a.process, *view, respond) }
			callAndHold(w, a.process, server.getProcess(), confirm, func(detached *protocol.DetachedConfirmation) {
				if detached != nil {
					a.step(func() { a.core.AddConfirmation(&detached.Confirmation) })
				}
			})
		}
	}
	if effects.NeedsCommitment {
		for _, server := range w.endpoints {
			call(w, a.process, server.getProcess(), server.getCommitment, func(commitment *protocol.Commitment) { a.step(func() { a.core.AddCommitment(commitment) }) })
		}
	}
}

// copyMessage passes message through its encoding, so that no two cores share it.
func copyMessage[T any, P wire.Pointer[T]](message P) P {
	return decodeMessage[T, P](wire.Encode(message))
}

func decodeMessage[T any, P wire.Pointer[T]](data []byte) P {
	decoded := P(new(T))
	return must(decoded, wire.Decode(data, decoded))
}

func (a *aggregator) pollPeers() {
	for _, peer := range a.listPeers() {
		needsAll := a.core.NeedsCompleteSummary(aggregatorKeys[peer.index].Public())
		a.requestSummary(peer.process, peer.index, func() (summary *audit.Summary, isDurable bool) {
			isDurable = peer.servePeer(a, func() { summary = copyMessage(peer.core.Summarize(needsAll)) })
			return summary, isDurable
		})
	}
	if faulty := a.world.byzantine; faulty != nil {
		a.requestSummary(faulty.process, 0, faulty.summarize)
	}
}

func (a *aggregator) requestSummary(peer *process, peerIndex int, answer func() (*audit.Summary, bool)) {
	call(a.world, a.process, peer, answer, func(summary *audit.Summary) {
		a.step(func() { a.core.ReceiveSummary(aggregatorKeys[peerIndex].Public(), summary) })
	})
}

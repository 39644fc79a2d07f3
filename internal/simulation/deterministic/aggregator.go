package deterministic

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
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
}

func newAggregatorStorage() aggregatorStorage {
	return aggregatorStorage{disk: newDisk(consensus.MemoryStorage{}), archive: map[*attestation]uint64{}}
}

func (s *aggregatorStorage) clone() aggregatorStorage {
	return aggregatorStorage{disk: newDisk(maps.Clone(s.disk.durable)), log: s.log, archive: maps.Clone(s.archive)}
}

// aggregator runs a production audit.Core the way internal/aggregator does.
type aggregator struct {
	*process
	aggregatorStorage
	world    *world
	index    int
	core     *audit.Core
	follower *follower
	// startStep is the origin of the core's clock.
	startStep uint64
	// pageStep is the step of the latest page that extended the log.
	pageStep uint64

	// The other fields are the state of the checks.
	lostLogs          []logCopy
	isRecoveryChecked bool
	// unsignedEpoch follows the last epoch of any bundle or ok report since the disk was replaced.
	unsignedEpoch uint64
}

func newAggregator(w *world, index int) *aggregator {
	a := &aggregator{world: w, index: index, aggregatorStorage: newAggregatorStorage()}
	a.process = w.addProcess(fmt.Sprint("aggregator", index), a)
	return a
}

func (a *aggregator) start() {
	w := a.world
	a.disk.reopen(w)
	var stored []audit.Write
	for _, key := range slices.Sorted(maps.Keys(a.disk.durable)) {
		stored = append(stored, audit.Write{Key: key, Value: a.disk.durable[key]})
	}
	config := audit.Config{
		Genesis: w.genesis, Identity: w.identity, Key: aggregatorKeys[a.index], Log: &a.log,
		SummarizeEpoch: a.summarizeEpoch, ScanStored: a.scanStored, Limits: w.plan.auditLimits,
	}
	core, err := audit.New(config, stored)
	if err != nil {
		w.failf(Progress, "%s does not start: %v", a.name, err)
		a.isRunning = false
	}
	a.core, a.follower, a.startStep, a.isRecoveryChecked = core, newFollower(w, a.process), w.step, false
}

func (a *aggregator) scanStored(prefix, start string, limit int) (stored []audit.Write, err error) {
	for key, value := range a.disk.visible {
		if strings.HasPrefix(key, prefix) && key >= start {
			stored = append(stored, audit.Write{Key: key, Value: value})
		}
	}
	slices.SortFunc(stored, func(left, right audit.Write) int { return strings.Compare(left.Key, right.Key) })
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
	if update, hasUpdate := a.follower.takeUpdate(); hasUpdate {
		isHidden := func(transaction []byte) bool {
			return w.cheater != nil && bytes.Equal(transaction, w.cheater.hiddenCommitment)
		}
		if a.step(func() { a.core.UpdateLedger(update) }) && slices.ContainsFunc(update.Transactions, isHidden) {
			w.cheater.isExposed = true
		}
	}
	elapsedSteps := w.step - a.startStep
	if !a.isRunning || elapsedSteps%5 != 0 || !a.step(func() {}) {
		return
	}
	a.fetchPages()
	if elapsedSteps%(2*stepsPerSlot) == 0 || !a.core.GetStatus().IsRecovered {
		a.pollPeers()
	}
}

// step runs use on the core. It returns true once the effects are durable and sent, and false after a crash.
func (a *aggregator) step(use func()) bool {
	w := a.world
	a.core.Tick((w.step - a.startStep) * w.genesis.Ledger.BlockIntervalMillis / stepsPerSlot)
	use()
	effects, err := a.core.TakeEffects()
	if err != nil {
		w.failf(Progress, "%s halted: %v", a.name, err)
	}
	batch := make([]consensus.Write, len(effects.Writes))
	for index, write := range effects.Writes {
		batch[index] = consensus.Write(write)
	}
	if !a.disk.write(w, a.process, batch, effects.Sync) {
		return false
	}
	a.checkRecovery()
	a.checkTransactions(effects.Transactions)
	w.submitTransactions(a.process, effects.Transactions)
	a.sendRequests(&effects)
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
	if effects.NeedsCommitment {
		for _, server := range w.endpoints {
			call(w, a.process, server.getProcess(), server.getCommitment, func(commitment *protocol.Commitment) { a.step(func() { a.core.AddCommitment(commitment) }) })
		}
	}
}

// copyMessage passes message through its encoding, so that no two cores share it.
func copyMessage[T any, P wire.Pointer[T]](message P) P {
	copied := P(new(T))
	return must(copied, wire.Decode(wire.Encode(message), copied))
}

// readSources calls receive with the log of the server and with that of one random peer.
func (a *aggregator) readSources(receive func(logCopy)) {
	w := a.world
	server := drawElement(w.random, w.endpoints...)
	call(w, a.process, server.getProcess(), func() (logCopy, bool) { return server.getSource(a.index) }, receive)
	if peers := a.listPeers(); len(peers) > 0 {
		peer := drawElement(w.random, peers...)
		call(w, a.process, peer.process, func() (logCopy, bool) { return peer.log, peer.log.size > 0 }, receive)
	}
}

func (a *aggregator) fetchPages() {
	a.log.isLagging = a.log.isLagging && a.world.step < a.pageStep+4*stepsPerSlot
	a.readSources(func(source logCopy) {
		if source.checkpoint != a.log.checkpoint || source.size > a.log.size {
			a.replayPage(source)
		}
	})
}

// replayPage has the outcomes of directory.Store.Replay for one page from source.
func (a *aggregator) replayPage(source logCopy) {
	size, checkpoint := a.log.size, source.checkpoint
	switch {
	case checkpoint.Size <= size || source.size < size:
		if checkpoint.Size <= size && !a.log.contains(checkpoint.TreeHead) {
			a.step(func() { a.core.AdoptView(checkpoint) })
		}
	case size > 0 && !source.contains(a.log.branch.getHead(size)):
		a.step(func() {
			a.core.AddProof(checkpoint, new(source.branch.prove(checkpoint.Size, size)))
			a.core.AdoptView(checkpoint)
		})
	case source.size == size:
		a.step(func() { a.core.AdoptView(checkpoint) })
	default:
		if a.log = source; a.world.drawChance(0.3) {
			a.log.size = a.world.drawBetween(size+1, source.size) // a page limit
		}
		a.log.size = min(a.log.size, size+a.world.plan.pageEntries)
		a.log.isLagging, a.pageStep = a.log.size == size+a.world.plan.pageEntries, a.world.step
		if invalidIndex := source.branch.invalidIndex; invalidIndex > 0 && a.log.size > invalidIndex {
			a.log.size = invalidIndex
			a.step(func() { a.core.AddEvidence(source.accuseEntry(invalidIndex)) })
		}
	}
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

// acknowledge returns the acknowledgment of sent. A duplicate keeps its first epoch.
func (a *aggregator) acknowledge(sent *attestation) (acknowledgment protocol.Acknowledgment, isAcknowledged bool) {
	w := a.world
	if _, isDuplicate := sent.deliveredEpochs[a.index]; !isDuplicate && sent.name != anonymousName && w.isCheated(sent) {
		if w.adversary.precedeVictim(a, sent.Views); !a.isRunning {
			return acknowledgment, false
		}
	}
	var clientErr, viewErr error
	var statuses []protocol.ViewStatus
	unsignedEpoch := a.unsignedEpoch
	isDurable := a.step(func() {
		if acknowledgment.Epoch, clientErr = a.core.CheckClient(sent.Client); clientErr == nil {
			acknowledgment.ConfigurationSequence = a.core.GetConfigurationSequence()
			statuses, viewErr = a.core.AcceptViews(sent.Views)
		}
	})
	if !isDurable || clientErr != nil {
		return acknowledgment, false
	}
	if w.recordDelivery(sent, a.index, acknowledgment.Epoch); viewErr != nil {
		return acknowledgment, false
	}
	if acknowledgment.Epoch < unsignedEpoch {
		w.failf(Rule, "%s acknowledges for epoch %d after it signed for epoch %d", a.name, acknowledgment.Epoch, unsignedEpoch-1)
	}
	if _, isDuplicate := a.archive[sent]; !isDuplicate {
		a.archive[sent] = acknowledgment.Epoch
	}
	acknowledgment.Epoch, acknowledgment.RequestsReceipts = a.archive[sent], statuses[0] != protocol.ViewMatched
	return acknowledgment, true
}

func (a *aggregator) addReceipts(sent *attestation) {
	receipts := a.world.newUpload(sent.hash, sent.Views, sent.receipts)
	a.step(func() { a.core.AddReceipts(receipts) })
}

// newUpload returns verified receipts.
func (w *world) newUpload(attestationHash protocol.Hash, views []protocol.Checkpoint, observations []protocol.Observation) *audit.Receipts {
	receipts := &audit.Receipts{ReceiptUpload: protocol.ReceiptUpload{AttestationHash: attestationHash, Observations: slices.Clone(observations)}, Views: views}
	return must(receipts, receipts.Verify(w.identity))
}

// requestLargestView asks the aggregator with key for the largest checkpoint that it holds. The faulty one names none.
func (w *world) requestLargestView(sender *process, key protocol.PublicKey, receive func(*protocol.LargestViewResponse)) {
	if a := w.findAggregator(key); a != nil {
		call(w, sender, a.process, a.answerLargestView, receive)
	} else {
		call(w, sender, w.byzantine.process, func() (*protocol.LargestViewResponse, bool) {
			return new(protocol.LargestViewResponse), w.byzantine.answers
		}, receive)
	}
}

func (a *aggregator) answerLargestView() (*protocol.LargestViewResponse, bool) {
	response := new(protocol.LargestViewResponse)
	for _, view := range a.core.Summarize(false).Views {
		if response.View == nil || view.Size > response.View.Size {
			response.View = &view
		}
	}
	return response, true
}

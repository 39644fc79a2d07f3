package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// pollTimeout bounds one wait for a new Progress record.
	pollTimeout = 10 * time.Second
	// pollHedgeBlocks exceeds the 3 blocks between the commitments of a growing log.
	pollHedgeBlocks = 4
	// progressTimeout is how long GetProgress waits for the aggregators before it asks the validators.
	progressTimeout = time.Second
)

var errNoNewProgress = errors.New("aggregator has no newer progress record")

// provenProgress is a final Progress record and the aggregator that served it.
type provenProgress struct {
	protocol.Progress
	recordIndex uint64
	source      *routing.Node
}

// mergeProgress merges verified progress, whose fields only move forward, and returns the latest known.
func (l *auditedLog) mergeProgress(progress protocol.Progress) protocol.Progress {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	known := &l.progress
	if progress.Saved.Size > known.Saved.Size {
		known.Saved = progress.Saved
	}
	known.ConsistentSize = max(known.ConsistentSize, progress.ConsistentSize)
	known.DecidedEpochs = max(known.DecidedEpochs, progress.DecidedEpochs)
	known.ConfigurationSequence = max(known.ConfigurationSequence, progress.ConfigurationSequence)
	known.Convicted = known.Convicted || progress.Convicted
	l.mergeStatus(session.LogFacts{Epoch: known.DecidedEpochs, Convicted: known.Convicted}, nil)
	return *known
}

func (l *auditedLog) getProgress() protocol.Progress { return l.mergeProgress(protocol.Progress{}) }

// followConfiguration adopts the directory's latest configuration if progress shows that there is a newer one.
func (l *auditedLog) followConfiguration(ctx context.Context) error {
	if l.getProgress().ConfigurationSequence <= l.network.current.Load().nodeSet.Load().getSequence() {
		return nil
	}
	_, err := l.network.startRefresh().wait(ctx)
	return err
}

// requestProgress asks an aggregator or a relay for its latest Progress record, and verifies it.
func (l *auditedLog) requestProgress(ctx context.Context, aggregator *routing.Node, minimumIndex uint64) (provenProgress, error) {
	var response protocol.ProgressResponse
	var record protocol.Record
	call := aggregator.CallWire
	if l.nodeSet.Load().isProvider(aggregator) {
		call = relayNode{aggregator}.callWire
	}
	if err := call(ctx, protocol.RouteProgress, wire.Encode(&protocol.ProgressRequest{MinimumIndex: minimumIndex}), &response); err != nil {
		return provenProgress{}, err
	}
	if err := response.Record.Verify(l.network.genesis, l.Cache); err != nil {
		return provenProgress{}, err
	}
	if err := wire.Decode(response.Record.Record, &record); err != nil {
		return provenProgress{}, err
	}
	if record.Progress == nil || record.Log != l.ID {
		return provenProgress{}, fmt.Errorf("record %d is not a progress record of log %s", response.Record.Index, l.ID)
	}
	return provenProgress{Progress: l.mergeProgress(*record.Progress), recordIndex: response.Record.Index, source: aggregator}, nil
}

// fetchProgress returns the latest progress that any of aggregatorCount
// aggregators proves, or that the validators do if too few answer.
func (l *auditedLog) fetchProgress(ctx context.Context, aggregatorCount int) (protocol.Progress, error) {
	_, err := l.queryAggregators(ctx, aggregatorCount)
	if err != nil {
		_, err = l.network.startRefresh().wait(ctx)
	} else {
		err = l.followConfiguration(ctx)
	}
	return l.getProgress(), err
}

// queryAggregators returns the latest records of aggregatorCount aggregators, or of fewer with an error.
func (l *auditedLog) queryAggregators(ctx context.Context, aggregatorCount int) ([]provenProgress, error) {
	ctx, cancel := context.WithTimeout(ctx, l.network.roundTrip.ExtendTimeout(progressTimeout))
	defer cancel()
	return routing.Call[provenProgress]{
		Nodes: l.listAggregators(rand.Uint32()), NeededCount: aggregatorCount, RoundTrip: &l.network.roundTrip,
		MaxHedgeDelay: l.network.roundTrip.ExtendTimeout(progressTimeout) / 2,
		Attempt: func(ctx context.Context, aggregator *routing.Node) (provenProgress, error) {
			return l.requestProgress(ctx, aggregator, 0)
		},
	}.Run(ctx)
}

// getWitnessCount returns f+1 of aggregator group 0.
func (l *auditedLog) getWitnessCount() int {
	group := l.nodeSet.Load().configurations[0].AggregatorGroups[0]
	return len(group) - group.Quorum() + 1
}

// fetchRecentProgress asks f+1 aggregators, so that a faulty one cannot hide a record.
func (l *auditedLog) fetchRecentProgress(ctx context.Context) (protocol.Progress, error) {
	return l.fetchProgress(ctx, l.getWitnessCount())
}

// GetProgress returns the verified, final state of the audit of the directory's
// latest log.
func (n *Network) GetProgress(ctx context.Context) (protocol.Progress, error) {
	for {
		log := n.current.Load()
		if progress, err := log.fetchRecentProgress(ctx); err != nil || n.current.Load() == log {
			return progress, err
		}
	}
}

// progressPoller follows the Progress records of one log. It stays with the
// aggregator or relay that answered last, and adds an aggregator whenever a record is overdue.
type progressPoller struct {
	log       *auditedLog
	nextIndex uint64
	source    *routing.Node
	// sampledAt is when poll last read a validator's state. It does so once an epoch without new records, because a replaced aggregator has none.
	sampledAt time.Time
	// comparedAt is the time of the first record, or of the latest comparison of source with the aggregators.
	comparedAt time.Time
}

// poll returns the latest progress when there is a new record, or after pollTimeout.
func (p *progressPoller) poll(ctx context.Context) protocol.Progress {
	log, minimumIndex := p.log, p.nextIndex
	pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var answered atomic.Bool
	next, err := routing.Call[provenProgress]{
		Nodes: p.preferSource(log.listAggregators(rand.Uint32())), RoundTrip: &log.network.roundTrip, Hold: pollHedgeBlocks * log.network.genesis.Ledger.BlockInterval(),
		Attempt: func(ctx context.Context, aggregator *routing.Node) (provenProgress, error) {
			progress, err := log.requestProgress(ctx, aggregator, minimumIndex)
			if err == nil && progress.recordIndex < minimumIndex {
				answered.Store(true)
				return progress, errNoNewProgress
			}
			return progress, err
		},
	}.GetFirst(pollCtx)
	// A failed refresh is repeated by the next poll.
	switch {
	case err == nil:
		p.nextIndex, p.source = next.recordIndex+1, next.source
		p.skipOldRecords(ctx)
		_ = log.followConfiguration(ctx)
	case ctx.Err() == nil && (!answered.Load() || log.status.Load().Convicted || time.Since(p.sampledAt) > log.network.genesis.Ledger.EpochDuration()):
		if _, err := log.network.startFinalStateSample().wait(ctx); err == nil {
			p.sampledAt = time.Now()
		}
		_ = wait.Sleep(ctx, log.network.genesis.Ledger.BlockInterval())
	}
	return log.getProgress()
}

// skipOldRecords asks f+1 aggregators twice an epoch, because one source could hand out the whole history, one record at a time.
func (p *progressPoller) skipOldRecords(ctx context.Context) {
	if p.comparedAt.IsZero() {
		p.comparedAt = time.Now()
	}
	if time.Since(p.comparedAt) < p.log.network.genesis.Ledger.EpochDuration()/2 {
		return
	}
	p.comparedAt = time.Now()
	latest, _ := p.log.queryAggregators(ctx, p.log.getWitnessCount()) // The next comparison asks again.
	for _, record := range latest {
		p.nextIndex = max(p.nextIndex, record.recordIndex+1)
	}
}

func (p *progressPoller) preferSource(nodes []*routing.Node) []*routing.Node {
	if index := slices.Index(nodes, p.source); index > 0 {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	} else if index < 0 && p.log.nodeSet.Load().isProvider(p.source) {
		return slices.Insert(nodes, 0, p.source)
	}
	return nodes
}

// proveRanges obtains verified proofs under saved that together have cuts at all positions.
func (p *progressPoller) proveRanges(ctx context.Context, saved protocol.TreeHead, positions []uint64) (proofs []protocol.ProvenRanges, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for chunk := range slices.Chunk(positions, protocol.MaxProofCuts-2) { // an even length keeps pairs together
		request, cuts := wire.Encode(&protocol.ProofRequest{Size: saved.Size, Positions: chunk}), protocol.NormalizeCuts(saved.Size, chunk...)
		proven, err := routing.Call[protocol.ProvenRanges]{
			Nodes: p.preferSource(p.log.listHolders(rand.Uint32())), RoundTrip: &p.log.network.roundTrip,
			Attempt: func(ctx context.Context, holder *routing.Node) (protocol.ProvenRanges, error) {
				response := new(protocol.ProofResponse)
				if err := holder.CallWire(ctx, protocol.RouteProof, request, response); err != nil {
					return protocol.ProvenRanges{}, err
				}
				if !slices.Equal(response.Proof.Cuts, cuts) {
					return protocol.ProvenRanges{}, errors.New("range proof does not have the requested cuts")
				}
				return response.Proof.Verify(saved)
			},
		}.GetFirst(ctx)
		if err != nil {
			return nil, fmt.Errorf("range proof under the commitment of size %d: %w", saved.Size, err)
		}
		proofs = append(proofs, proven)
	}
	return proofs, nil
}

// findPrefixes returns the heads of the log under saved at those of sizes that are within it.
func (p *progressPoller) findPrefixes(ctx context.Context, saved protocol.TreeHead, sizes []uint64) (map[protocol.TreeHead]bool, error) {
	slices.Sort(sizes)
	end, _ := slices.BinarySearch(sizes, saved.Size)
	proofs, err := p.proveRanges(ctx, saved, slices.Compact(sizes[:end]))
	prefixes := map[protocol.TreeHead]bool{saved: true}
	for _, proven := range proofs {
		for head := range proven.PrefixHeads() {
			prefixes[head] = true
		}
	}
	return prefixes, err
}

// resolveWriteStates returns WriteSaved or WriteDropped for each receipt that progress decides.
func (p *progressPoller) resolveWriteStates(ctx context.Context, progress protocol.Progress, receipts []WriteReceipt) (map[WriteReceipt]WriteState, error) {
	sizes := make([]uint64, len(receipts))
	for index, receipt := range receipts {
		sizes[index] = receipt.Head.Size
	}
	prefixes, err := p.findPrefixes(ctx, progress.Saved, sizes)
	if err != nil {
		return nil, err
	}
	// A receipt on another branch of the log may still name an entry that both branches share.
	states, unresolved, positions := map[WriteReceipt]WriteState{}, []WriteReceipt{}, []uint64{}
	for _, receipt := range receipts {
		if prefixes[receipt.Head] {
			states[receipt] = WriteSaved
		} else if receipt.Index < progress.Saved.Size && (receipt.Head.Size <= progress.Saved.Size || progress.Convicted) {
			unresolved, positions = append(unresolved, receipt), append(positions, receipt.Index, receipt.Index+1)
		}
	}
	proofs, err := p.proveRanges(ctx, progress.Saved, positions)
	if err != nil {
		return nil, err
	}
	for _, receipt := range unresolved {
		states[receipt] = WriteDropped
		if slices.ContainsFunc(proofs, func(proven protocol.ProvenRanges) bool {
			return proven.CheckLeaf(receipt.Index, receipt.LeafHash) == nil
		}) {
			states[receipt] = WriteSaved
		}
	}
	return states, nil
}

// getLongPollDelay leaves a short session its connection, which a long poll would occupy. No write is saved within k blocks of its receipt.
func (n *Network) getLongPollDelay() time.Duration {
	return time.Duration(n.genesis.Ledger.ConfirmationDepth/3) * n.genesis.Ledger.BlockInterval()
}

// addWriter has the log's tracker follow the writes of c. One long poll serves all clients. A new tracker
// starts after delay, with the server of c as its relay. The caller holds the mutex of c.
func (l *auditedLog) addWriter(c *Client, delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writers == nil {
		l.writers = map[*Client]struct{}{}
		relay := c.getCurrentServer()
		time.AfterFunc(delay, func() { l.trackWrites(relay) })
	}
	l.writers[c] = struct{}{}
}

func (l *auditedLog) removeWriter(c *Client) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.writers, c)
}

// listWriters returns nil, and ends the tracker, if there are none.
func (l *auditedLog) listWriters() []*Client {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.writers) == 0 {
		l.writers = nil
	}
	return slices.Collect(maps.Keys(l.writers))
}

func (l *auditedLog) trackWrites(relay *routing.Node) {
	ctx, poller := l.network.ctx, progressPoller{log: l, source: relay}
	for isFirstRound := true; ctx.Err() == nil; isFirstRound = false {
		progress := poller.poll(ctx)
		writers := l.listWriters()
		if writers == nil {
			return
		}
		var receipts []WriteReceipt
		for _, writer := range writers {
			receipts = writer.appendUnsavedReceipts(receipts, l, progress.Saved.Size)
		}
		// After an error the writes stay receipted, and the next round asks again.
		states, _ := poller.resolveWriteStates(ctx, progress, receipts)
		for _, writer := range writers {
			writer.applyProgress(l, progress, states)
		}
		if isFirstRound {
			_ = wait.Sleep(ctx, l.network.getLongPollDelay())
		}
	}
}

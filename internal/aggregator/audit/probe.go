package audit

import (
	"cmp"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// probeDelayMillis is how long a view is unknown before the server is asked about it.
	probeDelayMillis    = 500
	probeIntervalMillis = 2000
	probeRoundMillis    = 100
)

// Probe is a read whose nonce cannot have existed before View was signed. An
// answer at a size no larger than View convicts a branch that the log never reaches.
type Probe struct {
	View    protocol.Checkpoint
	Salt    protocol.Hash
	Request protocol.ReadRequest
}

// NewProbe returns a read of key, as a new client would send it. salt is fresh and random.
func NewProbe(view protocol.Checkpoint, salt protocol.Hash, key string) *Probe {
	request := protocol.ReadRequest{Nonce: protocol.DeriveNonce(salt, view), Queries: []protocol.KeyQuery{{Key: key}}}
	return &Probe{View: view, Salt: salt, Request: request}
}

// AddProbeAnswer examines the server's unverified response to probe.
func (c *Core) AddProbeAnswer(probe *Probe, response *protocol.ReadResponse) {
	index, found := c.findView(probe.View.TreeHead)
	if !found || c.views[index].hasEvidence || len(response.Results) == 0 || response.Checkpoint.Size > probe.View.Size {
		return
	}
	observation := response.Observe(&probe.Request, 0)
	if answer, err := c.config.Identity.VerifyObservation(&observation); err == nil && c.reserveEvidence(c.views[index]) {
		c.AddEvidence(&protocol.Evidence{Rollback: &protocol.Rollback{View: probe.View, Salt: probe.Salt, Answer: *answer}}, probe.View)
	}
}

// ProofRequest asks for a proof with cuts at Positions under Checkpoint, or under the holder's latest if that is zero.
type ProofRequest struct {
	Checkpoint protocol.Checkpoint
	Positions  []uint64
}

// scheduleProbes asks about views that replay does not reach: with reads about
// those beyond the log, and with proofs about those and the ones below its retained hashes.
func (c *Core) scheduleProbes() {
	if c.nowMillis < c.nextProbeRoundMillis {
		return
	}
	c.nextProbeRoundMillis = c.nowMillis + probeRoundMillis
	var beyond ProofRequest
	for _, held := range slices.Backward(c.views[c.searchViews(c.getCheckpointedSize()+1):]) {
		// The replay is known to reach only what an honest peer holds.
		if len(beyond.Positions) == c.limits.ProbesPerRound || (c.tip != nil && held.Size <= c.tip.GetAvailableSize()) {
			break
		}
		if !held.hasEvidence && c.nowMillis >= max(held.nextProbeMillis, held.addedMillis+probeDelayMillis) {
			beyond.Positions, held.nextProbeMillis = append(beyond.Positions, held.Size), c.nowMillis+probeIntervalMillis
			c.effects.Probes = append(c.effects.Probes, held.Checkpoint)
		}
	}
	if len(beyond.Positions) > 0 {
		beyond.Positions = append(beyond.Positions, c.log.Checkpoint.Size)
		c.effects.ProofRequests = append(c.effects.ProofRequests, beyond)
	}
	c.requestProofsBelowHashes()
	if size := c.suspension.retained.Size; c.lacksRetainedHead() && size <= c.getCheckpointedSize() && c.nowMillis >= c.nextRetainedProofMillis {
		c.nextRetainedProofMillis = c.nowMillis + probeIntervalMillis
		c.effects.ProofRequests = append(c.effects.ProofRequests, ProofRequest{c.log.Checkpoint, []uint64{size}})
	}
}

// requestProofsBelowHashes takes the views of the earliest epoch first, so that new ones cannot delay its verdict.
func (c *Core) requestProofsBelowHashes() {
	due := slices.DeleteFunc(slices.Clone(c.views[:c.searchViews(c.getCheckpointedSize()+1)]), func(held *view) bool {
		return held.hasEvidence || held.isConflicting || c.nowMillis < held.nextProbeMillis
	})
	if len(due) == 0 {
		return
	}
	slices.SortStableFunc(due, func(left, right *view) int { return cmp.Compare(left.epoch, right.epoch) })
	request := ProofRequest{Checkpoint: c.log.Checkpoint}
	for _, held := range due[:min(len(due), c.limits.ProofPositions)] {
		request.Positions, held.nextProbeMillis = append(request.Positions, held.Size), c.nowMillis+probeIntervalMillis
		if !held.isArchived {
			held.proofRequestCount++
		}
	}
	c.effects.ProofRequests = append(c.effects.ProofRequests, request)
}

// AddProof compares the log's checkpoint and the open views with an unverified
// proof under checkpoint. A difference convicts. A match resolves a view if checkpoint is on the log.
func (c *Core) AddProof(checkpoint protocol.Checkpoint, proof *protocol.RangeProof) {
	proven, err := proof.Verify(checkpoint.TreeHead)
	if err != nil || c.config.Identity.VerifyCheckpoint(checkpoint) != nil {
		return
	}
	c.refreshLog()
	isOnLog := checkpoint == c.log.Checkpoint || c.compareView(checkpoint.TreeHead) == protocol.ViewMatched
	prefixes := map[uint64]protocol.TreeHead{}
	for prefix := range proven.PrefixHeads() {
		prefixes[prefix.Size] = prefix
	}
	if isOnLog && c.lacksRetainedHead() && prefixes[c.suspension.retained.Size] == c.suspension.retained && c.suspension.retained.Size <= c.log.Size {
		c.dropRetainedHead()
	}
	var differing []*view
	c.removeViews(c.searchViews(checkpoint.Size+1), func(held *view) bool {
		prefix, hasCut := prefixes[held.Size]
		if hasCut && prefix != held.TreeHead && !held.hasEvidence {
			differing = append(differing, held)
		}
		return hasCut && prefix == held.TreeHead && isOnLog && held.Size <= c.getCheckpointedSize()
	})
	addEquivocation := func(smaller protocol.Checkpoint) {
		if narrowed, err := proven.Narrow(smaller.Size); err == nil {
			c.AddEvidence(&protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: smaller, Larger: checkpoint, Proof: narrowed}}, smaller)
		}
	}
	for _, held := range differing {
		if c.reserveEvidence(held) {
			addEquivocation(held.Checkpoint)
		}
	}
	if prefix, hasCut := prefixes[c.log.Checkpoint.Size]; hasCut && prefix != c.log.Checkpoint.TreeHead {
		addEquivocation(c.log.Checkpoint)
	}
}

package session

import (
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// NewReadRequest returns the call's request for queries. salt is fresh and random.
func (c *Call) NewReadRequest(salt protocol.Hash, queries []protocol.KeyQuery) protocol.ReadRequest {
	var largestView protocol.Checkpoint
	if count := len(c.Views.Checkpoints); count > 0 {
		largestView = c.Views.Checkpoints[count-1]
	}
	return protocol.ReadRequest{Nonce: protocol.DeriveNonce(salt, largestView), Queries: c.Log.ClearAmbiguousVersions(queries), Views: c.Views.List()}
}

// VerifyRead checks the response to a read. confirmation may be nil, and an invalid one counts as absent.
func (c *Call) VerifyRead(request *protocol.ReadRequest, response *protocol.ReadResponse, confirmation *protocol.Confirmation) {
	c.preverifyResponse(response.Checkpoint, confirmation, response.Results[:min(len(request.Queries), len(response.Results))])
	frontier, err := c.Log.VerifyRead(c.Views, request, response)
	if err == nil {
		err = c.checkVersions(request, response)
	}
	if c.origin.hasNonce = err == nil; err == nil {
		c.acceptCheckpoint(response.Checkpoint, frontier, confirmation)
		for index := range response.Results {
			c.addRecord(response.Results[index].State.Record)
		}
	} else {
		c.rejectWithProof(response.Checkpoint, &response.Proof, err)
	}
	if !c.needsReceipts() {
		return
	}
	for index := range min(len(request.Queries), len(response.Results)) {
		observation := new(response.Observe(request, index))
		if c.rejection != nil {
			if observation, err = c.Log.VerifyObservation(observation); err != nil { // This also narrows its proof.
				continue
			}
		}
		c.receipts = append(c.receipts, wire.Encode(observation))
	}
}

// VerifyWrite is VerifyRead for a write.
func (c *Call) VerifyWrite(request *protocol.WriteRequest, response *protocol.WriteResponse, confirmation *protocol.Confirmation) {
	c.preverifyResponse(response.Checkpoint, confirmation, nil)
	frontier, err := c.Log.VerifyWrite(c.Views, request, response)
	if err != nil {
		c.rejectWithProof(response.Checkpoint, &response.Proof, err)
		return
	}
	c.acceptCheckpoint(response.Checkpoint, frontier, confirmation)
	for _, result := range response.Results {
		if result.Holder != nil {
			c.addRecord(result.Holder.Entry.Write)
		}
	}
	if !c.needsReceipts() {
		return
	}
	for _, observation := range ObserveHolders(response, true) {
		c.receipts = append(c.receipts, wire.Encode(&observation))
	}
}

func (c *Call) preverifyResponse(checkpoint protocol.Checkpoint, confirmation *protocol.Confirmation, results []protocol.ReadResult) {
	if confirmation == nil {
		return
	}
	if configuration := c.Log.findCosigningConfiguration(confirmation.ConfigurationSequence); configuration != nil {
		protocol.NewCosigners(c.Log.Ledger, c.Log.Log, configuration).PreverifyResponse(checkpoint, confirmation, results)
	}
}

// ObserveHolders returns the observation of each holder in a verified response. With narrowsProofs, each proof
// has only its own cuts. Those of the batch, or any that the server adds, could make it too large to keep and upload.
func ObserveHolders(response *protocol.WriteResponse, narrowsProofs bool) (observations []protocol.Observation) {
	for index, result := range response.Results {
		if result.Holder != nil {
			observations = append(observations, response.Observe(index))
		}
		if result.Latest != nil {
			latest := response.Observe(index)
			latest.Index, latest.Entry = result.Latest.Index, result.Latest.Entry
			observations = append(observations, latest)
		}
	}
	if narrowsProofs {
		proven, _ := response.Proof.Verify(response.Checkpoint.TreeHead) // VerifyWrite has accepted it
		tree := protocol.PartialTree{}
		tree.AddProof(proven)
		// The proofs share most nodes, and each would otherwise hash the whole batch again.
		readNode := func(node protocol.NodeID) (protocol.Hash, error) {
			hash, err := tree.ReadNode(node)
			if err == nil {
				tree[node] = hash
			}
			return hash, err
		}
		for index, observation := range observations {
			cuts := protocol.NormalizeCuts(response.Checkpoint.Size, observation.Index, observation.Index+1)
			observations[index].Proof, _ = protocol.ProveRanges(cuts, readNode) // the tree has that leaf
		}
	}
	return observations
}

func (c *Call) acceptCheckpoint(checkpoint protocol.Checkpoint, frontier protocol.Frontier, confirmation *protocol.Confirmation) {
	if confirmation != nil && c.ResolveCosigners != nil && !c.ResolveCosigners(frontier, confirmation) {
		confirmation = nil
	}
	c.checkpoint, c.frontier, c.hasConfirmation = checkpoint, frontier.Hashes, c.Log.IsConfirmed(frontier, confirmation)
	if c.hasConfirmation {
		c.confirmedSequence, c.minReadSize = confirmation.ConfigurationSequence, confirmation.GetMinReadSize()
	}
}

// needsReceipts is true also for a confirmation by the aggregators of an unchecked genesis file.
func (c *Call) needsReceipts() bool {
	return c.keepsReceipts && (!c.hasConfirmation || !c.Log.IsChecked)
}

// Reject records a response that failed with cause, such as one that does not decode. It keeps checkpoint if the server signed it.
func (c *Call) Reject(checkpoint protocol.Checkpoint, cause error) {
	if c.rejection = cause; c.Log.VerifyCheckpoint(checkpoint) == nil {
		c.checkpoint = checkpoint
	}
}

// HasCheckpoint reports whether the server of the call's log has signed the response, which may still be rejected.
func (c *Call) HasCheckpoint() bool { return c.checkpoint.Size > 0 }

// ClearRejection lets the driver repeat a request whose response had no checkpoint.
func (c *Call) ClearRejection() { c.rejection, c.proven = nil, nil }

func (c *Call) rejectWithProof(checkpoint protocol.Checkpoint, proof *protocol.RangeProof, cause error) {
	c.Reject(checkpoint, cause)
	if proven, err := proof.Verify(checkpoint.TreeHead); err == nil {
		c.proven = &proven
	}
}

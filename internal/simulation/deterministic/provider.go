package deterministic

import (
	"slices"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// endpoint is the public port of a production replica or of the cheating server.
type endpoint interface {
	logSource
	// serve calls request.respond at most once, now or later.
	serve(request *serverRequest)
	// confirm calls respond with the confirmation of view, or with nil.
	confirm(sender *process, view protocol.TreeHead, respond func(*protocol.DetachedConfirmation))
	relay(group protocol.AggregatorGroup, sent *attestation, respond func(*protocol.RelayedAcknowledgments))
	getCommitment() (commitment *protocol.Commitment, isServed bool)
}

// serverRequest is a read or a write.
type serverRequest struct {
	read  *protocol.ReadRequest
	write *protocol.WriteRequest
	// sender is known to the cheating server, which has full knowledge.
	sender *process
	// respond takes a *protocol.ReadResponse, a *protocol.WriteResponse or an error.
	respond func(receipt wire.Message, err error)
	// confirmation is set before the response to a request with requestsConfirmation, if the server has one.
	requestsConfirmation bool
	confirmation         *protocol.Confirmation
	// path leads from a read to the ReadsRoot of its tick.
	path protocol.BatchPath
	// certificates has one element for each write, which is nil unless its value was staged.
	certificates []*api.Certificate
}

// history is everything that the provider has signed.
type history struct {
	// main is the log that the provider commits to. An honest provider has no other branch.
	main     *branch
	branches []*branch
	values   map[protocol.Hash][]byte
	// receipts are those of the reads on main. The adversary knows them all.
	receipts []protocol.Observation
}

// addBranch returns a new branch that starts as a copy of parent.
func (h *history) addBranch(parent *branch) *branch {
	h.branches = append(h.branches, parent.clone())
	return h.branches[len(h.branches)-1]
}

// findBranch returns a branch that contains head, or nil.
func (h *history) findBranch(head protocol.TreeHead) *branch {
	for _, b := range h.branches {
		if b.contains(head, b.getSize()) {
			return b
		}
	}
	return nil
}

func (h *history) hasOneValidLog() bool { return len(h.branches) == 1 && h.main.invalidIndex == 0 }

// isValidPrefix reports whether head is a valid log of which prefix is a prefix.
func (h *history) isValidPrefix(prefix, head protocol.TreeHead) bool {
	b := h.findBranch(head)
	return b != nil && b.contains(prefix, head.Size) && (b.invalidIndex == 0 || head.Size <= b.invalidIndex)
}

// applyWrites appends the writes that have the next version. Their signatures are the caller's concern.
func (h *history) applyWrites(b *branch, writes []protocol.WriteWithValue) {
	for _, next := range writes {
		if next.Write.SetReplacedVersion(b.getRecord().GetVersion()); b.identity.CheckTransition(&next.Write, b.getRecord(), b.getRegistration(b.getSize())) == nil {
			if len(next.Value) > 0 { // A batch has only a reference to a large value.
				h.values[next.Write.ValueHash] = next.Value
			}
			b.appendEntry(protocol.Entry{Write: &next.Write}, &next.Write)
		}
	}
}

// newWrite returns the owner's write of a random value.
func (w *world) newWrite(version uint64) []protocol.WriteWithValue {
	value := w.drawHash()
	write := protocol.Write{Key: w.plan.getKey(), Version: version, ValueHash: protocol.HashBytes(value[:])}
	w.identity.SignWrite(&write, ownerKey)
	w.mutations[write.ValueHash] = &mutation{startMillis: w.nowMillis}
	return []protocol.WriteWithValue{{Write: write, Value: value[:]}}
}

func (w *world) newRead(key string) *protocol.ReadRequest {
	return &protocol.ReadRequest{Nonce: w.drawHash(), Queries: []protocol.KeyQuery{{Key: key}}}
}

// hashReads returns the root over reads, and sets the path of each.
func hashReads(reads []*serverRequest) protocol.Hash {
	leaves := make([]protocol.Hash, len(reads))
	for index, request := range reads {
		leaves[index] = protocol.HashReadLeaf(request.read.Nonce, request.read.HashKeys()...)
	}
	tree := protocol.NewBatchTree(leaves)
	for index, request := range reads {
		tree.ExtendPath(&request.path, index)
	}
	return tree.Root()
}

// sendReceipt responds to a request whose tick is the last entry of b under checkpoint, with the confirmation from server that it asks for.
func (w *world) sendReceipt(server endpoint, b *branch, checkpoint protocol.Checkpoint, request *serverRequest) {
	receipt, err := w.buildReceipt(b, checkpoint, request)
	if err != nil || !request.requestsConfirmation {
		request.respond(receipt, err)
		return
	}
	server.confirm(request.sender, checkpoint.TreeHead, func(detached *protocol.DetachedConfirmation) {
		if detached != nil {
			request.confirmation = &detached.Confirmation
		}
		request.respond(receipt, nil)
	})
}

// buildReceipt answers a request whose tick is the last entry of b under checkpoint.
func (w *world) buildReceipt(b *branch, checkpoint protocol.Checkpoint, request *serverRequest) (wire.Message, error) {
	if request.read == nil {
		return buildWriteReceipt(b, checkpoint, request.write)
	}
	offset := b.getOffset(checkpoint.Size - 1)
	response := &protocol.ReadResponse{Checkpoint: checkpoint, Tick: b.entries[offset], Path: request.path, Proof: b.prove(checkpoint.Size, checkpoint.Size-1)}
	for _, query := range request.read.Queries {
		result := protocol.ReadResult{State: proveState(query.Key, b.records[offset])}
		result.Endorsement = w.endorseRecord(result.State.Record)
		if !query.OmitsValue(result.State.Record) {
			result.Value = w.values[result.State.Record.ValueHash]
		}
		response.Results = append(response.Results, result)
	}
	if w.main.contains(checkpoint.TreeHead, w.main.getSize()) {
		w.receipts = append(w.receipts, response.Observe(request.read, 0))
	}
	var err error
	response.Proof, err = request.read.Views.Prove(checkpoint.Size, []uint64{checkpoint.Size - 1}, b.nodes.ReadNode)
	return response, err
}

func buildWriteReceipt(b *branch, checkpoint protocol.Checkpoint, request *protocol.WriteRequest) (_ wire.Message, err error) {
	response := &protocol.WriteResponse{Checkpoint: checkpoint}
	var indexes []uint64
	for _, next := range request.Writes {
		result := protocol.WriteResult{Refusal: &protocol.Refusal{Error: protocol.Error{Code: protocol.CodeConflict, Message: "the version is out of order"}}}
		isHolder := func(entry protocol.Entry) bool {
			return entry.Write != nil && entry.Write.HoldsVersion(next.Write.Version)
		}
		if offset := slices.IndexFunc(b.entries[:b.getOffset(checkpoint.Size-1)], isHolder); offset >= 0 {
			result = protocol.WriteResult{Holder: &protocol.IndexedEntry{Index: b.getIndex(uint64(offset)), Entry: b.entries[offset]}}
			indexes = append(indexes, result.Holder.Index)
			for later := offset + 1; later < int(b.getOffset(checkpoint.Size-1)) && next.Write.Binding.HasFormat2() && *result.Holder.Entry.Write != next.Write; later++ {
				if b.entries[later].Write != nil {
					result.Latest = &protocol.IndexedEntry{Index: b.getIndex(uint64(later)), Entry: b.entries[later]}
				}
			}
			if result.Latest != nil {
				indexes = append(indexes, result.Latest.Index)
			}
		}
		response.Results = append(response.Results, result)
	}
	response.Proof, err = request.Views.Prove(checkpoint.Size, indexes, b.nodes.ReadNode)
	return response, err
}

// signCommitment returns the commitment that a server gives to an aggregator, once the server's follower has a tip.
func (w *world) signCommitment(ledger *follower, checkpoint protocol.Checkpoint) (*protocol.Commitment, bool) {
	if ledger.tip == nil {
		return nil, false
	}
	return new(w.identity.SignCommitment(w.ledgerID, w.genesis.Ledger.EpochAt(ledger.tip.header.Height), checkpoint, serverKey)), true
}

// sendRead sends request to a random endpoint, and calls receive unless the read fails.
func (w *world) sendRead(sender *process, request *protocol.ReadRequest, receive func(*protocol.ReadResponse)) {
	target, incarnation := drawElement(w.random, w.endpoints...), sender.incarnation
	w.send(sender, target.getProcess(), func() {
		target.serve(&serverRequest{read: request, sender: sender, respond: func(receipt wire.Message, err error) {
			if err == nil && sender.incarnation == incarnation {
				w.send(target.getProcess(), sender, func() { receive(receipt.(*protocol.ReadResponse)) })
			}
		}})
	})
}

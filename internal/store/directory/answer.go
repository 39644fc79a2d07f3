package directory

import (
	"cmp"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// pageBytes bounds a page of entries or records, unless its first item is larger.
const pageBytes = 2 << 20

// extendReader reads nodes within the first size entries from the log, and later ones from beyond.
func (d *dataset) extendReader(size uint64, beyond protocol.PartialTree) protocol.NodeReader {
	var readNode protocol.NodeReader
	readNode = func(node protocol.NodeID) (protocol.Hash, error) {
		switch {
		case node.Index < size>>node.Level:
			return d.hashes.readNode(node)
		case node.Index<<node.Level >= size:
			hash, err := beyond.ReadNode(node)
			if err != nil {
				return hash, protocol.Errorf(protocol.CodeNotFound, "proof needs a node beyond log size %d", size)
			}
			return hash, nil
		}
		left, err := readNode(protocol.NodeID{Level: node.Level - 1, Index: 2 * node.Index})
		if err != nil {
			return left, err
		}
		right, err := readNode(protocol.NodeID{Level: node.Level - 1, Index: 2*node.Index + 1})
		return protocol.HashChildren(left, right), err
	}
	return readNode
}

// signedView is one state of the store with a checkpoint under which it can prove.
type signedView struct {
	dataset    *dataset
	state      *state
	checkpoint protocol.Checkpoint
	// size is that of the head under which a page is proven.
	size uint64
}

var errNoCheckpoint = protocol.Errorf(protocol.CodeUnavailable, "this node has no checkpoint yet")

// getSignedView uses checkpoint if it is within the log, and the stored checkpoint otherwise. Without either, it also returns errNoCheckpoint.
func (s *Store) getSignedView(checkpoint protocol.Checkpoint) (signedView, error) {
	view := signedView{dataset: s.current.Load(), checkpoint: checkpoint}
	if view.state = view.dataset.state.Load(); checkpoint.Size == 0 || checkpoint.Size > view.state.Head.Size {
		view.checkpoint = view.state.Checkpoint
	}
	if view.size = view.checkpoint.Size; view.size == 0 {
		return view, errNoCheckpoint
	}
	return view, nil
}

func (v signedView) prove(size uint64, positions ...uint64) (protocol.RangeProof, error) {
	cuts, logSize := protocol.NormalizeCuts(size, positions...), v.state.Head.Size
	if size <= logSize {
		return protocol.ProveRanges(cuts, v.dataset.hashes.readNode)
	}
	beyond := protocol.PartialTree{}
	for node := range protocol.RangeNodes(logSize, v.state.Proposal.Head.Size) {
		beyond[node] = v.state.suffix[len(beyond)]
	}
	return protocol.ProveRanges(cuts, v.dataset.extendReader(logSize, beyond))
}

// AnswerProof answers RouteProof. In this and the other answers, a server
// passes its latest checkpoint, and a store filled by Replay passes the zero
// Checkpoint, which selects Status.Checkpoint.
func (s *Store) AnswerProof(request *protocol.ProofRequest, checkpoint protocol.Checkpoint) (*protocol.ProofResponse, error) {
	view, err := s.getSignedView(checkpoint)
	size := request.Size
	isReplayed := size > 0 && size <= min(view.state.Head.Size, view.state.Proposal.Head.Size)
	if err != nil && !isReplayed {
		return nil, err
	}
	if size == 0 {
		size = view.checkpoint.Size
	} else if size > view.checkpoint.Size && !isReplayed {
		return nil, protocol.Errorf(protocol.CodeNotFound, "size %d is beyond this node's checkpoint of size %d", size, view.checkpoint.Size)
	}
	proof, err := view.prove(size, request.Positions...)
	if err != nil {
		return nil, err
	}
	return &protocol.ProofResponse{Checkpoint: view.checkpoint, Proof: proof}, nil
}

// AnswerEntries answers RouteEntries without waiting: a Start at or beyond the
// checkpoint gets no entries. It returns CodePruned below Status.FirstIndex, except
// for the last entry of the log or of the checkpoint, which verifies a listing of an idle log.
func (s *Store) AnswerEntries(request *protocol.EntriesRequest, checkpoint protocol.Checkpoint) (*protocol.EntriesResponse, error) {
	view, err := s.getSignedView(checkpoint)
	if err != nil {
		return nil, err
	}
	return s.buildRetainedPage(view, request)
}

// AnswerPage is AnswerEntries for a request that may accept entries beyond the checkpoint. A zero proposal selects Status.Proposal.
func (s *Store) AnswerPage(request *api.PageRequest, checkpoint protocol.Checkpoint, proposal protocol.Proposal) (*api.Page, error) {
	view, err := s.getSignedView(checkpoint)
	proposal = cmp.Or(proposal, view.state.Proposal)
	if !request.AcceptsProposal || request.Start < view.size || proposal.Head.Size <= view.size || (err == nil && proposal.Head.Size <= request.Start) {
		return api.NewPage(s.AnswerEntries(&request.EntriesRequest, checkpoint))
	}
	view.size = proposal.Head.Size
	page, err := api.NewPage(s.buildRetainedPage(view, &request.EntriesRequest))
	if err == nil {
		page.Proposal = &proposal
	}
	return page, err
}

func (s *Store) buildRetainedPage(view signedView, request *protocol.EntriesRequest) (*protocol.EntriesResponse, error) {
	if request.Start < min(view.state.FirstIndex, view.state.Head.Size-1) {
		// The log may have grown by proposals since a listing, whose anchor then ends the checkpoint. Pruning may have deleted it.
		// The anchor, which has no value, also verifies a listing of the state that this store has loaded.
		isAnchor := request.Start == view.state.base.Size && !request.WithValues && !request.WithInlineValues
		if request.Start+1 == view.state.FirstIndex && (view.size == view.state.FirstIndex || (isAnchor && request.Start > 0)) {
			if page, err := s.buildEntriesPage(view, request, view.dataset.scanEntries); err == nil {
				return page, nil
			}
		}
		return nil, view.state.makePrunedError(request.Start)
	}
	return s.buildEntriesPage(view, request, view.dataset.scanEntries)
}

func (s *Store) buildEntriesPage(v signedView, request *protocol.EntriesRequest, scan entryScanner) (*protocol.EntriesResponse, error) {
	response := &protocol.EntriesResponse{Checkpoint: v.checkpoint}
	end, byteCount := min(v.size, v.state.Head.Size, request.Start+protocol.MaxPageItems), 0
	var items []pageValue
	err := scan(request.Start, end, func(index uint64, stored *storedEntry) (err error) {
		item := pageValue{stored: stored.value}
		if request.WithValues || (request.WithInlineValues && s.options.MayLackValues) {
			if item, err = v.dataset.makePageValue(index, stored); err != nil {
				return err
			}
		}
		if byteCount += len(stored.encoded); request.WithValues {
			byteCount += int(item.stored.length)
		} else if request.WithInlineValues {
			byteCount += len(item.stored.inline)
		}
		if byteCount > pageBytes && index > request.Start {
			return errStopScan
		}
		if response.Entries = append(response.Entries, stored.encoded); request.WithValues {
			items = append(items, item)
		} else if request.WithInlineValues {
			response.Values = append(response.Values, item.stored.inline)
		}
		return v.dataset.checkLeafHash(index, stored)
	})
	if err == nil && len(items) > 0 {
		if response.Values, err = s.loadPageValues(s.blobs, items); len(response.Values) > 0 {
			response.Entries, err = response.Entries[:len(response.Values)], nil // The next page has any error.
		}
	}
	if err != nil {
		return nil, err
	}
	start := min(request.Start, v.state.Head.Size)
	if response.Proof, err = v.prove(v.size, start, start+uint64(len(response.Entries))); err != nil {
		return nil, err
	}
	if start < request.Start && request.Start < v.size {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "start %d is beyond the %d entries that this node has replayed", request.Start, start)
	}
	return response, nil
}

// AnswerRecords answers RouteRecords. The next page starts after the key hash of the last record.
// A replayed log lists no write beyond its checkpoint, since the caller could not get that entry.
func (s *Store) AnswerRecords(request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
	if status := s.GetStatus(); status.Proposal.Head.Size > status.Checkpoint.Size {
		return s.buildRecordsPage(request, status.Checkpoint.Size)
	}
	return s.buildRecordsPage(request, wire.MaxUint)
}

// buildRecordsPage lists the records at log size size, or the latest ones if the log is smaller.
func (s *Store) buildRecordsPage(request *protocol.RecordsRequest, size uint64) (*protocol.RecordsResponse, error) {
	blobs := s.blobs
	if shared, isShared := blobs.(values.SharedBlobStore); isShared { // A restore takes a listed value as stored.
		blobs = uncachedBlobs{shared}
	}
	const registrationBytes = 256 // apart from the publisher's name, which is part of the record's key
	listed, response, byteCount := s.current.Load(), new(protocol.RecordsResponse), 0
	var items []pageValue
	err := listed.scanRecords(&request.After, func(_ *protocol.Hash, record storedRecord) error {
		if exists, err := listed.revertRecord(&record, size); err != nil || !exists {
			return err
		} else if request.WithValues {
			if err := listed.resolveValue(&record.write, &record.value); err != nil {
				return err
			}
		}
		if byteCount += 2 * (len(record.write.Key) + registrationBytes); request.WithValues {
			byteCount += int(record.value.length)
		}
		if count := len(response.Records); count == protocol.MaxPageItems || (count > 0 && byteCount > pageBytes) {
			return errStopScan
		}
		if response.Records = append(response.Records, protocol.WriteWithValue{Write: record.write}); request.WithValues {
			if items = append(items, pageValue{&record.write, record.value}); record.value.isAbsent(&record.write) {
				return errStopScan
			}
		}
		return nil
	})
	if len(items) > 0 {
		var loaded []protocol.Bytes
		if loaded, err = s.loadPageValues(blobs, items); len(loaded) > 0 {
			response.Records, err = response.Records[:len(loaded)], nil // The next page has any error, also that of the scan.
		}
		for position, value := range loaded {
			response.Records[position].Value = value
		}
	}
	if err == nil {
		err = s.runReader(func(current *dataset) error { return current.addRegistrations(listed, response) })
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

func (d *dataset) addRegistrations(listed *dataset, response *protocol.RecordsResponse) error {
	if d != listed {
		return protocol.Errorf(protocol.CodeUnavailable, "this node replaced its state during the request")
	}
	isAdded := map[*protocol.Write]bool{nil: true}
	for position := range response.Records {
		if registration := d.registry.findRegistration(&response.Records[position].Write); !isAdded[registration] {
			isAdded[registration] = true
			response.Registrations = append(response.Registrations, *registration)
		}
	}
	return nil
}

// ObserveWrite returns the observation of the entry that FindWrite(key, version)
// returns. It returns CodeNotFound if that entry is not under the checkpoint.
func (s *Store) ObserveWrite(key string, version uint64, checkpoint protocol.Checkpoint) (*protocol.Observation, error) {
	found, err := s.FindWrite(key, version)
	if err != nil {
		return nil, err
	}
	return s.ProveObservation(protocol.Observation{Index: found.Index, Entry: found.Entry, Key: key}, checkpoint)
}

// ReadState returns the observation of key, or of its absence, at the log's last entry,
// without a checkpoint or a log proof. Unlike ObserveWrite, it needs no retained write.
func (s *Store) ReadState(key string) (protocol.Observation, error) {
	lookup := new(Lookup)
	if err := s.Read(key, lookup); err != nil {
		return protocol.Observation{}, err
	}
	entry, err := s.ReadEntry(lookup.Size - 1)
	return protocol.Observation{Index: lookup.Size - 1, Entry: entry, Key: key, State: &lookup.Proof}, err
}

// ProveObservation adds the checkpoint and the log proof to observation. It returns CodeNotFound if its entry is not under the checkpoint.
func (s *Store) ProveObservation(observation protocol.Observation, checkpoint protocol.Checkpoint) (*protocol.Observation, error) {
	view, err := s.getSignedView(checkpoint)
	if err != nil || observation.Index >= view.size {
		return nil, protocol.Errorf(protocol.CodeNotFound, "entry %d is beyond the checkpoint of size %d", observation.Index, view.size)
	}
	observation.Checkpoint = view.checkpoint
	if observation.Proof, err = view.prove(view.size, observation.Index, observation.Index+1); err != nil {
		return nil, err
	}
	return &observation, nil
}

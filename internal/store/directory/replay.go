package directory

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Errors that fault the source of the data. The store is unchanged after either.
var (
	// ErrWrongData means that a signature, proof, entry, record or value does not match what was signed.
	ErrWrongData = errors.New("data does not match its checkpoint")
	// ErrOtherBranch means that a validly signed checkpoint or proposal is not on one log with the stored entries.
	ErrOtherBranch = errors.New("checkpoint is on another branch of the log")
)

// ErrMissingValue means that a page lacks a value that Options.GetOptionalValuesSize requires. The store has the entries before it.
var ErrMissingValue = errors.New("the page has neither the value of a write nor a valid certificate")

// wrongData does not wrap cause, whose error code or ErrCorrupt would describe a local fault.
func wrongData(cause error) error { return fmt.Errorf("%w: %s", ErrWrongData, cause.Error()) }

// DecodedPage is a page with the part of its replay that needs no Store.
type DecodedPage struct {
	*api.Page
	// entries are those before the first that is malformed.
	entries    []protocol.Entry
	leafHashes []protocol.Hash
	// countSigned waits for the signature check. It returns the number of entries before the first invalid signature.
	countSigned func() int
	// hasManyWrites says that the check pays for a goroutine.
	hasManyWrites bool
}

// DecodePage decodes the entries of response, which is of log.
func DecodePage(log *protocol.Log, response *api.Page) *DecodedPage {
	count := len(response.Entries)
	decoded := &DecodedPage{Page: response, entries: make([]protocol.Entry, count), leafHashes: make([]protocol.Hash, count)}
	writes, writeOffsets := make([]*protocol.Write, 0, count), make([]int, 0, count)
	for offset, encoded := range response.Entries {
		if wire.Decode(encoded, &decoded.entries[offset]) != nil {
			decoded.entries = decoded.entries[:offset]
			break
		}
		if write := decoded.entries[offset].Write; write != nil {
			writes, writeOffsets = append(writes, write), append(writeOffsets, offset)
		}
	}
	decoded.countSigned = sync.OnceValue(func() int {
		if position := slices.Index(VerifySignatures(log, writes), false); position >= 0 {
			return writeOffsets[position]
		}
		return len(decoded.entries)
	})
	decoded.hasManyWrites = len(writes) >= MinPipelinedWrites
	for offset, encoded := range response.Entries {
		decoded.leafHashes[offset] = protocol.HashLeaf(encoded)
	}
	return decoded
}

// StartSignatureCheck starts to check the signatures of many writes on every core, before their replay, and returns
// a function that waits for that. It returns nil unless they are proven to be the entries from start of a signed head of log.
func (p *DecodedPage) StartSignatureCheck(log *protocol.Log, start uint64) (waitForCheck func()) {
	if !p.hasManyWrites || p.VerifySignature(log) != nil {
		return nil
	}
	proven, err := p.Proof.Verify(p.GetProposal().Head)
	if err != nil {
		return nil
	}
	nodes := protocol.PartialTree{}
	nodes.AddProof(proven)
	if frontier, err := readFrontier(start, nodes.ReadNode); err != nil || p.checkInclusion(frontier, proven) != nil {
		return nil
	}
	go p.countSigned()
	return func() { p.countSigned() }
}

// checkInclusion returns an error unless proven shows the entries of p after frontier, which it modifies.
func (p *DecodedPage) checkInclusion(frontier protocol.Frontier, proven protocol.ProvenRanges) error {
	start := frontier.Size
	for offset, encoded := range p.Entries {
		if len(encoded) > protocol.MaxEntryBytes {
			return fmt.Errorf("entry %d has %d bytes; the limit is %d", frontier.Size, len(encoded), protocol.MaxEntryBytes)
		}
		frontier.Append(p.leafHashes[offset])
	}
	if end, _ := proven.PrefixHead(frontier.Size); frontier.Size > 0 && end != frontier.Head() {
		return fmt.Errorf("entries %d to %d are not under the checkpoint", start, frontier.Size)
	}
	return nil
}

// Trim returns what DecodePage would for suffix, which has the last entries of p, without checking their signatures again.
func (p *DecodedPage) Trim(log *protocol.Log, suffix *api.Page) *DecodedPage {
	skippedCount := len(p.Entries) - len(suffix.Entries)
	if len(suffix.Entries) == 0 || p.countSigned() < skippedCount {
		return DecodePage(log, suffix)
	}
	return &DecodedPage{suffix, p.entries[skippedCount:], p.leafHashes[skippedCount:], func() int { return p.countSigned() - skippedCount }, false}
}

// page is a DecodedPage whose entries are proven to follow the local log.
type page struct {
	*DecodedPage
	start uint64
	// checkpoint is the result of selectCheckpoint.
	checkpoint protocol.Checkpoint
	// nodes holds the proof's nodes.
	nodes protocol.PartialTree
	// missingValueErr is set if the last staged entry lacks its value. It is staged only so that it is evidence if it is invalid.
	missingValueErr error
}

// Replay appends the entries of response, which answers a request with Start
// equal to Size, and with the values that the store needs. It checks every
// signature, the transition rule and every state root. At the first invalid
// entry it stores the entries before it and returns the evidence. A response
// without entries is passed to AddCheckpoint.
func (s *Store) Replay(response *protocol.EntriesResponse, commit Commit) (*protocol.InvalidEntry, error) {
	return s.ReplayPage(&api.Page{EntriesResponse: *response}, commit)
}

// ReplayPage is Replay for a page that may be under a proposal.
func (s *Store) ReplayPage(page *api.Page, commit Commit) (*protocol.InvalidEntry, error) {
	return s.ReplayDecoded(DecodePage(s.options.Log, page), commit)
}

// ReplayDecoded is Replay for a page that was decoded for the store's log, possibly during the replay of earlier pages.
func (s *Store) ReplayDecoded(response *DecodedPage, commit Commit) (invalid *protocol.InvalidEntry, err error) {
	if err := response.VerifySignature(s.options.Log); err != nil {
		return nil, wrongData(err)
	}
	if head := response.GetProposal().Head; len(response.Entries) == 0 && head.Size <= s.Size() {
		return nil, cmp.Or(s.checkPrefix(head), s.AddCheckpoint(response.Checkpoint))
	}
	err = s.runWriter(func(current *dataset) error {
		verified, err := current.verifyPage(response)
		if err != nil || len(response.Entries) == 0 {
			return err
		}
		if verified.checkpoint, err = s.selectCheckpoint(current, verified); err != nil {
			return err
		}
		if response.hasManyWrites {
			go response.countSigned()
		}
		appender, err := s.newAppender(current, len(response.Entries), commit)
		if err != nil {
			return err
		}
		if err := appender.replayPage(verified, commit.Sync); err != nil || len(appender.entries) == len(response.Entries) {
			return err
		} else if verified.missingValueErr != nil {
			return verified.missingValueErr
		}
		invalid, err = s.buildInvalidEntry(current, verified)
		return err
	})
	return invalid, err
}

// checkPrefix compares head, which is no larger than the log, with the log if the hashes are retained. It may return api.ErrHashesArchived.
func (s *Store) checkPrefix(head protocol.TreeHead) error {
	local, err := s.HeadAt(head.Size)
	switch {
	case protocol.HasCode(err, protocol.CodePruned):
		return nil
	case err == nil && local != head:
		return fmt.Errorf("%w: its root at size %d is %s; the local root is %s", ErrOtherBranch, head.Size, head.Root, local.Root)
	}
	return err
}

func (d *dataset) verifyPage(response *DecodedPage) (*page, error) {
	local := d.state.Load()
	start := local.Head.Size
	proven, err := response.Proof.Verify(response.GetProposal().Head)
	if err != nil {
		return nil, wrongData(err)
	}
	if prefix, found := proven.PrefixHead(start); start > 0 && !found {
		return nil, wrongData(fmt.Errorf("proof has no cut at the local size %d", start))
	} else if start > 0 && prefix != local.Head {
		return nil, fmt.Errorf("%w: its root at size %d is %s; the local root is %s", ErrOtherBranch, start, prefix.Root, local.Head.Root)
	}
	frontier, err := readFrontier(start, d.hashes.readNode)
	if err != nil {
		return nil, err
	}
	if err := response.checkInclusion(frontier, proven); err != nil {
		return nil, wrongData(err)
	}
	if local.hasValues && len(response.Values) != len(response.Entries) {
		return nil, wrongData(fmt.Errorf("response has %d values; expected %d", len(response.Values), len(response.Entries)))
	}
	verified := &page{DecodedPage: response, start: start, nodes: protocol.PartialTree{}}
	verified.nodes.AddProof(proven)
	return verified, nil
}

// stagePage stages the entries before the first that breaks a rule other than those of state roots and signatures.
func (a *appender) stagePage(page *page) error {
	entries := page.entries
	getValue := func(offset int) []byte {
		if offset >= len(page.Values) {
			return nil
		}
		return page.Values[offset]
	}
	prepared := a.prepareWrites(len(entries), true, func(offset int) (*protocol.Write, []byte) {
		return entries[offset].Write, getValue(offset)
	})
	for offset := range entries {
		entry := &entries[offset]
		if entry.Write == nil {
			a.stageTick(entry, page.Entries[offset])
			continue
		}
		if refusal, err := a.checkWrite(entry.Write, &prepared[offset]); refusal != nil || err != nil {
			return err
		}
		value := getValue(offset)
		if err := prepared[offset].valueErr; err != nil && a.next.hasValues {
			return wrongData(err)
		} else if err != nil {
			prepared[offset].substitute, page.missingValueErr = a.findSubstitute(entry.Write, value)
			value = nil
		}
		if err := a.stageWrite(entry, page.Entries[offset], &prepared[offset], value); err != nil || page.missingValueErr != nil {
			return err
		}
	}
	return nil
}

// findSubstitute returns what the next entry stores in place of the value of write, for which its page has received.
func (a *appender) findSubstitute(write *protocol.Write, received []byte) (storedValue, error) {
	options, index := &a.store.options, a.getNextIndex()
	if options.VerifyCertificate != nil && len(received) > 0 && len(received) <= api.MaxCertificateBytes {
		if valueBytes, err := options.VerifyCertificate(received, write, index); err == nil && MaxInlineValueBytes < valueBytes && valueBytes <= protocol.MaxValueBytes {
			return storedValue{valueBytes, received}, nil
		}
	}
	if options.GetOptionalValuesSize != nil && index >= options.GetOptionalValuesSize() {
		return storedValue{}, fmt.Errorf("%w: entry %d", ErrMissingValue, index)
	}
	a.store.inventory.AddOmission(index + 1)
	return storedValue{}, nil
}

// replayPage commits the valid prefix of page, which it leaves in a.entries.
func (a *appender) replayPage(page *page, sync bool) error {
	if err := a.stagePage(page); err != nil {
		return err
	}
	a.store.stateMutex.Lock()
	defer a.store.stateMutex.Unlock()
	a.current.cache.putPending(a.current.trie) // The queued records are older than this page.
	stateRoots, signedCount := a.updateTrie(), page.countSigned()
	for offset, stateRoot := range stateRoots {
		if offset == signedCount || a.entries[offset].entry.StateRoot != stateRoot {
			page.missingValueErr = nil
		} else if page.missingValueErr == nil || offset < len(stateRoots)-1 {
			continue
		}
		a.current.trie.Undo()
		a.truncate(offset)
		a.updateTrie()
		break
	}
	if len(a.entries) < len(page.Entries) {
		page.nodes.AddLeaves(page.start, page.leafHashes...)
	}
	proposal := page.GetProposal()
	if page.checkpoint.Size > a.getNextIndex() {
		proposal = page.checkpoint.AsProposal()
	}
	suffix, err := readSuffix(page.nodes, a.getNextIndex(), proposal.Head.Size)
	if err != nil {
		panic(err) // verifyPage found a cut at the end of the entries.
	}
	a.next.Checkpoint, a.next.Proposal, a.next.suffix = page.checkpoint, proposal, suffix
	return a.commit(func() []protocol.Hash { return page.leafHashes[:len(a.entries)] }, sync)
}

// readSuffix returns state.suffix for a log of logSize entries.
func readSuffix(nodes protocol.PartialTree, logSize, checkpointSize uint64) (suffix []protocol.Hash, err error) {
	for node := range protocol.RangeNodes(logSize, checkpointSize) {
		hash, err := nodes.ReadNode(node)
		if err != nil {
			return nil, err
		}
		suffix = append(suffix, hash)
	}
	return suffix, nil
}

// buildInvalidEntry returns the evidence against the entry of page that follows the log.
func (s *Store) buildInvalidEntry(current *dataset, page *page) (*protocol.InvalidEntry, error) {
	index := s.Size()
	invalid := protocol.NewInvalidEntry(page.GetProposal(), index, page.Entries[index-page.start])
	cuts := protocol.NormalizeCuts(invalid.Checkpoint.Size, max(index, 1)-1, index, index+1)
	var err error
	if invalid.Proof, err = protocol.ProveRanges(cuts, current.extendReader(index, page.nodes)); err != nil {
		return nil, err
	}
	if index > 0 {
		_, previous, err := current.readEntry(index - 1)
		if err != nil {
			return nil, err
		}
		invalid.Previous = previous.encoded
	}
	var entry protocol.Entry
	if wire.Decode(invalid.Entry, &entry) == nil && entry.Write != nil {
		if err := s.addStateProofs(invalid, current.registry.log, entry.Write); err != nil {
			return nil, err
		}
	}
	if _, err := invalid.FindViolation(s.options.Log); err != nil {
		return nil, corruptf("replay refused entry %d, but its evidence does not convict: %w", index, err)
	}
	return invalid, nil
}

// addStateProofs gives invalid those that it needs against write, in the state of log.
func (s *Store) addStateProofs(invalid *protocol.InvalidEntry, log *protocol.Log, write *protocol.Write) (err error) {
	prove := func(key string) *protocol.StateProof {
		proof, proofErr := s.proveState(key)
		err = errors.Join(err, proofErr)
		return proof
	}
	switch sequence := log.GetPolicy().Sequence; {
	case !log.HasFormat2() && write.Binding.HasFormat2():
		invalid.Key = prove(protocol.ActivationKey)
	case write.Binding.HasFormat2() && log.CheckOwnerAuthority(write) != nil:
		if invalid.NextPolicy = prove(protocol.FormatPolicyKey(sequence + 1)); sequence > 0 {
			invalid.Policy = prove(protocol.FormatPolicyKey(sequence))
		}
		return err
	default:
		if invalid.Key = prove(write.Key); log.HasFormat2() && !log.StartsWithFormat2() {
			invalid.Activation = prove(protocol.ActivationKey)
		}
	}
	if registrationKey, isDelegable := protocol.GetRegistrationKey(write.Key); isDelegable {
		invalid.Registration = prove(registrationKey)
	}
	return err
}

func (s *Store) proveState(key string) (*protocol.StateProof, error) {
	lookup := new(Lookup)
	return &lookup.Proof, s.Read(key, lookup)
}

package directory

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A snapshot is newer than every audited state, so it carries a link to one: the
// entries since then, and the leaves that they replaced. The importer rebuilds the
// audited state from those leaves and the unchanged records, compares its root with
// the audited log's, and applies the entries. See journal/retention.md.

const (
	// maxLinkEntries keeps the time of an import independent of the log's length.
	maxLinkEntries = 1 << 20
	// linkBatchEntries are verified together.
	linkBatchEntries = 8192
)

// ErrUnlinked means that a snapshot has no link to an audited state: its exporter
// lacks the entries since then, or they are too many.
var ErrUnlinked = errors.New("the snapshot has no link to an audited state")

// Audit is what the final state of the ledger says about a log. The zero value stands for the log's initial state.
type Audit struct {
	// ConsistentSize is the size that the latest consistent verdict covers.
	ConsistentSize uint64
	// Saved extends that log, and a quorum of aggregators has replayed it.
	Saved protocol.TreeHead
}

// Code implements wire.Message.
func (a *Audit) Code(c *wire.Codec) {
	c.Uint(&a.ConsistentSize)
	a.Saved.Code(c)
}

// listSizes returns the log sizes at which a link may start, the preferred one first.
func (a *Audit) listSizes() []uint64 {
	if a.ConsistentSize == 0 {
		return []uint64{a.Saved.Size}
	}
	return []uint64{a.ConsistentSize, a.Saved.Size}
}

// linkStart is the audited size at which a link starts.
type linkStart struct {
	size uint64
	// frontier precedes the link's first entry, which has the audited state root unless size is 0.
	frontier []protocol.Hash
}

func (l *linkStart) Code(c *wire.Codec) {
	c.Uint(&l.size)
	wire.List(c, &l.frontier, protocol.MaxTreeHeight)
}

func (l *linkStart) getFirstIndex() uint64 { return max(l.size, 1) - 1 }

// findLinkStart returns nil if audit is nil or the snapshot cannot be linked to it.
func (n *Snapshot) findLinkStart(audit *Audit) *linkStart {
	if audit == nil {
		return nil
	}
	held := n.state
	for _, size := range audit.listSizes() {
		start := &linkStart{size: size}
		first := start.getFirstIndex()
		isMissing := first < min(held.FirstIndex, held.getFirstNeededIndex()) || slices.ContainsFunc(held.gaps, func(g gap) bool { return g.end > first })
		if isMissing || size > held.Head.Size || held.Head.Size-size > maxLinkEntries {
			continue
		}
		if frontier, err := readFrontier(first, n.store.ReadNode); err == nil {
			start.frontier = frontier.Hashes
			return start
		}
	}
	return nil
}

// exportLink writes the replaced leaves, and then the entries. A leaf that was replaced from savedSize on follows its write, if that is retained.
func (n *Snapshot) exportLink(output *bufio.Writer, start *linkStart, savedSize uint64) error {
	end := n.state.Head.Size
	err := n.scanEntries(start.size, end, func(index uint64, stored *storedEntry) error {
		if stored.previousRecordHash == (protocol.Hash{}) || stored.previous.entry > start.size {
			return nil
		}
		entry, err := decodeEntry(index, stored)
		if err != nil || entry.Write == nil {
			return corruptf("entry %d replaces a record but has no write", index)
		}
		keyHash := protocol.HashKey(entry.Write.Key)
		if index >= savedSize {
			record, err := n.findReplacedRecord(&keyHash, stored)
			if record != nil && err == nil {
				err = writeFrame(output, frameLinkLeaf, nil, wire.Encode(&record.write))
			}
			if err != nil {
				return err
			}
		}
		return writeFrame(output, frameLinkLeaf, keyHash[:], stored.previousRecordHash[:])
	})
	if err != nil {
		return err
	}
	return n.scanEntries(start.getFirstIndex(), end, func(_ uint64, stored *storedEntry) error {
		return writeFrame(output, frameLinkEntry, nil, stored.encoded)
	})
}

// linkVerifier consumes the records and the link of a snapshot stream. Its errors fault the exporter.
type linkVerifier struct {
	log   *protocol.Log
	audit *Audit
	start linkStart
	// head is the snapshot's.
	head protocol.TreeHead
	// trie has the audited state, and then the state after the verified entries, which frontier covers.
	trie     *trie.Trie
	frontier protocol.Frontier
	pending  []protocol.Bytes
	// hasEntries is true after the first entry, which ends the audited state.
	hasEntries bool
	// replaced is the leaf of the latest write in a frameLinkLeaf. A leaf of trie has version 0 if the exporter has not sent its write.
	replaced trie.Leaf
	// registrations are by record hash, so trie selects the current one.
	registrations map[protocol.Hash]*protocol.Write
	// batches is nil unless the snapshot has attached ones.
	batches *batchVerifier
}

// newLinkVerifier reads the link's start. The caller frees the verifier's trie.
func newLinkVerifier(log *protocol.Log, audit *Audit, head protocol.TreeHead, encodedStart []byte) (*linkVerifier, error) {
	if head.Size < audit.Saved.Size {
		return nil, wrongData(fmt.Errorf("snapshot has size %d; the saved log has size %d", head.Size, audit.Saved.Size))
	}
	if len(encodedStart) == 0 {
		return nil, ErrUnlinked
	}
	v := &linkVerifier{log: log, audit: audit, head: head, registrations: map[protocol.Hash]*protocol.Write{}}
	if err := wire.Decode(encodedStart, &v.start); err != nil {
		return nil, wrongData(err)
	}
	v.frontier = protocol.Frontier{Size: v.start.getFirstIndex(), Hashes: v.start.frontier}
	if !slices.Contains(audit.listSizes(), v.start.size) || len(v.frontier.Hashes) != bits.OnesCount64(v.frontier.Size) {
		return nil, wrongData(fmt.Errorf("link starts at size %d with %d hashes; expected a size of %v", v.start.size, len(v.frontier.Hashes), audit.listSizes()))
	}
	v.trie = trie.New()
	return v, nil
}

// addFrame takes each frame after the link's start. The checksum ends the verification.
func (v *linkVerifier) addFrame(frameType byte, key, value []byte) (err error) {
	if v.batches != nil {
		if err := v.batches.addFrame(frameType, key, value); err != nil {
			return err
		}
	}
	var leaf trie.Leaf
	switch {
	case frameType == frameChecksum:
		return v.finish()
	case frameType == frameLinkEntry:
		if v.pending = append(v.pending, slices.Clone(value)); len(v.pending) == linkBatchEntries {
			return v.verifyPending()
		}
		return nil
	case v.hasEntries || len(v.pending) > 0:
		return fmt.Errorf("a frame of type %d follows the entries of the link", frameType)
	case frameType == frameBatchesStart:
		v.batches, err = newBatchVerifier(value)
		return err
	case frameType == frameLinkLeaf && len(key) == len(leaf.KeyHash) && len(value) == len(leaf.RecordHash):
		if leaf.KeyHash, leaf.RecordHash = protocol.Hash(key), protocol.Hash(value); leaf.TrieLeaf == v.replaced.TrieLeaf {
			leaf.Version = v.replaced.Version
		}
	case frameType == frameLinkLeaf && len(key) == 0, frameType == framePair && len(key) > 0 && key[0] == kindRegistration:
		write := new(protocol.Write)
		if err := wire.Decode(value, write); err != nil {
			return err
		}
		v.replaced = v.addWrite(write)
		return nil
	case frameType == framePair && len(key) == 1+len(leaf.KeyHash) && key[0] == kindRecord:
		var record storedRecord
		if err := wire.Decode(value, &record); err != nil || record.links.entry > v.start.size {
			return err
		}
		leaf.KeyHash, leaf.RecordHash, leaf.Version = protocol.Hash(key[1:]), record.write.Hash(), record.write.Version
	default:
		return nil
	}
	v.trie.Load(&leaf)
	return nil
}

// addWrite returns the leaf of write, and keeps write if it is a registration.
func (v *linkVerifier) addWrite(write *protocol.Write) trie.Leaf {
	leaf := makeLeaf(write)
	if _, isRegistration := getRegisteredName(write.Key); isRegistration {
		v.registrations[leaf.RecordHash] = write
	}
	leaf.Version = write.Version
	return leaf
}

// checkWrite applies the transition rule to write. findLeaf takes a key hash, and reads the state before write.
func (v *linkVerifier) checkWrite(write *protocol.Write, findLeaf func(protocol.Hash) *trie.Leaf) error {
	previous := *findLeaf(protocol.HashKey(write.Key))
	if previous.Version == 0 && previous.RecordHash != (protocol.Hash{}) { // It is only known that the key exists.
		previous.Version = max(write.GetPreviousVersion(), 1)
	}
	registrationKey, _ := protocol.GetRegistrationKey(write.Key)
	log := v.log.AtState(func(key string) *protocol.Write { return v.registrations[findLeaf(protocol.HashKey(key)).RecordHash] })
	return log.CheckWrite(write, previous.Version, previous.RecordHash, v.registrations[findLeaf(protocol.HashKey(registrationKey)).RecordHash])
}

// verifyPending checks the pending entries' state roots, and the signatures and transitions that no aggregator has checked.
func (v *linkVerifier) verifyPending() error {
	isFirstBatch := !v.hasEntries
	if v.hasEntries = true; isFirstBatch {
		if v.trie.Rehash(); v.start.size == 0 && v.trie.Root() != v.log.InitialStateRoot {
			return fmt.Errorf("the records of size 0 hash to state root %s; expected %s", v.trie.Root(), v.log.InitialStateRoot)
		}
	}
	firstIndex, entries := v.frontier.Size, make([]protocol.Entry, len(v.pending))
	var leaves []trie.Leaf
	var unsaved []*protocol.Write
	staged := map[protocol.Hash]*trie.Leaf{}
	findLeaf := func(keyHash protocol.Hash) *trie.Leaf {
		return cmp.Or(staged[keyHash], v.trie.Find(&keyHash), new(trie.Leaf))
	}
	for offset, encoded := range v.pending {
		index, entry := v.frontier.Size, &entries[offset]
		if err := wire.Decode(encoded, entry); err != nil {
			return fmt.Errorf("entry %d: %w", index, err)
		}
		if v.frontier.Append(protocol.HashLeaf(encoded)); v.frontier.Size == v.audit.Saved.Size && v.frontier.Head() != v.audit.Saved {
			return fmt.Errorf("the log has root %s at size %d; the saved log has root %s", v.frontier.Head().Root, v.frontier.Size, v.audit.Saved.Root)
		}
		if v.batches != nil {
			if err := v.batches.checkEntry(v.log, index, entry, findLeaf); err != nil {
				return fmt.Errorf("entry %d: %w", index, err)
			}
		}
		if index < v.start.size {
			entry.Write = nil // The audited state includes it.
		} else if write := entry.Write; write != nil {
			if index >= v.audit.Saved.Size {
				if err := v.checkWrite(write, findLeaf); err != nil {
					return fmt.Errorf("entry %d: %w", index, err)
				}
				unsaved = append(unsaved, write)
			}
			leaf := v.addWrite(write)
			leaves, staged[leaf.KeyHash] = append(leaves, leaf), &leaf
		}
	}
	v.pending = v.pending[:0]
	if position := slices.Index(VerifySignatures(v.log, unsaved), false); position >= 0 {
		return fmt.Errorf("version %d of key %q has an invalid signature", unsaved[position].Version, unsaved[position].Key)
	}
	root := v.trie.Root()
	writeRoots := v.trie.Apply(leaves)
	for offset := range entries {
		if entries[offset].Write != nil {
			root, writeRoots = writeRoots[0], writeRoots[1:]
		}
		if expected := entries[offset].StateRoot; root != expected {
			return fmt.Errorf("the records hash to state root %s at entry %d, which has %s; size %d is audited", root, firstIndex+uint64(offset), expected, v.start.size)
		}
	}
	return nil
}

// finish checks that the link ends at head. The store then verifies the records against the state root of head's last entry.
func (v *linkVerifier) finish() error {
	defer v.trie.Free() // The store is about to build its own.
	if err := v.verifyPending(); err != nil {
		return err
	}
	if actual := v.frontier.Head(); actual != v.head {
		return fmt.Errorf("the link ends at size %d and root %s; the snapshot has size %d and root %s", actual.Size, actual.Root, v.head.Size, v.head.Root)
	}
	if v.batches != nil {
		return v.batches.checkSize(v.head.Size)
	}
	return nil
}

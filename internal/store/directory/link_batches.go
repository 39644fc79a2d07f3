package directory

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A link proves that a snapshot's log is valid, but not that the other replicas computed the same one. So for the entries
// on which no quorum has agreed, a snapshot also carries the batches and the replaced records, and the importer sequences them again.

// proposedWrite is a write of a batch, without the bytes of its value unless its key is QuotaKey.
type proposedWrite struct {
	write protocol.Write
	value storedValue
	// expirySize is the log size from which the value causes a refusal. It is 0 for an invalid value.
	expirySize uint64
}

func (p *proposedWrite) Code(c *wire.Codec) {
	p.write.Code(c)
	p.value.Code(c)
	c.Uint(&p.expirySize)
}

// proposedBatch is the part of a Batch that determines its entries.
type proposedBatch struct {
	timestampMillis uint64
	readsRoot       protocol.Hash
	ignoresQuota    bool
	writes          []proposedWrite
}

func (p *proposedBatch) Code(c *wire.Codec) {
	c.Uint(&p.timestampMillis)
	p.readsRoot.Code(c)
	c.Bool(&p.ignoresQuota)
	wire.List(c, &p.writes, maxBatchEntries)
}

func makeProposedBatch(batch *Batch) proposedBatch {
	writes := make([]proposedWrite, len(batch.Writes))
	for index, record := range batch.Writes {
		next := &writes[index]
		if next.write, next.value.length = record.Write, uint64(len(record.Value)); checkValue(&record.Write, record.Value) == nil {
			next.expirySize = wire.MaxUint
		}
		if record.Write.Key == QuotaKey && !next.value.isBlob() {
			next.value.inline = record.Value
		}
	}
	for _, reference := range batch.References {
		next := &writes[reference.WriteIndex]
		if next.value.length, next.expirySize = reference.ValueBytes, 0; checkReference(&reference, 0) == nil {
			next.expirySize = reference.ExpirySize
		}
	}
	return proposedBatch{batch.TimestampMillis, batch.ReadsRoot, batch.IgnoresQuota, writes}
}

// batchesStart is the log size from which a snapshot's batches determine the entries.
type batchesStart struct {
	size uint64
	// previous is the batch that ends at size, without its writes, or nil if it is not retained. It reveals a skipped batch.
	previous *proposedBatch
}

func (b *batchesStart) Code(c *wire.Codec) {
	c.Uint(&b.size)
	wire.Optional(c, &b.previous)
}

// AttachBatches makes Export with audit include the batches whose entries follow both agreedSize and the saved head.
// newestFirst starts with the snapshot's last batch. If it ends early, the error has CodePruned. Without a link to audit, isAttached is false.
func (n *Snapshot) AttachBatches(audit *Audit, agreedSize uint64, newestFirst iter.Seq[*Batch]) (isAttached bool, err error) {
	if n.findLinkStart(audit) == nil {
		return false, nil
	}
	var boundaries []uint64 // the log sizes between batches
	verifiedSize := min(max(agreedSize, audit.Saved.Size), n.state.Head.Size)
	if verifiedSize == 0 {
		boundaries = append(boundaries, 0)
	}
	if err := n.scanEntries(max(verifiedSize, 1)-1, n.state.Head.Size, func(index uint64, stored *storedEntry) error {
		if write, _ := stored.splitWrite(); write == nil {
			boundaries = append(boundaries, index+1)
		}
		return nil
	}); err != nil || len(boundaries) == 0 {
		return false, err
	}
	n.batchesStart = new(batchesStart)
	for batch := range newestFirst {
		if len(boundaries) == 1 {
			n.batchesStart.previous = &proposedBatch{timestampMillis: batch.TimestampMillis, readsRoot: batch.ReadsRoot}
			break
		}
		n.batches, boundaries = append(n.batches, makeProposedBatch(batch)), boundaries[:len(boundaries)-1]
	}
	slices.Reverse(n.batches)
	if n.batchesStart.size = boundaries[len(boundaries)-1]; len(boundaries) > 1 {
		return false, protocol.Errorf(protocol.CodePruned, "no second replica has computed entries %d to %d, and no reachable Raft log has their batches; "+
			"if no replica's disk has them, have the owner run `tallyrod migrate`", boundaries[0], n.batchesStart.size-1)
	}
	return true, nil
}

// findReplacedRecord returns the record that the write of stored has replaced, or nil if the snapshot no longer has it.
func (n *Snapshot) findReplacedRecord(keyHash *protocol.Hash, stored *storedEntry) (*storedRecord, error) {
	var record storedRecord
	key := n.state.keyspace.makeHashKey(kindRecord, keyHash)
	err := n.scan(key, append(slices.Clip(key), 0), func(key, value []byte) error { return decodeStored(key, value, &record) })
	if link := stored.previous.entry; err == nil && link > 0 && record.links.entry != link {
		err = n.scanEntries(link-1, link, func(index uint64, previous *storedEntry) error {
			if write, _ := previous.splitWrite(); write == nil {
				return corruptf("entry %d is a replaced record but has no write", index)
			}
			return decodeStored(key, previous.appendRecord(nil, index), &record)
		})
	}
	if protocol.HasCode(err, protocol.CodePruned) || (err == nil && record.write.Hash() != stored.previousRecordHash) {
		return nil, nil //nolint:nilnil // A record that is not retained is no error.
	}
	return &record, err
}

// exportBatches writes the attached batches, and the record before them of each key that they changed.
func (n *Snapshot) exportBatches(output *bufio.Writer) error {
	if n.batchesStart == nil {
		return nil
	}
	err := writeFrame(output, frameBatchesStart, nil, wire.Encode(n.batchesStart))
	for index := range n.batches {
		err = cmp.Or(err, writeFrame(output, frameBatch, nil, wire.Encode(&n.batches[index])))
	}
	return cmp.Or(err, n.scanEntries(n.batchesStart.size, n.state.Head.Size, func(index uint64, stored *storedEntry) error {
		write, key := stored.splitWrite()
		if write == nil || stored.previous.entry > n.batchesStart.size {
			return nil
		}
		keyHash := protocol.HashKey(string(key))
		if stored.previousRecordHash == (protocol.Hash{}) {
			return writeFrame(output, frameReplaced, keyHash[:], nil)
		}
		record, err := n.findReplacedRecord(&keyHash, stored)
		if record == nil || err != nil {
			return cmp.Or(err, protocol.Errorf(protocol.CodePruned, "no second replica has computed entry %d, and the record that it replaced is not retained", index))
		}
		return writeFrame(output, frameReplaced, keyHash[:], wire.Encode(record))
	}))
}

// batchVerifier sequences a snapshot's batches on the records before them, and compares the results with its entries.
type batchVerifier struct {
	start   batchesStart
	batches []proposedBatch
	// records has, by key hash, each record that a batch reads, or nil for an absent one.
	records    map[protocol.Hash]*storedRecord
	isReplaced map[protocol.Hash]bool
	usage      Usage
	// expected are the entries from start.size on, without state roots.
	expected []protocol.Entry
}

func newBatchVerifier(encodedStart []byte) (*batchVerifier, error) {
	v := &batchVerifier{records: map[protocol.Hash]*storedRecord{protocol.HashKey(QuotaKey): nil}, isReplaced: map[protocol.Hash]bool{}}
	v.records[protocol.HashKey(protocol.ActivationKey)] = nil
	for sequence := range uint64(protocol.MaxPolicySequence) {
		v.records[protocol.HashKey(protocol.FormatPolicyKey(sequence+1))] = nil
	}
	return v, wire.Decode(encodedStart, &v.start)
}

// addFrame takes the batches, then the replaced records, and then the snapshot's.
func (v *batchVerifier) addFrame(frameType byte, key, value []byte) error {
	const hashBytes = len(protocol.Hash{})
	switch {
	case frameType == frameBatch:
		var batch proposedBatch
		err := wire.Decode(value, &batch)
		for _, next := range batch.writes {
			registrationKey, _ := protocol.GetRegistrationKey(next.write.Key)
			v.records[protocol.HashKey(next.write.Key)], v.records[protocol.HashKey(registrationKey)] = nil, nil
		}
		v.batches = append(v.batches, batch)
		return err
	case frameType == frameReplaced && len(key) == hashBytes:
		if v.isReplaced[protocol.Hash(key)] = true; len(value) > 0 {
			return v.addRecord(protocol.Hash(key), value)
		}
	case frameType == framePair && len(key) == 1+hashBytes && key[0] == kindRecord && !v.isReplaced[protocol.Hash(key[1:])]:
		return v.addRecord(protocol.Hash(key[1:]), value)
	}
	return nil
}

// addRecord takes each record of the state before the batches.
func (v *batchVerifier) addRecord(keyHash protocol.Hash, encoded []byte) error {
	record := new(storedRecord)
	err := wire.Decode(encoded, record)
	v.usage = v.usage.addWrite(&record.write, record.value, new(trie.Leaf))
	if _, isRead := v.records[keyHash]; isRead {
		v.records[keyHash] = record
	}
	return err
}

// sequenceBatches computes the expected entries. findLeaf reads the verified state at start.size.
func (v *batchVerifier) sequenceBatches(log *protocol.Log, findLeaf func(protocol.Hash) *trie.Leaf) error {
	for keyHash, record := range v.records {
		var recordHash protocol.Hash
		if record != nil {
			recordHash = record.write.Hash()
		}
		if expected := findLeaf(keyHash).RecordHash; recordHash != expected {
			return fmt.Errorf("the record of key hash %s at size %d has hash %s; expected %s", keyHash, v.start.size, recordHash, expected)
		}
	}
	for _, batch := range v.batches {
		for index := range batch.writes {
			if next := &batch.writes[index]; v.applyWrite(log, next, batch.ignoresQuota) {
				v.expected = append(v.expected, protocol.Entry{TimestampMillis: batch.timestampMillis, Write: &next.write})
			}
		}
		v.expected = append(v.expected, protocol.Entry{TimestampMillis: batch.timestampMillis, ReadsRoot: batch.readsRoot})
	}
	return nil
}

func (v *batchVerifier) findRecord(key string) *protocol.Write {
	if record := v.records[protocol.HashKey(key)]; record != nil {
		return &record.write
	}
	return nil
}

// applyWrite reports whether Sequence accepts next.
func (v *batchVerifier) applyWrite(log *protocol.Log, next *proposedWrite, ignoresQuota bool) bool {
	var previous trie.Leaf
	write, keyHash := &next.write, protocol.HashKey(next.write.Key)
	if record := v.records[keyHash]; record != nil {
		previous.Version, previous.RecordHash, previous.ValueBytes = record.write.Version, record.write.Hash(), uint32(record.value.length)
	}
	registrationKey, _ := protocol.GetRegistrationKey(write.Key)
	log, registration := log.AtState(v.findRecord), v.findRecord(registrationKey)
	write.SetReplacedVersion(previous.Version)
	if v.start.size+uint64(len(v.expected)) >= next.expirySize || log.CheckTransition(write, v.findRecord(write.Key), registration) != nil ||
		(!ignoresQuota && v.usage.checkQuota(write, next.value, &previous) != nil) {
		return false
	}
	v.usage, v.records[keyHash] = v.usage.addWrite(write, next.value, &previous), &storedRecord{write: *write, value: next.value}
	return true
}

// checkEntry takes the entries of the link in order. findLeaf reads the state before entry.
func (v *batchVerifier) checkEntry(log *protocol.Log, index uint64, entry *protocol.Entry, findLeaf func(protocol.Hash) *trie.Leaf) error {
	if index == v.start.size {
		if err := v.sequenceBatches(log, findLeaf); err != nil {
			return err
		}
	}
	var expected protocol.Entry
	switch previous := v.start.previous; {
	case index+1 == v.start.size && previous != nil:
		expected = protocol.Entry{TimestampMillis: previous.timestampMillis, ReadsRoot: previous.readsRoot}
	case index >= v.start.size && index-v.start.size < uint64(len(v.expected)):
		expected = v.expected[index-v.start.size]
	default:
		return nil
	}
	if expected.StateRoot = entry.StateRoot; !slices.Equal(wire.Encode(entry), wire.Encode(&expected)) {
		return errors.New("it differs from the result of its batch")
	}
	return nil
}

// checkSize takes the size of the snapshot's log, after its entries.
func (v *batchVerifier) checkSize(size uint64) error {
	if expected := v.start.size + uint64(len(v.expected)); size != expected {
		return fmt.Errorf("the log has size %d; the result of its batches has size %d", size, expected)
	} else if v.start.size == 0 && v.start.previous != nil {
		return errors.New("the log lacks the result of its first batch")
	}
	return nil
}

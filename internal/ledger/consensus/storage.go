package consensus

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Storage is a read-only view of a key-value store to which the caller applies Effects.Writes.
type Storage interface {
	// Get returns the value of key, or nil if there is none.
	Get(key string) ([]byte, error)
	// List returns the values of all keys with prefix, in ascending order of key.
	List(prefix string) ([][]byte, error)
}

// MemoryStorage is a Storage for tests and simulation. maps.Clone copies it.
type MemoryStorage map[string][]byte

// Get implements Storage.
func (s MemoryStorage) Get(key string) ([]byte, error) { return s[key], nil }

// List implements Storage.
func (s MemoryStorage) List(prefix string) (values [][]byte, err error) {
	for _, key := range slices.Sorted(maps.Keys(s)) {
		if strings.HasPrefix(key, prefix) {
			values = append(values, s[key])
		}
	}
	return values, nil
}

// Apply performs writes.
func (s MemoryStorage) Apply(writes []effect.Write) {
	for _, write := range writes {
		if write.Value == nil {
			delete(s, write.Key)
		} else {
			s[write.Key] = write.Value
		}
	}
}

// Keys and key prefixes. Every value is a format version followed by a message.
const (
	blockPrefix      = "b" // height, hash: Block
	finalKey         = "f" // storedFinal
	labelPrefix      = "l" // label: protocol.RecordRequest with the record's index
	recordHashPrefix = "n" // level, index: hash of a perfect subtree of the record list
	recordPrefix     = "r" // index: api.Record
	recordTimePrefix = "t" // page, index: api.RecordTime
	voteKey          = "v" // storedVote
)

func getBlockKey(n *chainBlock) string {
	return string(append(binary.BigEndian.AppendUint64([]byte(blockPrefix), n.Header.Height), n.hash[:]...))
}

func getRecordHashKey(id protocol.NodeID) string {
	return string(binary.BigEndian.AppendUint64(append([]byte(recordHashPrefix), id.Level), id.Index))
}

func getRecordKey(index uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(recordPrefix), index))
}

type storedFinal struct {
	api.FinalState
	Records protocol.Frontier
}

func (s *storedFinal) Code(c *wire.Codec) {
	s.FinalState.Code(c)
	s.Records.Code(c)
}

type storedVote struct {
	TargetSlot uint64
	Source     Certificate
}

func (s *storedVote) Code(c *wire.Codec) {
	c.Uint(&s.TargetSlot)
	s.Source.Code(c)
}

// readValue returns the value of key, or nil, after the writes of the current step.
func (c *Core) readValue(key string) ([]byte, error) {
	for _, write := range slices.Backward(c.effects.Writes) {
		if write.Key == key {
			return write.Value, nil
		}
	}
	return c.config.Storage.Get(key)
}

// read decodes the value of key into message and reports whether the key exists.
func (c *Core) read(key string, message wire.Message) (bool, error) {
	value, err := c.readValue(key)
	if err == nil && value != nil {
		err = wire.Decode(value, protocol.WithVersion(message))
	}
	if err != nil {
		return false, fmt.Errorf("read key %q: %w", key, err)
	}
	return value != nil, nil
}

func (c *Core) readRequired(key string, message wire.Message) error {
	found, err := c.read(key, message)
	if err == nil && !found {
		return fmt.Errorf("key %q is missing from the ledger's storage", key)
	}
	return err
}

func (c *Core) writeFinal() {
	final := c.tree.final
	c.effects.Writes.PutMessage(finalKey, &storedFinal{api.FinalState{Proof: *c.tree.finalProof, State: final.encodedState}, final.frontier})
	c.effects.Sync = true
}

// writeRecord stores a final record and the subtrees that it completes, and appends it to frontier.
func (c *Core) writeRecord(frontier *protocol.Frontier, record *api.Record, clockSlot uint64) {
	c.writeRecordTime(record, clockSlot)
	c.effects.Writes.PutMessage(getRecordKey(record.Index), record)
	if label := c.config.Application.LabelRecord(record.Data); label != "" {
		c.effects.Writes.PutMessage(labelPrefix+label, &protocol.RecordRequest{Index: record.Index})
	}
	leaf := record.Block.HashRecord(record.Data)
	id, hash := protocol.NodeID{Index: record.Index}, leaf
	c.effects.Writes.PutMessage(getRecordHashKey(id), &hash)
	for sibling := len(frontier.Hashes) - 1; id.Index%2 == 1; sibling-- {
		id, hash = protocol.NodeID{Level: id.Level + 1, Index: id.Index / 2}, protocol.HashChildren(frontier.Hashes[sibling], hash)
		c.effects.Writes.PutMessage(getRecordHashKey(id), &hash)
	}
	frontier.Append(leaf)
}

func (c *Core) readNode(id protocol.NodeID) (hash protocol.Hash, err error) {
	err = c.readRequired(getRecordHashKey(id), &hash)
	return hash, err
}

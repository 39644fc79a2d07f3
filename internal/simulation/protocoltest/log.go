// Package protocoltest provides a naive in-memory log for tests. It signs
// whatever it is told to, so tests can build valid and invalid logs alike.
package protocoltest

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// NewKey returns the key that name determines.
func NewKey(name string) *protocol.PrivateKey {
	return protocol.NewKeyFromSeed(protocol.HashBytes([]byte(name)))
}

// NewGenesis returns a valid genesis whose keys are NewKey of "owner", "server",
// "validator0" to "validator3", and "aggregator0" onwards in groups of four.
func NewGenesis(groupCount int) *protocol.Genesis {
	listEndpoints := func(role string, first int) (endpoints []protocol.Endpoint) {
		for index := first; index < first+4; index++ {
			name := fmt.Sprint(role, index)
			endpoints = append(endpoints, protocol.Endpoint{URL: "https://" + name + ".invalid", PublicKey: NewKey(name).Public()})
		}
		return endpoints
	}
	genesis := &protocol.Genesis{
		FormatVersion: protocol.FormatVersion, StartTime: time.UnixMilli(1_800_000_000_000).UTC(),
		Ledger: protocol.DefaultLedgerParameters(), Validators: listEndpoints("validator", 0),
		Log: protocol.LogConfiguration{
			Descriptor: protocol.LogDescriptor{Directory: "test", Owner: NewKey("owner").Public(), ServerKey: NewKey("server").Public()},
			Servers:    listEndpoints("server", 0),
		},
	}
	for group := range groupCount {
		genesis.Log.AggregatorGroups = append(genesis.Log.AggregatorGroups, listEndpoints("aggregator", 4*group))
	}
	return genesis
}

// Log is a log and state trie of the directory in NewGenesis.
type Log struct {
	*protocol.Log
	// Entries are encoded.
	Entries []protocol.Bytes
	// Records is the state. A test may edit it to make the next state root invalid.
	Records map[string]*protocol.Write
	Values  map[protocol.Hash][]byte
	leaves  protocol.PartialTree
}

// NewLog returns an empty log.
func NewLog() *Log {
	return &Log{
		Log: protocol.NewLog(NewGenesis(1).Log.Descriptor, nil), Records: map[string]*protocol.Write{},
		Values: map[protocol.Hash][]byte{}, leaves: protocol.PartialTree{},
	}
}

// Fork returns an independent copy.
func (l *Log) Fork() *Log {
	return &Log{Log: l.Log, Entries: slices.Clone(l.Entries), Records: maps.Clone(l.Records), Values: l.Values, leaves: maps.Clone(l.leaves)}
}

// Size returns the number of entries.
func (l *Log) Size() uint64 { return uint64(len(l.Entries)) }

// NewWrite returns the next version of key, signed by NewKey(signer). A nil value is a tombstone.
func (l *Log) NewWrite(signer, key string, value []byte) *protocol.Write {
	write := &protocol.Write{Key: key, Version: l.Records[key].GetVersion() + 1, Tombstone: value == nil}
	if value != nil {
		write.ValueHash = protocol.HashBytes(value)
		l.Values[write.ValueHash] = value
	}
	if registrationKey, delegable := protocol.GetRegistrationKey(key); delegable && signer != "owner" {
		write.RegistrationVersion = l.Records[registrationKey].GetVersion()
	}
	l.SignWrite(write, NewKey(signer))
	return write
}

// Register appends the registration of NewKey(name) as publisher name.
func (l *Log) Register(name string) {
	publicKey := NewKey(name).Public()
	l.AppendWrite(l.NewWrite("owner", protocol.RegistrationPrefix+name, publicKey[:]))
}

// AppendWrite appends write without checking it.
func (l *Log) AppendWrite(write *protocol.Write) protocol.Entry {
	l.Records[write.Key] = write
	return l.appendEntry(protocol.Entry{Write: write})
}

// AppendTick appends a tick and returns the checkpoint after it.
func (l *Log) AppendTick(readsRoot protocol.Hash) protocol.Checkpoint {
	l.appendEntry(protocol.Entry{ReadsRoot: readsRoot})
	return l.Checkpoint()
}

func (l *Log) appendEntry(entry protocol.Entry) protocol.Entry {
	entry.TimestampMillis, entry.StateRoot = 1_800_000_000_000+l.Size(), hashSubtree(l.listLeaves(), 0)
	l.AppendBytes(wire.Encode(&entry))
	return entry
}

// AppendBytes appends any leaf.
func (l *Log) AppendBytes(entry []byte) {
	l.leaves.AddLeaves(l.Size(), protocol.HashLeaf(entry))
	l.Entries = append(l.Entries, entry)
}

// ReadNode is a protocol.NodeReader.
func (l *Log) ReadNode(node protocol.NodeID) (protocol.Hash, error) { return l.leaves.ReadNode(node) }

// Prove returns the proof for positions under the first size entries.
func (l *Log) Prove(size uint64, positions ...uint64) protocol.RangeProof {
	return must(protocol.ProveRanges(protocol.NormalizeCuts(size, positions...), l.ReadNode))
}

// Checkpoint signs the current head.
func (l *Log) Checkpoint() protocol.Checkpoint {
	frontier := protocol.Frontier{Size: l.Size(), Hashes: l.Prove(l.Size()).Hashes}
	return l.SignCheckpoint(frontier.Head(), NewKey("server"))
}

// Read appends a tick for request and returns its response.
func (l *Log) Read(request *protocol.ReadRequest) *protocol.ReadResponse {
	tree := protocol.NewBatchTree([]protocol.Hash{{1}, {2}, protocol.HashReadRequest(request.Nonce, request.HashKeys()...), {3}, {4}})
	response := &protocol.ReadResponse{Tick: l.appendEntry(protocol.Entry{ReadsRoot: tree.Root()}), Checkpoint: l.Checkpoint()}
	tree.ExtendPath(&response.Path, 2)
	response.Proof = must(request.Views.Prove(l.Size(), []uint64{l.Size() - 1}, l.ReadNode))
	for _, query := range request.Queries {
		result := protocol.ReadResult{State: *l.ProveState(query.Key)}
		if record := result.State.Record; record != nil {
			if !query.OmitsValue(record) {
				result.Value = l.Values[record.ValueHash]
			}
			if registrationKey, _ := protocol.GetRegistrationKey(query.Key); record.RegistrationVersion > 0 {
				registration := l.Records[registrationKey]
				result.Endorsement = new(registration.GetEndorsement())
			}
		}
		response.Results = append(response.Results, result)
	}
	return response
}

// Observe reads key with nonce and returns the receipt as an observation.
func (l *Log) Observe(key string, nonce protocol.Hash) *protocol.Observation {
	request := &protocol.ReadRequest{Nonce: nonce, Queries: []protocol.KeyQuery{{Key: key}}}
	observation := l.Read(request).Observe(request, 0)
	return &observation
}

// ProveEquivocation returns equivocation evidence that view is not a prefix of the log. It is valid only if that is true.
func (l *Log) ProveEquivocation(view protocol.Checkpoint) *protocol.Evidence {
	return &protocol.Evidence{Equivocation: &protocol.Equivocation{Smaller: view, Larger: l.Checkpoint(), Proof: l.Prove(l.Size(), view.Size)}}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

package outbox_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// format2Nonce is the lowest write nonce of entry format 2.
const format2Nonce = 1<<52 + 1

var errTimeout = errors.New("timeout")

// testDriver gives an Outbox a clock and a store.
type testDriver struct {
	*outbox.Outbox
	t   *testing.T
	now time.Duration
	// records and values are the store.
	records, values map[uint64][]byte
	uncommitted     []outbox.Effects
	idCount         uint64
	onEffects       func(*outbox.Effects)
	// isSignerFailing fails the signatures of forced copies.
	isSignerFailing bool
	// recorder is nil unless the test is part of the trace corpus.
	recorder *traceRecorder
}

func newTestDriver(t *testing.T) testDriver {
	return testDriver{t: t, records: map[uint64][]byte{}, values: map[uint64][]byte{}, recorder: activeRecorder}
}

func newLog(generation uint64, hasNonce bool) outbox.Log {
	if !hasNonce {
		return outbox.Log{ID: protocol.Hash{byte(generation + 1)}}
	}
	return outbox.Log{ID: protocol.Hash{byte(generation + 1)}, Binding: protocol.Binding{Nonce: generation, OriginGeneration: generation}}
}

// newReceipt returns a receipt that is distinct for each of the client's writes.
func newReceipt(log outbox.Log, write *protocol.Write) outbox.Receipt {
	return outbox.Receipt{Log: log.ID, Index: 1, LeafHash: protocol.Hash{write.OperationID[0], write.OperationID[1]}}
}

// open starts an Outbox on the committed records.
func (d *testDriver) open(config outbox.Config) {
	config.Sign = func(write *protocol.Write) {
		if write.Signature = (protocol.Signature{1}); write.IsForced && d.isSignerFailing {
			write.Signature = protocol.Signature{}
		}
	}
	d.Outbox, d.uncommitted = outbox.New(config), nil
	d.recorder.recordStart(d.Outbox, config)
	d.handle(outbox.Load{Records: d.listRecords()})
}

func (d *testDriver) listRecords() (records []outbox.Record) {
	for _, sequence := range slices.Sorted(maps.Keys(d.records)) {
		var record outbox.Record
		testutil.RequireNoError(d.t, wire.Decode(d.records[sequence], &record))
		records = append(records, record)
	}
	return records
}

func (d *testDriver) handle(event outbox.Event) outbox.Effects {
	effects := d.Handle(d.now, event)
	d.recorder.recordEvent(d.Outbox, d.now, event, effects)
	d.uncommitted = append(d.uncommitted, effects)
	d.onEffects(&effects)
	return effects
}

func (d *testDriver) createCallID() outbox.CallID {
	d.idCount++
	return outbox.CallID(d.idCount)
}

func (d *testDriver) createOperationID() protocol.OperationID {
	d.idCount++
	return protocol.OperationID{byte(d.idCount), byte(d.idCount >> 8)}
}

func (d *testDriver) hasUncommitted() bool {
	return slices.ContainsFunc(d.uncommitted, func(effects outbox.Effects) bool { return len(effects.Stored)+len(effects.Removed) > 0 })
}

func (d *testDriver) writeStore() {
	for _, effects := range d.uncommitted {
		for _, value := range effects.Values {
			if d.values[value.Sequence] = value.Bytes; value.Bytes == nil {
				delete(d.values, value.Sequence)
			}
		}
		for _, record := range effects.Stored {
			d.records[record.Sequence] = wire.Encode(&record)
		}
		for _, record := range effects.Removed {
			delete(d.records, record.Sequence)
			delete(d.values, record.Sequence)
		}
	}
}

func (d *testDriver) commit() {
	hasUncommitted := d.hasUncommitted()
	d.writeStore()
	if d.uncommitted = nil; hasUncommitted {
		d.handle(outbox.Committed{ChangeCount: d.CountChanges()})
	}
}

// withdraw runs a cancellation that ends before its first request.
func (d *testDriver) withdraw(id protocol.OperationID) outbox.Result {
	call := d.createCallID()
	d.handle(outbox.Cancel{Call: call, OperationID: id})
	d.handle(outbox.Detach{Call: call, Cause: errTimeout})
	d.commit()
	return d.handle(outbox.Collect{Call: call}).Results[0]
}

// listHolders answers a read from log, which has the holder of each version of each key. The entries up to prunedVersions are not served.
func listHolders(request *outbox.Request, id outbox.Log, log map[string][]protocol.Write, prunedVersions map[string]uint64) (holders []outbox.Holder) {
	for _, key := range request.Keys {
		for index, write := range log[key] {
			isSearched := slices.ContainsFunc(request.Searches, func(search outbox.Search) bool {
				return search.Key == key && slices.ContainsFunc(search.Versions, write.HoldsVersion)
			})
			if index == len(log[key])-1 || (isSearched && write.Version > prunedVersions[key] && write.Version == uint64(index+1)) {
				holders = append(holders, outbox.Holder{Write: write, Receipt: newReceipt(id, &write)})
			}
		}
	}
	return holders
}

// appendHolder makes write the holder of every version up to its own.
func appendHolder(written []protocol.Write, write protocol.Write) []protocol.Write {
	write.SetReplacedVersion(uint64(len(written)))
	return append(written, slices.Repeat([]protocol.Write{write}, int(write.Version)-len(written))...)
}

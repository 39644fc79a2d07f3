package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Get reads key. An absent key is not an error: Item.Found is false.
func (c *Client) Get(ctx context.Context, key string) (Item, error) {
	return c.GetIfChanged(ctx, key, 0)
}

// GetIfChanged is Get, but if knownVersion is current the value is not transferred and Item.Unchanged is set.
func (c *Client) GetIfChanged(ctx context.Context, key string, knownVersion uint64) (Item, error) {
	var items [1]Item
	if err := c.readItems(ctx, []protocol.KeyQuery{{Key: key, KnownVersion: knownVersion}}, items[:]); err != nil {
		return Item{}, err
	}
	return items[0], nil
}

// GetMany reads up to 64 keys at one log position. Their values may total 16 MiB.
func (c *Client) GetMany(ctx context.Context, queries []Query) ([]Item, error) {
	if len(queries) == 0 || len(queries) > protocol.MaxReadKeys {
		return nil, fmt.Errorf("%w: GetMany has %d queries; expected 1 to %d", ErrInvalid, len(queries), protocol.MaxReadKeys)
	}
	keyQueries, items := make([]protocol.KeyQuery, len(queries)), make([]Item, len(queries))
	for index, query := range queries {
		keyQueries[index] = protocol.KeyQuery(query)
	}
	if err := c.readItems(ctx, keyQueries, items); err != nil {
		return nil, err
	}
	return items, nil
}

func (c *Client) readItems(ctx context.Context, queries []protocol.KeyQuery, items []Item) error {
	for _, query := range queries {
		if err := protocol.ValidateKey(query.Key); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if query.KnownVersion >= protocol.AnyVersion {
			return fmt.Errorf("%w: known version %d of key %q is too large", ErrInvalid, query.KnownVersion, query.Key)
		}
	}
	return c.read(ctx, queries, false, func(exchange *readExchange) {
		proofByteCount := exchange.responseByteCount
		for index := range queries {
			proofByteCount -= len(exchange.response.Results[index].Value)
		}
		for index, query := range queries {
			result := &exchange.response.Results[index]
			item := Item{Key: query.Key, Value: result.Value, Head: exchange.response.Checkpoint.TreeHead, ProofByteCount: proofByteCount, Confirmed: exchange.isConfirmed}
			if record := result.State.Record; record != nil {
				item.Found, item.Version, item.ValueHash = !record.Tombstone, record.Version, record.ValueHash
				item.Unchanged = record.Version == query.KnownVersion
			}
			exchange.operation = protocol.Operation{Key: item.Key, Version: item.Version, ValueHash: item.ValueHash, Head: item.Head}
			item.Operation = c.logOperation(&exchange.operation)
			if c.journal != nil {
				c.storeObservation(item.Operation, new(exchange.response.Observe(&exchange.request, index)))
			}
			c.outbox.refreshVersion(item.Key, item.Version)
			items[index] = item
		}
	})
}

// readExchange is a read request and its verified response.
type readExchange struct {
	request           protocol.ReadRequest
	response          protocol.ReadResponse
	responseByteCount int
	isConfirmed       bool
	// operation is here because encoding would move a local variable to the heap.
	operation protocol.Operation
}

// readExchanges saves allocating the proofs of each read, a third of its garbage.
var readExchanges = sync.Pool{New: func() any {
	const hashCount = 64
	return &readExchange{response: protocol.ReadResponse{
		Path:    protocol.BatchPath{Siblings: make([]protocol.Hash, 0, hashCount)},
		Proof:   protocol.RangeProof{Hashes: make([]protocol.Hash, 0, hashCount)},
		Results: []protocol.ReadResult{{State: protocol.StateProof{Siblings: make([]protocol.Hash, 0, hashCount)}}}[:0],
	}}
}}

// recycle lets a later read decode into the lists of the response. Values and records are never reused.
func (e *readExchange) recycle() {
	response := &e.response
	if len(response.Results) != 1 {
		return
	}
	response.Results[0] = protocol.ReadResult{State: protocol.StateProof{Siblings: response.Results[0].State.Siblings[:0]}}
	*e = readExchange{response: protocol.ReadResponse{
		Path:    protocol.BatchPath{Siblings: response.Path.Siblings[:0]},
		Proof:   protocol.RangeProof{Cuts: response.Proof.Cuts[:0], Hashes: response.Proof.Hashes[:0]},
		Results: response.Results[:0],
	}}
	readExchanges.Put(e)
}

// read makes one verified read, waits as the confirmation policy says, calls record with the mutex held,
// and makes the session durable. record must not retain the exchange or its proofs.
func (c *Client) read(ctx context.Context, queries []protocol.KeyQuery, servesWrite bool, record func(*readExchange)) error {
	deadline := time.Now().Add(DefaultTimeout)
	err := c.tryRead(ctx, deadline, queries, servesWrite, record)
	if !errors.Is(err, errReconfigured) {
		return err
	}
	ctx, cancel := withDefaultDeadline(ctx, deadline)
	defer cancel()
	for errors.Is(err, errReconfigured) {
		err = c.tryRead(ctx, deadline, queries, servesWrite, record)
	}
	return err
}

func (c *Client) tryRead(ctx context.Context, deadline time.Time, queries []protocol.KeyQuery, servesWrite bool, record func(*readExchange)) error {
	call, err := c.startCall(ctx, servesWrite)
	if err != nil {
		return err
	}
	exchange := readExchanges.Get().(*readExchange)
	defer exchange.recycle()
	request, response := &exchange.request, &exchange.response
	*request = call.NewReadRequest(protocol.GenerateHash(), queries)
	exchange.responseByteCount, err = call.exchangeMessages(ctx, protocol.RouteRead, protocol.RouteConfirmedRead, request, response, &response.Checkpoint,
		func(confirmation *protocol.Confirmation) { call.VerifyRead(request, response, confirmation) })
	if err != nil {
		return err
	}
	return call.finishCall(ctx, deadline, func() {}, func() {
		exchange.isConfirmed = call.IsConfirmed
		record(exchange)
	})
}

// readRecords calls record, with the mutex held, for the current record of each
// key. These reads serve the client's own writes and are not in the operation log.
func (c *Client) readRecords(ctx context.Context, keys []string, record func(key string, current *protocol.Write, exchange *readExchange)) error {
	for batch := range slices.Chunk(keys, protocol.MaxReadKeys) {
		queries := make([]protocol.KeyQuery, len(batch))
		for index, key := range batch {
			queries[index] = protocol.KeyQuery{Key: key, KnownVersion: protocol.AnyVersion}
		}
		err := c.read(ctx, queries, true, func(exchange *readExchange) {
			for index, query := range queries {
				record(query.Key, exchange.response.Results[index].State.Record, exchange)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// Get reads key. An absent key is not an error: Item.Found is false.
func (c *Client) Get(ctx context.Context, key string) (Item, error) {
	return c.GetIfChanged(ctx, key, 0)
}

// GetIfChanged is Get, but if knownVersion is current the value is not transferred and Item.Unchanged is set.
// A successor log may have given knownVersion to another value, so it always transfers the value, except for [protocol.AnyVersion]. See GetIfValueChanged.
func (c *Client) GetIfChanged(ctx context.Context, key string, knownVersion uint64) (Item, error) {
	var items [1]Item
	queries := []protocol.KeyQuery{{Key: key, KnownVersion: knownVersion}}
	if err := checkQueries(queries); err != nil {
		return Item{}, err
	}
	if err := c.readItems(ctx, queries, items[:]); err != nil {
		return Item{}, err
	}
	return items[0], nil
}

// GetIfValueChanged is Get, but if the current value has knownValueHash it is not transferred and Item.Unchanged is set.
// Unlike a version, a hash identifies a value in every log. A changed value takes a second read.
func (c *Client) GetIfValueChanged(ctx context.Context, key string, knownValueHash protocol.Hash) (Item, error) {
	item, err := c.GetIfChanged(ctx, key, protocol.AnyVersion)
	if err != nil || !item.Found {
		return item, err
	}
	if item.Unchanged = item.ValueHash == knownValueHash; item.Unchanged {
		return item, nil
	}
	return c.Get(ctx, key)
}

func checkQueries(queries []protocol.KeyQuery) error {
	for _, query := range queries {
		if err := protocol.ValidateKey(query.Key); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
		if query.KnownVersion > protocol.AnyVersion {
			return fmt.Errorf("%w: known version %d of key %q is too large", ErrInvalid, query.KnownVersion, query.Key)
		}
	}
	return nil
}

// newItem returns the answer to query. record is nil for a key that was never written.
func newItem(query protocol.KeyQuery, record *protocol.Write, value []byte, generation uint64) Item {
	item := Item{Key: query.Key, Value: value, Generation: generation}
	if record != nil {
		item.Found, item.Version, item.ValueHash = !record.Tombstone, record.Version, record.ValueHash
		item.Signer, item.RegistrationVersion, item.Unchanged = record.Signer, record.RegistrationVersion, record.Version == query.KnownVersion
		item.OriginGeneration = record.Binding.OriginGeneration
	}
	return item
}

// readFromProvider logs the operations when the response arrives, so that one attestation has them and their view. items is valid only without an error.
func (c *Client) readFromProvider(ctx context.Context, queries []protocol.KeyQuery, items []Item) error {
	return c.read(ctx, queries, false, func(exchange *readExchange) {
		proofByteCount := exchange.responseByteCount
		for index := range queries {
			proofByteCount -= len(exchange.response.Results[index].Value)
		}
		for index := range queries {
			items[index] = c.logRead(exchange, index)
			items[index].ProofByteCount = proofByteCount
		}
	}, func(exchange *readExchange) {
		for index, item := range items {
			items[index].Confirmed = exchange.isConfirmed
			c.refreshVersion(item.Key, item.Version)
		}
	})
}

// logRead returns the result at index of exchange, which it adds to the operation log. The caller holds the mutex.
func (c *Client) logRead(exchange *readExchange, index int) Item {
	result := &exchange.response.Results[index]
	item := newItem(exchange.request.Queries[index], result.State.Record, result.Value, exchange.generation)
	item.Head = exchange.response.Checkpoint.TreeHead
	exchange.operation = protocol.Operation{Key: item.Key, Version: item.Version, ValueHash: item.ValueHash, Head: item.Head}
	item.Operation = c.logOperation(&exchange.operation)
	if c.journal != nil {
		c.storeObservation(item.Operation, new(exchange.response.Observe(&exchange.request, index)))
	}
	return item
}

// readExchange is a read request and its verified response.
type readExchange struct {
	request           protocol.ReadRequest
	response          protocol.ReadResponse
	responseByteCount int
	isConfirmed       bool
	generation        uint64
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

// read makes one verified read. Its callbacks are those of finishCall, and must not retain the exchange or its proofs.
func (c *Client) read(ctx context.Context, queries []protocol.KeyQuery, servesWrite bool, onValid, onFinished func(*readExchange)) error {
	newRequest := func(call *session.Call) protocol.ReadRequest {
		return call.NewReadRequest(protocol.GenerateHash(), queries)
	}
	return c.readRequest(ctx, queries, servesWrite, newRequest, onValid, onFinished)
}

// readRequestBuilder returns the request of one attempt.
type readRequestBuilder func(*session.Call) protocol.ReadRequest

func (c *Client) readRequest(ctx context.Context, queries []protocol.KeyQuery, servesWrite bool, newRequest readRequestBuilder, onValid, onFinished func(*readExchange)) error {
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	for {
		if err := c.tryRead(ctx, queries, servesWrite, newRequest, onValid, onFinished); !errors.Is(err, errReconfigured) {
			return err
		}
	}
}

func (c *Client) tryRead(ctx context.Context, queries []protocol.KeyQuery, servesWrite bool, newRequest readRequestBuilder, onValid, onFinished func(*readExchange)) error {
	call, err := c.startCall(ctx, servesWrite, queries...)
	if err != nil {
		return err
	}
	exchange := readExchanges.Get().(*readExchange)
	defer exchange.recycle()
	request, response := &exchange.request, &exchange.response
	*request = newRequest(call.Call)
	exchange.responseByteCount, err = call.exchangeMessages(ctx, protocol.RouteRead, protocol.RouteConfirmedRead, request, response, &response.Checkpoint,
		func(confirmation *protocol.Confirmation) { call.VerifyRead(request, response, confirmation) })
	if err != nil {
		return err
	}
	exchange.generation = call.Log.Generation
	return call.finishCall(ctx, func() { onValid(exchange) }, func() {
		exchange.isConfirmed = call.IsConfirmed
		onFinished(exchange)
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
		err := c.read(ctx, queries, true, func(*readExchange) {}, func(exchange *readExchange) {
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

package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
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
	return c.read(ctx, queries, func(exchange *readExchange) {
		proofByteCount := exchange.responseByteCount
		for index := range queries {
			proofByteCount -= len(exchange.response.Results[index].Value)
		}
		for index, query := range queries {
			result := &exchange.response.Results[index]
			item := Item{Key: query.Key, Value: result.Value, Head: exchange.response.Checkpoint.TreeHead, ProofByteCount: proofByteCount}
			if record := result.State.Record; record != nil {
				item.Found, item.Version, item.ValueHash = !record.Tombstone, record.Version, record.ValueHash
				item.Unchanged = record.Version == query.KnownVersion
			}
			exchange.operation = protocol.Operation{Key: item.Key, Version: item.Version, ValueHash: item.ValueHash, Head: item.Head}
			item.Operation = c.logOperation(&exchange.operation)
			c.keepReceipt(exchange.observe(index))
			c.storeObservation(item.Operation, &exchange.observation)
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
	// operation and observation are here because encoding would move a local variable to the heap.
	operation   protocol.Operation
	observation protocol.Observation
}

// observe returns the receipt of the query at index, which the next call overwrites.
func (e *readExchange) observe(index int) *protocol.Observation {
	e.observation = e.response.Observe(&e.request, index)
	return &e.observation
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

// read makes one verified read, calls record with the mutex held, and makes
// the session durable. record must not retain the exchange or its proofs.
func (c *Client) read(ctx context.Context, queries []protocol.KeyQuery, record func(*readExchange)) error {
	for {
		if err := c.tryRead(ctx, queries, record); !errors.Is(err, errReconfigured) {
			return err
		}
	}
}

func (c *Client) tryRead(ctx context.Context, queries []protocol.KeyQuery, record func(*readExchange)) error {
	log, views, err := c.beginOperation(ctx)
	if err != nil {
		return err
	}
	if log.retired.Load() && queries[0].KnownVersion != protocol.AnyVersion && !c.options.ContinueAfterViolation {
		if _, err := c.network.startRefresh().wait(ctx); err == nil && c.network.current.Load() != log {
			return errReconfigured
		}
		return ErrRetired
	}
	var largestView protocol.Checkpoint
	if count := len(views.Checkpoints); count > 0 {
		largestView = views.Checkpoints[count-1]
	}
	exchange := readExchanges.Get().(*readExchange)
	defer exchange.recycle()
	exchange.request = protocol.ReadRequest{Nonce: protocol.DeriveNonce(protocol.GenerateHash(), largestView), Queries: queries, Views: views.List()}
	encoded, err := c.callServer(ctx, log, protocol.RouteRead, wire.Encode(&exchange.request))
	if err != nil {
		return err
	}
	exchange.responseByteCount = len(encoded)
	err = wire.Decode(encoded, &exchange.response)
	if transport.RecycleResponse(encoded); err != nil {
		return c.rejectResponse(log, rejection{checkpoint: exchange.response.Checkpoint}, err)
	}
	frontier, err := log.VerifyRead(views, &exchange.request, &exchange.response)
	if err != nil {
		return c.rejectResponse(log, exchange.buildRejection(), err)
	}
	c.mutex.Lock()
	if err = c.checkResponseLog(log); err == nil {
		c.acceptCheckpoint(views, exchange.response.Checkpoint, frontier)
		if err = c.checkViolation(); err == nil {
			record(exchange)
		}
	}
	c.mutex.Unlock()
	if persistErr := c.persist(); err == nil {
		return persistErr
	}
	return err
}

func (e *readExchange) buildRejection() rejection {
	rejected := rejection{checkpoint: e.response.Checkpoint, proof: e.response.Proof}
	for index := range min(len(e.request.Queries), len(e.response.Results)) {
		rejected.observations = append(rejected.observations, e.response.Observe(&e.request, index))
	}
	return rejected
}

// readRecords calls record, with the mutex held, for the current record of each
// key. These reads serve the client's own writes and are not in the operation log.
func (c *Client) readRecords(ctx context.Context, keys []string, record func(key string, current *protocol.Write, exchange *readExchange)) error {
	for batch := range slices.Chunk(keys, protocol.MaxReadKeys) {
		queries := make([]protocol.KeyQuery, len(batch))
		for index, key := range batch {
			queries[index] = protocol.KeyQuery{Key: key, KnownVersion: protocol.AnyVersion}
		}
		err := c.read(ctx, queries, func(exchange *readExchange) {
			c.keepReceipt(exchange.observe(0))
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

package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxConcurrentHolderQueries lets the search for the retry of a restored write fit a call on a slow link.
const maxConcurrentHolderQueries = 17

// maxConcurrentSearches lets the inspection of a whole batch fit a call on such a link.
const maxConcurrentSearches = 16

// observedRecord is what a read shows about one key.
type observedRecord struct {
	log         *auditedLog
	observation protocol.Observation
	// isSaved says that the log of the read is saved, and perhaps not confirmed.
	isSaved bool
}

// observeDurableRecords returns the records of keys in a log that every successor includes. That is a confirmed log, or,
// for an application that continues after a violation, a saved one, because nobody confirms a log then.
// A caller under ConfirmationRequire does not wait for that, and leaves it to the background call.
func (c *Client) observeDurableRecords(call *outboxCall, keys []string) ([]observedRecord, error) {
	ctx := call.ctx
	if !c.options.ContinueAfterViolation || (c.getPolicy(ctx) == ConfirmationRequire && call.id != outbox.Background) || c.GetViolation() == "" {
		return c.observeRecords(ctx, ConfirmationRequire, keys)
	}
	records, err := c.observeRecords(ctx, ConfirmationWait, keys)
	ctx, cancel := context.WithTimeout(ctx, max(DefaultTimeout, c.network.genesis.Ledger.EpochDuration()))
	defer cancel()
	for index := 0; index < len(records) && err == nil; index++ {
		tick := &records[index].observation
		receipt := WriteReceipt{Log: records[index].log.ID, Head: tick.Checkpoint.TreeHead, Index: tick.Index, LeafHash: tick.Entry.LeafHash()}
		if _, err = c.network.WaitUntilSaved(ctx, WriteStatus{Receipt: receipt}); err != nil {
			err = fmt.Errorf("%w: the read of key %q is not saved: %s", ErrUnconfirmed, tick.Key, err.Error())
		}
		records[index].isSaved = err == nil
	}
	return records, err
}

// observeRecords reads keys under policy, whatever the policy of ctx.
func (c *Client) observeRecords(ctx context.Context, policy ConfirmationPolicy, keys []string) (records []observedRecord, err error) {
	if c.getPolicy(ctx) != ConfirmationRequire {
		ctx = disableConfirmationRetries(ctx)
	}
	var copyErr error
	err = c.readRecords(WithConfirmation(ctx, policy), keys, func(key string, _ *protocol.Write, exchange *readExchange) {
		record := observedRecord{log: c.log}
		index := slices.IndexFunc(exchange.request.Queries, func(query protocol.KeyQuery) bool { return query.Key == key })
		// A later read reuses the lists of exchange.
		if err := wire.Decode(wire.Encode(new(exchange.response.Observe(&exchange.request, index))), &record.observation); err != nil {
			copyErr = err
		}
		records = append(records, record)
	})
	if err != nil {
		return nil, err
	}
	return records, copyErr
}

// readForOutbox performs a request of any kind but outbox.Send.
func (c *Client) readForOutbox(call *outboxCall, request *outbox.Request) (err error) {
	switch request.Kind {
	case outbox.Inspect:
		err = c.inspectKeys(call, request)
		call.hasInspected = call.id != outbox.Background
	case outbox.FetchValue:
		var item Item
		if item, err = c.Get(call.ctx, request.Keys[0]); err == nil {
			call.restartTimeout(len(item.Value))
			c.updateOutbox(outbox.ValueFetched{Call: call.id, Value: item.Value, ValueHash: item.ValueHash})
		}
	default:
		err = c.readVersions(call, request)
	}
	if err != nil {
		return c.failRequest(call, err)
	}
	return nil
}

func (c *Client) readVersions(call *outboxCall, request *outbox.Request) error {
	ctx, finished := call.ctx, outbox.ReadFinished{Call: call.id}
	if request.IsOptional {
		ctx = disableConfirmationRetries(ctx)
	}
	err := c.readRecords(ctx, c.listOutboxKeys(request), func(key string, record *protocol.Write, exchange *readExchange) {
		if key == protocol.ActivationKey {
			if exchange.isConfirmed {
				c.recordActivation(record)
			}
		} else if record != nil {
			finished.Holders = append(finished.Holders, outbox.Holder{Write: *record})
		}
	})
	if err == nil {
		c.resolveOwnershipIfUnregistered(ctx, request.Keys, finished.Holders)
		c.updateOutbox(finished)
	}
	return err
}

func (c *Client) inspectKeys(call *outboxCall, request *outbox.Request) error {
	observed, err := c.observeDurableRecords(call, c.listOutboxKeys(request))
	if err != nil {
		return err
	}
	finished := outbox.ReadFinished{Call: call.id, IsSaved: observed[0].isSaved}
	if first := &observed[0]; first.observation.Key == protocol.ActivationKey && first.log.IsActivation(first.observation.Record()) {
		c.changeOutbox(func(*outboxDriver) {
			if err = c.checkResponseLog(first.log); err == nil {
				c.recordActivation(first.observation.Record())
				c.handleOutboxEvent(finished) // The outbox repeats the inspection.
			}
		})
		return err
	}
	holders, savedReceipts := make([][]*protocol.Observation, len(observed)), make([][]outbox.Receipt, len(observed))
	searches, ctx := errgroup.WithContext(call.ctx)
	searches.SetLimit(maxConcurrentSearches)
	for index := range observed {
		current, search := &observed[index].observation, outbox.Search{}
		if current.Record() == nil {
			continue
		}
		if position := slices.IndexFunc(request.Searches, func(search outbox.Search) bool { return search.Key == current.Key }); position >= 0 {
			search = request.Searches[position]
		}
		end, _ := slices.BinarySearch(search.Versions, current.Record().GetPreviousVersion()+1) // A forced record holds the versions that it has skipped.
		searches.Go(func() (err error) {
			if holders[index], err = fetchHolders(ctx, observed[index].log, current, slices.Clone(search.Versions[:end])); err == nil {
				slices.Reverse(holders[index])
				savedReceipts[index], err = c.network.listSavedPreviousReceipts(ctx, search.PreviousWrites, current.Record().Version)
			}
			return err
		})
	}
	if err := searches.Wait(); err != nil {
		return err
	}
	observations := slices.Concat(holders...)
	finished.SavedReceipts = slices.Concat(savedReceipts...)
	c.changeOutbox(func(*outboxDriver) {
		if err = c.checkResponseLog(observed[0].log); err == nil {
			for _, observation := range observations {
				finished.Holders = append(finished.Holders, c.newHolder(observation))
			}
			c.handleOutboxEvent(finished)
		}
	})
	return err
}

// fetchHolders returns current and then the holders of the ascending versions that the nodes still have, in descending order.
func fetchHolders(ctx context.Context, log *auditedLog, current *protocol.Observation, versions []uint64) ([]*protocol.Observation, error) {
	holders := []*protocol.Observation{current}
	slices.Reverse(versions)
	for batch := range slices.Chunk(versions, maxConcurrentHolderQueries) {
		fetched, errs := make([]*protocol.Observation, len(batch)), make([]error, len(batch))
		var queries sync.WaitGroup
		for index, version := range batch {
			queries.Go(func() { fetched[index], errs[index] = fetchHolder(ctx, log, current.Checkpoint, current.Key, version) })
		}
		queries.Wait()
		for index, err := range errs {
			if isMissingEntry(err) {
				return holders, nil // The entries of lower versions are older.
			} else if err != nil {
				return nil, fmt.Errorf("entry of key %q version %d: %w", current.Key, batch[index], err)
			}
			holders = append(holders, fetched[index])
		}
	}
	return holders, nil
}

func isMissingEntry(err error) bool {
	return protocol.HasCode(err, protocol.CodePruned) || protocol.HasCode(err, protocol.CodeNotFound)
}

// fetchHolder returns the entry of key and version with its verified proof under checkpoint. A missing entry has no proof,
// so its error meets isMissingEntry only if 2f+1 aggregators claim that. Those include an honest one that has confirmed checkpoint.
func fetchHolder(ctx context.Context, log *auditedLog, checkpoint protocol.Checkpoint, key string, version uint64) (*protocol.Observation, error) {
	ctx, cancel := context.WithTimeout(ctx, DefaultTimeout)
	defer cancel()
	var nodesWithoutEntry sync.Map
	nodes := log.nodeSet.Load()
	holder, err := routing.Call[*protocol.Observation]{
		Nodes: log.listHolders(rand.Uint32()), RoundTrip: &log.network.roundTrip, HedgesToAll: true, // If one node lacks the entry, the others probably do.
		Attempt: func(ctx context.Context, node *routing.Node) (*protocol.Observation, error) {
			holder, err := fetchHolderFrom(ctx, node, checkpoint, key, version)
			if isMissingEntry(err) {
				nodesWithoutEntry.Store(node, true)
			}
			return holder, err
		},
	}.GetFirst(ctx)
	if isMissingEntry(err) && !nodes.includesQuorum(&nodesWithoutEntry) {
		err = fmt.Errorf("%w: the aggregators that may retain the entry have not answered; another node says: %s", ErrUnavailable, err.Error())
	}
	return holder, err
}

// includesQuorum reports whether the keys of nodes include 2f+1 members of group 0 of any configuration.
func (r *nodeSet) includesQuorum(nodes *sync.Map) bool {
	for index, groups := range r.groups {
		count := 0
		for _, member := range groups[0] {
			if _, found := nodes.Load(member); found {
				count++
			}
		}
		if count >= r.configurations[index].AggregatorGroups[0].Quorum() {
			return true
		}
	}
	return false
}

func fetchHolderFrom(ctx context.Context, node *routing.Node, checkpoint protocol.Checkpoint, key string, version uint64) (*protocol.Observation, error) {
	var held protocol.IndexedEntry
	if err := node.CallWire(ctx, protocol.RouteHolder, wire.Encode(&protocol.HolderRequest{Key: key, Version: version}), &held); err != nil {
		return nil, err
	}
	if write := held.Entry.Write; write == nil || write.Key != key || !write.HoldsVersion(version) {
		return nil, fmt.Errorf("entry %d does not hold key %q version %d", held.Index, key, version)
	}
	var response protocol.ProofResponse
	proofRequest := protocol.ProofRequest{Size: checkpoint.Size, Positions: []uint64{held.Index, held.Index + 1}}
	if err := node.CallWire(ctx, protocol.RouteProof, wire.Encode(&proofRequest), &response); err != nil {
		return nil, err
	}
	holder := &protocol.Observation{Checkpoint: checkpoint, Index: held.Index, Entry: held.Entry, Proof: response.Proof, Key: key}
	return holder, response.Proof.VerifyInclusion(checkpoint.TreeHead, held.Index, held.Entry.LeafHash())
}

// confirmReceipt returns nil if a confirmed log has write.
func (c *Client) confirmReceipt(ctx context.Context, write WriteStatus) error {
	confirmed, err := c.observeRecords(ctx, ConfirmationRequire, []string{write.Key})
	if err != nil {
		return err
	}
	current, receipt := &confirmed[0].observation, write.Receipt
	if record := current.Record(); record != nil && record.OperationID == write.OperationID && record.Version == write.Version && record.ValueHash == write.ValueHash {
		return nil
	}
	poller := progressPoller{log: confirmed[0].log}
	proofs, err := poller.proveRanges(ctx, current.Checkpoint.TreeHead, []uint64{receipt.Index, receipt.Index + 1})
	if err == nil {
		err = proofs[0].CheckLeaf(receipt.Index, receipt.LeafHash)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
	}
	return nil
}

package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// memberBatchInterval is the least time between two batches of a Client that are not full.
	memberBatchInterval = 2 * time.Millisecond
	// memberBatchValueBytes bounds the values in a batch, so that a large one delays no other read.
	memberBatchValueBytes = 256 << 10
	// memberReadTimeout bounds a batch, besides its round trips.
	memberReadTimeout = 2 * time.Second
)

// memberBatcher joins the concurrent reads of a Client that go to the aggregators, so that they share three signatures.
type memberBatcher struct {
	mutex sync.Mutex
	// next has not been sent, or is nil.
	next   *memberBatch
	sentAt time.Time
	// failureCount selects among the configuration in force and the scheduled ones, since a status does not show which has taken over.
	failureCount atomic.Uint32
}

type memberBatch struct {
	queries []protocol.KeyQuery
	// bounds has the index of each read's first query.
	bounds []int
	// hasSample says that a read of changing records has joined, so every member sends small values.
	hasSample bool
	// The fields below are set before done is closed.
	done      chan struct{}
	cosigners *protocol.Cosigners
	members   []*routing.Node
	responses []*protocol.MemberReadResponse
	// memberIndexes maps each response to the index of its member in the group.
	memberIndexes sync.Map
	err           error
}

// joinMemberBatch returns a batch that is sent after the call, and the index of queries in it.
func (c *Client) joinMemberBatch(queries []protocol.KeyQuery, isSample bool) (*memberBatch, int) {
	b := &c.memberBatcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.next == nil || len(b.next.queries)+len(queries) > protocol.MaxRequestKeys {
		batch := &memberBatch{done: make(chan struct{})}
		b.next = batch
		time.AfterFunc(memberBatchInterval-time.Since(b.sentAt), func() {
			b.mutex.Lock()
			if b.sentAt = time.Now(); b.next == batch {
				b.next = nil
			}
			b.mutex.Unlock()
			batch.err = c.sendMemberBatch(batch)
			close(batch.done)
		})
	}
	begin := len(b.next.queries)
	b.next.queries, b.next.bounds = append(b.next.queries, queries...), append(b.next.bounds, begin)
	b.next.hasSample = b.next.hasSample || isSample
	return b.next, begin
}

func (c *Client) sendMemberBatch(batch *memberBatch) error {
	n := c.network
	failureCount := c.memberBatcher.failureCount.Load()
	candidates := n.current.Load().status.Load().ListCosigners()
	batch.cosigners = candidates[int(failureCount)%len(candidates)]
	members, err := n.getNodes(batch.cosigners.Group)
	if err != nil {
		return err
	}
	batch.members = routing.OrderNodes(members, c.affinity.Seed)
	ctx, cancel := routing.WithDefaultTimeout(n.ctx, n.roundTrip.ExtendTimeout(memberReadTimeout))
	defer cancel()
	nonce := protocol.GenerateHash()
	batch.responses, err = routing.Call[*protocol.MemberReadResponse]{
		Nodes: batch.members, NeededCount: batch.cosigners.Group.Quorum(), RoundTrip: &n.roundTrip, MaxHedgeDelay: memberReadTimeout / 2, IsComplete: batch.isDecided,
		Attempt: func(ctx context.Context, member *routing.Node) (*protocol.MemberReadResponse, error) {
			request, response := &protocol.MemberReadRequest{Nonce: nonce, Queries: batch.queries}, new(protocol.MemberReadResponse)
			if member == batch.members[0] {
				request.MaxValueBytes = memberBatchValueBytes
			} else if batch.hasSample {
				request.MaxValueBytes = sampledValueBytes
			}
			if err := member.CallWire(ctx, protocol.RouteMemberRead, wire.Encode(request), response); err != nil {
				return nil, routing.MarkFinal(err) // The caller repeats the whole read.
			} else if err := batch.cosigners.VerifyMemberRead(request, slices.Index(members, member), response); err != nil {
				return nil, routing.MarkFinal(err)
			}
			batch.memberIndexes.Store(response, slices.Index(members, member))
			return response, nil
		},
	}.Run(ctx)
	if len(batch.responses) < batch.cosigners.Group.Quorum() {
		c.memberBatcher.failureCount.CompareAndSwap(failureCount, failureCount+1)
		go n.status.checkAfterFailure(n.ctx)
		return fmt.Errorf("%d aggregators answered; expected %d: %w", len(batch.responses), batch.cosigners.Group.Quorum(), err)
	}
	return nil
}

// isDecided reports whether further responses would change the outcome of no read.
func (b *memberBatch) isDecided(responses []*protocol.MemberReadResponse) bool {
	if len(responses) == len(b.members) {
		return true
	}
	for index, begin := range b.bounds {
		end := len(b.queries)
		if index+1 < len(b.bounds) {
			end = b.bounds[index+1]
		}
		if b.cosigners.FindReadQuorum(responses, begin, end) == nil && b.findPendingDeletion(responses, begin, end) == nil {
			return false
		}
	}
	return true
}

func (b *memberBatch) findPendingDeletion(responses []*protocol.MemberReadResponse, begin, end int) error {
	for index := begin; index < end; index++ {
		if b.cosigners.IsDeletionPending(responses, index) {
			return fmt.Errorf("%w: key %q", ErrDeletionPending, b.queries[index].Key)
		}
	}
	return nil
}

// readFromMembers makes one attempt. Its reads have no receipt of the provider, so they are in no attestation.
func (c *Client) readFromMembers(ctx context.Context, queries []protocol.KeyQuery, items []Item) error {
	c.network.status.prefetch(&c.affinity)
	log := c.network.current.Load()
	queries = log.status.Load().ClearAmbiguousVersions(queries)
	batch, quorum, err := c.collectMemberQuorum(ctx, queries)
	if err != nil {
		return err
	}
	if err := c.network.status.awaitRecent(ctx); err != nil {
		return err
	}
	if err := c.network.current.Load().status.Load().CheckMemberRead(batch.cosigners); err != nil {
		return err
	} else if log.ID != batch.cosigners.Log.ID {
		return errReconfigured
	}
	records := make([]protocol.MemberRecord, len(queries))
	var missing []*protocol.MemberRecord
	for index, query := range queries {
		agreed := &records[index]
		if *agreed, err = c.findMemberRecord(ctx, log, quorum, index, query.Key); err != nil {
			return err
		} else if query.OmitsValue(agreed.Record) {
			agreed.Value = nil
		} else if agreed.Value == nil && agreed.Record.ValueHash != protocol.HashBytes(nil) {
			missing = append(missing, agreed)
		}
	}
	for len(missing) > 0 && countValueBytes(records) <= protocol.MaxValueBytes {
		if missing, err = c.network.fetchMemberValues(ctx, batch.members, missing); err != nil {
			return err
		}
	}
	if countValueBytes(records) > protocol.MaxValueBytes {
		return protocol.Errorf(protocol.CodeTooLarge, "the values of the read exceed %d bytes", protocol.MaxValueBytes)
	}
	for index, agreed := range records {
		items[index] = newItem(queries[index], agreed.Record, agreed.Value, log.Generation)
		items[index].Confirmed, items[index].FromAggregators = true, true
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return ErrClosed
	}
	return nil
}

func countValueBytes(records []protocol.MemberRecord) (byteCount int) {
	for _, record := range records {
		byteCount += len(record.Value)
	}
	return byteCount
}

// fetchMemberValues asks a random member for all values of missing, sets at least one, and returns the records that still lack theirs.
// It fails if each of their keys has changed at every member.
func (n *Network) fetchMemberValues(ctx context.Context, members []*routing.Node, missing []*protocol.MemberRecord) ([]*protocol.MemberRecord, error) {
	request := &protocol.MemberReadRequest{MaxValueBytes: protocol.MaxValueBytes}
	for _, agreed := range missing {
		request.Queries = append(request.Queries, protocol.KeyQuery{Key: agreed.Record.Key})
	}
	encoded := wire.Encode(request)
	var lackingCount atomic.Int64
	values, err := routing.Call[map[*protocol.MemberRecord]protocol.Bytes]{
		// After a quorum's answers, the member that still sends may be faulty. The caller repeats the whole read.
		IsFatal: func(error) bool { return int(lackingCount.Load()) >= len(members)-(len(members)-1)/3 },
		Nodes:   routing.OrderNodes(members, rand.Uint32()), RoundTrip: &n.roundTrip, WitnessCount: (len(members)-1)/3 + 1,
		Attempt: func(ctx context.Context, member *routing.Node) (map[*protocol.MemberRecord]protocol.Bytes, error) {
			var response protocol.MemberReadResponse
			if err := member.CallWire(ctx, protocol.RouteMemberRead, encoded, &response); err != nil {
				return nil, err
			}
			values := map[*protocol.MemberRecord]protocol.Bytes{}
			for index, sent := range response.Records[:min(len(response.Records), len(missing))] {
				if protocol.HashBytes(sent.Value) == missing[index].Record.ValueHash {
					values[missing[index]] = sent.Value
				}
			}
			if len(values) == 0 {
				lackingCount.Add(1)
				return nil, routing.MarkFinal(fmt.Errorf("the aggregator lacks the value of key %q version %d", missing[0].Record.Key, missing[0].Record.Version))
			}
			return values, nil
		},
	}.GetFirst(ctx)
	var remaining []*protocol.MemberRecord
	for _, agreed := range missing {
		if agreed.Value = values[agreed]; agreed.Value == nil {
			remaining = append(remaining, agreed)
		}
	}
	return remaining, err
}

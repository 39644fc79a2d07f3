package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// maxHistoryLookups versions are looked up at once.
const maxHistoryLookups = 16

// maxServerTimeMillis is the end of the year 9999. A later time has no JSON encoding.
const maxServerTimeMillis = 253_402_300_799_999

// LoggedWrite is a write in a confirmed log.
type LoggedWrite struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
	Deleted bool   `json:"deleted"`
	// ValueHash is zero if Deleted.
	ValueHash protocol.Hash      `json:"value_hash,omitzero"`
	Signer    protocol.PublicKey `json:"signer"`
	// RegistrationVersion is 0 if the owner has signed.
	RegistrationVersion uint64 `json:"registration_version"`
	// Index is the position in the log.
	Index uint64 `json:"index"`
	// ServerTime is by the provider's clock, which nobody checks. It is zero if the claim is after the year 9999.
	ServerTime time.Time `json:"server_time,omitzero"`
}

// NewLoggedWrite describes entry, which has a write and is at index. It verifies nothing.
func NewLoggedWrite(index uint64, entry *protocol.Entry) LoggedWrite {
	write := entry.Write
	logged := LoggedWrite{
		Key: write.Key, Version: write.Version, Deleted: write.Tombstone, ValueHash: write.ValueHash, Signer: write.Signer,
		RegistrationVersion: write.RegistrationVersion, Index: index,
	}
	if entry.TimestampMillis <= maxServerTimeMillis {
		logged.ServerTime = time.UnixMilli(int64(entry.TimestampMillis)).UTC()
	}
	return logged
}

// ErrNotRetained means that the servers and aggregators have pruned an entry, or that it precedes the latest migration.
var ErrNotRetained = errors.New("no node retains the entry")

// confirmedLog reads entries under one confirmed head, from any node.
type confirmedLog struct {
	*auditedLog
	head protocol.TreeHead
	// prefersAggregators asks them before the provider, which is otherwise first because it is paid to serve.
	prefersAggregators bool
	// transferTime is how much longer than usual a response may take before another node is asked too.
	transferTime time.Duration
}

// readConfirmedLog reads the record of key. It ignores the client's policy and fallback, because only the provider's confirmed answer has a head.
func (c *Client) readConfirmedLog(ctx context.Context, key string) (confirmedLog, Item, error) {
	queries, items := []protocol.KeyQuery{{Key: key, KnownVersion: protocol.AnyVersion}}, make([]Item, 1)
	err := checkQueries(queries)
	if err == nil {
		err = c.readFromProvider(WithConfirmation(ctx, ConfirmationRequire), queries, items)
	}
	item := items[0]
	log := confirmedLog{auditedLog: c.network.current.Load(), head: item.Head}
	if err == nil && !item.Confirmed {
		err = ErrUnconfirmed
	} else if err == nil && log.Generation != item.Generation {
		err = fmt.Errorf("%w: a migration replaced the log during the call", ErrUnavailable)
	}
	return log, item, err
}

// VisitHistory passes the writes of key to visit, from the current one back to the first, and stops at an error of visit.
// Each is proven to be in a confirmed log and to precede the last one directly, so none is omitted.
// It returns ErrNotRetained where the retention or a migration cuts the history off.
func (c *Client) VisitHistory(ctx context.Context, key string, visit func(LoggedWrite) error) error {
	log, item, err := c.readConfirmedLog(ctx, key)
	for next := item.Version; err == nil && next > 0; {
		first := next
		holders, errs := make([]protocol.IndexedEntry, min(next, maxHistoryLookups)), make([]error, maxHistoryLookups)
		var lookups errgroup.Group
		for offset := range holders {
			lookups.Go(func() error {
				holders[offset], errs[offset] = log.fetchHolder(ctx, key, first-uint64(offset))
				return nil
			})
		}
		_ = lookups.Wait() // errs has the errors.
		for err == nil && next > 0 && first-next < uint64(len(holders)) {
			holder := &holders[first-next]
			if err = errs[first-next]; err != nil {
				return fmt.Errorf("version %d of key %q: %w", next, key, err)
			}
			if next = holder.Entry.Write.Version - 1; holder.Entry.Write.IsForced {
				next = holder.Entry.Write.ReplacedVersion
			}
			err = visit(NewLoggedWrite(holder.Index, &holder.Entry))
		}
	}
	return err
}

func (l confirmedLog) fetchHolder(ctx context.Context, key string, version uint64) (protocol.IndexedEntry, error) {
	return callRetainingNode(ctx, l, func(ctx context.Context, node *routing.Node) (held protocol.IndexedEntry, err error) {
		if err := node.CallWire(ctx, protocol.RouteHolder, wire.Encode(&protocol.HolderRequest{Key: key, Version: version}), &held); err != nil {
			return held, err
		}
		if write := held.Entry.Write; write == nil || write.Key != key || !write.HoldsVersion(version) || held.Index >= l.head.Size {
			return held, routing.MarkFinal(fmt.Errorf("entry %d does not hold key %q version %d", held.Index, key, version))
		}
		proof, err := l.fetchProof(ctx, node, held.Index, held.Index+1)
		if err == nil {
			err = proof.VerifyInclusion(l.head, held.Index, held.Entry.LeafHash())
		}
		return held, err
	})
}

// fetchProof returns an unverified proof under the head.
func (l confirmedLog) fetchProof(ctx context.Context, node *routing.Node, positions ...uint64) (*protocol.RangeProof, error) {
	var response protocol.ProofResponse
	return &response.Proof, node.CallWire(ctx, protocol.RouteProof, wire.Encode(&protocol.ProofRequest{Size: l.head.Size, Positions: positions}), &response)
}

// callRetainingNode returns the first result of attempt. A pruned entry has no proof, so
// it returns ErrNotRetained only if no node succeeds, and a server and f+1 aggregators claim that.
func callRetainingNode[T any](ctx context.Context, log confirmedLog, attempt func(context.Context, *routing.Node) (T, error)) (T, error) {
	callCtx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	var pruned sync.Map
	seed := rand.Uint32()
	aggregators, servers := log.listAggregators(seed), routing.OrderNodes(log.nodeSet.Load().servers, seed)
	nodes := slices.Concat(servers[:1], aggregators, servers[1:]) // All servers may be slow together, and each doubles the wait.
	if log.prefersAggregators {
		nodes = slices.Concat(aggregators, servers)
	}
	result, err := routing.Call[T]{
		Nodes: nodes, RoundTrip: &log.network.roundTrip, Hold: log.transferTime,
		WitnessCount: log.getWitnessCount() + 1, IsSameParty: func(node *routing.Node) bool { return slices.Contains(servers, node) },
		Attempt: func(ctx context.Context, node *routing.Node) (T, error) {
			result, err := attempt(ctx, node)
			if protocol.HasCode(err, protocol.CodePruned) {
				pruned.Store(node, true)
			}
			return result, err
		},
	}.GetFirst(callCtx)
	countPruned := func(nodes []*routing.Node) (count int) {
		for _, node := range nodes {
			if _, found := pruned.Load(node); found {
				count++
			}
		}
		return count
	}
	if err != nil && ctx.Err() == nil && countPruned(servers) > 0 && 3*countPruned(aggregators) > len(aggregators) {
		err = ErrNotRetained
	} else if protocol.HasCode(err, protocol.CodePruned) {
		err = fmt.Errorf("%w: the nodes that may retain the entry have not answered; another says: %s", ErrUnavailable, err.Error())
	}
	return result, err
}

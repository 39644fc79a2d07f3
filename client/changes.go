package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// cursorProbeKey is read for its confirmed head.
const cursorProbeKey = "watch-probe"

// ErrLogReplaced means that a migration has replaced the log of a ChangeCursor.
var ErrLogReplaced = errors.New("a migration has replaced the cursor's log")

// ChangeCursor is a position in a log, which can be stored as JSON. The zero value is the log's current end.
type ChangeCursor struct {
	Log  protocol.Hash `json:"log"`
	Size uint64        `json:"size"`
	// Hashes stand for the entries before the position, so another history cannot continue it.
	Hashes []protocol.Hash `json:"hashes"`
}

type changePage struct {
	changes []LoggedWrite
	end     protocol.Frontier
	// duration is that of the attempt that fetched the page.
	duration time.Duration
}

// VisitChanges reads the confirmed log from cursor to its current end. For each page it calls visit with the writes whose keys
// have prefix, in order and possibly none, and with the cursor after them. It stops at an error of visit.
// It transfers every entry, without values. It fails with ErrNotRetained or ErrLogReplaced instead of omitting a write.
func (c *Client) VisitChanges(ctx context.Context, cursor ChangeCursor, prefix string, visit func([]LoggedWrite, ChangeCursor) error) error {
	log, _, err := c.readConfirmedLog(ctx, cursorProbeKey)
	if err != nil {
		return err
	}
	if cursor.Size > 0 && cursor.Log != log.ID {
		return ErrLogReplaced
	}
	if cursor.Size > log.head.Size || len(cursor.Hashes) != bits.OnesCount64(cursor.Size) {
		return fmt.Errorf("%w: the cursor has size %d and %d hashes, and the confirmed log has size %d", ErrInvalid, cursor.Size, len(cursor.Hashes), log.head.Size)
	}
	// The provider and the aggregators get equal time, so short or slow pages of either can at most halve the rate.
	var providerExcess time.Duration
	for start := (protocol.Frontier{Size: cursor.Size, Hashes: cursor.Hashes}); start.Size < log.head.Size; {
		log.prefersAggregators = providerExcess > 0
		requestTime := time.Now()
		source, first := log, start // An attempt may outlast its call.
		page, err := callRetainingNode(ctx, source, func(ctx context.Context, node *routing.Node) (changePage, error) {
			if first.Size == 0 {
				return source.fetchEnd(ctx, node)
			}
			attemptTime := time.Now()
			page, err := source.fetchChanges(ctx, node, first.Clone(), prefix)
			page.duration = time.Since(attemptTime)
			return page, err
		})
		log.transferTime = page.duration.Truncate(time.Second) // A slow link then carries copies only of the first page.
		if log.prefersAggregators {
			providerExcess -= time.Since(requestTime)
		} else {
			providerExcess += time.Since(requestTime)
		}
		if err == nil {
			err = visit(page.changes, ChangeCursor{Log: log.ID, Size: page.end.Size, Hashes: page.end.Hashes})
		}
		if err != nil {
			return err
		}
		start = page.end
	}
	return nil
}

func (l confirmedLog) fetchEnd(ctx context.Context, node *routing.Node) (changePage, error) {
	proof, err := l.fetchProof(ctx, node)
	if err == nil {
		_, err = proof.Verify(l.head)
	}
	if err == nil && len(proof.Cuts) != 1 {
		err = fmt.Errorf("the proof has %d cuts; expected 1", len(proof.Cuts))
	}
	return changePage{end: protocol.Frontier{Size: l.head.Size, Hashes: proof.Hashes}}, err
}

// fetchChanges appends one page of entries to end, and verifies that the result is a prefix of the head.
func (l confirmedLog) fetchChanges(ctx context.Context, node *routing.Node, end protocol.Frontier, prefix string) (page changePage, err error) {
	var response protocol.EntriesResponse
	if err := node.CallWire(ctx, protocol.RouteEntries, wire.Encode(&protocol.EntriesRequest{Start: end.Size}), &response); err != nil {
		return page, err
	} else if len(response.Entries) == 0 {
		return page, protocol.Errorf(protocol.CodeUnavailable, "the node has no entry at index %d yet", end.Size)
	}
	for _, encoded := range response.Entries[:min(uint64(len(response.Entries)), l.head.Size-end.Size)] {
		var entry protocol.Entry
		if err := wire.Decode(encoded, &entry); err != nil {
			return page, err
		}
		if write := entry.Write; write != nil && strings.HasPrefix(write.Key, prefix) && !protocol.IsReservedKey(write.Key) {
			page.changes = append(page.changes, NewLoggedWrite(end.Size, &entry))
		}
		end.Append(protocol.HashLeaf(encoded))
	}
	expected := l.head
	if page.end = end; end.Size < l.head.Size {
		proof, err := l.fetchProof(ctx, node, end.Size)
		if err != nil {
			return page, err
		}
		proven, err := proof.Verify(l.head)
		if err != nil {
			return page, err
		}
		expected, _ = proven.PrefixHead(end.Size) // Without that cut it is zero.
	}
	if end.Head() != expected {
		return page, routing.MarkFinal(fmt.Errorf("the cursor and the entries up to index %d are not in the confirmed log", end.Size))
	}
	return page, nil
}

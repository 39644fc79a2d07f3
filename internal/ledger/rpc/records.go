package rpc

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	minPageBytesPerSecond = 4 << 10
	// tlsRecordDelay extends the pause after which a response is hedged, because its progress shows only once per TLS record.
	tlsRecordDelay = 400 * time.Millisecond
)

// GetRecordProof returns the verified proof of the final record at index. It
// fails with protocol.CodeNotFound if there is no such record yet.
func (c *Client) GetRecordProof(ctx context.Context, index uint64) (*protocol.RecordProof, error) {
	return readFinal(ctx, c, 0, func(ctx context.Context, validator int) (*protocol.RecordProof, error) {
		proof := new(protocol.RecordProof)
		if err := c.callWire(ctx, validator, protocol.RouteRecordProof, &protocol.RecordRequest{Index: index}, proof); err != nil {
			return nil, err
		}
		if proof.Index != index {
			return nil, fmt.Errorf("validator %d sent record %d; expected %d", validator, proof.Index, index)
		}
		return proof, proof.Verify(c.genesis, c.cache)
	})
}

// FindRecordProof returns the verified proof of the final record that labelRecord,
// the application's LabelRecord, maps to label. It fails with protocol.CodeNotFound if there is none.
func (c *Client) FindRecordProof(ctx context.Context, label string, labelRecord func(record []byte) string) (*protocol.RecordProof, error) {
	return readFinal(ctx, c, 0, func(ctx context.Context, validator int) (*protocol.RecordProof, error) {
		proof := new(protocol.RecordProof)
		if err := c.callWire(ctx, validator, api.RouteFindRecord, &api.LabelRequest{Label: label}, proof); err != nil {
			return nil, err
		}
		if actual := labelRecord(proof.Record); actual != label {
			return nil, fmt.Errorf("validator %d sent the record with label %q; expected %q", validator, actual, label)
		}
		return proof, proof.Verify(c.genesis, c.cache)
	})
}

// CountRecords returns the number of records in the block of GetFinalHeader.
func (c *Client) CountRecords(ctx context.Context) (uint64, error) {
	header, err := c.GetFinalHeader(ctx)
	return header.Records.Size, err
}

// GetRecordPage returns verified final records from firstIndex on, as the
// validator at an index reports them. It fails with protocol.CodeNotFound if there are none.
func (c *Client) GetRecordPage(ctx context.Context, validator int, firstIndex uint64) ([]api.Record, error) {
	var page api.RecordPage
	ctx, cancel := transport.WithProgressTimeout(ctx, callTimeout, minPageBytesPerSecond)
	defer cancel()
	if err := transport.CallWire(ctx, c.validators[validator].Client, api.RouteRecords, &protocol.RecordRequest{Index: firstIndex}, &page); err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	if _, err := page.Verify(c.genesis, c.cache, firstIndex); err != nil {
		return nil, fmt.Errorf("validator %d: %w", validator, err)
	}
	if len(page.Records) == 0 {
		return nil, protocol.Errorf(protocol.CodeNotFound, "validator %d has no final record at index %d", validator, firstIndex)
	}
	return page.Records, nil
}

// VisitRecords calls visit for each verified record from firstIndex on that is
// final now, in order. It holds one page in memory.
func (c *Client) VisitRecords(ctx context.Context, firstIndex uint64, visit func(api.Record) error) error {
	for {
		page, err := c.fetchRecordPage(ctx, firstIndex)
		if protocol.HasCode(err, protocol.CodeNotFound) {
			return nil
		} else if err != nil {
			return err
		}
		for _, record := range page {
			if err := visit(record); err != nil {
				return err
			}
		}
		firstIndex += uint64(len(page))
	}
}

// fetchRecordPage allows for the time of the previous page, so that a slow link carries copies only of the first.
func (c *Client) fetchRecordPage(ctx context.Context, firstIndex uint64) ([]api.Record, error) {
	return readFinal(ctx, c, time.Duration(c.pageDuration.Load()), func(ctx context.Context, validator int) ([]api.Record, error) {
		startTime := time.Now()
		page, err := c.GetRecordPage(ctx, validator, firstIndex)
		if err == nil {
			c.pageDuration.Store(int64(time.Since(startTime)))
		}
		return page, err
	})
}

// FollowRecords calls handle once for each verified final record from
// firstIndex on, in order, as soon as any validator has it. It outlasts any
// outage, and returns handle's error, ctx.Err() or a genesis mismatch.
func (c *Client) FollowRecords(ctx context.Context, firstIndex uint64, handle func(api.Record) error) error {
	var nextIndex atomic.Uint64
	nextIndex.Store(firstIndex)
	deliver := func(page []api.Record) error {
		for _, record := range page {
			if record.Index == nextIndex.Load() {
				if err := handle(record); err != nil {
					return err
				}
				nextIndex.Add(1)
			}
		}
		return nil
	}
	// The backlog comes from one validator at a time. After any error the long polls take over.
	page, err := c.fetchRecordPage(ctx, firstIndex)
	for ; err == nil; page, err = c.fetchRecordPage(ctx, nextIndex.Load()) {
		if err := deliver(page); err != nil {
			return err
		}
	}
	if IsGenesisMismatch(err) {
		return err
	}
	var pollers sync.WaitGroup
	defer pollers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	pages := make(chan []api.Record)
	c.startPollers(ctx, &pollers, api.HeadsRequest{OmitsBlocks: true}, func(validator int, heads *api.Heads) {
		if index := nextIndex.Load(); len(heads.Finals) > 0 && heads.Finals[0].Records.Size > index {
			if page, err := c.GetRecordPage(ctx, validator, index); err == nil {
				sendOrCancel(ctx, pages, page)
			}
		}
	})
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case page := <-pages:
			if err := deliver(page); err != nil {
				return err
			}
		}
	}
}

// GetLogStatus returns the verified log status that the validator at an index has.
func (c *Client) GetLogStatus(ctx context.Context, validator int) (*protocol.LogStatus, error) {
	var proof protocol.LogStatusProof
	if err := c.callWire(ctx, validator, protocol.RouteLogStatus, new(wire.Empty), &proof); err != nil {
		return nil, err
	}
	if err := proof.Verify(c.genesis, c.cache); err != nil {
		return nil, err
	}
	return &proof.Status, nil
}

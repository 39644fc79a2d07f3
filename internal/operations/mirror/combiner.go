package mirror

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// valueCombiner completes one node's listing with the values of the others, for the case that each has lost a different one.
type valueCombiner struct {
	follow.Network
	// isEnabled is false at first, because a node that has every value is faster by itself.
	isEnabled bool
	// wasRefused says that a node has listed a record, but not its value.
	wasRefused atomic.Bool
}

// callNode is Network.Call. If isEnabled, it replaces a refused page of records by its first record, with that record's value from any node.
func (c *valueCombiner) callNode(ctx context.Context, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	err := c.Call(ctx, endpoint, route, request, response)
	records, isRecords := request.(*protocol.RecordsRequest)
	if err == nil || !isRecords || !records.WithValues {
		return err
	}
	var page protocol.RecordsResponse
	if c.Call(ctx, endpoint, route, &protocol.RecordsRequest{After: records.After}, &page) != nil || len(page.Records) == 0 {
		return err
	}
	if c.wasRefused.Store(true); !c.isEnabled {
		return err
	}
	if page.Records = page.Records[:1]; hasValue(&page.Records[0].Write) {
		var value atomic.Pointer[protocol.Bytes]
		if c.CallEach(ctx, slices.Concat(c.ListSources()), 1, func(source follow.Source) error {
			record := &page.Records[0].Write
			fetched, err := source.FetchValues(&values.Missing{KeyHash: protocol.HashKey(record.Key)})
			if len(fetched) == 0 || protocol.HashBytes(fetched[0]) != record.ValueHash {
				return cmp.Or(err, follow.SourceErrorf("it lacks the value"))
			}
			value.Store(&fetched[0])
			return nil
		}) != nil {
			return err
		}
		page.Records[0].Value = *value.Load()
	}
	*response.(*protocol.RecordsResponse) = page
	return nil
}

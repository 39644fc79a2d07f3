package client

import (
	"context"

	"github.com/tallyrod/tallyrod/protocol"
)

// GetMany reads any number of keys, and returns their items in order. One request reads up to 1,024 keys with up to 16 MiB
// of values, at one log position. More take several requests, each with its own Item.Head and its own DefaultTimeout.
// A read of up to 64 keys is never split: it fails if their values are too large.
func (c *Client) GetMany(ctx context.Context, queries []Query) ([]Item, error) {
	keyQueries, items := make([]protocol.KeyQuery, len(queries)), make([]Item, len(queries))
	for index, query := range queries {
		keyQueries[index] = protocol.KeyQuery(query)
	}
	if err := checkQueries(keyQueries); err != nil {
		return nil, err
	}
	for begin, requestKeys := 0, protocol.MaxRequestKeys; begin < len(queries); {
		end := min(len(queries), begin+requestKeys)
		switch err := c.readItems(ctx, keyQueries[begin:end], items[begin:end]); {
		case err == nil:
			begin, requestKeys = end, min(2*requestKeys, protocol.MaxRequestKeys)
		case protocol.HasCode(err, protocol.CodeTooLarge) && len(queries) > protocol.MaxReadKeys && end-begin > 1:
			requestKeys = max(1, (end-begin)/4)
		default:
			return nil, err
		}
	}
	return items, nil
}

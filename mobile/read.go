package mobile

import (
	"errors"

	"github.com/tallyrod/tallyrod/client"
)

// Item is the verified state of one key.
type Item struct {
	Key string
	// Found is false for a key that was deleted or never written.
	Found bool
	// Version is 0 for a key that was never written.
	Version int64
	// Signer is the hexadecimal public key that wrote this version, or empty. RegistrationVersion is 0 if it is the owner's.
	Signer              string
	RegistrationVersion int64
	// Unchanged says that Version is the caller's known version, so Value is empty.
	Unchanged bool
	// Confirmed says that 2f+1 aggregators have cosigned the log that answered the read.
	Confirmed bool
	// Value is null in Java and nil in Swift if it is empty.
	Value []byte
}

func newItem(item client.Item) *Item {
	result := &Item{Key: item.Key, Found: item.Found, Version: int64(item.Version), Unchanged: item.Unchanged, Confirmed: item.Confirmed, Value: item.Value}
	if item.Version > 0 {
		result.Signer, result.RegistrationVersion = item.Signer.String(), int64(item.RegistrationVersion)
	}
	return result
}

// Get reads key. An absent key is not an error.
func (c *Client) Get(key string) (*Item, error) { return c.GetIfChanged(key, 0) }

// GetIfChanged is Get, but transfers no value if knownVersion is current and the directory has never migrated.
func (c *Client) GetIfChanged(key string, knownVersion int64) (*Item, error) {
	ctx, cancel := c.newContext()
	defer cancel()
	item, err := c.client.GetIfChanged(ctx, key, uint64(knownVersion))
	if err != nil {
		return nil, addErrorCode(err)
	}
	return newItem(item), nil
}

// QueryList holds the keys of GetMany.
type QueryList struct {
	queries []client.Query
}

// NewQueryList returns an empty list.
func NewQueryList() *QueryList { return new(QueryList) }

// Add appends key. knownVersion is 0 unless the caller has that version's value.
func (l *QueryList) Add(key string, knownVersion int64) {
	l.queries = append(l.queries, client.Query{Key: key, KnownVersion: uint64(knownVersion)})
}

// ItemList is the result of GetMany, in the order of its queries.
type ItemList struct {
	items []*Item
}

// Size returns the number of items.
func (l *ItemList) Size() int { return len(l.items) }

// Get returns the item at index.
func (l *ItemList) Get(index int) (*Item, error) { return getElement(l.items, index) }

// GetMany reads any number of keys, with far fewer requests and proof bytes than one Get each.
func (c *Client) GetMany(queries *QueryList) (*ItemList, error) {
	if queries == nil {
		return nil, newInvalidError(errors.New("queries is null"))
	}
	ctx, cancel := c.newContext()
	defer cancel()
	items, err := c.client.GetMany(ctx, queries.queries)
	if err != nil {
		return nil, addErrorCode(err)
	}
	list := new(ItemList)
	for _, item := range items {
		list.items = append(list.items, newItem(item))
	}
	return list, nil
}

package mobile

import (
	"context"
	"encoding/hex"
	"errors"
	"math"
	"time"

	"github.com/tallyrod/tallyrod/client"
)

// convertMillis limits millis to the range of a time.Duration.
func convertMillis(millis int64) time.Duration {
	return time.Duration(min(max(millis, 0), math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
}

var errNullWrite = newInvalidError(errors.New("write is null"))

// Write describes one write at one time.
type Write struct {
	Key     string
	Version int64
	// State is "pending", "receipted", "saved", "dropped", "failed", "superseded" or "withdrawn".
	State string
	// Reason may say why the write has no receipt.
	Reason    string
	Confirmed bool
	// OperationID identifies the write, in hexadecimal.
	OperationID string

	status client.WriteStatus
}

func newWrite(status client.WriteStatus) *Write {
	return &Write{
		Key: status.Key, Version: int64(status.Version), State: string(status.State), Reason: status.Reason,
		Confirmed: status.Confirmed, OperationID: hex.EncodeToString(status.OperationID[:]), status: status,
	}
}

func convertResult(status client.WriteStatus, err error) (*Write, error) {
	if err != nil {
		return nil, addErrorCode(err)
	}
	return newWrite(status), nil
}

// Put writes the next version of key and returns once it is receipted. After ErrorUnknownOutcome
// the write is in ListWrites and is sent again, also after a restart, so do not repeat it.
func (c *Client) Put(key string, value []byte) (*Write, error) {
	ctx, cancel := c.newContext()
	defer cancel()
	return convertResult(c.client.Put(ctx, key, value))
}

// Delete is Put for a tombstone.
func (c *Client) Delete(key string) (*Write, error) {
	ctx, cancel := c.newContext()
	defer cancel()
	return convertResult(c.client.Delete(ctx, key))
}

// CompareAndSet is Put if the key's version is expectedVersion, and otherwise fails with ErrorConflict.
func (c *Client) CompareAndSet(key string, expectedVersion int64, value []byte) (*Write, error) {
	ctx, cancel := c.newContext()
	defer cancel()
	return convertResult(c.client.CompareAndSet(ctx, key, uint64(expectedVersion), value))
}

// WaitUntilSaved returns when a final commitment contains write, normally after
// several seconds. It fails with ErrorUnavailable after timeoutMillis.
func (c *Client) WaitUntilSaved(write *Write, timeoutMillis int64) (*Write, error) {
	if write == nil {
		return nil, errNullWrite
	}
	ctx, cancel := context.WithTimeout(context.Background(), convertMillis(timeoutMillis))
	defer cancel()
	return convertResult(c.client.WaitForWrite(ctx, write.status, client.WriteSaved))
}

// CancelWrite keeps a pending write from ever applying, or fails with ErrorConflict if it was applied first.
func (c *Client) CancelWrite(write *Write) (*Write, error) {
	if write == nil {
		return nil, errNullWrite
	}
	ctx, cancel := c.newContext()
	defer cancel()
	return convertResult(c.client.CancelWrite(ctx, write.status.OperationID))
}

// WriteList is the result of ListWrites.
type WriteList struct {
	writes []*Write
}

// Size returns the number of writes.
func (l *WriteList) Size() int { return len(l.writes) }

// Get returns the write at index.
func (l *WriteList) Get(index int) (*Write, error) { return getElement(l.writes, index) }

// ListWrites returns the writes that no consistent epoch covers yet, oldest first.
func (c *Client) ListWrites() *WriteList {
	list := new(WriteList)
	for _, status := range c.client.ListWrites() {
		list.writes = append(list.writes, newWrite(status))
	}
	return list
}

package client

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Keys of the Store. A number is 16 hexadecimal digits. The identity's format version covers every value.
const (
	identityKey         = "identity"
	sessionKey          = "session"
	configurationPrefix = "configuration/" // + log ID: its configurations
	receiptPrefix       = "receipt/"       // + slot: an observation of the open session
	operationPrefix     = "operation/"     // + operation number: a leaf of the operation log
	observationPrefix   = "observation/"   // + operation number: the server's receipt of that operation
	attestationPrefix   = "attestation/"   // + hash: an attestation in the outbox
	attestedPrefix      = "attested/"      // + its first operation's number: a delivered attestation
	writePrefix         = "write/"         // + sequence number: a write in the outbox
	valuePrefix         = "value/"         // + sequence number: its value, unless empty
)

// maxStoredItems bounds a list in the Store.
const maxStoredItems = 1 << 20

// journal gathers a client's changes, so that concurrent operations share one
// commit. The methods of a nil journal do nothing.
type journal struct {
	store Store
	// failed is true while changes wait to be committed again.
	failed atomic.Bool

	commitMutex sync.Mutex
	closed      bool

	// The client's mutex guards the fields below.
	changes        []Change
	sessionChanged bool
	savedNodeSet   *nodeSet
}

func formatKey(prefix string, number uint64) string { return fmt.Sprintf("%s%016x", prefix, number) }

// put stores value under a numbered key; nil deletes it.
func (j *journal) put(prefix string, number uint64, value []byte) {
	if j != nil {
		j.changes = append(j.changes, Change{Key: formatKey(prefix, number), Value: value})
	}
}

// putMessage stores message; nil deletes it.
func (j *journal) putMessage(getKey func() string, message wire.Message) {
	if j == nil {
		return
	}
	change := Change{Key: getKey()}
	if message != nil {
		change.Value = wire.Encode(message)
	}
	j.changes = append(j.changes, change)
}

func (j *journal) saveNodeSet(log *auditedLog) {
	if j != nil && j.savedNodeSet != log.nodeSet.Load() {
		j.savedNodeSet = log.nodeSet.Load()
		j.putMessage(func() string { return configurationPrefix + log.ID.String() }, (*configurationList)(&j.savedNodeSet.configurations))
	}
}

type configurationList []protocol.LogConfiguration

// Code implements wire.Message.
func (l *configurationList) Code(c *wire.Codec) {
	if wire.List(c, (*[]protocol.LogConfiguration)(l), maxStoredItems); len(*l) == 0 {
		c.Failf("configuration list is empty")
	}
}

// noteSessionChange has the next commit include the session. The caller holds the mutex.
func (c *Client) noteSessionChange() {
	if c.journal != nil {
		c.journal.sessionChanged = true
	}
}

// persist returns when every change made before the call is durable.
func (c *Client) persist() error {
	j := c.journal
	if j == nil {
		return nil
	}
	j.commitMutex.Lock()
	defer j.commitMutex.Unlock()
	if j.closed {
		return ErrClosed
	}
	c.mutex.Lock()
	changes := j.changes
	if j.sessionChanged {
		changes = append(changes, Change{Key: sessionKey, Value: wire.Encode(&c.session)})
	}
	j.changes, j.sessionChanged = nil, false
	c.mutex.Unlock()
	if len(changes) == 0 {
		return nil
	}
	err := j.store.Commit(changes)
	if j.failed.Store(err != nil); err == nil {
		return nil
	}
	c.mutex.Lock()
	j.changes = append(changes, j.changes...)
	c.mutex.Unlock()
	return fmt.Errorf("store the client's state: %w", err)
}

// closeJournal commits for the last time, so that the caller may close the Store.
func (c *Client) closeJournal() error {
	err := c.persist()
	if j := c.journal; j != nil {
		j.commitMutex.Lock()
		j.closed = true
		j.commitMutex.Unlock()
	}
	return err
}

// loadMessage decodes the value of key, and returns false if there is none.
func loadMessage(store Store, key string, message wire.Message) (found bool, err error) {
	value, err := store.Get(key)
	if err != nil || value == nil {
		return false, err
	}
	if err := wire.Decode(value, message); err != nil {
		return false, fmt.Errorf("key %q: %w", key, err)
	}
	return true, nil
}

// scanMessages decodes every value under prefix.
func scanMessages[T any, P wire.Pointer[T]](store Store, prefix string, visit func(*T) error) error {
	return store.Scan(prefix, func(key string, value []byte) error {
		message := new(T)
		if err := wire.Decode(value, P(message)); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		return visit(message)
	})
}

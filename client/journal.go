package client

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/net/routing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Keys of the Store, besides those of package session. A number is 16 hexadecimal digits. The identity's format version covers every value.
const (
	identityKey         = "identity"
	roundTripKey        = "round-trip" // the estimate of the last session, in microseconds
	ticketKey           = "tls-ticket"
	configurationPrefix = "configuration/" // + log ID: its configurations
	checkedPrefix       = "checked/"       // + log ID: a lower bound of the epoch, once the validators have proven the log's status
	observationPrefix   = "observation/"   // + operation number: the server's receipt of that operation
	writePrefix         = "write/"         // + sequence number: a write in the outbox
	valuePrefix         = "value/"         // + sequence number: its value, unless empty
)

// journal gathers a client's changes, so that concurrent operations share one
// commit. The methods of a nil journal do nothing.
type journal struct {
	store Store
	// failed is true while changes wait to be committed again.
	failed atomic.Bool
	// overdueCount counts the running uses of the Store that have outlasted their call by writeCommitGrace.
	overdueCount atomic.Int64

	// startedCount counts the commits that have taken their changes. It grows under the client's mutex.
	startedCount atomic.Uint64

	// commitMutex guards closed, and durableCount, which is the startedCount of the latest successful commit.
	commitMutex  sync.Mutex
	closed       bool
	durableCount uint64

	// The client's mutex guards the fields below.
	changes     []Change
	savedStatus *session.LogStatus
	// savedServer is the server or edge of this Client's last saveRouting.
	savedServer *routing.Node
}

func formatKey(prefix string, number uint64) string { return session.FormatKey(prefix, number) }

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

// saveStatus stores what a returning client needs to select the aggregators. It stores the epoch only while that selects among several configurations.
func (j *journal) saveStatus(status *session.LogStatus) {
	if j == nil {
		return
	}
	saved := j.savedStatus
	isNew := saved == nil || saved.GetSequence() != status.GetSequence()
	if j.savedStatus = status; isNew {
		j.putMessage(func() string { return configurationPrefix + status.ID.String() }, (*configurationList)(&status.Configurations))
	}
	if status.IsChecked && (isNew || !saved.IsChecked || saved.HasRelayedMembers != status.HasRelayedMembers || (len(status.Configurations) > 1 && saved.Epoch != status.Epoch)) {
		j.putMessage(func() string { return checkedPrefix + status.ID.String() }, &checkedStatus{status.Epoch, status.HasRelayedMembers})
	}
}

// checkedStatus is the value under checkedPrefix.
type checkedStatus struct {
	Epoch             uint64
	HasRelayedMembers bool
}

// Code implements wire.Message.
func (s *checkedStatus) Code(c *wire.Codec) {
	c.Uint(&s.Epoch)
	c.Bool(&s.HasRelayedMembers)
}

type configurationList []protocol.LogConfiguration

// Code implements wire.Message.
func (l *configurationList) Code(c *wire.Codec) {
	if wire.List(c, (*[]protocol.LogConfiguration)(l), session.MaxStoredItems); len(*l) == 0 {
		c.Failf("configuration list is empty")
	}
}

// persist returns when every change made before the call is durable.
func (c *Client) persist() error {
	j := c.journal
	if j == nil {
		return nil
	}
	earlierCount := j.startedCount.Load()
	j.commitMutex.Lock()
	defer j.commitMutex.Unlock()
	if j.durableCount > earlierCount { // Otherwise each waiter would commit the changes of those that have arrived after it.
		return nil
	} else if j.closed {
		return ErrClosed
	}
	c.mutex.Lock()
	commitNumber := j.startedCount.Add(1)
	changes := j.changes
	for _, change := range c.session.TakeChanges() {
		changes = append(changes, Change(change))
	}
	j.changes = nil
	// The outbox may be created during the commit.
	committedOutbox, changeCount := c.outbox, uint64(0)
	if committedOutbox != nil {
		changeCount = committedOutbox.CountChanges()
	}
	c.mutex.Unlock()
	if len(changes) == 0 {
		j.durableCount = commitNumber
		return nil
	}
	err := j.store.Commit(changes)
	if err == nil {
		j.durableCount = commitNumber
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if j.failed.Store(err != nil); err != nil {
		err, j.changes = fmt.Errorf("store the client's state: %w", err), append(changes, j.changes...)
	}
	if committedOutbox != nil {
		c.finishOutboxCommit(changeCount, err)
	}
	if err != nil { // The value of a discarded write may be what did not fit.
		j.changes = removeOverwrittenChanges(j.changes)
	}
	return err
}

// removeOverwrittenChanges returns the last change of each key, in order.
func removeOverwrittenChanges(changes []Change) (latest []Change) {
	seenKeys := map[string]bool{}
	for _, change := range slices.Backward(changes) {
		if !seenKeys[change.Key] {
			seenKeys[change.Key], latest = true, append(latest, change)
		}
	}
	slices.Reverse(latest)
	return latest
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
		return false, newDecodingError(key, err)
	}
	return true, nil
}

// scanMessages decodes every value under prefix.
func scanMessages[T any, P wire.Pointer[T]](store Store, prefix string, visit func(*T) error) error {
	return store.Scan(prefix, func(key string, value []byte) error {
		message := new(T)
		if err := wire.Decode(value, P(message)); err != nil {
			return newDecodingError(key, err)
		}
		return visit(message)
	})
}

// newDecodingError names the Store as corrupt, unless the cause may be a later format version, which the identity carries.
func newDecodingError(key string, cause error) error {
	if cause = fmt.Errorf("key %q: %w", key, cause); key == identityKey {
		return cause
	}
	return newCorruptionError(cause)
}

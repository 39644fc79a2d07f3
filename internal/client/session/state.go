package session

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Keys of the client's store that a Core writes. A number is 16 hexadecimal digits.
const (
	StateKey          = "session"
	FactsKey          = "session-facts"
	ScheduleKey       = "session-schedule"
	ReceiptPrefix     = "receipt/"     // + number: an observation that is neither confirmed nor attested
	VersionPrefix     = "version/"     // + digest of a key: its SeenVersion
	OperationPrefix   = "operation/"   // + operation number: a leaf of the operation log
	AttestationPrefix = "attestation/" // + hash: an attestation in the outbox
	CoveredPrefix     = "covered/"     // + hash: the same hash, if that attestation of the outbox is covered
	MatchedPrefix     = "matched/"     // + hash: the same hash, if f+1 aggregators have matched that attestation of the outbox
	AttestedPrefix    = "attested/"    // + its first operation's number: a covered or obsolete attestation
)

// MaxStoredItems bounds a list in the store.
const MaxStoredItems = 1 << 20

// FormatKey returns a numbered key of the store.
func FormatKey(prefix string, number uint64) string { return fmt.Sprintf("%s%016x", prefix, number) }

// Change sets a key of the store, or deletes it if Value is nil.
type Change struct {
	Key   string
	Value []byte
}

// State is a client's knowledge of its current log, and what it has seen since its last attestation.
type State struct {
	Log   protocol.Hash
	Views viewSet
	// UnlinkedViews are attested once and are named in no request: the
	// checkpoints of rejected responses, and views that the server has contradicted.
	UnlinkedViews []protocol.Checkpoint
	// Operations is the operation log of the next attestation. FirstOperation is the number of its first leaf.
	Operations     protocol.Frontier
	FirstOperation uint64
	// OldestOperation is the number of the first operation in the store.
	OldestOperation uint64
	RejectedCount   uint64
	Unattested      bool
	// Violation says why the client fails closed, or is empty.
	Violation string
	// ReceiptCount counts the receipts since the last attestation, and numbers the next.
	ReceiptCount uint64
}

// Code implements wire.Message.
func (s *State) Code(c *wire.Codec) {
	const maxViolationBytes = 1024
	c.Version(protocol.FormatVersion)
	s.Log.Code(c)
	s.Views.Code(c)
	wire.List(c, &s.UnlinkedViews, MaxStoredItems)
	s.Operations.Code(c)
	c.Uint(&s.FirstOperation)
	c.Uint(&s.OldestOperation)
	c.Uint(&s.RejectedCount)
	c.Bool(&s.Unattested)
	c.String(&s.Violation, maxViolationBytes)
	c.Uint(&s.ReceiptCount)
}

// ListCheckpoints returns the linked and the unlinked views.
func (s *State) ListCheckpoints() []protocol.Checkpoint {
	return append(append([]protocol.Checkpoint(nil), s.Views.checkpoints...), s.UnlinkedViews...)
}

// Stored is what the changes of an earlier Core left in the store.
type Stored struct {
	// State is nil if the store has no StateKey.
	State *State
	// Facts is nil if the store has no FactsKey. The driver merges its Status.
	Facts *Facts
	// Schedule is nil if the store has no ScheduleKey.
	Schedule *ScheduledAttestation
	// Receipts are the keys and values under ReceiptPrefix, in order.
	Receipts     []Change
	Attestations []*Attestation
	Versions     []SeenVersion
	// CoveredHashes and MatchedHashes are the values under CoveredPrefix and MatchedPrefix.
	CoveredHashes, MatchedHashes []protocol.Hash
}

// Restore resumes stored state in a new Core, whose log must be that of stored.State.
func (c *Core) Restore(now time.Duration, stored Stored) {
	if stored.State != nil {
		c.state = *stored.State
		c.UpdateLog(now, c.log)
	}
	for _, seen := range stored.Versions {
		c.seenRecords[seen.key] = seen.seenRecord
	}
	if stored.Schedule != nil {
		c.restoreSchedule(now, stored.Schedule)
	}
	c.storedFacts = stored.Facts
	facts := cmp.Or(stored.Facts, c.inferFacts())
	c.confirmation.restoredUnconfirmable = facts.firstUnconfirmable
	// The store does not say which views are confirmed, or under which view each receipt is. With several, the receipts stay until the next attestation.
	receiptView := &pendingView{step: stepEnded}
	for _, checkpoint := range c.state.Views.checkpoints {
		view := &pendingView{checkpoint: checkpoint, extension: checkpoint.TreeHead, firstOperation: facts.firstUnconfirmed, step: stepEnded}
		if c.confirmation.views = append(c.confirmation.views, view); len(c.state.Views.checkpoints)+len(c.state.UnlinkedViews) == 1 {
			receiptView = view
		}
	}
	for _, change := range stored.Receipts {
		c.receipts = append(c.receipts, receipt{view: receiptView, encoded: change.Value, storeKey: change.Key})
	}
	c.evictReceipts()
	c.attestations = stored.Attestations
	for _, attestation := range c.attestations {
		attestation.isCovered = slices.Contains(stored.CoveredHashes, attestation.Hash())
		attestation.isMatched = slices.Contains(stored.MatchedHashes, attestation.Hash())
		if c.config.MaxReceipts < 0 {
			attestation.Receipts = nil
		}
	}
	switch {
	case !c.state.Unattested:
		c.pruneAttestedViews()
	case len(c.state.Views.checkpoints) > max(maxRetainedViews, c.config.Limits.MaxUnattestedViews/2) && !c.isBacklogged():
		// No confirmation will remove these views, so calls would fail until the next attestation.
		if query := c.startLinkQuery(c.sealSession(now, !c.config.ManualAttestation)); query != nil {
			c.getEffects().LinkQueries = append(c.getEffects().LinkQueries, query)
		}
	default:
		c.startSchedule(now)
	}
	c.scheduleRetry(now)
}

// TakeChanges returns and clears the changes to commit, in order and atomically.
// The driver commits them before it returns a result to the application.
func (c *Core) TakeChanges() []Change {
	if c.isStateChanged {
		c.storeMessage(func() string { return StateKey }, &c.state)
	}
	c.storeChangedFacts()
	changes := c.changes
	c.changes, c.isStateChanged = nil, false
	return changes
}

// storeMessage stores message under the result of getKey; nil deletes it.
func (c *Core) storeMessage(getKey func() string, message wire.Message) {
	if !c.config.IsDurable {
		return
	}
	change := Change{Key: getKey()}
	if message != nil {
		change.Value = wire.Encode(message)
	}
	c.changes = append(c.changes, change)
}

// LogOperation salts operation, appends it to the operation log and returns its number. It does not retain operation.
func (c *Core) LogOperation(now time.Duration, operation *protocol.Operation) uint64 {
	operation.Salt = c.config.GenerateHash()
	number := c.state.FirstOperation + c.state.Operations.Size
	c.state.Operations.Append(operation.LeafHash())
	c.storeMessage(func() string { return FormatKey(OperationPrefix, number) }, operation)
	c.markUnattested(now)
	return number
}

// GetOperationRange returns the numbers of the oldest stored operation, of the first unattested one and of the next.
func (c *Core) GetOperationRange() (oldest, firstUnattested, next uint64) {
	return c.state.OldestOperation, c.state.FirstOperation, c.state.FirstOperation + c.state.Operations.Size
}

// SetOldestOperation records that the driver has deleted the operations before number.
func (c *Core) SetOldestOperation(number uint64) {
	c.state.OldestOperation, c.isStateChanged = number, true
}

func (c *Core) markUnattested(now time.Duration) {
	c.state.Unattested, c.isStateChanged = true, true
	c.startSchedule(now)
}

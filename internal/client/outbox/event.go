package outbox

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Event is an input of [Outbox.Handle]. This file has all of them.
type Event interface{ apply(*Outbox) }

// CallID names a call from its Submit or Cancel to its Collect. The driver chooses it.
type CallID uint64

// Background is the permanent call that serves the writes for which no other call waits. It is done while there are none.
const Background CallID = 0

// Load adds or replaces stored records, which are ascending by sequence number.
type Load struct {
	Records []Record
	// IsShared says that another running client of the same store has made these changes.
	// Otherwise the store may be a copy, whose original has sent the writes with other versions.
	IsShared bool
}

// Mutation is a change to one key that the signing key may make. The outbox owns its Value.
type Mutation struct {
	// OperationID is random, and identifies the write under each of its signatures.
	OperationID protocol.OperationID
	Key         string
	Value       []byte
	// ValueHash is the hash of Value, or zero for a deletion.
	ValueHash protocol.Hash
	// IsConditional applies the change only if the key's version is ExpectedVersion.
	IsConditional   bool
	ExpectedVersion uint64
}

// Submit starts a call that puts each mutation behind the unresolved writes of its key. See CountSubmittable.
type Submit struct {
	Call      CallID
	Mutations []Mutation
	// RequiresConfirmation and SkipsConfirmation are both false for a call that waits for a confirmation, but returns without one.
	RequiresConfirmation, SkipsConfirmation bool
	// RepeatTimeout, unless it is 0, bounds the time for which the call repeats the send of one write.
	RepeatTimeout time.Duration
	// RemainingTime is 0 for a call without a deadline.
	RemainingTime time.Duration
}

// Cancel starts a call that keeps a write from ever applying. Its one result has no error if the write has failed.
type Cancel struct {
	Call        CallID
	OperationID protocol.OperationID
	// ReplacementID is the operation ID of the write that takes the canceled one's version, if that is needed.
	ReplacementID        protocol.OperationID
	RequiresConfirmation bool
}

// Poll asks what a call without a running request does next. The effects have a Request, or IsDone, or else the call waits.
type Poll struct {
	Call CallID
	// RemainingTime is 0 for a call without a deadline.
	RemainingTime time.Duration
}

// Detach ends a call without a running request, whose caller stops waiting. Its signed writes stay pending, and its other mutations are never written.
type Detach struct {
	Call  CallID
	Cause error
	// AwaitsForcing says that the caller can still wait for the members. The call's deletions then end at a later Poll.
	AwaitsForcing bool
}

// Collect takes the Results of a call that is done. CommitErr is that of a commit after the call's end.
type Collect struct {
	Call      CallID
	CommitErr error
}

// Holder is a write that has its key and version in a log that the server signed.
type Holder struct {
	Write   protocol.Write
	Receipt Receipt
	// Operation matters only if NeedsReceipt returns true for Write.
	Operation uint64
}

// ReadFinished ends a request of kind Read or Inspect.
type ReadFinished struct {
	Call CallID
	// Holders has the record of each requested key that was ever written. After Inspect, a
	// record's receipt is the read's tick, and the retained holders of the searched versions precede it in ascending order.
	Holders []Holder
	// SavedReceipts are those of the searches' previous receipts that their log has saved.
	SavedReceipts []Receipt
	// IsSaved says that the log of an Inspect is saved, and perhaps not confirmed.
	IsSaved bool
}

// ValueFetched ends a request of kind FetchValue.
type ValueFetched struct {
	Call      CallID
	Value     []byte
	ValueHash protocol.Hash
}

// SendAnswered has the valid response to a request of kind Send, as soon as it arrives. SendFinished follows.
type SendAnswered struct {
	Call    CallID
	Replica string
	Holders []Holder
	// Refusals has one element per sent write, which is nil if that write's version has a holder.
	Refusals    []error
	IsConfirmed bool
}

// SendFinished ends a request of kind Send, once the wait for the confirmation of its response is over.
type SendFinished struct {
	Call        CallID
	IsConfirmed bool
	// PolicyErr, if not nil, is why the caller must not rely on the response. Its outcome is then unknown.
	PolicyErr error
}

// RequestFailed ends a request of any kind that has no valid response.
type RequestFailed struct {
	Call CallID
	Err  error
	// IsRetryable says that the client has moved to other nodes, so that the call goes on.
	IsRetryable bool
}

// Committed says that the first ChangeCount changes are durable. The driver gets that number from CountChanges when it starts the commit.
type Committed struct{ ChangeCount uint64 }

// CommitFailed says that a commit failed and that no other is running. The driver repeats it.
type CommitFailed struct {
	Err error
	// AbsentSequences are those of ListUnstored that the store certainly lacks.
	AbsentSequences []uint64
}

// VersionRead has the version of a key from a verified read by the application, which spares its next write a read.
type VersionRead struct {
	Key     string
	Version uint64
}

// ClockSuspended says that the monotonic clock has stood still, so every known version may be older than it shows.
type ClockSuspended struct{}

// SignerWaited says that Config.Sign has blocked for Duration during the previous event. That time is not the provider's.
// Only a driver that signs synchronously has this event.
type SignerWaited struct{ Duration time.Duration }

// PollForcing asks which deletions need a round at the members. The effects have Rounds, and IsDone or perhaps WakeAt.
type PollForcing struct {
	// IsResendPaused leaves out the deletions of keys for which no call waits.
	IsResendPaused bool
}

// ForceAnswered ends the ForceRound of Deletion.
type ForceAnswered struct {
	Deletion protocol.OperationID
	// Responses are verified, and from distinct members of a group whose quorum is Quorum.
	Responses []protocol.ForceResponse
	Quorum    int
	// VersionSkip is a new result of protocol.SelectForcedVersion for version 0.
	VersionSkip uint64
}

// OperationsConfirmed says that every operation up to that number is confirmed.
type OperationsConfirmed struct{ Operation uint64 }

// Progress has the final state of the current log's audit, and the receipts that its saved head decides.
type Progress struct {
	SavedSize, ConsistentSize      uint64
	SavedReceipts, DroppedReceipts []Receipt
}

// LogReplaced moves the outbox to a successor log.
type LogReplaced struct {
	Log Log
	// KeepsConfirmedWrites says that the successor starts with every confirmed write of the replaced log.
	KeepsConfirmedWrites bool
	// SavedSize is a lower bound of the replaced log's saved size.
	SavedSize uint64
}

// PreviousReceiptSaved says that an earlier log has saved the entry of a write's receipt in it.
type PreviousReceiptSaved struct {
	OperationID protocol.OperationID
	Receipt     Receipt
}

// FormatActivated says that a confirmed head of the current log has the activation of entry format 2, whose binding is Binding.
// No write of format 1 can apply after it, so such a write is inspected and signed again, like one for an earlier log.
type FormatActivated struct{ Binding protocol.Binding }

// OnlineKeyFound says that the signing key is the online key of an owner policy, so its new writes need no registration.
type OnlineKeyFound struct{}

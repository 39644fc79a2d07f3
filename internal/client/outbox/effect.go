package outbox

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Effects is what a driver must do after an event.
type Effects struct {
	// Values, Stored and Removed are committed in that order, and atomically. A removed record is deleted with its value.
	Values          []Value
	Stored, Removed []Record
	// Reports are the stored changes of a write's state or version, in order.
	Reports []Status

	// Woken are the calls to poll again if they wait.
	Woken []CallID
	// Aborted are the calls whose send must not start or go on. RequestFailed ends it.
	Aborted []CallID
	// RetriesStopped are the calls whose requests no longer repeat a failed confirmation, because a call that needs none waits for them.
	RetriesStopped []CallID
	// WakesForcing asks for a PollForcing.
	WakesForcing bool

	// Rounds answer a PollForcing, and run concurrently.
	Rounds []ForceRound
	// Request answers a Poll, and IsDone and WakeAt either kind. WakeAt, unless it is 0, ends a wait even if no effect does.
	Request *Request
	IsDone  bool
	WakeAt  time.Duration

	// Results answers a Collect, with one element per mutation.
	Results []Result
}

// Value is the value of the write with that sequence number. Bytes is nil for one to delete.
type Value struct {
	Sequence uint64
	Bytes    []byte
}

// Result is the outcome of a Mutation. Its State is empty if no write exists for it.
type Result struct {
	Status
	Err error
}

// RequestKind selects the fields of a Request, and the event that ends it.
type RequestKind string

// Request kinds.
const (
	// Read reads the records of Keys under the call's confirmation policy.
	Read RequestKind = "read"
	// Inspect reads the records of Keys from a confirmed or saved log, and then performs Searches under that read's head.
	Inspect RequestKind = "inspect"
	// FetchValue reads the value of the only key in Keys.
	FetchValue RequestKind = "fetch_value"
	// Send submits Writes, once all earlier effects are durable.
	Send RequestKind = "send"
)

// Request is the network operation of one call.
type Request struct {
	Kind RequestKind
	// Keys are read in this order, or at one log position.
	Keys []string
	// IsOptional says that a Read only checks the versions of signed writes, so it does not repeat a failed confirmation.
	IsOptional bool
	Searches   []Search
	Writes     []OutgoingWrite
	// RefusedBy names the replicas to try last for Writes.
	RefusedBy []string
}

// ForceRound is one protocol.ForceRequest for every member of group 0. ForceAnswered ends it.
type ForceRound struct {
	// Deletion is the operation ID that names the round.
	Deletion protocol.OperationID
	Key      string
	// Version, unless it is 0, asks whether the write of OperationID holds it.
	Version     uint64
	OperationID protocol.OperationID
	// Copy is nil, or the stored copy that the members are to enforce.
	Copy *protocol.Write
	// IsDetached says that no caller waits, and IsRepeated that the deletion has had an earlier round.
	IsDetached, IsRepeated bool
}

// Search names what would decide the unresolved writes of one key.
type Search struct {
	Key string
	// Versions is ascending. The driver fetches the holders of those below the version of the key's record.
	Versions []uint64
	// PreviousWrites each have a PreviousReceipt. The driver checks those that are not above the key's record against the saved head of their log.
	PreviousWrites []Record
}

// OutgoingWrite is one write of a request.
type OutgoingWrite struct {
	Record
	// Value is nil if it is empty, or if the driver must load it from the store.
	Value []byte
}

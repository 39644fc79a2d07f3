package outbox

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// recordOverheadBytes is what a write costs besides its key and value.
const recordOverheadBytes = 512

// State is the stage that a write has reached. Package client documents each one.
type State string

// Write states.
const (
	Pending    State = "pending"
	Receipted  State = "receipted"
	Saved      State = "saved"
	Dropped    State = "dropped"
	Failed     State = "failed"
	Superseded State = "superseded"
	Withdrawn  State = "withdrawn"
)

// StoredStates is indexed by a state's number in a stored Record.
var StoredStates = []State{Pending, Receipted, Saved, Dropped, Failed, Superseded, Withdrawn}

// Receipt locates the entry that shows a write in a signed log.
type Receipt struct {
	Log      protocol.Hash
	Head     protocol.TreeHead
	Index    uint64
	LeafHash protocol.Hash
}

// Record is the stored form of a signed write, without its value.
type Record struct {
	// Sequence numbers the client's writes in the order in which they were first signed.
	Sequence   uint64
	Write      protocol.Write
	ValueBytes uint64
	State      State
	// IsQueued says that the write was never sent, and that its version assumes that the key's previous write applies.
	IsQueued bool
	// IsUnconditional allows signing the write again with another version.
	IsUnconditional bool
	Receipt         Receipt
	// Operation numbers the write in the client's operation log. It is 0 without a receipt.
	Operation uint64
}

// Code implements wire.Message.
func (r *Record) Code(c *wire.Codec) {
	c.Uint(&r.Sequence)
	r.Write.Code(c)
	c.Uint(&r.ValueBytes)
	r.codeState(c)
	r.Receipt.Log.Code(c)
	r.Receipt.Head.Code(c)
	c.Uint(&r.Receipt.Index)
	r.Receipt.LeafHash.Code(c)
	c.Uint(&r.Operation)
}

// codeState packs the flags above the state's number, so a record of the first release has neither.
func (r *Record) codeState(c *wire.Codec) {
	const stateMask, queuedFlag, unconditionalFlag = 7, 8, 16
	packed := slices.Index(StoredStates, r.State)
	if r.IsQueued {
		packed |= queuedFlag
	}
	if r.IsUnconditional {
		packed |= unconditionalFlag
	}
	switch packed = c.Count(packed, stateMask|queuedFlag|unconditionalFlag); {
	case packed&stateMask >= len(StoredStates):
		c.Failf("write has the unknown state %d", packed&stateMask)
	case c.Decoding():
		r.State, r.IsQueued, r.IsUnconditional = StoredStates[packed&stateMask], packed&queuedFlag != 0, packed&unconditionalFlag != 0
	}
}

func (r *Record) getCost() int64 {
	return recordOverheadBytes + int64(len(r.Write.Key)) + int64(r.ValueBytes)
}

// isFinished reports whether the write has no receipt and is no longer sent.
func (r *Record) isFinished() bool {
	return r.State == Failed || r.State == Superseded || r.State == Withdrawn
}

// Status is a write at one time.
type Status struct {
	Record
	// Problem is why the write is finished or still pending, or nil. It is not stored.
	Problem error
	// IsConfirmed says that the checkpoint of the receipt was confirmed when it arrived. It is not stored.
	IsConfirmed bool
}

// write is a write in the outbox.
type write struct {
	Status
	// value is nil once only the store needs to hold it.
	value []byte
	// task is not nil while a call waits for the write.
	task *task
	// isRefused says that Problem is a refusal that no read has examined yet.
	wasSent, isInFlight, isRefused bool
	isDirty, isRemoved             bool
}

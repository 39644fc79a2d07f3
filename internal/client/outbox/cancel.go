package outbox

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// cancellation stops a write and inspects its key. If a server can still apply the write,
// it gives that version to a copy of the key's record, and inspects the key again.
type cancellation struct {
	// target is nil if the outbox has no such write.
	target        *write
	replacementID protocol.OperationID
	// copied is the record whose value is to be fetched, or nil. It is from a confirmed log,
	// because the signed copy of a write that lost its version would be valid in the audited log.
	copied *protocol.Write
	// err is why the call has ended before the target had an outcome.
	err error
}

func (e Cancel) apply(o *Outbox) {
	target := o.writesByID[e.OperationID]
	started := &cancellation{target: target, replacementID: e.ReplacementID}
	o.calls[e.Call] = &call{id: e.Call, requiresConfirmation: e.RequiresConfirmation, cancellation: started}
	switch {
	case target == nil:
		started.err = fmt.Errorf("%w: the outbox has no write with operation ID %x", clienterror.ErrNotFound, e.OperationID)
	case target.ForcedCopy != nil && target.State == Pending:
		started.err = fmt.Errorf("%w: the deletion of key %q cannot be canceled, because the aggregators may hold it", target.getOutcomeError(), target.Write.Key)
	case target.isActive():
		o.stopWrite(target, fmt.Errorf("%w: key %q version %d was canceled", ErrWithdrawn, target.Write.Key, target.Write.Version))
	}
}

func (c *cancellation) isRunning() bool {
	return c != nil && c.err == nil && c.target.IsStopped && !c.target.isRemoved
}

func (o *Outbox) pollCancellation(c *call) {
	if key := c.cancellation.target.Write.Key; c.cancellation.copied != nil {
		o.startRequest(c, &request{Request: Request{Kind: FetchValue, Keys: []string{key}}})
	} else {
		o.startInspection(c, []*keyQueue{o.queues[key]}, false)
	}
}

// continueCancellation takes the record, or nil, that an inspection has found for the target's key.
func (o *Outbox) continueCancellation(c *call, record *protocol.Write) {
	target := &c.cancellation.target.Write
	switch _, isDelegable := protocol.GetRegistrationKey(target.Key); {
	case !c.cancellation.isRunning() || !c.cancellation.target.mayApply():
	case len(c.tasks) > 0:
		c.cancellation.err = errors.Join(errors.New("no confirmed log has its replacement"), c.tasks[0].result.Err)
	case record.GetVersion()+1 < target.Version:
		c.cancellation.err = fmt.Errorf("the key has version %d; cancel its earlier writes first", record.GetVersion())
	case o.config.Signer == protocol.PublicKey{} || (!o.config.IsOwner && !isDelegable):
		c.cancellation.err = fmt.Errorf("%w: the client has no signing key for key %q", clienterror.ErrUnauthorized, target.Key)
	case record == nil || record.Tombstone:
		o.addTask(c, Mutation{OperationID: c.cancellation.replacementID, Key: target.Key, IsConditional: true, ExpectedVersion: record.GetVersion()})
	default:
		c.cancellation.copied = record
	}
}

func (e ValueFetched) apply(o *Outbox) {
	c := o.calls[e.Call]
	copied := c.cancellation.copied
	if c.cancellation.copied = nil; o.finishRequest(c).logID == o.config.Log.ID && e.ValueHash == copied.ValueHash && c.cancellation.isRunning() {
		o.addTask(c, Mutation{
			OperationID: c.cancellation.replacementID, Key: copied.Key, Value: e.Value, ValueHash: e.ValueHash, IsConditional: true, ExpectedVersion: copied.Version,
		})
	}
}

func (c *call) getCancellationResult(commitErr error) (result Result) {
	target := c.cancellation.target
	if target == nil {
		return Result{Err: c.cancellation.err}
	}
	if visible := target.getVisibleStatus(); visible != nil {
		result.Status = *visible
	}
	switch key, version := target.Write.Key, target.Write.Version; {
	case commitErr != nil:
		result.Err = fmt.Errorf("%w: the cancellation is not stored: %w", clienterror.ErrUnknownOutcome, commitErr)
	case result.State == Failed:
	case result.State == Superseded:
		result.Err = fmt.Errorf("%w: no node has the entry that tells whether key %q version %d was applied", clienterror.ErrUnknownOutcome, key, version)
	case result.Receipt != Receipt{}:
		result.Err = fmt.Errorf("%w: key %q version %d is already %s; only a new write can replace it", clienterror.ErrConflict, key, version, result.State)
	case result.ForcedCopy != nil && errors.Is(c.cancellation.err, clienterror.ErrUnknownOutcome):
		result.Err = c.cancellation.err
	default:
		result.Err = errors.Join(fmt.Errorf("%w: key %q version %d is no longer sent, but it was not superseded, so a server that received it may apply it",
			clienterror.ErrUnknownOutcome, key, version), c.cancellation.err)
	}
	return result
}

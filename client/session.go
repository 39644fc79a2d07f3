package client

import (
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// Operations are refused beyond these bounds, which only a client that cannot attest reaches.
const (
	maxUnattestedViews      = 1024
	maxUnattestedOperations = protocol.MaxAttestedOperations / 2
)

// session is a client's knowledge of its current log, and what it has seen since its last attestation.
type session struct {
	Log   protocol.Hash
	Views viewSet
	// UnlinkedViews are attested once and are named in no request: the
	// checkpoints of rejected responses, and views that the server has contradicted.
	UnlinkedViews []protocol.Checkpoint
	// Operations is the operation log of the next attestation. FirstOperation is the number of its first leaf.
	Operations     protocol.Frontier
	FirstOperation uint64
	// OldestOperation is the number of the first operation in the Store.
	OldestOperation uint64
	RejectedCount   uint64
	Unattested      bool
	// Violation says why the client fails closed, or is empty.
	Violation string
	// ReceiptCount counts the receipts since the last attestation.
	ReceiptCount uint64
	// receipts is a ring of encoded observations. Each is stored under its own key.
	receipts [][]byte
}

// Code implements wire.Message.
func (s *session) Code(c *wire.Codec) {
	const maxViolationBytes = 1024
	c.Version(protocol.FormatVersion)
	s.Log.Code(c)
	s.Views.Code(c)
	wire.List(c, &s.UnlinkedViews, maxStoredItems)
	s.Operations.Code(c)
	c.Uint(&s.FirstOperation)
	c.Uint(&s.OldestOperation)
	c.Uint(&s.RejectedCount)
	c.Bool(&s.Unattested)
	c.String(&s.Violation, maxViolationBytes)
	c.Uint(&s.ReceiptCount)
}

func (s *session) checkBacklog() error {
	viewCount := len(s.Views.checkpoints) + len(s.UnlinkedViews)
	if s.Unattested && (viewCount >= maxUnattestedViews || s.Operations.Size >= maxUnattestedOperations) {
		return fmt.Errorf("%w: %d operations and %d views are not attested", ErrOutboxFull, s.Operations.Size, viewCount)
	}
	return nil
}

func (s *session) addUnlinkedView(view protocol.Checkpoint) {
	if !containsHead(s.UnlinkedViews, view.TreeHead) {
		s.UnlinkedViews = append(s.UnlinkedViews, view)
	}
}

// The caller of each method below holds the mutex.

// checkResponseLog returns an error unless a response from log may still be given to the application.
func (c *Client) checkResponseLog(log *auditedLog) error {
	if c.closed {
		return ErrClosed
	}
	if c.followDirectory(); c.log != log {
		return errReconfigured
	}
	return nil
}

// acceptCheckpoint records the checkpoint of a verified response to a request made with views.
func (c *Client) acceptCheckpoint(views protocol.Views, checkpoint protocol.Checkpoint, frontier protocol.Frontier) {
	c.unlinkConflicts(checkpoint, nil)
	c.session.Views = c.session.Views.extend(views.Checkpoints, checkpoint, frontier.Hashes)
	c.markUnattested()
}

func (c *Client) unlinkConflicts(checkpoint protocol.Checkpoint, proven *protocol.ProvenRanges) {
	for _, view := range c.session.Views.findConflicts(checkpoint, proven) {
		c.recordViolation(fmt.Sprintf("its checkpoint of size %d does not extend its checkpoint of size %d", checkpoint.Size, view.Size))
		c.session.addUnlinkedView(view)
		c.session.Views = c.session.Views.remove(view)
	}
}

// logOperation appends to the operation log and returns the operation's number. It does not retain operation.
func (c *Client) logOperation(operation *protocol.Operation) uint64 {
	operation.Salt = protocol.GenerateHash()
	number := c.session.FirstOperation + c.session.Operations.Size
	c.session.Operations.Append(operation.LeafHash())
	c.journal.putMessage(func() string { return formatKey(operationPrefix, number) }, operation)
	return number
}

func (c *Client) keepReceipt(observation *protocol.Observation) {
	s := &c.session
	if c.options.MaxReceipts < 0 {
		return
	}
	slot := min(s.ReceiptCount%uint64(c.options.MaxReceipts), uint64(len(s.receipts)))
	if s.ReceiptCount++; slot == uint64(len(s.receipts)) {
		s.receipts = append(s.receipts, nil)
	}
	var buffer []byte
	if c.journal == nil { // a change that waits for its commit would share the buffer
		buffer = s.receipts[slot][:0]
	}
	s.receipts[slot] = wire.Transform(observation, func(encoded []byte) []byte {
		if cap(buffer) < len(encoded) { // the slot's next receipt may have a longer proof
			buffer = make([]byte, 0, len(encoded)+len(encoded)/4)
		}
		return append(buffer, encoded...)
	})
	c.journal.put(receiptPrefix, slot, s.receipts[slot])
}

// rejection is what may still be valid in a response that failed verification. Any field may be zero.
type rejection struct {
	checkpoint   protocol.Checkpoint
	proof        protocol.RangeProof
	observations []protocol.Observation
}

// rejectResponse counts a response that failed with cause, keeps whatever the
// server signed in it, and returns the operation's error. It takes the mutex.
func (c *Client) rejectResponse(log *auditedLog, response rejection, cause error) error {
	isSigned := log.VerifyCheckpoint(response.checkpoint) == nil
	var proven *protocol.ProvenRanges
	if ranges, err := response.proof.Verify(response.checkpoint.TreeHead); err == nil {
		proven = &ranges
	}
	observations := slices.DeleteFunc(response.observations, func(observation protocol.Observation) bool {
		_, err := log.VerifyObservation(&observation)
		return err != nil
	})
	c.mutex.Lock()
	if err := c.checkResponseLog(log); err != nil {
		c.mutex.Unlock()
		return err
	}
	c.session.RejectedCount = min(c.session.RejectedCount+1, protocol.MaxAttestedOperations)
	if isSigned {
		c.unlinkConflicts(response.checkpoint, proven)
		c.session.addUnlinkedView(response.checkpoint)
		c.session.Views = c.session.Views.withoutFrontiers()
	}
	for _, observation := range observations {
		c.keepReceipt(&observation)
	}
	c.markUnattested()
	violation := c.checkViolation()
	c.mutex.Unlock()

	err := fmt.Errorf("%w: %s", ErrRejected, cause.Error())
	for _, other := range []error{violation, c.persist()} {
		if other != nil {
			err = fmt.Errorf("%w; %w", err, other)
		}
	}
	return err
}

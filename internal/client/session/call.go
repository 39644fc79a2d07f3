package session

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

// Policy says whether a call waits for the confirmation of its view.
type Policy string

// Policies.
const (
	// PolicyRequire fails a call that is not confirmed.
	PolicyRequire Policy = "require"
	// PolicyWait waits until the view is confirmed or every step has been taken. While fewer than 2f+1 aggregators answer, it is PolicyBackground.
	PolicyWait Policy = "wait"
	// PolicyBackground returns at once, except at the start of a session.
	PolicyBackground Policy = "background"
)

// Validate accepts the three policies, and the empty one that selects the default.
func (p Policy) Validate() error {
	if p != "" && p != PolicyRequire && p != PolicyWait && p != PolicyBackground {
		return fmt.Errorf("%w: confirmation is %q; expected %q, %q or %q", clienterror.ErrInvalid, p, PolicyRequire, PolicyWait, PolicyBackground)
	}
	return nil
}

// ErrReadOutdated says that a read must be repeated, because its view may lack a forced deletion that was overdue when it started.
var ErrReadOutdated = errors.New("the view of the read precedes an overdue forced deletion")

// Call is one request to the server. The driver sends it, passes the response to VerifyRead,
// VerifyWrite or Reject, and then passes the call to Core.ReceiveResponse.
type Call struct {
	Log *LogStatus
	// Views are those that the request names.
	Views protocol.Views
	// RequestsConfirmation selects the routes on which the server attaches a confirmation.
	RequestsConfirmation bool
	// RetriesConfirmation makes a call under PolicyRequire outlast steps that end without a confirmation.
	// A driver that sets it calls Core.StopRetries at the call's deadline.
	RetriesConfirmation bool
	// ResolveCosigners, if set, lets the driver update Log before the confirmation of a valid response is verified. If it returns false, that counts as absent.
	ResolveCosigners func(view protocol.Frontier, confirmation *protocol.Confirmation) bool

	// IsFinished says that IsConfirmed and Err are final. The application gets the result only if Err is nil.
	IsFinished  bool
	IsConfirmed bool
	Err         error

	policy    Policy
	isWrite   bool
	startedAt time.Duration
	origin    callOrigin
	// earlierRecords is empty, or has what the client had seen of each queried key.
	earlierRecords []seenRecord

	// The fields below are the result of verification. checkpoint is zero unless the server signed it.
	checkpoint        protocol.Checkpoint
	frontier          []protocol.Hash
	hasConfirmation   bool
	minReadSize       uint64
	confirmedSequence uint64
	keepsReceipts     bool
	receipts          [][]byte
	versions          []SeenVersion
	rejection         error
	// proven is the valid range proof of a rejected response, or nil.
	proven *protocol.ProvenRanges

	// view is nil if the response had a confirmation.
	view *pendingView
}

// StartCall returns a call with the current views, or the reason why the client must not operate.
// isWrite is also set for the reads that serve a write. queries are those of a read.
func (c *Core) StartCall(now time.Duration, policy Policy, isWrite bool, queries ...protocol.KeyQuery) (*Call, error) {
	if err := c.CheckOperation(); err != nil {
		return nil, err
	}
	if policy == PolicyRequire && !isWrite && (c.areReadsPaused(now) || c.holdPausedRead(now)) {
		return nil, ErrReadsPaused
	}
	s := &c.confirmation
	c.checkGenesisStatus(now)
	keepsReceipts := c.config.MaxReceipts >= 0
	if !c.hasReceiptCapacity() {
		if keepsReceipts = false; c.state.Violation == "" {
			policy = PolicyRequire
		}
	}
	mayBeConfirmed := c.state.Violation == "" || policy == PolicyRequire
	return &Call{
		Log: c.log, Views: c.state.Views.selectForRequest(), RequestsConfirmation: mayBeConfirmed && (policy != PolicyBackground || !s.isEstablished(now, isWrite)),
		earlierRecords: c.listSeenRecords(queries),
		policy:         policy, isWrite: isWrite, startedAt: now, origin: callOrigin{sessionNumber: s.sessionNumber}, keepsReceipts: keepsReceipts,
	}, nil
}

// CheckOperation returns the error that StartCall would return.
func (c *Core) CheckOperation() error {
	if err := c.checkLog(c.log); err != nil {
		return err
	}
	s, limits := &c.state, c.config.Limits
	viewCount := len(s.Views.checkpoints) + len(s.UnlinkedViews)
	if s.Unattested && (viewCount >= limits.MaxUnattestedViews || s.Operations.Size >= limits.MaxUnattestedOperations) {
		return fmt.Errorf("%w: %d operations and %d views are not attested", clienterror.ErrOutboxFull, s.Operations.Size, viewCount)
	}
	return nil
}

// checkOpen returns an error if the client can no longer attest a response from log.
func (c *Core) checkOpen(log *LogStatus) error {
	if c.isClosed {
		return clienterror.ErrClosed
	}
	if log.ID != c.log.ID {
		return ErrLogReplaced
	}
	return nil
}

// checkLog returns an error unless a response from log may be given to the application.
func (c *Core) checkLog(log *LogStatus) error {
	if err := c.checkOpen(log); err != nil {
		return err
	}
	if err := c.CheckViolation(); err != nil {
		return err
	}
	if c.log.Retired && !c.config.ContinueAfterViolation {
		return clienterror.ErrRetired
	}
	return nil
}

// ReceiveResponse records the verified or rejected response of call. Without an error the response is valid,
// and the call is finished, or a later Effects.FinishedCalls has it.
func (c *Core) ReceiveResponse(now time.Duration, call *Call) error {
	if err := c.checkOpen(call.Log); err != nil {
		return err
	}
	c.markUnattested(now)
	if call.rejection != nil {
		return c.recordRejection(now, call)
	}
	c.unlinkConflicts(call.checkpoint, nil)
	c.recordVersions(call.versions)
	c.state.Views = c.state.Views.extend(call.Views.Checkpoints, call.checkpoint, call.frontier)
	if call.hasConfirmation && !c.confirmation.isAwaitingFirstStatus && c.log.isCosigning(call.confirmedSequence) {
		c.recordProviderConfirmation(now)
		c.establishSession(now, call.origin)
		c.confirmViews(now, call.checkpoint.TreeHead, call.Views.Checkpoints, call.minReadSize)
	} else {
		c.startSteps(now, call)
	}
	if !c.finishCall(call) {
		c.calls = append(c.calls, call)
	}
	return nil
}

// startSteps adds the view of a call that is not confirmed yet.
func (c *Core) startSteps(now time.Duration, call *Call) {
	call.view = c.addPendingView(now, call, call.Views.Checkpoints)
	if call.hasConfirmation {
		call.view.step = stepProvider
		c.FinishConfirmationQuery(now, &ConfirmationQuery{
			Log: call.Log, View: call.checkpoint.TreeHead, view: call.view, isConfirmed: true, confirmedSequence: call.confirmedSequence, minReadSize: call.minReadSize,
		})
		return
	}
	// After a violation such a call does not wait, but a further violation is reported as soon as the first.
	if c.mustWait(call) || (call.policy == PolicyWait && c.state.Violation != "") {
		call.view.reportAt = now
	}
	c.startDueQueries(now)
}

// recordRejection counts a rejected response, keeps whatever the server signed in it, and returns the call's error.
func (c *Core) recordRejection(now time.Duration, call *Call) error {
	c.state.RejectedCount = min(c.state.RejectedCount+1, protocol.MaxAttestedOperations)
	if call.checkpoint.Size > 0 {
		c.unlinkConflicts(call.checkpoint, call.proven)
		c.addUnlinkedView(call.checkpoint)
		c.state.Views = c.state.Views.withoutFrontiers()
		c.addPendingView(now, call, nil).reportAt = now
		c.startDueQueries(now)
	}
	err := fmt.Errorf("%w: %s", clienterror.ErrRejected, call.rejection.Error())
	if violation := c.CheckViolation(); violation != nil {
		return fmt.Errorf("%w; %w", err, violation)
	}
	return err
}

// mustWait reports whether call waits until the steps for its unconfirmed view have ended.
func (c *Core) mustWait(call *Call) bool {
	s := &c.confirmation
	if call.policy == PolicyRequire {
		return true
	}
	// Only a client that continues after a violation gets here with one. No aggregator would cosign.
	return c.state.Violation == "" && (!s.isEstablished(call.startedAt, call.isWrite) || (call.policy == PolicyWait && !s.lacksQuorum))
}

// finishCall sets the outcome of call, unless it has to wait.
func (c *Core) finishCall(call *Call) bool {
	view := call.view
	switch call.Err = c.checkLog(call.Log); {
	case call.Err != nil:
	case c.confirmation.isAwaitingFirstStatus:
		return false
	case !call.isWrite && call.checkpoint.Size < call.minReadSize:
		call.Err = ErrReadOutdated
	case view == nil || view.step == stepConfirmed:
		call.IsConfirmed = true
	case view.step != stepEnded && c.mustWait(call):
		return false
	case view.err != nil && (!call.isWrite || !errors.Is(view.err, clienterror.ErrUnverified)):
		call.Err = view.err
	case call.policy == PolicyRequire:
		call.Err = fmt.Errorf("%w, and the confirmation policy is %q", clienterror.ErrUnconfirmed, PolicyRequire)
	}
	if call.RetriesConfirmation && c.isRetryable(call.Err) {
		call.Err = nil
		return false
	}
	call.IsFinished = true
	c.confirmation.hasReturnedUnconfirmed = c.confirmation.hasReturnedUnconfirmed || (call.Err == nil && !call.IsConfirmed)
	return true
}

func (c *Core) finishCalls() {
	c.calls = deleteAndRelease(c.calls, func(call *Call) bool {
		if c.finishCall(call) {
			c.getEffects().FinishedCalls = append(c.getEffects().FinishedCalls, call)
		}
		return call.IsFinished
	})
}

// deleteAndRelease is slices.DeleteFunc that returns nil for an empty list, so that an idle client holds no array.
func deleteAndRelease[T any](elements []T, shouldDelete func(T) bool) []T {
	if elements = slices.DeleteFunc(elements, shouldDelete); len(elements) == 0 {
		return nil
	}
	return elements
}

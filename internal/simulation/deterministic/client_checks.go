package deterministic

import (
	"errors"
	"slices"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/protocol"
)

// operation is one request of a client to the server.
type operation struct {
	call                   *session.Call
	finish                 func()
	startMillis, endMillis uint64
	// isAccepted says that the response was valid, so view and version are proven.
	isAccepted, isRead, servesWrite bool
	view                            protocol.Checkpoint
	version                         uint64
}

// clientRecord is what the checks and the adversary know about a client.
type clientRecord struct {
	operations   []*operation
	attestations []*attestation
	// branch is the side branch from which the provider serves this client, or nil unless it is a victim.
	branch              *branch
	hasFinishedDelivery bool
	// hasStaleRead says that the client has accepted a read from branch.
	hasStaleRead bool
	// noticeTactic is empty unless a schedule runs the client. Only such a client has sentReports.
	noticeTactic noticeTactic
	sentReports  []*session.ReportRequest
	sessionRecord
}

// sessionRecord is the part of a clientRecord that starts anew with each session.
type sessionRecord struct {
	// startsAfterLogEnd says that a conviction or retirement was final on every correct validator before the session.
	// hasSeenLogEnd says that a validator has shown one to the session.
	startsAfterLogEnd, hasSeenLogEnd bool
	// answeredSize is that of the largest view whose report has an answer.
	answeredSize    uint64
	unansweredCount int
	hasLackedQuorum bool
	// hasFailedUpload says that an aggregator has acknowledged an attestation without accepting its receipts.
	hasFailedUpload bool
	// hasSilentRelays says that a delivery has ended before its direct step, because f+1 members did not answer.
	hasSilentRelays bool
}

func (w *world) newSessionRecord() sessionRecord {
	// Two blocks suffice for the final block and its status proof to reach every node while nothing fails.
	chain := w.observer.finalChain
	final := chain[max(0, len(chain)-3)].getLog()
	return sessionRecord{startsAfterLogEnd: w.plan.isFaultFree() && (final.ConvictionCount > 0 || final.Retired)}
}

func (c *client) addOperation(call *session.Call) *operation {
	c.operations = append(c.operations, &operation{call: call, startMillis: c.world.nowMillis})
	return c.operations[len(c.operations)-1]
}

func (c *client) recordResponse(o *operation) {
	w := c.world
	if o.isAccepted = true; o.isRead && !w.main.contains(o.view.TreeHead, w.main.getSize()) {
		w.tracef("%s (%s, offers receipts %t) accepts a read at size %d of a side branch", c.name, c.policy, c.offersReceipts, o.view.Size)
		c.hasStaleRead = true
		w.startConvictionTimer(c)
	}
}

// checkOperation checks a call whose result now goes to the application.
func (c *client) checkOperation(o *operation) {
	w, call := c.world, o.call
	if o.endMillis = w.nowMillis; call.Err != nil {
		if errors.Is(call.Err, clienterror.ErrViolation) && (w.plan.isProviderHonest() || w.hasOneValidLog()) {
			w.failf(NoFalseConviction, "%s fails closed on a provider with one valid log: %v", c.name, call.Err)
		}
		return
	}
	switch {
	case c.hasSeenLogEnd || (c.startsAfterLogEnd && o.isRead):
		w.failf(Suspension, "%s gets a result from a log whose conviction or retirement is final", c.name)
	case call.IsConfirmed:
		w.countEvent("confirmed call under " + string(c.policy))
		w.checkConfirmedOperation(c, o)
	case c.policy == session.PolicyRequire:
		w.failf(Confirmation, "%s gets an unconfirmed result under the policy %q", c.name, c.policy)
	case c.policy == session.PolicyWait && o.view.Size > c.answeredSize && !c.hasLackedQuorum:
		w.failf(Confirmation, "%s gets an unconfirmed result under the policy %q before it has told the aggregators", c.name, c.policy)
	default:
		w.countEvent("unconfirmed call under " + string(c.policy))
	}
}

// checkConfirmedOperation checks G8 and G9.
func (w *world) checkConfirmedOperation(c *client, confirmed *operation) {
	view := confirmed.view
	if !w.isValidPrefix(view.TreeHead, view.TreeHead) {
		w.failf(Confirmation, "%s has a confirmed operation on an invalid log of size %d", c.name, view.Size)
	}
	for _, earlier := range w.confirmedOperations {
		if confirmed.isRead && earlier.endMillis < confirmed.startMillis && confirmed.version < earlier.version {
			w.failf(Confirmation, "%s has a confirmed read of version %d that started after version %d was confirmed", c.name, confirmed.version, earlier.version)
		}
		if !w.isValidPrefix(earlier.view.TreeHead, view.TreeHead) && !w.isValidPrefix(view.TreeHead, earlier.view.TreeHead) {
			w.failf(Confirmation, "the confirmed view of %s, of size %d, conflicts with a confirmed view of size %d", c.name, view.Size, earlier.view.Size)
		}
	}
	w.confirmedOperations = append(w.confirmedOperations, confirmed)
	for _, cause := range suspensionCauses {
		if w.isSuspendedAt(cause, confirmed.startMillis) {
			w.failf(Suspension, "%s has a confirmed call that started after f+1 correct aggregators had %s", c.name, cause)
		}
	}
	w.checkLastHeads()
	// The audit covers the operation as if its client had attested it now.
	var epoch uint64
	for _, a := range w.aggregators {
		epoch = max(epoch, a.core.GetStatus().AcknowledgmentEpoch)
	}
	w.coverAttestation(w.addAttestation(confirmedName, &protocol.Attestation{Views: []protocol.Checkpoint{view}}), epoch, false)
}

// findUncoveredOperation returns an accepted operation that no covered or obsolete attestation of the client extends, or nil.
func (c *client) findUncoveredOperation() *operation {
	for _, o := range c.operations {
		extendsOperation := func(view protocol.Checkpoint) bool {
			return c.world.findBranch(view.TreeHead).contains(o.view.TreeHead, view.Size)
		}
		if o.isAccepted && !slices.ContainsFunc(c.attestations, func(sent *attestation) bool {
			return (sent.isCovered || sent.isObsolete) && slices.ContainsFunc(sent.Views, extendsOperation)
		}) {
			return o
		}
	}
	return nil
}

// checkClose checks a session whose Close has succeeded.
func (c *client) checkClose() {
	if o := c.findUncoveredOperation(); o != nil {
		c.world.failf(Detection, "%s closes without an error, but no epoch covers its view of size %d", c.name, o.view.Size)
	}
}

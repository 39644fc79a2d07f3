package session

import (
	"slices"

	"github.com/tallyrod/tallyrod/protocol"
)

// ConfirmationQuery asks the provider for the confirmation of View, on protocol.RouteConfirmation.
type ConfirmationQuery struct {
	Log  *LogStatus
	View protocol.TreeHead

	view              *pendingView
	isConfirmed       bool
	confirmedSequence uint64
}

// VerifyResponse reports whether the provider's response confirms the view.
func (q *ConfirmationQuery) VerifyResponse(response *protocol.DetachedConfirmation) bool {
	q.isConfirmed = response.View.Head() == q.View && q.Log.IsConfirmed(response.View, &response.Confirmation)
	q.confirmedSequence = response.Confirmation.ConfigurationSequence
	return q.isConfirmed
}

// ViewQuery gives View to the aggregators of Cosigners.Group, on protocol.RouteView. The driver asks one,
// and all others if that one is slow or its answer is not complete. Its methods are safe for concurrent use.
type ViewQuery struct {
	Cosigners *protocol.Cosigners
	View      protocol.Checkpoint
	// FollowsViolation says that the client continues on a log that it knows to be invalid. Nothing
	// confirms its views any more, and they matter only if they show a further violation.
	FollowsViolation bool
	// IsRequired says that a call under PolicyRequire waits for the view.
	IsRequired bool
	// IsOverloaded is set by the driver if the query has timed out although f+1 members are reachable.
	IsOverloaded bool

	view     *pendingView
	receipts [][]byte
}

// ViewAnswer is the verified content of one aggregator's answer.
type ViewAnswer struct {
	// IsUploadFailed is set by the driver unless the member has accepted all of ListReceiptRequests.
	IsUploadFailed bool

	member                      int
	status                      protocol.ViewStatus
	cosigners                   protocol.MemberSet
	hasEvidence, isStatusNormal bool
}

// GetFaultCount returns f, the number of members that may be faulty.
func (q *ViewQuery) GetFaultCount() int { return len(q.Cosigners.Group) - q.Cosigners.Group.Quorum() }

// NewRequest returns the first request to each aggregator, which has no receipts.
func (q *ViewQuery) NewRequest() *protocol.ViewQuery {
	return &protocol.ViewQuery{Log: q.Cosigners.Log.ID, View: q.View, OmitsEvidence: q.FollowsViolation}
}

// VerifyAnswer checks the response of the aggregator at index member. Invalid cosignatures and evidence count as absent.
func (q *ViewQuery) VerifyAnswer(member int, response *protocol.ViewAnswer) (ViewAnswer, error) {
	if err := q.Cosigners.VerifyViewAnswer(q.View.TreeHead, member, response); err != nil {
		return ViewAnswer{}, err
	}
	answer := ViewAnswer{member: member, status: response.Status, isStatusNormal: response.IsStatusNormal}
	if response.Confirmation != nil {
		answer.cosigners, _ = q.Cosigners.VerifyDetachedConfirmation(q.View.TreeHead, response.Confirmation)
	}
	answer.hasEvidence = response.Evidence != nil && !q.FollowsViolation && q.Cosigners.Log.VerifyEvidence(response.Evidence) == nil
	return answer, nil
}

// ListReceiptRequests returns the requests that give the view's receipts to the aggregator of answer, if it needs them.
func (q *ViewQuery) ListReceiptRequests(answer ViewAnswer) (requests []*protocol.ViewQuery) {
	if answer.status == protocol.ViewMatched {
		return nil
	}
	for _, observations := range decodeReceipts(q.receipts) {
		request := q.NewRequest()
		request.Observations, requests = observations, append(requests, request)
	}
	return requests
}

// IsComplete reports whether answers end the query. Evidence ends it only with f+1 answers,
// because a faulty aggregator could otherwise keep both the evidence and the view to itself.
func (q *ViewQuery) IsComplete(answers []ViewAnswer) bool {
	if q.FollowsViolation && len(answers) > 0 && AreAllMatched(answers) {
		return true
	}
	tally := q.countAnswers(answers)
	return tally.isConfirmed || tally.isConflicting || (tally.hasEvidence && tally.isAdopted) || (tally.hasQuorum && !tally.mayBeConfirmed)
}

// GetMember returns the index of the aggregator.
func (a ViewAnswer) GetMember() int { return a.member }

// HasEvidence reports whether the answer has valid evidence against the log.
func (a ViewAnswer) HasEvidence() bool { return a.hasEvidence }

// AreAllMatched reports whether none of answers asks for receipts, so that they serve every client with the same view.
func AreAllMatched(answers []ViewAnswer) bool {
	return !slices.ContainsFunc(answers, func(answer ViewAnswer) bool { return answer.status != protocol.ViewMatched })
}

// HasQuorum reports whether 2f+1 aggregators have answered. The driver then waits only briefly for the others.
func (q *ViewQuery) HasQuorum(answers []ViewAnswer) bool { return q.countAnswers(answers).hasQuorum }

// IsSufficient reports whether f+1 aggregators, and so an honest one, have the view in their logs, and no call requires
// more. The audit then covers the view, so the driver waits only briefly for the others, and not at all while they are down.
func (q *ViewQuery) IsSufficient(answers []ViewAnswer) bool {
	return !q.IsRequired && q.countAnswers(answers).isAdopted && AreAllMatched(answers)
}

// answerSummary is what the answers to a ViewQuery show together.
type answerSummary struct {
	isConfirmed, hasEvidence bool
	// mayBeConfirmed says that the members that have not answered could complete a confirmation.
	mayBeConfirmed bool
	// isConflicting, isAdopted, hasReceipts and isStatusNormal need f+1 members, and hasQuorum 2f+1.
	isConflicting, isAdopted, hasReceipts, isStatusNormal, hasQuorum bool
}

// trustsAggregators reports whether the summary holds only if at most f of the queried aggregators are faulty.
func (s answerSummary) trustsAggregators() bool { return s.isAdopted || s.isConfirmed }

func (q *ViewQuery) countAnswers(answers []ViewAnswer) (tally answerSummary) {
	var answered, conflicting, normal, withReceipts, cosigners protocol.MemberSet
	for _, answer := range answers {
		answered |= 1 << answer.member
		if answer.status == protocol.ViewConflicting {
			conflicting |= 1 << answer.member
		}
		if answer.isStatusNormal {
			normal |= 1 << answer.member
		}
		if !answer.IsUploadFailed {
			withReceipts |= 1 << answer.member
		}
		cosigners |= answer.cosigners
		tally.hasEvidence = tally.hasEvidence || answer.hasEvidence
	}
	group := q.Cosigners.Group
	faultCount, allMembers := q.GetFaultCount(), protocol.MemberSet(1<<len(group)-1)
	tally.isConfirmed, tally.mayBeConfirmed = q.Cosigners.IsQuorum(cosigners), q.Cosigners.IsQuorum(cosigners|allMembers&^answered)
	tally.isConflicting, tally.isAdopted, tally.hasQuorum = conflicting.Count() > faultCount, answered.Count() > faultCount, q.Cosigners.IsQuorum(answered)
	tally.isStatusNormal, tally.hasReceipts = normal.Count() > faultCount, withReceipts.Count() > faultCount
	return tally
}

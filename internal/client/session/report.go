package session

import (
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// report is one view with at most protocol.MaxUploadedReceipts receipts, and what the members have answered to it.
type report struct {
	cosigners *protocol.Cosigners
	message   protocol.ViewReport
	// view is nil once another one stands for it.
	view *pendingView
	// isAwaited says that a call waits for the view, and isRequired that one has PolicyRequire.
	isAwaited, isRequired bool
	// dueAt is Never except for the first report of a view.
	dueAt time.Duration
	// isTrusted says that TrustReport has applied the answers.
	isTrusted bool
	// answered have returned an answer themselves, failed an error, and late neither in time.
	answered, failed, late protocol.MemberSet
	// dropped have failed with ReportResult.IsDropped. The latest request to each of unreachable had ReportResult.IsUnreachable.
	dropped, unreachable protocol.MemberSet
	// hinted have the view in a pending ClientHello, or have read and refused that.
	hinted protocol.MemberSet
	// round has the members that were asked since all last were.
	round protocol.MemberSet
	reportTally
}

// reportTally holds the members whose valid acknowledgment has each property.
type reportTally struct {
	signed, matched, conflicting, keeping protocol.MemberSet
	// cosigning have cosigned an extension of the view.
	cosigning protocol.MemberSet
	// minReadSize is the largest that their confirmations need.
	minReadSize uint64
	// hasEvidence says that an aggregator holds evidence against the log.
	hasEvidence bool
}

func (t *reportTally) addTally(other reportTally) {
	*t = reportTally{
		t.signed | other.signed, t.matched | other.matched, t.conflicting | other.conflicting, t.keeping | other.keeping,
		t.cosigning | other.cosigning, max(t.minReadSize, other.minReadSize), t.hasEvidence || other.hasEvidence,
	}
}

// getFaultCount returns f, or 1 if that is more.
func (r *report) getFaultCount() int {
	return max(len(r.cosigners.Group)-r.cosigners.Group.Quorum(), 1)
}

// hasHonestMember reports whether members has f+1.
func (r *report) hasHonestMember(members protocol.MemberSet) bool {
	return members.Count() > len(r.cosigners.Group)-r.cosigners.Group.Quorum()
}

// hasOverloadedMember reports whether an honest member was late or has dropped the connection.
func (r *report) hasOverloadedMember() bool { return r.hasHonestMember(r.late | r.dropped) }

// isHinted reports whether an honest member has had the view of a required report before the handshake, and none has answered.
func (r *report) isHinted() bool { return r.isRequired && r.signed == 0 && r.hasHonestMember(r.hinted) }

// isUnreachable reports whether an honest member accepts no connection, and none is known to have the open report or to be overloaded.
func (r *report) isUnreachable() bool {
	return r.hasHonestMember(r.unreachable) && !r.hasHonestMember(r.signed|r.dropped|r.hinted) && r.isOpen()
}

func (r *report) hasAllMembers(members protocol.MemberSet) bool {
	return members.Count() == len(r.cosigners.Group)
}

func (r *report) isConfirmed() bool { return r.cosigners.IsQuorum(r.cosigning) }

// isUnneeded says that nothing confirms the client's views any more, and that this one shows no further violation.
func (r *report) isUnneeded() bool {
	return r.message.OmitsEvidence && r.signed != 0 && r.matched == r.signed
}

// isDelivered reports whether the audit has all that it needs. Any 2f+1 members include an honest one that holds each confirmed write,
// and two such sets share one. Fewer must keep the receipts, and count only if no faulty member can have held back the forwarding.
func (r *report) isDelivered() bool {
	return r.isConfirmed() || r.isUnneeded() || r.cosigners.IsQuorum(r.signed) ||
		(r.hasHonestMember(r.keeping) && (r.hasHonestMember(r.answered) || r.hasAllMembers(r.answered|r.failed|r.late)))
}

// isViewLacked reports whether the log of an honest member lacked the view, and 2f+1 have it now.
func (r *report) isViewLacked() bool {
	return r.hasHonestMember(r.signed&^r.matched) && r.cosigners.IsQuorum(r.signed)
}

// isDecided reports whether calls need wait for no further member. One member alone could withhold a confirmation, but evidence ends the cosigning.
func (r *report) isDecided() bool {
	return r.isConfirmed() || r.isUnneeded() || r.hasEvidence || r.isViewLacked() || r.hasHonestMember(r.conflicting) ||
		r.hasHonestMember(r.answered|r.late) || r.hasAllMembers(r.answered|r.failed|r.late)
}

// isOpen reports whether the report goes to another member.
func (r *report) isOpen() bool {
	if r.view == nil || r.view.step == stepConfirmed || r.isConfirmed() {
		return false
	}
	// Members that cannot reach each other return only their own cosignatures.
	mayBeConfirmed := r.cosigning != 0 && !r.hasEvidence && r.cosigners.IsQuorum(r.cosigning|protocol.MemberSet(1<<len(r.cosigners.Group)-1)&^(r.answered|r.failed|r.late))
	return !r.isDelivered() || (r.isAwaited && !r.isDecided()) || (r.isRequired && mayBeConfirmed)
}

// ReportRequest asks the driver to send Message to Member on protocol.RouteReport, once. It may outlast the client's next one.
type ReportRequest struct {
	Cosigners *protocol.Cosigners
	// Member is an index in Cosigners.Group.
	Member  int
	Message protocol.ViewReport
	// IsUnmatched says that the view has several reports and that a member has lacked it. The driver then waits for no ReportResult.IsShareable.
	IsUnmatched bool

	report  *report
	attempt *reportAttempt
	// isHintLost says that the request has failed without ReportResult.IsHintRefused.
	isHintLost bool
}

// ReportResult is the verified content of an answer. The zero value stands for a failed request.
type ReportResult struct {
	// IsOverloaded is set by the driver if the member has refused the request with protocol.CodeOverloaded.
	IsOverloaded bool
	// IsDropped is set by the driver if the member has closed the connection without an answer, as a full one does.
	IsDropped bool
	// IsHintRefused, with IsDropped, says that the member has read the hint first. After any other failure, the hint may be lost.
	IsHintRefused bool
	// IsUnreachable is set by the driver if the request had no TCP connection.
	IsUnreachable bool

	reportTally
}

// VerifyAnswer checks the response. Invalid acknowledgments, cosignatures and evidence count as absent.
func (r *ReportRequest) VerifyAnswer(answer *protocol.ReportAnswer) (result ReportResult) {
	for _, acknowledgment := range answer.Acknowledgments {
		if r.Cosigners.VerifyReportAcknowledgment(&r.Message, &acknowledgment) != nil {
			continue
		}
		member := protocol.MemberSet(1) << acknowledgment.Member
		if result.signed |= member; acknowledgment.Status == protocol.ViewMatched {
			result.matched |= member
		} else if acknowledgment.Status == protocol.ViewConflicting {
			result.conflicting |= member
		}
		if acknowledgment.KeepsReceipts || acknowledgment.Status == protocol.ViewMatched {
			result.keeping |= member
		}
		if acknowledgment.Confirmation != nil {
			cosigning, _ := r.Cosigners.VerifyDetachedConfirmation(r.Message.View.TreeHead, acknowledgment.Confirmation)
			if result.cosigning |= cosigning; cosigning != 0 {
				result.minReadSize = max(result.minReadSize, findQuorumMinReadSize(r.Cosigners.Group, &acknowledgment.Confirmation.Confirmation))
			}
		}
	}
	result.hasEvidence = answer.Evidence != nil && !r.Message.OmitsEvidence && r.Cosigners.Log.VerifyEvidence(answer.Evidence) == nil
	return result
}

// findQuorumMinReadSize is GetMinReadSize of the quorum with the smallest claims, which would confirm by itself, or of all cosignatures if they are fewer.
func findQuorumMinReadSize(group protocol.AggregatorGroup, confirmation *protocol.Confirmation) uint64 {
	sizes := map[uint64]uint64{}
	for _, cosignature := range confirmation.Cosignatures {
		sizes[cosignature.Member] = max(sizes[cosignature.Member], cosignature.MinReadSize)
	}
	return slices.Sorted(maps.Values(sizes))[min(len(sizes), group.Quorum())-1]
}

// IsShareable reports whether the result holds for every report of the same view, whatever its receipts.
func (r ReportResult) IsShareable() bool { return r.signed != 0 && r.matched == r.signed }

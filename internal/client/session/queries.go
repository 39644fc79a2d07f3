package session

import "github.com/tallyrod/tallyrod/protocol"

// ConfirmationQuery asks the provider for the confirmation of View, on protocol.RouteConfirmation.
type ConfirmationQuery struct {
	Log  *LogStatus
	View protocol.TreeHead

	view              *pendingView
	isConfirmed       bool
	confirmedSequence uint64
	minReadSize       uint64
}

// VerifyResponse reports whether the provider's response confirms the view.
func (q *ConfirmationQuery) VerifyResponse(response *protocol.DetachedConfirmation) bool {
	q.isConfirmed = response.View.Head() == q.View && q.Log.IsConfirmed(response.View, &response.Confirmation)
	q.confirmedSequence, q.minReadSize = response.Confirmation.ConfigurationSequence, response.Confirmation.GetMinReadSize()
	return q.isConfirmed
}

package client

import (
	"testing"

	"github.com/tallyrod/tallyrod/internal/client/outbox"
	"github.com/tallyrod/tallyrod/internal/client/session"
	"github.com/tallyrod/tallyrod/internal/simulation/formattest"
)

func TestFormatsMatchTheirFixture(t *testing.T) {
	write := formattest.NewSample[outbox.Record]()
	requeued := *write
	requeued.State, requeued.PreviousReceipt, requeued.Receipt = outbox.Pending, write.Receipt, outbox.Receipt{}
	retried := *write
	retried.State, write.MayBeRetried = outbox.Pending, false
	archived := *write
	archived.State = outbox.Saved
	write.IsConfirmed, write.IsReplacement, write.IsDetached, write.IsArchived, write.KnownVersion = false, false, false, false, 0
	queued := *write
	queued.State, write.State, write.IsQueued, write.IsUnconditional = outbox.Pending, outbox.Receipted, false, false
	formattest.CompareWithFixture(t, map[string]any{
		"identity": formattest.NewSample[identity](), "session": formattest.NewSample[session.State](), "configurations": formattest.NewSample[configurationList](), "attestation": formattest.NewSample[session.Attestation](),
		"write": write, "write states": outbox.StoredStates[:6], "write states added": outbox.StoredStates[6:], "write with flags": &queued, "write with a known version": &archived,
		"write that may be retried": &retried, "write with a previous receipt": &requeued,
		"write key": formatKey(writePrefix, write.Sequence), "added keys": []string{observationPrefix, roundTripKey}, "attestation key": formattest.NewSample[session.Attestation]().GetStoreKey(),
		"other keys":     []string{identityKey, session.StateKey, configurationPrefix, session.ReceiptPrefix, session.OperationPrefix, session.AttestedPrefix, valuePrefix},
		"checked status": formattest.NewSample[checkedStatus](), "ticket": formattest.NewSample[storedTicket](), "session keys added": []string{checkedPrefix, ticketKey},
		"scheduled attestation": formattest.NewSample[session.ScheduledAttestation](), "schedule key": session.ScheduleKey,
		"bbolt checksum names": []string{string(checksumBucket), string(checksumKey)}, "bbolt names": []string{stateFileName, string(stateBucket), string(largeValueKey)},
	})
}

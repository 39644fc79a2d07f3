package client

import (
	"errors"
	"fmt"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
)

// Errors of operations. Test for them with errors.Is.
var (
	// ErrInvalid reports a bad key, value or argument. Nothing was sent or stored.
	ErrInvalid = clienterror.ErrInvalid
	// ErrUnauthorized reports that the signing key may not write the key. The write will never be applied.
	ErrUnauthorized = clienterror.ErrUnauthorized
	// ErrConflict reports proof that the key's version is not the expected one. The write will never be applied.
	// A put without a condition gets it if a later deletion of its key by the same client was forced first.
	ErrConflict = clienterror.ErrConflict
	// ErrUnknownOutcome reports a write that may or may not have been applied. It stays in the outbox and is retried.
	ErrUnknownOutcome = clienterror.ErrUnknownOutcome
	// ErrRejected reports a response that failed verification. It is counted in the next attestation.
	ErrRejected = clienterror.ErrRejected
	// ErrViolation reports that the log's server is convicted or has signed conflicting checkpoints.
	ErrViolation = clienterror.ErrViolation
	// ErrUnavailable reports that no node answered before the deadline.
	ErrUnavailable = clienterror.ErrUnavailable
	// ErrOutboxFull reports that the audit has fallen too far behind this client. Nothing was sent or stored.
	ErrOutboxFull = clienterror.ErrOutboxFull
	// ErrDropped reports that a final commitment contradicts a write's receipt.
	ErrDropped = clienterror.ErrDropped
	// ErrNotFound reports a write or operation that does not exist or is no longer retained.
	ErrNotFound = clienterror.ErrNotFound
	// ErrClosed reports a call on a closed Client.
	ErrClosed = clienterror.ErrClosed
	// ErrRetired reports that the owner has retired the log, and that no successor is final yet. It wraps ErrUnavailable.
	ErrRetired = clienterror.ErrRetired
	// ErrUnverified reports a read that is not confirmed while the log's latest verdict is unverified. It wraps ErrUnavailable.
	ErrUnverified = clienterror.ErrUnverified
	// ErrUnconfirmed reports a valid response without a confirmation: under ConfirmationRequire, at the
	// call's deadline, or if neither the aggregators nor the validators answer. It wraps ErrUnavailable.
	ErrUnconfirmed = clienterror.ErrUnconfirmed
	// ErrDeletionPending reports that the aggregators refuse a read, because they hold a deletion of its key, or a revocation
	// of its publisher, that the provider has not applied. It also reports a write that was not made, because the client's
	// own forced deletion could replace it. It wraps ErrUnavailable.
	ErrDeletionPending = clienterror.ErrDeletionPending
	// ErrDeletionForced reports a deletion that the provider has not confirmed, but that 2f+1 aggregators hold. It cannot be
	// canceled. After 5 s they confirm nothing until the provider applies it. It wraps ErrUnknownOutcome.
	ErrDeletionForced = clienterror.ErrDeletionForced
	// ErrNotCovered matches every [*NotCoveredError].
	ErrNotCovered = errors.New("attestation is not covered")
)

// NotCoveredError reports that neither 2f+1 aggregators nor a final block hold an attestation, so the audit may miss its operations.
type NotCoveredError struct {
	// Stored says that the attestation is durable in the Store, so the next client on that Store delivers it.
	// Otherwise it lasts only until Close.
	Stored bool
	// Cause says why the delivery failed.
	Cause error
}

func (e *NotCoveredError) Error() string {
	if e.Stored {
		return fmt.Sprintf("%v; it is stored for the next session: %v", ErrNotCovered, e.Cause)
	}
	return fmt.Sprintf("%v, and it is not stored for the next session: %v", ErrNotCovered, e.Cause)
}

// Unwrap returns ErrNotCovered and the cause.
func (e *NotCoveredError) Unwrap() []error { return []error{ErrNotCovered, e.Cause} }

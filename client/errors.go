package client

import (
	"errors"
	"fmt"
)

// Errors of operations. Test for them with errors.Is.
var (
	// ErrInvalid reports a bad key, value or argument. Nothing was sent or stored.
	ErrInvalid = errors.New("invalid argument")
	// ErrUnauthorized reports that the signing key may not write the key. The write will never be applied.
	ErrUnauthorized = errors.New("write is not authorized")
	// ErrConflict reports proof that the key's version is not the expected one. The write will never be applied.
	ErrConflict = errors.New("version conflict")
	// ErrUnknownOutcome reports a write that may or may not have been applied. It stays in the outbox and is retried.
	ErrUnknownOutcome = errors.New("outcome of the write is unknown")
	// ErrRejected reports a response that failed verification. It is counted in the next attestation.
	ErrRejected = errors.New("response was rejected")
	// ErrViolation reports that the log's server is convicted or has signed conflicting checkpoints.
	ErrViolation = errors.New("server violated the protocol")
	// ErrUnavailable reports that no node answered before the deadline.
	ErrUnavailable = errors.New("service is unavailable")
	// ErrOutboxFull reports that the audit has fallen too far behind this client. Nothing was sent or stored.
	ErrOutboxFull = errors.New("outbox is full")
	// ErrDropped reports that a final commitment contradicts a write's receipt.
	ErrDropped = errors.New("write was dropped by the server")
	// ErrNotFound reports a write or operation that does not exist or is no longer retained.
	ErrNotFound = errors.New("not found")
	// ErrClosed reports a call on a closed Client.
	ErrClosed = errors.New("client is closed")
	// ErrRetired reports that the owner has retired the log, and that no successor is final yet. It wraps ErrUnavailable.
	ErrRetired = fmt.Errorf("%w: the directory owner has retired the log, and it has no successor yet", ErrUnavailable)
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

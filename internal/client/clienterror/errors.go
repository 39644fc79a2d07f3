// Package clienterror holds the errors that the SDK's internal packages return. Package client exports and documents them.
package clienterror

import (
	"errors"
	"fmt"
)

// Each error is documented under the same name in package client.
var (
	ErrInvalid        = errors.New("invalid argument")
	ErrUnauthorized   = errors.New("write is not authorized")
	ErrConflict       = errors.New("version conflict")
	ErrUnknownOutcome = errors.New("outcome of the write is unknown")
	ErrRejected       = errors.New("response was rejected")
	ErrViolation      = errors.New("server violated the protocol")
	ErrUnavailable    = errors.New("service is unavailable")
	ErrOutboxFull     = errors.New("outbox is full")
	ErrDropped        = errors.New("write was dropped by the server")
	ErrNotFound       = errors.New("not found")
	ErrClosed         = errors.New("client is closed")
	ErrRetired        = fmt.Errorf("%w: the directory owner has retired the log, and it has no successor yet", ErrUnavailable)
	ErrUnverified     = fmt.Errorf("%w: the view is not confirmed, and the latest verdict of the log is unverified", ErrUnavailable)
	ErrUnconfirmed    = fmt.Errorf("%w: the view is not confirmed", ErrUnavailable)

	ErrDeletionPending       = fmt.Errorf("%w: a deletion of the key, or the revocation of its publisher, is pending", ErrUnavailable)
	ErrDeletionForced  error = deletionForcedError{}
)

type deletionForcedError struct{}

func (deletionForcedError) Error() string {
	return "the provider has not confirmed the deletion, so the aggregators enforce it: they confirm no read or write until it applies"
}

func (deletionForcedError) Unwrap() error { return ErrUnknownOutcome }

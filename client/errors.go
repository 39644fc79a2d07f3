package client

import "errors"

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
)

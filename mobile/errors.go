package mobile

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/tallyrod/tallyrod/client"
)

// Error codes. Each but the last is the error of the same name in package client.
const (
	ErrorUnknownOutcome = "unknown_outcome"
	ErrorNotCovered     = "not_covered"
	ErrorViolation      = "violation"
	ErrorRejected       = "rejected"
	ErrorInvalid        = "invalid"
	ErrorUnauthorized   = "unauthorized"
	ErrorConflict       = "conflict"
	ErrorWithdrawn      = "withdrawn"
	ErrorDropped        = "dropped"
	ErrorNotFound       = "not_found"
	ErrorOutboxFull     = "outbox_full"
	ErrorStateCorrupt   = "state_corrupt"
	ErrorClosed         = "closed"
	ErrorUnavailable    = "unavailable"
	ErrorOther          = "other"
)

// errorCodes is ordered by precedence, because an error may wrap several of these.
var errorCodes = []struct {
	err  error
	code string
}{
	{client.ErrUnknownOutcome, ErrorUnknownOutcome}, {client.ErrNotCovered, ErrorNotCovered}, {client.ErrViolation, ErrorViolation},
	{client.ErrRejected, ErrorRejected}, {client.ErrInvalid, ErrorInvalid}, {client.ErrUnauthorized, ErrorUnauthorized},
	{client.ErrConflict, ErrorConflict}, {client.ErrWithdrawn, ErrorWithdrawn}, {client.ErrDropped, ErrorDropped},
	{client.ErrNotFound, ErrorNotFound}, {client.ErrOutboxFull, ErrorOutboxFull}, {client.ErrStateCorrupt, ErrorStateCorrupt},
	{client.ErrClosed, ErrorClosed}, {client.ErrUnavailable, ErrorUnavailable}, {context.DeadlineExceeded, ErrorUnavailable},
}

// GetErrorCode returns the code in the message of an error from this package. Only the message crosses the language boundary.
func GetErrorCode(message string) string {
	for _, known := range errorCodes {
		if strings.HasPrefix(message, known.code+": ") {
			return known.code
		}
	}
	return ErrorOther
}

func addErrorCode(err error) error {
	for _, known := range errorCodes {
		if errors.Is(err, known.err) {
			return fmt.Errorf("%s: %w", known.code, err)
		}
	}
	return err
}

func newInvalidError(err error) error { return fmt.Errorf("%s: %w", ErrorInvalid, err) }

// getElement returns an error instead of a panic, which would end the app.
func getElement[T any](elements []*T, index int) (*T, error) {
	if index < 0 || index >= len(elements) {
		return nil, newInvalidError(fmt.Errorf("index is %d; the list has %d elements", index, len(elements)))
	}
	return elements[index], nil
}

package routing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/internal/client/clienterror"
	"github.com/tallyrod/tallyrod/protocol"
)

const maxRetryAfter = 2 * time.Second

var errNoNodeLeft = errors.New("no node is left to try")

type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// MarkFinal returns err as a failure after which a [Call] does not try that node again.
func MarkFinal(err error) error { return finalError{err} }

type shedError struct{ error }

func (e shedError) Unwrap() error { return e.error }

func newShedError(refusal error) error {
	return shedError{fmt.Errorf("%w: %w", clienterror.ErrUnavailable, refusal)}
}

// IsShed reports whether the client itself failed a read, because a node has refused another one as overloaded.
func IsShed(err error) bool {
	_, found := errors.AsType[shedError](err)
	return found
}

func isFinal(err error) bool {
	_, isMarked := errors.AsType[finalError](err)
	return isMarked || clienterror.IsPermanentRefusal(err)
}

// getErrorCode returns 0 unless err wraps a *protocol.Error.
func getErrorCode(err error) protocol.ErrorCode {
	if refusal, found := errors.AsType[*protocol.Error](err); found {
		return refusal.Code
	}
	return 0
}

// getRetryAfter returns the retry time of a refusal, or 0. The node is untrusted, so it is at most maxRetryAfter.
func getRetryAfter(err error) time.Duration {
	if refusal, found := errors.AsType[*protocol.Error](err); found {
		return min(refusal.RetryAfter, maxRetryAfter)
	}
	return 0
}

// NewUnavailableError returns the error of a call whose ctx has ended. lastErr may be nil.
func NewUnavailableError(ctx context.Context, lastErr error) error {
	if lastErr == nil {
		return fmt.Errorf("%w: %w", clienterror.ErrUnavailable, getContextError(ctx))
	}
	return fmt.Errorf("%w: %w; last error: %s", clienterror.ErrUnavailable, getContextError(ctx), lastErr.Error())
}

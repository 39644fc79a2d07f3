package protocol

import (
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// ErrorCode classifies a refusal. Its value is the HTTP status.
type ErrorCode int

// Refusals. CodeOverloaded and CodeUnavailable may succeed later or on another node.
// CodeNoSpace refuses a write while the aggregators' disks are nearly full. It is below 500, so that a call does not repeat its upload until its timeout.
const (
	CodeInvalid     ErrorCode = 400
	CodeForbidden   ErrorCode = 403
	CodeNotFound    ErrorCode = 404
	CodeConflict    ErrorCode = 409
	CodePruned      ErrorCode = 410
	CodeTooLarge    ErrorCode = 413
	CodeNoSpace     ErrorCode = 424
	CodeOverloaded  ErrorCode = 429
	CodeInternal    ErrorCode = 500
	CodeUnavailable ErrorCode = 503
)

// Error is a node's refusal of a request. It is unsigned and proves nothing.
type Error struct {
	Code    ErrorCode
	Message string
	// RetryAfter, if positive, is how long to wait before asking the same node again. A Refusal omits it.
	RetryAfter time.Duration
}

// Errorf returns an *Error.
func Errorf(code ErrorCode, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return e.Message }

// HasCode reports whether err wraps an *Error with the given code.
func HasCode(err error, code ErrorCode) bool {
	refusal, ok := errors.AsType[*Error](err)
	return ok && refusal.Code == code
}

// DecodeRequest is wire.Decode for a request that a node has received. Its error has CodeInvalid.
func DecodeRequest(encoded []byte, request wire.Message) error {
	if err := wire.Decode(encoded, request); err != nil {
		return Errorf(CodeInvalid, "%v", err)
	}
	return nil
}

// Refusal is the wire form of an Error inside a response.
type Refusal struct {
	Error Error
}

// Code implements wire.Message.
func (r *Refusal) Code(c *wire.Codec) {
	const maxCode, maxMessageBytes = 599, 16 * MaxKeyBytes
	if code := c.Count(int(r.Error.Code), maxCode); c.Decoding() {
		r.Error.Code = ErrorCode(code)
	}
	c.String(&r.Error.Message, maxMessageBytes)
}

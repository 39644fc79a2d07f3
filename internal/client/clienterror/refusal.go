package clienterror

import (
	"errors"

	"github.com/tallyrod/tallyrod/protocol"
)

// IsPermanentRefusal reports whether the same node would answer the same request with err again. Another node may not.
func IsPermanentRefusal(err error) bool {
	refusal, isRefusal := errors.AsType[*protocol.Error](err)
	return isRefusal && refusal.Code < protocol.CodeInternal && refusal.Code != protocol.CodeOverloaded
}

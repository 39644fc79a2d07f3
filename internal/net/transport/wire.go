package transport

import (
	"context"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// CallWire calls route with the wire encoding of request and decodes the result into response.
func CallWire(ctx context.Context, caller Caller, route string, request, response wire.Message) error {
	encoded, err := caller.Call(ctx, route, wire.Encode(request))
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

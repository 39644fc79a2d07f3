package transport

import (
	"context"

	"github.com/tallyrod/tallyrod/protocol"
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

// BlockingWire is [Blocking] for a function of wire messages. It serves [CallWire].
func BlockingWire[T any, Request wire.Pointer[T], Response wire.Message](handle func(context.Context, Request) (Response, error)) Handler {
	return Blocking(func(ctx context.Context, encoded []byte) ([]byte, error) { return AnswerWire(ctx, encoded, handle) })
}

// AnswerWire returns the encoded result of handle for an encoded request. It refuses a malformed one with CodeInvalid.
func AnswerWire[T any, Request wire.Pointer[T], Response wire.Message](ctx context.Context, encoded []byte, handle func(context.Context, Request) (Response, error)) ([]byte, error) {
	request := Request(new(T))
	if err := wire.Decode(encoded, request); err != nil {
		return nil, protocol.Errorf(protocol.CodeInvalid, "%v", err)
	}
	response, err := handle(ctx, request)
	if err != nil {
		return nil, err
	}
	return wire.Encode(response), nil
}

package inbound

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// BlockingWire is [Blocking] for a function of wire messages. It serves transport.CallWire.
func BlockingWire[T any, Request wire.Pointer[T], Response wire.Message](handle func(context.Context, Request) (Response, error)) Handler {
	return Blocking(func(ctx context.Context, encoded []byte) ([]byte, error) { return AnswerWire(ctx, encoded, handle) })
}

// AnswerWire returns the encoded result of handle for an encoded request. It refuses a malformed one with CodeInvalid.
func AnswerWire[T any, Request wire.Pointer[T], Response wire.Message](ctx context.Context, encoded []byte, handle func(context.Context, Request) (Response, error)) ([]byte, error) {
	request := Request(new(T))
	if err := protocol.DecodeRequest(encoded, request); err != nil {
		return nil, err
	}
	response, err := handle(ctx, request)
	if err != nil {
		return nil, err
	}
	return wire.Encode(response), nil
}

// BlockingCBOR is [Blocking] for a function with CBOR-encoded parameter and
// result. It serves transport.CallCBOR.
func BlockingCBOR[Request, Response any](handle func(ctx context.Context, request Request) (Response, error)) Handler {
	return Blocking(func(ctx context.Context, encoded []byte) ([]byte, error) {
		var request Request
		if err := framing.CBORDecoder.Unmarshal(encoded, &request); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "decode CBOR request: %v", err)
		}
		result, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return cbor.Marshal(result)
	})
}

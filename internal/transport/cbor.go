package transport

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyrod/tallyrod/protocol"
)

// cborDecoder allows as many array elements as a message has room for small
// records; the library's default is 131,072.
var cborDecoder, _ = cbor.DecOptions{MaxArrayElements: 1 << 20}.DecMode()

// CallCBOR calls route with the CBOR encoding of request and decodes the response:
//
//	status, err := transport.CallCBOR[statusResponse](ctx, peer, "/v1/status", statusRequest{})
func CallCBOR[Response any](ctx context.Context, caller Caller, route string, request any) (Response, error) {
	var decoded Response
	encoded, err := cbor.Marshal(request)
	if err != nil {
		return decoded, fmt.Errorf("encode request for route %s: %w", route, err)
	}
	if encoded, err = caller.Call(ctx, route, encoded); err != nil {
		return decoded, err
	}
	if err := cborDecoder.Unmarshal(encoded, &decoded); err != nil {
		return decoded, fmt.Errorf("decode response of route %s: %w", route, err)
	}
	return decoded, nil
}

// BlockingCBOR is [Blocking] for a function with CBOR-encoded parameter and
// result. It serves [CallCBOR].
func BlockingCBOR[Request, Response any](handle func(ctx context.Context, request Request) (Response, error)) Handler {
	return Blocking(func(ctx context.Context, encoded []byte) ([]byte, error) {
		request, err := decodeRequest[Request](encoded)
		if err != nil {
			return nil, err
		}
		result, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return cbor.Marshal(result)
	})
}

// SendCBOR is [Peer.Send] for the CBOR encoding of message. It panics if the
// type of message cannot be encoded.
func SendCBOR(peer *Peer, route string, message any) bool {
	encoded, err := cbor.Marshal(message)
	if err != nil {
		panic(fmt.Sprintf("transport: encode %T for route %s: %v", message, route, err))
	}
	return peer.Send(route, encoded)
}

// ReceiveCBOR returns the handler for [SendCBOR]. receive is called in arrival
// order and must not block. A malformed message is dropped.
func ReceiveCBOR[Message any](receive func(peer protocol.PublicKey, message Message)) Handler {
	return func(call *Call) {
		message, err := decodeRequest[Message](call.Request)
		if err != nil {
			call.Fail(err)
			return
		}
		receive(call.Peer(), message)
		call.Respond(nil)
	}
}

func decodeRequest[Request any](encoded []byte) (Request, error) {
	var request Request
	if err := cborDecoder.Unmarshal(encoded, &request); err != nil {
		return request, protocol.Errorf(protocol.CodeInvalid, "decode CBOR request: %v", err)
	}
	return request, nil
}

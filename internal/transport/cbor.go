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
		var request Request
		if err := cborDecoder.Unmarshal(encoded, &request); err != nil {
			return nil, protocol.Errorf(protocol.CodeInvalid, "decode CBOR request: %v", err)
		}
		result, err := handle(ctx, request)
		if err != nil {
			return nil, err
		}
		return cbor.Marshal(result)
	})
}

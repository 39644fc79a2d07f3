package transport

import (
	"context"
	"fmt"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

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
	if err := framing.CBORDecoder.Unmarshal(encoded, &decoded); err != nil {
		return decoded, fmt.Errorf("decode response of route %s: %w", route, err)
	}
	return decoded, nil
}

package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// A public port may present any public authority's certificate, as a proxy does, so TLS does not prove the node's key.
// A response that the caller cannot verify otherwise is therefore signed. On such a route,
// the request starts with a nonce, and the response with the node's signature.

const nonceBytes = len(protocol.Hash{})

func makeResponseStatement(log *protocol.Log, route string, request, response []byte) []byte {
	return protocol.Statement("response"+route, &log.ID, new(protocol.HashBytes(request)), new(protocol.HashBytes(response)))
}

// HandleSigned registers handler on the public port for route, which callers reach with [Node.CallSigned].
func (n *Node) HandleSigned(log *protocol.Log, route string, maxRequestBytes int, handler inbound.Handler) {
	HandleSigned(n.PublicServer, n.Key, log, route, maxRequestBytes, handler)
}

// HandleSigned is [Node.HandleSigned] for any server, whose responses key signs.
func HandleSigned(server *inbound.Server, key *protocol.PrivateKey, log *protocol.Log, route string, maxRequestBytes int, handler inbound.Handler) {
	server.Handle(route, nonceBytes+maxRequestBytes, func(call *inbound.Call) {
		request := call.Request
		if len(request) < nonceBytes {
			call.Fail(protocol.Errorf(protocol.CodeInvalid, "request has %d bytes; expected a nonce of %d", len(request), nonceBytes))
			return
		}
		call.Request = request[nonceBytes:]
		call.WrapResponse = func(response []byte) []byte {
			signature := key.Sign(makeResponseStatement(log, route, request, response))
			return slices.Concat(signature[:], response)
		}
		handler(call)
	})
}

// CallSigned calls route at endpoint, a node of log, and accepts only a response that its key has signed for this call.
func (n *Node) CallSigned(ctx context.Context, log *protocol.Log, endpoint protocol.Endpoint, route string, request, response wire.Message) error {
	client, err := n.Dial(endpoint)
	if err != nil {
		return err
	}
	nonce := protocol.GenerateHash()
	encoded := slices.Concat(nonce[:], wire.Encode(request))
	signed, err := client.Call(ctx, route, encoded)
	if err != nil {
		return err
	}
	var signature protocol.Signature
	body := signed[copy(signature[:], signed):]
	if !endpoint.PublicKey.Verify(makeResponseStatement(log, route, encoded, body), signature) {
		return fmt.Errorf("the response of %s%s is not signed by key %s", endpoint.URL, route, endpoint.PublicKey)
	}
	return wire.Decode(body, response)
}

// Package transport carries requests and responses of opaque bytes on named
// routes such as "/v1/read".
//
// An inbound.Server serves one route table in two ways on one port: as HTTP/1.1 or HTTP/2
// POST requests, and as a stream of multiplexed frames, which a client starts with
// the request
//
//	GET /stream HTTP/1.1
//	Connection: Upgrade
//	Upgrade: tallyrod-stream/1
//
// A [Client] calls a public endpoint in either way. A [Peer] is a stream client
// that authenticates with a node key and can also send one-way messages.
//
// A frame is a 15-byte big-endian header, a route and a payload:
//
//	kind            uint8   1 request, 2 one-way message, 3 response, 4 heartbeat
//	call ID         uint64  chosen by the client, repeated in the response
//	argument        uint16  request, message: route length; response: HTTP status
//	payload length  uint32
//
// The payload of a response whose status is not 200 is the error message. Each
// side sends a heartbeat after a second without a frame, and closes a connection
// that stays silent.
//
// After a timeout or a connection failure the request may or may not have been
// executed, and the HTTP client repeats a request once when an idle connection
// turns out to be closed. Routes must therefore be idempotent.
package transport

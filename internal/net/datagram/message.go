// Package datagram is the format of a call over UDP, which needs no connection. docs/protocol.md specifies it.
package datagram

import (
	"fmt"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The routes that every client calls when its provider fails it. The lists must not be modified.
var (
	AggregatorRoutes = []string{protocol.RouteReport, protocol.RouteView, protocol.RouteRelayStatus, protocol.RouteRelayBoundary, protocol.RouteRelayAttest, protocol.RouteEpoch, protocol.RouteAttest, protocol.RouteReceipts}
	ValidatorRoutes  = []string{protocol.RouteLogStatus, protocol.RouteSubmit}
)

const (
	// MaxAmplification bounds the bytes of a response for each byte of its request, whose source address is unverified. QUIC has the same limit.
	MaxAmplification = 3
	// MaxBodyBytes is the largest body that always fits a message.
	MaxBodyBytes = MaxMessageBytes - 512
)

// Request is the plaintext of a request.
type Request struct {
	Route         string
	Body, Padding []byte
}

// Code implements wire.Message.
func (r *Request) Code(c *wire.Codec) {
	c.String(&r.Route, framing.MaxRouteBytes)
	wire.Bytes(c, &r.Body, MaxMessageBytes)
	wire.Bytes(c, &r.Padding, MaxMessageBytes)
}

// Response is the plaintext of a response.
type Response struct {
	// Status is that of HTTP.
	Status uint64
	// OmittedBytes, unless it is 0, is the size of a body that was left out because it exceeds MaxBodyBytes or MaxAmplification.
	OmittedBytes uint64
	Body         []byte
}

// Code implements wire.Message.
func (r *Response) Code(c *wire.Codec) {
	c.Uint(&r.Status)
	c.Uint(&r.OmittedBytes)
	wire.Bytes(c, &r.Body, MaxMessageBytes)
}

// SealRequest returns the datagrams of request.
func (k *Key) SealRequest(id MessageID, request *Request) [][]byte {
	return splitMessage(id, k.cipher.Seal(append([]byte(nil), k.id[:]...), nil, wire.Encode(request), makeAssociatedData("request", id)))
}

// GetKeyID returns the ID of the key that has sealed a request, or false if message is too short.
func GetKeyID(message []byte) (id KeyID, found bool) {
	found = copy(id[:], message) == len(id)
	return id, found
}

// OpenRequest decrypts a message for which GetKeyID has returned the ID of k.
func (k *Key) OpenRequest(id MessageID, message []byte) (request Request, err error) {
	err = k.openMessage(message[len(k.id):], makeAssociatedData("request", id), &request)
	return request, err
}

// SealResponse returns the datagrams that answer a request message of requestBytes bytes.
func (k *Key) SealResponse(id MessageID, requestBytes int, status uint16, body []byte) [][]byte {
	seal := func(response *Response) []byte {
		return k.cipher.Seal(nil, nil, wire.Encode(response), makeAssociatedData("response", id))
	}
	if len(body) <= MaxBodyBytes {
		if message := seal(&Response{Status: uint64(status), Body: body}); countDatagramBytes(len(message)) <= MaxAmplification*countDatagramBytes(requestBytes) {
			return splitMessage(id, message)
		}
	}
	return splitMessage(id, seal(&Response{Status: uint64(status), OmittedBytes: uint64(len(body))}))
}

// OpenResponse decrypts the response to the request with id.
func (k *Key) OpenResponse(id MessageID, message []byte) (response Response, err error) {
	err = k.openMessage(message, makeAssociatedData("response", id), &response)
	return response, err
}

func makeAssociatedData(direction string, id MessageID) []byte {
	return append([]byte(direction), id[:]...)
}

func (k *Key) openMessage(sealed, associatedData []byte, message wire.Message) error {
	plaintext, err := k.cipher.Open(nil, nil, sealed, associatedData)
	if err != nil {
		return fmt.Errorf("datagram message of %d bytes: %w", len(sealed), err)
	}
	return wire.DecodeShared(plaintext, message)
}

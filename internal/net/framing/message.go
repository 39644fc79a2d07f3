package framing

import (
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyrod/tallyrod/protocol"
)

// Properties of a message, on a stream and over HTTP.
const (
	// SmallMessageBytes is the size up to which a server reserves a request in one step and always sends a response.
	SmallMessageBytes = 16 << 10
	// MaxPipelinedCalls is how many calls of one HTTP/1.1 connection run at once.
	MaxPipelinedCalls = 8
	MaxErrorBytes     = 1024
	ContentTypeBinary = "application/octet-stream"
	// Routes use no cookies or other ambient credentials, so any origin may call them.
	AllowOriginHeader = "Access-Control-Allow-Origin"
	// RefusalHeader distinguishes a node's refusal from the error page of a proxy.
	RefusalHeader = "Tallyrod-Refusal"
)

// CBORDecoder allows as many array elements as a message has room for small
// records; the library's default is 131,072.
var CBORDecoder, _ = cbor.DecOptions{MaxArrayElements: 1 << 20}.DecMode()

// CheckRequest reports whether a route name and a request size are representable.
func CheckRequest(route string, size int) error {
	isInvalid := func(r rune) bool { return r <= ' ' || r > '~' || r == '?' || r == '#' || r == '%' }
	if !strings.HasPrefix(route, "/") || len(route) > MaxRouteBytes || strings.ContainsFunc(route, isInvalid) {
		return protocol.Errorf(protocol.CodeInvalid, "route %q is not an ASCII path of at most %d bytes", route, MaxRouteBytes)
	}
	if size > MaxMessageBytes {
		return protocol.Errorf(protocol.CodeTooLarge, "request of %d bytes on route %s exceeds the limit of %d", size, route, MaxMessageBytes)
	}
	return nil
}

package protocol

import (
	"fmt"
	"net/url"

	"github.com/tallyrod/tallyrod/protocol/wire"
)

// RouteEdges is a route of servers and edges. It takes the digest of the client's EdgeList and returns an EdgesResponse.
const RouteEdges = "/v1/edges"

// MaxEdges bounds an EdgeList.
const MaxEdges = 1024

// EdgeList names the provider's front ends. It is unsigned, because a client verifies their responses as a server's.
type EdgeList []Endpoint

// Code implements wire.Message.
func (l *EdgeList) Code(c *wire.Codec) { wire.List(c, (*[]Endpoint)(l), MaxEdges) }

// ComputeDigest returns the hash of the list's encoding.
func (l *EdgeList) ComputeDigest() Hash { return wire.Transform(l, HashBytes) }

// Validate checks that the URLs are distinct and consist of the scheme of serverURL, a host and an optional port.
func (l *EdgeList) Validate(serverURL string) error {
	server, err := url.Parse(serverURL)
	if err != nil {
		return err
	}
	if len(*l) > MaxEdges {
		return fmt.Errorf("%d edges exceed the limit of %d", len(*l), MaxEdges)
	}
	isListed := make(map[string]bool, len(*l))
	for _, edge := range *l {
		if err := edge.validateURL(); err != nil {
			return err
		}
		if parsed, _ := url.Parse(edge.URL); edge.URL != server.Scheme+"://"+parsed.Host {
			return fmt.Errorf("url is %q; expected %s://HOST[:PORT]", edge.URL, server.Scheme)
		}
		if isListed[edge.URL] {
			return fmt.Errorf("url %q is listed twice", edge.URL)
		}
		isListed[edge.URL] = true
	}
	return nil
}

// EdgesResponse answers RouteEdges.
type EdgesResponse struct {
	// Edges is nil if the request has its digest.
	Edges *EdgeList
}

// Code implements wire.Message.
func (r *EdgesResponse) Code(c *wire.Codec) { wire.Optional(c, &r.Edges) }

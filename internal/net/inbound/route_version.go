package inbound

import (
	"regexp"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// versionLogInterval separates two log records about callers of another release.
const versionLogInterval = 10 * time.Second

// nodeRoutePrefix starts the routes among servers, aggregators and edges. Its number is that of the release.
const nodeRoutePrefix = "/v4/"

var versionPattern = regexp.MustCompile(`^/v[0-9]+/`)

// refuseUnknownRoute returns the error for route. Another version of a node route means that caller runs another release.
func (s *Server) refuseUnknownRoute(caller protocol.PublicKey, route string) error {
	if s.unknownRouteErr != nil {
		return s.unknownRouteErr
	}
	current := versionPattern.ReplaceAllLiteralString(route, nodeRoutePrefix)
	if s.routes[current] == nil {
		return protocol.Errorf(protocol.CodeNotFound, "unknown route %q", route)
	}
	err := protocol.Errorf(protocol.CodeNotFound, "route %q is of another release; expected %q. Servers, aggregators and edges must all run one release", route, current)
	if s.options.Logger != nil {
		s.versionLog.Do(func() { s.options.Logger.Error("refused a node of another release", "caller", caller, "error", err) })
	}
	return err
}

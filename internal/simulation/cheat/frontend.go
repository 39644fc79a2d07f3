package cheat

import (
	"context"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/protocol"
)

// startFrontEnd returns the endpoint overrides that put the provider between an online victim and the honest
// servers. From the cheat on, it never answers a request that would confirm or relay the victim's view,
// or show it the log's status, which delays the victim for longer than a refusal would.
func (s *targetedSession) startFrontEnd() (map[string]string, error) {
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	if err != nil {
		return nil, err
	}
	for route, isWithheld := range map[string]bool{
		protocol.RouteRead: false, protocol.RouteConfirmedRead: false, protocol.RouteWrite: false, protocol.RouteConfirmedWrite: false,
		protocol.RouteProof: false, protocol.RouteHolder: false, protocol.RouteProgress: false, protocol.RouteRelayBoundary: false,
		protocol.RouteConfirmation: true, protocol.RouteRelayAttest: true, protocol.RouteRelayStatus: true, protocol.RouteRelayViolation: true,
	} {
		server.Handle(route, protocol.MaxMessageBytes, inbound.Blocking(func(ctx context.Context, request []byte) (response []byte, err error) {
			if isWithheld && s.hasCheated.Load() {
				<-ctx.Done()
			}
			for _, honest := range s.provider.servers {
				if response, err = honest.Call(ctx, route, request); !protocol.HasCode(err, protocol.CodeUnavailable) {
					break
				}
			}
			return response, err
		}))
	}
	s.startBackgroundTask(server.Serve)
	overrides := map[string]string{}
	for _, endpoint := range s.genesis.Log.Servers {
		overrides[endpoint.URL] = server.Endpoint().URL
	}
	return overrides, nil
}

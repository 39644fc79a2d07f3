//go:build !linux

package load

import (
	"context"
	"net"

	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
)

func dialAsClient(ctx context.Context, address string, _ history.ClientID) (net.Conn, error) {
	return transport.DialTCP(ctx, address)
}

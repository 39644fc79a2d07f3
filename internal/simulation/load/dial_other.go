//go:build !linux

package load

import (
	"context"
	"net"

	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/transport"
)

func dialAsClient(ctx context.Context, address string, _ history.ClientID) (net.Conn, error) {
	return transport.DialTCP(ctx, address)
}

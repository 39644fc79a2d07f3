package load

import (
	"context"
	"errors"
	"net"

	"github.com/tallyrod/tallyrod/internal/net/transport"
)

func (d *device) dialDatagrams(ctx context.Context, address string) (net.Conn, error) {
	if d.isHTTPSOnly {
		return nil, errors.ErrUnsupported
	}
	switch socket, err := transport.DialUDP(ctx, address); {
	case err == nil && d.dropsDatagrams:
		return droppingConn{socket}, nil
	case err == nil && d.roundTrip > 0:
		return &delayedConn{Conn: socket, delay: d.roundTrip}, nil
	default:
		return socket, err
	}
}

// droppingConn sends nothing and reports no error.
type droppingConn struct{ net.Conn }

func (droppingConn) Write(data []byte) (int, error) { return len(data), nil }

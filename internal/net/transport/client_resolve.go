package transport

import (
	"cmp"
	"context"
	"net"
	"time"
)

const (
	// connectTimeout applies to each IP address.
	connectTimeout = 5 * time.Second
	// nextAddressDelay is the Connection Attempt Delay of RFC 8305.
	nextAddressDelay = 250 * time.Millisecond
)

// DialFunc opens a TCP connection to address (host:port).
type DialFunc func(ctx context.Context, address string) (net.Conn, error)

// DialTCP is the default of [ClientOptions.Dial]. Calls have timeouts and streams heartbeats, so TCP keep-alive would only wake a phone's radio.
func DialTCP(ctx context.Context, address string) (net.Conn, error) {
	return dialHost(ctx, address, net.DefaultResolver.LookupHost, (&net.Dialer{KeepAlive: -1, Timeout: connectTimeout}).DialContext)
}

// dialHost gives lookupHost no timeout, because the resolver has its own for each nameserver. One net.Dialer.Timeout would cover both steps.
func dialHost(ctx context.Context, address string, lookupHost func(ctx context.Context, host string) ([]string, error),
	connect func(ctx context.Context, network, address string) (net.Conn, error)) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ipAddresses, err := lookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	if len(ipAddresses) == 1 {
		return connect(ctx, "tcp", net.JoinHostPort(ipAddresses[0], port))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan error, len(ipAddresses))
	for startedCount, failedCount := 0, 0; failedCount < len(ipAddresses); {
		var nextAddressDue <-chan time.Time
		if startedCount < len(ipAddresses) {
			go func(ipAddress string) {
				conn, err := connect(ctx, "tcp", net.JoinHostPort(ipAddress, port))
				if err != nil {
					failures <- err
					return
				}
				select {
				case conns <- conn:
				case <-ctx.Done():
					_ = conn.Close()
					failures <- ctx.Err()
				}
			}(ipAddresses[startedCount])
			startedCount, nextAddressDue = startedCount+1, time.After(nextAddressDelay)
		}
		select {
		case conn := <-conns:
			return conn, nil
		case failure := <-failures:
			failedCount, err = failedCount+1, cmp.Or(err, failure)
		case <-nextAddressDue:
		}
	}
	return nil, cmp.Or[error](err, &net.DNSError{Err: "no address", Name: host, IsNotFound: true})
}

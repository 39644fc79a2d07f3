// Package webserver serves an http.Handler to browsers and unmodified HTTP
// clients by the rule of every node: TLS, or plaintext on loopback only.
package webserver

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
)

const (
	maxConnections = 16384
	maxHeaderBytes = 16 << 10
	readTimeout    = 10 * time.Second
	// writeTimeout admits a value of 16 MiB at 28 KB/s.
	writeTimeout    = 10 * time.Minute
	idleTimeout     = 2 * time.Minute
	shutdownTimeout = 2 * time.Second
)

// Options selects the address and, if the two PEM files are set, TLS.
type Options struct {
	Address                  string
	CertificateFile, KeyFile string
	// DrainTimeout is how long responses may continue after Serve's context ends. The default is shutdownTimeout.
	DrainTimeout time.Duration
}

// Server is a bound port.
type Server struct {
	// Certificates is empty without TLS.
	Certificates []inbound.CertificateSource

	listener        net.Listener
	tlsConfig       *tls.Config
	connectionLimit int
	drainTimeout    time.Duration
}

// Listen binds options.Address. Without a certificate it must be a loopback address.
func Listen(options Options) (*Server, error) {
	host, _, err := net.SplitHostPort(options.Address)
	if err != nil {
		return nil, fmt.Errorf("listen address %q: expected host:port", options.Address)
	}
	server := &Server{connectionLimit: min(maxConnections, inbound.GetConnectionLimit()), drainTimeout: cmp.Or(options.DrainTimeout, shutdownTimeout)}
	if options.CertificateFile != "" || options.KeyFile != "" {
		getCertificate, err := inbound.LoadCertificate(options.CertificateFile, options.KeyFile, slog.Default())
		if err != nil {
			return nil, fmt.Errorf("certificate file %q and key file %q: %w", options.CertificateFile, options.KeyFile, err)
		}
		server.Certificates = []inbound.CertificateSource{getCertificate}
		server.tlsConfig = &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil }}
	} else if !framing.IsLoopbackHost(host) {
		return nil, fmt.Errorf("listen address %q: plaintext is allowed only on a loopback address; any other needs a certificate file and a key file", options.Address)
	}
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", options.Address)
	if err != nil {
		return nil, err
	}
	server.listener = listener
	return server, nil
}

// GetURL returns the scheme and the bound address.
func (s *Server) GetURL() string {
	if s.tlsConfig != nil {
		return "https://" + s.listener.Addr().String()
	}
	return "http://" + s.listener.Addr().String()
}

// Close releases the port. It may follow Serve.
func (s *Server) Close() { _ = s.listener.Close() }

// Serve serves handler until ctx ends, and then gives running requests Options.DrainTimeout to finish.
func (s *Server) Serve(ctx context.Context, handler http.Handler) error {
	server := &http.Server{
		Handler: limitRequests(handler), ConnContext: addConnToContext, TLSConfig: s.tlsConfig, MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, ConnState: newIdleEvictor(s.connectionLimit),
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	inbound.SetIdleTimeout(server, idleTimeout)
	failure, listener := make(chan error, 1), netutil.LimitListener(s.listener, s.connectionLimit)
	go func() {
		if s.tlsConfig != nil {
			failure <- server.ServeTLS(listener, "", "")
		} else {
			failure <- server.Serve(listener)
		}
	}()
	select {
	case err := <-failure:
		return err
	case <-ctx.Done():
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.drainTimeout)
	defer cancel()
	if err := server.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return server.Close()
}

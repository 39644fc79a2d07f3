package webserver

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestPlaintextNeedsLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, err := Listen(Options{Address: address}); err == nil || !strings.Contains(err.Error(), "only on a loopback address") {
			t.Errorf("Listen(%q) returned %v", address, err)
		}
	}
}

func TestTLS(t *testing.T) {
	// It supplies a certificate for 127.0.0.1 and a client that trusts it.
	issuer := httptest.NewTLSServer(http.NotFoundHandler())
	defer issuer.Close()
	certificate, path := issuer.TLS.Certificates[0], filepath.Join(t.TempDir(), "tls.pem")
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	testutil.RequireNoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
	server, err := Listen(Options{Address: "127.0.0.1:0", CertificateFile: path, KeyFile: path})
	testutil.RequireNoError(t, err)
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error {
		return server.Serve(ctx, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusAccepted) }))
	})
	response, err := issuer.Client().Get(server.GetURL())
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusAccepted || response.TLS == nil {
		t.Errorf("response has status %d and TLS state %v", response.StatusCode, response.TLS)
	}
	dialer := tls.Dialer{Config: issuer.Client().Transport.(*http.Transport).TLSClientConfig.Clone()}
	dialer.Config.MaxVersion = tls.VersionTLS12
	if connection, err := dialer.DialContext(t.Context(), "tcp", server.listener.Addr().String()); err == nil {
		_ = connection.Close()
		t.Error("the server negotiates TLS 1.2")
	}
}

func TestStalledBodyReleasesItsConnection(t *testing.T) {
	testutil.RequireLongTests(t)
	server, err := Listen(Options{Address: "127.0.0.1:0"})
	testutil.RequireNoError(t, err)
	testutil.RunInBackground(t.Context(), t, func(ctx context.Context) error { return server.Serve(ctx, http.NotFoundHandler()) })
	conn, err := net.Dial("tcp", server.listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n")
	testutil.RequireNoError(t, errors.Join(err, conn.SetDeadline(time.Now().Add(2*readTimeout))))
	if _, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection is still open after %s", 2*readTimeout)
	}
}

package framing

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// ALPN names. A client offers the last three to describe itself; no server selects them.
const (
	ProtocolHTTP1 = "http/1.1"
	ProtocolHTTP2 = "h2"
	// ProtocolPinned asks for the certificate of the node key, whatever the SNI name.
	ProtocolPinned = "tallyrod-pinned"
	// ProtocolNode offers a client certificate.
	ProtocolNode = "tallyrod-node"
	// ProtocolHintPrefix precedes a hint, which tells the node before the handshake what the connection is for.
	ProtocolHintPrefix = "tallyrod-hint:"
)

// MaxHints bounds the hints of one ClientHello, so that they are in its first TCP segment.
const MaxHints = 4

// AlertHintRefused is an unassigned TLS alert. A node sends it instead of a ServerHello if it has read the hints and has no room for the connection.
const AlertHintRefused = 224

// NewCertificate returns a self-signed certificate for key. Only its public key
// is ever checked, so it is valid at any clock reading.
func NewCertificate(key *protocol.PrivateKey) (tls.Certificate, error) {
	seed := key.Seed()
	signer := ed25519.NewKeyFromSeed(seed[:])
	template := &x509.Certificate{
		NotBefore: time.Unix(0, 0),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:  x509.KeyUsageDigitalSignature,
	}
	template.Subject.CommonName = "tallyrod node"
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, signer.Public(), signer)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: signer}, nil
}

// GetRemoteKey returns the key that the remote side proved in the handshake.
func GetRemoteKey(state tls.ConnectionState) (protocol.PublicKey, error) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return protocol.PublicKey(key), nil
		}
	}
	return protocol.PublicKey{}, errors.New("TLS certificate has no Ed25519 key")
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address, the only hosts that may use plaintext.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

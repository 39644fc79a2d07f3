package transport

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

// newCertificate returns a self-signed certificate for key. Only its public key
// is ever checked, so it is valid at any clock reading.
func newCertificate(key *protocol.PrivateKey) (tls.Certificate, error) {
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

func (s *Server) newTLSConfig() (*tls.Config, error) {
	nodeCertificate, err := newCertificate(s.options.Key)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		// Clients that pin the node key send no SNI name.
		GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
			for index := range s.options.Certificates {
				if certificate := &s.options.Certificates[index]; hello.ServerName != "" && hello.SupportsCertificate(certificate) == nil {
					return certificate, nil
				}
			}
			return &nodeCertificate, nil
		},
	}
	if s.options.PeersOnly {
		config.ClientAuth = tls.RequireAnyClientCert
	}
	return config, nil
}

// newClientTLSConfig pins pinnedKey, or verifies host against the system roots
// if pinnedKey is zero.
func newClientTLSConfig(host string, pinnedKey protocol.PublicKey) *tls.Config {
	config := &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		DynamicRecordSizingDisabled: true,
		ClientSessionCache:          tls.NewLRUClientSessionCache(4),
	}
	if pinnedKey == (protocol.PublicKey{}) {
		config.ServerName = host
		return config
	}
	config.InsecureSkipVerify = true // VerifyConnection replaces chain validation, on resumed sessions too
	config.VerifyConnection = func(state tls.ConnectionState) error {
		key, err := getRemoteKey(state)
		if err == nil && key != pinnedKey {
			return fmt.Errorf("TLS certificate has key %s, expected %s", key, pinnedKey)
		}
		return err
	}
	return config
}

// getRemoteKey returns the key that the remote side proved in the handshake.
func getRemoteKey(state tls.ConnectionState) (protocol.PublicKey, error) {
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

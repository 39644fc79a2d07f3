package inbound

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/framing"
)

func (s *Server) newTLSConfig() (*tls.Config, error) {
	nodeCertificate, err := framing.NewCertificate(s.options.Key)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{MinVersion: tls.VersionTLS13, DynamicRecordSizingDisabled: true, Certificates: []tls.Certificate{nodeCertificate}}
	if s.options.PeersOnly {
		config.ClientAuth = tls.RequireAnyClientCert
		return config, nil
	}
	config.NextProtos = []string{framing.ProtocolHTTP2, framing.ProtocolHTTP1}
	// Only a node is asked for a certificate, because a browser would show a dialog.
	nodeConfig := config.Clone()
	nodeConfig.ClientAuth = tls.RequireAnyClientCert
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		if !slices.Contains(hello.SupportedProtos, framing.ProtocolPinned) {
			for _, getCertificate := range s.options.Certificates {
				if certificate := getCertificate(); hello.SupportsCertificate(certificate) == nil {
					return certificate, nil
				}
			}
		}
		return &nodeCertificate, nil
	}
	shortConfig := enableShortResumption(config)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		socket := hello.Conn.(*framing.GatheringConn).Conn.(*handshakeConn)
		switch err := socket.acquireSlot(socket.ctx); { // A ClientHello of several records has released its slot.
		case err != nil:
			return nil, err
		case slices.Contains(hello.SupportedProtos, framing.ProtocolNode):
			return nodeConfig, nil
		case !s.options.RepeatsMLKEM && allowsShortResumption(config, socket.firstRecord):
			return shortConfig, nil
		}
		return config, nil
	}
	return config, nil
}

// runHandshake starts TLS, identifies a peer or a node, and returns the negotiated application protocol.
func (c *serverConn) runHandshake() (applicationProtocol string, err error) {
	server := c.server
	if server.tlsConfig == nil {
		return "", nil
	}
	socket := c.Conn
	admitted := &handshakeConn{Conn: socket, owner: c, ctx: c.ctx, queue: server.handshakes, wait: server.limiter.GetHandshakeWait(time.Since(clockOrigin))}
	gathering := &framing.GatheringConn{Conn: admitted}
	secured := tls.Server(gathering, server.tlsConfig)
	if err := admitted.runHandshake(secured, server.options.IOTimeout); errors.Is(err, errHandshakeBacklog) {
		if resetOnClose(socket); c.hasUnansweredHints.Swap(false) {
			sendHintRefusal(socket)
		}
		return "", server.recordOverload(err)
	} else if err != nil {
		return "", err
	}
	if c.Conn = secured; len(admitted.unread) == 0 {
		gathering.Conn = socket
	}
	state := secured.ConnectionState()
	if server.handshakeCount.Add(1); state.DidResume {
		server.resumptionCount.Add(1)
	}
	if len(state.PeerCertificates) == 0 && !server.options.PeersOnly {
		return state.NegotiatedProtocol, nil
	}
	key, err := framing.GetRemoteKey(state)
	if err != nil {
		return "", err
	}
	framing.ShortenRetransmissionTimeout(socket)
	server.mutex.Lock()
	defer server.mutex.Unlock()
	switch {
	case !server.options.PeersOnly:
		c.nodeKey = key
		server.classifyConn(c)
	case slices.Contains(server.allowedPeers, key):
		c.peer = key
	default:
		return "", fmt.Errorf("peer key %s is not in the allow-list", key)
	}
	return state.NegotiatedProtocol, nil
}

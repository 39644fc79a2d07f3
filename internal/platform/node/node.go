// Package node is the process shell that validators, servers and aggregators
// share: configuration, identity, data directory, listeners, peers, logs,
// metrics and health endpoints.
//
// A role calls [Open], registers its routes, runs [Node.Serve] beside its own
// goroutines, closes its storage, and finally calls [Node.Close].
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/gofrs/flock"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/net/framing"
	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/inputfile"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	defaultListenAddress = "127.0.0.1:0"
	maxAdminConnections  = 64
)

// Node is an open node. Its exported fields are read-only.
type Node struct {
	Config   Config
	Genesis  *protocol.Genesis
	Key      *protocol.PrivateKey
	Logger   *slog.Logger
	Registry *prometheus.Registry
	// PublicServer serves clients. Register routes on it before Serve.
	PublicServer *inbound.Server
	// PeerServer serves the configured peers. Register routes on it before Serve.
	PeerServer *inbound.Server
	// AdminServer serves the operator.
	AdminServer *inbound.Server
	// stopEarlyProbes, if set, ends the answers of AdminServer that precede Serve.
	stopEarlyProbes func()

	lock             *flock.Flock
	diskProbe        diskProbe
	certificates     []inbound.CertificateSource
	isGenesisChecked atomic.Bool
	notReadyReason   atomic.Pointer[string] // nil when ready
	filter           TrafficFilter          // nil outside a devnet

	mutex                               sync.RWMutex
	peers                               map[protocol.PublicKey]*transport.Peer
	clients, httpClients, uploadClients []*transport.Client
}

// ConfigError says that a node cannot start with its configuration. Every error of [Open] is one, except that of a full or failed disk.
type ConfigError struct{ Err error }

func (e ConfigError) Error() string { return e.Err.Error() }

func (e ConfigError) Unwrap() error { return e.Err }

// Open loads the genesis and key files, locks the data directory and binds the
// ports. role is "validator", "server" or "aggregator". The node starts not ready.
func Open(config Config, role string) (*Node, error) {
	n := &Node{Config: config}
	if err := n.open(role); isDiskError(err) {
		return nil, errors.Join(err, n.Close())
	} else if err != nil {
		return nil, ConfigError{errors.Join(err, n.Close())}
	}
	return n, nil
}

func (n *Node) open(role string) (err error) {
	if err := n.Config.validate(); err != nil {
		return err
	}
	if err := n.loadIdentity(); err != nil {
		return err
	}
	var level slog.Level
	if err := level.UnmarshalText([]byte(cmp.Or(n.Config.LogLevel, "info"))); err != nil {
		return fmt.Errorf("log_level %q: expected debug, info, warn or error", n.Config.LogLevel)
	}
	n.Logger = slog.New(slog.NewJSONHandler(GetLogOutput(), &slog.HandlerOptions{Level: level})).
		With("role", role, "node", n.Key.Public().String()[:8])

	expected := marker{Version: dataFormatVersion, Role: role, PublicKey: n.Key.Public(), LedgerID: n.Genesis.ID().String()}
	if n.lock, err = lockDataDirectory(n.Config.DataDirectory, expected); err != nil {
		return fmt.Errorf("data_directory %s: %w", n.Config.DataDirectory, err)
	}
	if err := n.bindServers(role); err != nil {
		return err
	}
	n.SetNotReady("starting")
	n.ReserveCapacity(n.Genesis.Log)
	n.mountMonitoring(role)
	n.registerLedgerIDRoute()
	n.registerControlRoutes()
	if err := n.SetPeers(n.Config.Peers); err != nil {
		return err
	}
	n.stopEarlyProbes = sync.OnceFunc(n.AdminServer.ServeMounts(nil, HealthPath, ReadinessPath)) // A role may take minutes to call Serve.
	return nil
}

func (n *Node) loadIdentity() error {
	content, err := inputfile.Read(n.Config.GenesisFile, inputfile.MaxGenesisBytes)
	if err == nil {
		n.Genesis, err = protocol.ParseGenesis(content)
	}
	if err != nil {
		return fmt.Errorf("genesis_file %s: %w", n.Config.GenesisFile, err)
	}
	if n.isControlEnabled() && !n.Genesis.Devnet {
		return fmt.Errorf("control_key is set, but genesis_file %s does not declare a devnet", n.Config.GenesisFile)
	}
	n.Key, err = keyfile.Load(n.Config.KeyFile)
	return err
}

func (n *Node) bindServers(role string) (err error) {
	publicOptions := inbound.ServerOptions{Key: n.Key, MaxConnections: int(n.Config.MaxConnections), RepeatsMLKEM: n.Config.RepeatMLKEM, Logger: n.Logger}
	peerOptions := inbound.ServerOptions{Key: n.Key, PeersOnly: true, Logger: n.Logger}
	if n.Config.Plaintext {
		publicOptions.Key = nil
	}
	if n.isControlEnabled() {
		publicOptions.Filter, peerOptions.Filter = n.filterPublicCall, n.filterPeerCall
	}
	for _, files := range n.Config.Certificates {
		certificate, err := inbound.LoadCertificate(files.CertificateFile, files.KeyFile, n.Logger)
		if err != nil {
			return fmt.Errorf("certificate_file %s: %w", files.CertificateFile, err)
		}
		n.certificates = append(n.certificates, certificate)
	}
	publicOptions.Certificates, publicOptions.RefusesByQueueDelay = n.certificates, true
	publicOptions.DefersHedges = role == "server" || role == "edge"
	publicOptions.Spool = &inbound.SpoolOptions{Directory: n.Config.DataDirectory, GetFreeBytes: func() (uint64, error) { return getFreeBytes(n.Config.DataDirectory) }}
	if n.PublicServer, err = inbound.Listen(cmp.Or(n.Config.ListenAddress, defaultListenAddress), publicOptions); err != nil {
		return fmt.Errorf("public port: %w", err)
	}
	if n.PeerServer, err = inbound.Listen(cmp.Or(n.Config.PeerListenAddress, defaultListenAddress), peerOptions); err != nil {
		return fmt.Errorf("peer port: %w", err)
	}
	adminAddress, adminOptions := cmp.Or(n.Config.AdminListenAddress, defaultListenAddress), inbound.ServerOptions{MaxConnections: maxAdminConnections}
	if host, _, _ := net.SplitHostPort(adminAddress); !framing.IsLoopbackHost(host) { // Listen reports a malformed address
		adminOptions.Key, adminOptions.Certificates = n.Key, publicOptions.Certificates
	}
	if n.AdminServer, err = inbound.Listen(adminAddress, adminOptions); err != nil {
		return fmt.Errorf("admin port: %w", err)
	}
	return nil
}

// Serve serves all ports until ctx ends, and returns nil once no handler is running. It
// returns a [ConfigError] if the validators use another genesis file.
func (n *Node) Serve(ctx context.Context) error {
	n.Logger.Info("listening", "url", n.PublicServer.Endpoint().URL, "peer_address", n.PeerServer.Address(),
		"admin_url", n.AdminServer.Endpoint().URL, "public_key", n.Key.Public())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.PublicServer.Serve(ctx) })
	group.Go(func() error { return n.PeerServer.Serve(ctx) })
	group.Go(func() error { return n.ServeAdmin(ctx) })
	group.Go(func() error { return n.checkGenesis(ctx) })
	group.Go(func() error {
		n.diskProbe.runWrites(ctx, n.Config.DataDirectory)
		return nil
	})
	return group.Wait()
}

// ServeAdmin is the part of Serve for the admin port.
func (n *Node) ServeAdmin(ctx context.Context) error {
	n.stopEarlyProbes()
	return n.AdminServer.Serve(ctx)
}

// ServeProbes makes the public port report reason to probes and to all calls until stop is called, which must precede Serve.
func (n *Node) ServeProbes(reason string) (stop func()) {
	previous := n.notReadyReason.Swap(&reason)
	stopMounts := n.PublicServer.ServeMounts(protocol.Errorf(protocol.CodeUnavailable, "%s", reason), HealthPath, ReadinessPath)
	return func() {
		stopMounts()
		n.notReadyReason.Store(previous)
	}
}

// Close releases the ports, all peers and dialed clients, and the data directory.
func (n *Node) Close() error {
	if n.stopEarlyProbes != nil {
		n.stopEarlyProbes()
	}
	for _, server := range []*inbound.Server{n.PublicServer, n.PeerServer, n.AdminServer} {
		if server != nil {
			server.Close()
		}
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, peer := range n.peers {
		peer.Close()
	}
	for _, client := range slices.Concat(n.clients, n.httpClients, n.uploadClients) {
		client.Close()
	}
	if n.lock == nil {
		return nil
	}
	return n.lock.Unlock()
}

package devnet

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/diskfault"
	"github.com/tallyrod/tallyrod/internal/simulation/linkfault"
)

const (
	slowDiskOperationTime = time.Second / 20
	proxiedConfigFileName = "node-proxied.yaml"
)

var linkConditions = map[FaultKind]linkfault.Conditions{
	FaultDelay: {Delay: 200 * time.Millisecond}, FaultLoss: {LossPercent: 5}, FaultOutboundCut: {LossPercent: 100}, FaultInboundCut: {IsInboundCut: true},
}

// NeedsProxies reports whether a fault of this kind needs Options.ProxiesServers.
func (k FaultKind) NeedsProxies() bool { return linkConditions[k] != linkfault.Conditions{} }

func (k FaultKind) isDegradation() bool { return k.NeedsProxies() || k == FaultSlowDisk }

// startProxies moves each server to its own loopback host. There it finds a proxy for each peer, and proxies take its advertised ports.
func (c *Cluster) startProxies() error {
	c.proxies = linkfault.NewNetwork()
	c.cleanups = append(c.cleanups, c.proxies.Close)
	servers := c.ListNodes(deployment.RoleServer)
	hosts := make([]string, len(servers))
	for index := range hosts {
		if hosts[index] = chooseLoopbackHost(); hosts[index] == servers[index].Host {
			return fmt.Errorf("proxies need several loopback addresses, which only Linux has: %w", errors.ErrUnsupported)
		}
	}
	formatAddress := func(host string, port uint16) string { return net.JoinHostPort(host, strconv.Itoa(int(port))) }
	for index, server := range servers {
		config, err := os.ReadFile(server.ConfigPath())
		adminField := "admin_listen_address: " + server.Host
		moved := strings.NewReplacer(adminField, adminField, "address: "+server.Host, "address: "+hosts[index]).Replace(string(config))
		peerAddress := formatAddress(hosts[index], server.PeerPort)
		err = errors.Join(err, os.WriteFile(filepath.Join(server.Directory, proxiedConfigFileName), []byte(moved), 0o600),
			c.proxies.AddProxy("", formatAddress(server.Host, server.Port), server.Name, formatAddress(hosts[index], server.Port)),
			c.proxies.AddProxy("", formatAddress(server.Host, server.PeerPort), "", peerAddress)) // Only the controller calls this one.
		for _, peer := range servers {
			if peer != server {
				err = errors.Join(err, c.proxies.AddProxy(peer.Name, formatAddress(hosts[slices.Index(servers, peer)], server.PeerPort), server.Name, peerAddress))
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// degradeServers runs a fault of a link or a disk.
func (c *Cluster) degradeServers(ctx context.Context, fault *Fault, targets []*process) (detail string, err error) {
	for _, p := range targets {
		if p.node.Role != deployment.RoleServer {
			return "", fmt.Errorf("%s is no server", p.node.Name)
		}
		degrade := c.slowDisk
		if fault.Kind.NeedsProxies() {
			degrade = c.degradeLinks
		}
		restore, degradeErr := degrade(ctx, fault, p.node)
		if degradeErr != nil {
			return "", degradeErr
		}
		defer func() { err = errors.Join(err, restore()) }()
	}
	fault.notifyStart()
	if err := wait.Sleep(ctx, fault.Duration); err != nil {
		return "", err
	}
	return fmt.Sprintf("it lasted for %s", fault.Duration), nil
}

func (c *Cluster) degradeLinks(_ context.Context, fault *Fault, n *deployment.Node) (restore func() error, err error) {
	if c.proxies == nil {
		return nil, errors.New("needs proxies before the servers, which only a scenario starts")
	}
	restore = func() error {
		_, err := c.proxies.SetConditions(n.Name, linkfault.Conditions{})
		return err
	}
	connectionCount, err := c.proxies.SetConditions(n.Name, linkConditions[fault.Kind])
	if err == nil && connectionCount == 0 {
		err = fmt.Errorf("no effect: %s has no connection", n.Name)
	}
	if err != nil {
		return nil, errors.Join(err, restore())
	}
	return restore, nil
}

func (c *Cluster) slowDisk(ctx context.Context, _ *Fault, n *deployment.Node) (restore func() error, err error) {
	setOperationTime := func(operationTime time.Duration) (uint64, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), instructionTimeout)
		defer cancel()
		return diskfault.SetOperationTime(ctx, c.clients[n], operationTime)
	}
	countBefore, err := setOperationTime(slowDiskOperationTime)
	return func() error {
		count, err := setOperationTime(0)
		if err == nil && count == countBefore {
			return fmt.Errorf("no effect: %s wrote nothing", n.Name)
		}
		return err
	}, err
}

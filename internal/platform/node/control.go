package node

import (
	"bytes"
	"context"
	"fmt"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	controlRoutePrefix     = "/control/"
	profileRoute           = controlRoutePrefix + "profile"
	maxControlRequestBytes = 1 << 20
	maxProfileDuration     = 5 * time.Minute
)

// isControlEnabled implies a devnet, because Open refuses a control key otherwise.
func (n *Node) isControlEnabled() bool { return !n.Config.ControlKey.IsZero() }

// HandleControl registers a route that only the control key may call, with
// [ControlClient]. It does nothing unless this is a devnet node with a control
// key. It panics unless route starts with "/control/".
func (n *Node) HandleControl(route string, handler inbound.Handler) {
	if !strings.HasPrefix(route, controlRoutePrefix) {
		panic(fmt.Sprintf("node: control route %q does not start with %q", route, controlRoutePrefix))
	}
	if n.isControlEnabled() {
		n.PeerServer.Handle(route, maxControlRequestBytes, handler)
	}
}

func (n *Node) registerControlRoutes() {
	n.HandleControl(profileRoute, inbound.BlockingCBOR(collectCPUProfile))
	if n.isControlEnabled() && n.Config.newFilter != nil {
		n.filter = n.Config.newFilter(n)
	}
}

func collectCPUProfile(ctx context.Context, duration time.Duration) ([]byte, error) {
	if duration <= 0 || duration > maxProfileDuration {
		return nil, protocol.Errorf(protocol.CodeInvalid, "CPU profile duration %s is not in (0, %s]", duration, maxProfileDuration)
	}
	var buffer bytes.Buffer
	if err := pprof.StartCPUProfile(&buffer); err != nil {
		return nil, protocol.Errorf(protocol.CodeConflict, "start CPU profile: %v", err)
	}
	err := wait.Sleep(ctx, duration)
	pprof.StopCPUProfile()
	return buffer.Bytes(), err
}

// ControlClient calls the control routes of one devnet node. As a
// [transport.Caller] it also reaches those registered with [Node.HandleControl].
type ControlClient struct{ *transport.Peer }

// NewControlClient returns a client of target's peer port, without connecting.
// The caller must close it.
func NewControlClient(controlKey *protocol.PrivateKey, target PeerConfig) (*ControlClient, error) {
	peer, err := transport.NewPeer(controlKey, target.PublicKey, target.Address, transport.ClientOptions{})
	if err != nil {
		return nil, err
	}
	return &ControlClient{peer}, nil
}

// FetchCPUProfile profiles the node for duration and returns the profile in pprof format.
func (c *ControlClient) FetchCPUProfile(ctx context.Context, duration time.Duration) ([]byte, error) {
	return transport.CallCBOR[[]byte](ctx, c, profileRoute, duration)
}

package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/simulation/ledgerfault"
)

const (
	leaderTimeout     = 10 * time.Second
	readyPollInterval = 20 * time.Millisecond
	stopPollInterval  = time.Millisecond
	// probeTimeout is the time after which a node counts as not answering.
	probeTimeout = 2 * time.Second
	// instructionTimeout bounds a change of a running node's faults. One that is merely slow must not miss it.
	instructionTimeout = 15 * time.Second
)

// Controller reaches the nodes of a devnet through the network. It is safe for concurrent use.
type Controller struct {
	*deployment.Deployment
	// Ledger calls the validators. It lasts as long as the Controller.
	Ledger *rpc.Client

	clients          map[*deployment.Node]*node.ControlClient
	ledgerController *ledgerfault.Controller

	claimMutex sync.Mutex
	claimed    map[*deployment.Node]FaultKind // the targets of the faults in progress

	networkMutex  sync.Mutex // guards networkFaults, and orders the calls that set them
	networkFaults map[*networkFault]bool
}

// OpenController loads the output of 'tallyrod init --devnet' in directory, without connecting. The caller must call CloseConnections.
func OpenController(directory string) (*Controller, error) {
	d, err := deployment.Load(directory)
	if err != nil {
		return nil, err
	}
	return newController(d)
}

// newController loads the control key of d, without connecting.
func newController(d *deployment.Deployment) (*Controller, error) {
	controlKey, err := d.LoadControlKey()
	if err != nil {
		return nil, err
	}
	c := &Controller{
		Deployment: d, clients: map[*deployment.Node]*node.ControlClient{},
		claimed: map[*deployment.Node]FaultKind{}, networkFaults: map[*networkFault]bool{},
	}
	var validators []transport.Caller
	for _, n := range d.Nodes {
		if c.clients[n], err = node.NewControlClient(controlKey, n.PeerConfig()); err != nil {
			return nil, fmt.Errorf("%s: %w", n.Name, err)
		}
		if n.Role == deployment.RoleValidator {
			validators = append(validators, c.clients[n])
		}
	}
	c.ledgerController = ledgerfault.NewController(d.Genesis, validators)
	c.ledgerController.IsSuspended = func(index int) bool { return c.hasProcessFault(c.ListNodes(deployment.RoleValidator)[index]) }
	if c.Ledger, err = rpc.NewClient(d.Genesis, rpc.Options{Stream: true}); err != nil {
		return nil, err
	}
	return c, nil
}

// CloseConnections leaves the nodes running.
func (c *Controller) CloseConnections() {
	c.Ledger.Close()
	for _, client := range c.clients {
		client.Close()
	}
}

func fetchPath(ctx context.Context, n *deployment.Node, path string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return transport.Get(ctx, n.Endpoint, path)
}

// callNodes calls call for all nodes concurrently, and returns each node's error.
func callNodes(nodes []*deployment.Node, call func(index int, n *deployment.Node) error) []error {
	errs := make([]error, len(nodes))
	var calls sync.WaitGroup
	for index, n := range nodes {
		calls.Go(func() {
			if err := call(index, n); err != nil {
				errs[index] = fmt.Errorf("%s: %w", n.Name, err)
			}
		})
	}
	calls.Wait()
	return errs
}

// FindLeader returns the server that leads the highest Raft term. It waits for an election to end.
func (c *Controller) FindLeader(ctx context.Context) (leader *deployment.Node, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, leaderTimeout, fmt.Errorf("no server is leader after %s", leaderTimeout))
	defer cancel()
	voters := c.ListNodes(deployment.RoleServer)[:len(c.Description.Servers)]
	err = wait.Until(ctx, readyPollInterval, func() (bool, error) {
		statuses := make([]server.Status, len(voters))
		callNodes(voters, func(index int, n *deployment.Node) error {
			content, err := fetchPath(ctx, n, server.StatusPath)
			if err != nil {
				return err
			}
			return json.Unmarshal(content, &statuses[index])
		})
		for index, status := range statuses {
			if status.Role == server.RoleLeader && !slices.ContainsFunc(statuses, func(other server.Status) bool { return other.Term > status.Term }) {
				leader = voters[index]
			}
		}
		return leader != nil, nil
	})
	return leader, err
}

// SaveCPUProfiles profiles each of nodes for duration and writes directory/NODE-cpu.pprof.
func (c *Controller) SaveCPUProfiles(ctx context.Context, nodes []*deployment.Node, duration time.Duration, directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(callNodes(nodes, func(_ int, n *deployment.Node) error {
		profile, err := c.clients[n].FetchCPUProfile(ctx, duration)
		if err != nil {
			return err
		}
		return os.WriteFile(filepath.Join(directory, n.Name+"-cpu.pprof"), profile, 0o644)
	})...)
}

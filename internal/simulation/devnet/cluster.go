package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/linkfault"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// NodesDirectoryName is the deployment inside Options.Directory. Once the
	// cluster has stopped, deleting it deletes all keys and data.
	NodesDirectoryName = "nodes"
	lockFileName       = ".lock"
	stopTimeout        = 5 * time.Second
)

// Cluster is a running local cluster. It is safe for concurrent use.
type Cluster struct {
	// Controller has the Genesis, the Nodes with their endpoints and keys, and the Ledger client.
	*Controller
	// OwnerKey registers publishers. SigningKey is the servers' key for checkpoints.
	OwnerKey, SigningKey *protocol.PrivateKey

	supervisor *supervisor
	// proxies is nil without Options.ProxiesServers.
	proxies *linkfault.Network
	// lifetime ends when Stop is called.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// cleanups run in reverse order in Stop.
	cleanups []func()
	stopOnce sync.Once
}

// Start creates a cluster in options.Directory, or restarts the one that is
// there, and returns when every node is ready. ctx bounds the start only; the
// nodes run until Stop is called or this process ends.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{}
	c.lifetime, c.endLifetime = context.WithCancelCause(context.Background())
	err := c.open(options)
	if err == nil {
		err = c.startNodes(ctx, c.Nodes)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// Stop ends all faults and nodes, and waits for their exit. The data stays.
func (c *Cluster) Stop() {
	c.stopOnce.Do(func() {
		c.endLifetime(errClusterStopped)
		for _, cleanup := range slices.Backward(c.cleanups) {
			cleanup()
		}
	})
}

// CheckExits returns an error that quotes the log of each node that has exited unexpectedly, or nil.
func (c *Cluster) CheckExits() error {
	c.supervisor.mutex.Lock()
	defer c.supervisor.mutex.Unlock()
	return errors.Join(c.supervisor.unexpectedExits...)
}

// GetPID returns the process ID of n's latest run.
func (c *Cluster) GetPID(n *deployment.Node) int {
	return c.supervisor.getProcess(n).command.Process.Pid
}

// PrioritizeServers lowers the scheduling priority of this process and of the running aggregators
// for good, since raising the servers' would need a privilege. It has an effect only on Linux.
func (c *Cluster) PrioritizeServers() error {
	const clientNiceIncrement, aggregatorNiceIncrement = 5, 15
	err := lowerPriority(os.Getpid(), clientNiceIncrement, false)
	for _, n := range c.Nodes {
		if n.Role == deployment.RoleAggregator {
			err = errors.Join(err, lowerPriority(c.GetPID(n), aggregatorNiceIncrement, true))
		}
	}
	return err
}

func (c *Cluster) open(options Options) (err error) {
	if options.Directory == "" {
		return OptionsError{errors.New("directory is required")}
	}
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	options.LogDirectory = cmp.Or(options.LogDirectory, filepath.Join(options.Directory, "logs"))
	if err := c.lockDirectory(options.Directory); err != nil {
		return OptionsError{err}
	}
	d, err := c.openDeployment(options)
	if err != nil {
		return err
	}
	if c.Controller, err = newController(d); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, c.CloseConnections)
	if c.OwnerKey, err = d.LoadOwnerKey(); err != nil {
		return err
	}
	if c.SigningKey, err = d.LoadSigningKey(); err != nil {
		return err
	}
	if options.ProxiesServers {
		if err := c.startProxies(); err != nil {
			return err
		}
	}
	return c.openSupervisor(options)
}

func (c *Cluster) lockDirectory(directory string) error {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	lock := flock.New(filepath.Join(directory, lockFileName))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("directory %s is in use by a running cluster", directory)
	}
	c.cleanups = append(c.cleanups, func() { _ = lock.Unlock() })
	return nil
}

// openDeployment loads or creates the deployment, and reserves its ports.
func (c *Cluster) openDeployment(options Options) (*deployment.Deployment, error) {
	directory := filepath.Join(options.Directory, NodesDirectoryName)
	if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		if err := c.createDeployment(directory, options); err != nil {
			return nil, err
		}
		return deployment.Load(directory)
	}
	d, err := deployment.Load(directory)
	if err == nil {
		err = options.checkCompatible(d)
	}
	if err != nil {
		return nil, OptionsError{err}
	}
	block, err := reservePortBlock(d.Nodes[0].Host, d.Nodes[0].Port-1)
	if err != nil {
		return nil, fmt.Errorf("the ports of the cluster in %s are in use: %w", options.Directory, err)
	}
	c.cleanups = append(c.cleanups, block.release)
	return d, nil
}

// createDeployment renames a complete deployment to directory, so that an interrupted start can be repeated.
func (c *Cluster) createDeployment(directory string, options Options) error {
	block, err := reserveFreePortBlock()
	if err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, block.release)
	temporaryDirectory, err := os.MkdirTemp(options.Directory, "."+NodesDirectoryName+"-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	description, err := options.buildDescription(block)
	if err == nil {
		_, _, err = deployment.Create(temporaryDirectory, description)
	}
	if err != nil {
		return OptionsError{err}
	}
	return os.Rename(temporaryDirectory, directory)
}

func (c *Cluster) openSupervisor(options Options) error {
	if err := os.MkdirAll(options.LogDirectory, 0o755); err != nil {
		return err
	}
	watchdog, err := startWatchdog()
	if err != nil {
		return err
	}
	c.supervisor = &supervisor{
		options: options, watchdog: watchdog,
		processes: map[*deployment.Node]*process{}, exitedCPUSeconds: map[*deployment.Node]float64{},
	}
	c.cleanups = append(c.cleanups, func() {
		ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
		defer cancel()
		c.supervisor.stopNodes(ctx)
	})
	return nil
}

// startNodes starts those of nodes that are not running, and waits until all are ready.
func (c *Cluster) startNodes(ctx context.Context, nodes []*deployment.Node) error {
	for _, n := range nodes {
		if err := c.supervisor.startNode(n); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeoutCause(ctx, readyTimeout, fmt.Errorf("timeout after %s", readyTimeout))
	defer cancel()
	// A restart clears a node's network faults, so they are set again before anything else.
	for _, check := range []func(context.Context, *deployment.Node) error{c.restoreNetworkFaults, checkReady} {
		for _, n := range nodes {
			if err := c.waitForNode(ctx, n, nodes, check); err != nil {
				return err
			}
		}
	}
	return nil
}

// waitForNode waits until check accepts n. It fails as soon as one of started exits.
func (c *Cluster) waitForNode(ctx context.Context, n *deployment.Node, started []*deployment.Node, check func(context.Context, *deployment.Node) error) error {
	var reason error
	err := wait.Until(ctx, readyPollInterval, func() (bool, error) {
		for _, other := range started {
			if p := c.supervisor.getProcess(other); p.hasExited() {
				return false, p.describeExit()
			}
		}
		err := check(ctx, n)
		if ctx.Err() == nil {
			reason = err
		}
		return err == nil, nil
	})
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%s is not ready (%w): %w; %s", n.Name, err, cmp.Or(reason, err), c.supervisor.getProcess(n).readLogExcerpt())
	}
	return err
}

func checkReady(ctx context.Context, n *deployment.Node) error {
	_, err := fetchPath(ctx, n, node.ReadinessPath)
	return err
}

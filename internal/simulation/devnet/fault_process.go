package devnet

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

// faultFunction applies a fault to targets until it is over, and returns what it
// observed. It may leave them killed, but not paused.
type faultFunction func(ctx context.Context, fault *Fault, targets []*process) (detail string, err error)

// injectProcessFault disrupts the targets of fault and then, whatever happened, restarts those that have exited.
func (c *Cluster) injectProcessFault(ctx context.Context, fault *Fault, observation *Observation, disrupt faultFunction) error {
	nodes, release, err := c.claimTargets(ctx, fault, observation)
	if err != nil {
		return err
	}
	defer release()
	var targets []*process
	for _, n := range nodes {
		targets = append(targets, c.supervisor.getProcess(n))
	}
	observation.Detail, err = disrupt(ctx, fault, targets)
	if ctx.Err() != nil {
		return errors.Join(context.Cause(ctx), c.restartWithoutWaiting(nodes))
	}
	recoveryStart := time.Now()
	if err := errors.Join(err, c.startNodes(ctx, nodes)); err != nil {
		return err
	}
	observation.RecoverySeconds = time.Since(recoveryStart).Seconds()
	return nil
}

// KillNode kills n, which frees its ports, and keeps other faults from it until
// restart is called. restart returns when n is ready.
func (c *Cluster) KillNode(ctx context.Context, n *deployment.Node) (restart func(context.Context) error, err error) {
	nodes, release, err := c.claimTargets(ctx, &Fault{Kind: FaultKill, NodeNames: []string{n.Name}}, &Observation{})
	if err != nil {
		return nil, err
	}
	c.supervisor.getProcess(n).kill()
	return func(ctx context.Context) error {
		defer release()
		return c.startNodes(ctx, nodes)
	}, nil
}

// restartWithoutWaiting undoes a cancelled fault.
func (c *Cluster) restartWithoutWaiting(nodes []*deployment.Node) error {
	if c.lifetime.Err() != nil {
		return nil
	}
	for _, n := range nodes {
		if err := c.supervisor.startNode(n); err != nil {
			return err
		}
	}
	go func() { _ = c.startNodes(c.lifetime, nodes) }() // restores their network faults; exits are reported separately
	return nil
}

func (c *Cluster) pauseNodes(ctx context.Context, fault *Fault, targets []*process) (string, error) {
	for _, p := range targets {
		defer p.resume()
		if err := p.pause(ctx); err != nil {
			return "", err
		}
	}
	fault.notifyStart()
	if err := wait.Sleep(ctx, fault.Duration); err != nil {
		return "", err
	}
	for _, p := range targets {
		if !isProcessStopped(p.command.Process.Pid) {
			return "", fmt.Errorf("no effect: %s did not stay stopped", p.node.Name)
		}
	}
	return fmt.Sprintf("the processes were stopped for %s", fault.Duration), nil
}

// killAll kills all targets at the same moment. Except in a restart of the
// whole cluster, a target that had already exited is an error.
func killAll(fault *Fault, targets []*process) error {
	var errs []error
	for _, p := range targets {
		if p.hasExited() && fault.Kind != FaultRestart {
			errs = append(errs, fmt.Errorf("no effect: %w", p.describeExit()))
		}
		p.isExitExpected.Store(true)
		p.sendSignal(syscall.SIGKILL)
	}
	for _, p := range targets {
		<-p.exited
	}
	return errors.Join(errs...)
}

func (c *Cluster) killNodes(ctx context.Context, fault *Fault, targets []*process) (string, error) {
	if err := killAll(fault, targets); err != nil {
		return "", err
	}
	fault.notifyStart()
	return fmt.Sprintf("the processes died of SIGKILL and stayed down for %s", fault.Duration), wait.Sleep(ctx, fault.Duration)
}

func (c *Cluster) restartInTurn(ctx context.Context, fault *Fault, targets []*process) (string, error) {
	fault.notifyStart()
	for _, p := range targets {
		if p.hasExited() {
			return "", fmt.Errorf("no effect: %w", p.describeExit())
		}
		p.isExitExpected.Store(true)
		p.sendSignal(syscall.SIGTERM)
		select {
		case <-p.exited:
		case <-time.After(readyTimeout):
			p.kill()
		}
		if !p.command.ProcessState.Success() {
			return "", p.describeExit()
		}
		if err := wait.Sleep(ctx, fault.Duration); err != nil {
			return "", err
		}
		if err := c.startNodes(ctx, []*deployment.Node{p.node}); err != nil {
			return "", err
		}
	}
	return "each process exited with status 0, and was ready before the next one stopped", nil
}

func (c *Cluster) fillDisks(ctx context.Context, fault *Fault, targets []*process) (string, error) {
	logOffsets := map[*process]int64{}
	for _, p := range targets {
		if p.hasExited() {
			return "", fmt.Errorf("no effect: %w", p.describeExit())
		}
		logOffsets[p] = p.getLogSize()
		p.isExitExpected.Store(true)
		unblock, err := blockFileWrites(p.command.Process.Pid)
		defer p.endFullDisk(unblock)
		if err != nil {
			return "", fmt.Errorf("%s: %w", p.node.Name, err)
		}
	}
	fault.notifyStart()
	if err := wait.Sleep(ctx, fault.Duration); err != nil {
		return "", err
	}
	exitedCount := 0
	for _, p := range targets {
		if !strings.Contains(p.readLog(logOffsets[p], maxLogReadBytes), syscall.EFBIG.Error()) {
			return "", fmt.Errorf("no effect: %s logged no failed write in %s", p.node.Name, fault.Duration)
		}
		if p.hasExited() {
			exitedCount++
		}
	}
	return fmt.Sprintf("each node logged a failed write, and %d of %d exited", exitedCount, len(targets)), nil
}

// endFullDisk removes the limit, and gives a node whose write has just failed the time to exit.
func (p *process) endFullDisk(unblock func()) {
	if unblock != nil && !p.hasExited() {
		unblock()
		select {
		case <-p.exited:
		case <-time.After(probeTimeout):
		}
	}
	p.isExitExpected.Store(false)
}

package devnet

import (
	"errors"
	"os"
	"syscall"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

// GetCPUSeconds returns the user and system time of each role's nodes since Start, exited processes included.
func (c *Cluster) GetCPUSeconds() map[deployment.Role]float64 {
	cpuSeconds := map[deployment.Role]float64{}
	for _, n := range c.Nodes {
		c.supervisor.mutex.Lock()
		p, exitedCPUSeconds := c.supervisor.processes[n], c.supervisor.exitedCPUSeconds[n]
		c.supervisor.mutex.Unlock()
		cpuSeconds[n.Role] += exitedCPUSeconds + p.getCPUSeconds()
	}
	return cpuSeconds
}

func (p *process) getCPUSeconds() float64 {
	if !p.hasExited() {
		if cpuSeconds, err := readCPUSeconds(p.command.Process.Pid); err == nil {
			p.lastCPUSeconds.Store(cpuSeconds)
			return cpuSeconds
		} else if !p.isReaped() {
			cpuSeconds, _ = p.lastCPUSeconds.Load().(float64)
			return cpuSeconds
		}
		<-p.exited
	}
	state := p.command.ProcessState
	return (state.UserTime() + state.SystemTime()).Seconds()
}

func (p *process) isReaped() bool {
	return errors.Is(p.command.Process.Signal(syscall.Signal(0)), os.ErrProcessDone)
}

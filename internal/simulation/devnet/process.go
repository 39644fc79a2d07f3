package devnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
)

const (
	maxQuotedLogBytes = 4 << 10
	maxLogReadBytes   = 1 << 20
)

var errClusterStopped = errors.New("the cluster has stopped")

// process is one run of a node.
type process struct {
	node    *deployment.Node
	command *exec.Cmd
	logPath string
	// logOffset is the size of the log file when the process started.
	logOffset int64
	// isExitExpected is set by whoever is about to end the process or to make it fail.
	isExitExpected atomic.Bool
	exited         chan struct{}
	// lastCPUSeconds is the last reading of the running process, which stands in for a failed one.
	lastCPUSeconds atomic.Value
}

// supervisor starts the nodes and remembers their latest processes.
type supervisor struct {
	options  Options
	watchdog *watchdog

	mutex            sync.Mutex // guards the fields below
	isStopping       bool
	processes        map[*deployment.Node]*process
	exitedCPUSeconds map[*deployment.Node]float64 // of the processes before the latest
	unexpectedExits  []error
}

func (s *supervisor) getProcess(n *deployment.Node) *process {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.processes[n]
}

// startNode starts n unless it is running.
func (s *supervisor) startNode(n *deployment.Node) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.processes[n]
	if s.isStopping {
		return errClusterStopped
	} else if previous != nil && !previous.hasExited() {
		return nil
	}
	p, err := s.startProcess(n)
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	if previous != nil {
		s.exitedCPUSeconds[n] += previous.getCPUSeconds()
	}
	s.processes[n] = p
	return nil
}

func (s *supervisor) startProcess(n *deployment.Node) (*process, error) {
	p := &process{node: n, logPath: filepath.Join(s.options.LogDirectory, n.Name+".log"), exited: make(chan struct{})}
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	p.logOffset = p.getLogSize()
	configPath := n.ConfigPath()
	if s.options.ProxiesServers && n.Role == deployment.RoleServer {
		configPath = filepath.Join(n.Directory, proxiedConfigFileName)
	}
	p.command = exec.Command(s.options.Executable, string(n.Role), "--config", configPath)
	p.command.Env = append(os.Environ(), "GOMAXPROCS="+strconv.Itoa(getMaxProcs(n.Role)))
	p.command.SysProcAttr = s.watchdog.getGroupAttributes()
	// Hiding the *os.File makes exec copy through a pipe, so a node with a full disk can still log.
	p.command.Stdout = struct{ io.Writer }{logFile}
	p.command.Stderr = p.command.Stdout
	if err := p.command.Start(); err != nil {
		return nil, errors.Join(err, logFile.Close())
	}
	go func() {
		_ = p.command.Wait() // ProcessState has the outcome
		_ = logFile.Close()
		if !p.isExitExpected.Load() {
			s.reportUnexpectedExit(p.describeExit())
		}
		close(p.exited)
	}()
	return p, nil
}

func (s *supervisor) reportUnexpectedExit(err error) {
	s.mutex.Lock()
	s.unexpectedExits = append(s.unexpectedExits, err)
	s.mutex.Unlock()
	if s.options.OnUnexpectedExit != nil {
		s.options.OnUnexpectedExit(err)
	}
}

// stopNodes asks every node to stop, kills those that outlast ctx, and refuses later starts.
func (s *supervisor) stopNodes(ctx context.Context) {
	s.mutex.Lock()
	s.isStopping = true // processes no longer changes
	s.mutex.Unlock()
	for _, p := range s.processes {
		p.isExitExpected.Store(true)
		p.sendSignal(syscall.SIGTERM)
		p.sendSignal(syscall.SIGCONT)
	}
	for _, p := range s.processes {
		select {
		case <-p.exited:
		case <-ctx.Done():
			p.kill()
		}
	}
	s.watchdog.killGroup()
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal does nothing if the process has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// kill sends SIGKILL and waits for the exit.
func (p *process) kill() {
	p.isExitExpected.Store(true)
	p.sendSignal(syscall.SIGKILL)
	<-p.exited
}

// pause sends SIGSTOP and waits until the process has stopped. The caller must call resume, also after an error.
func (p *process) pause(ctx context.Context) error {
	p.sendSignal(syscall.SIGSTOP)
	return wait.Until(ctx, stopPollInterval, func() (bool, error) {
		if p.hasExited() {
			return false, p.describeExit()
		}
		return isProcessStopped(p.command.Process.Pid), nil
	})
}

func (p *process) resume() { p.sendSignal(syscall.SIGCONT) }

func (p *process) getLogSize() int64 {
	info, err := os.Stat(p.logPath)
	if err != nil {
		return 0
	}
	return info.Size()
}

// readLog returns at most maxBytes of the log from offset on.
func (p *process) readLog(offset, maxBytes int64) string {
	file, err := os.Open(p.logPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	content, _ := io.ReadAll(io.NewSectionReader(file, offset, maxBytes))
	return string(content)
}

// readLogExcerpt returns the end of this process's log or, if it crashed, the start of the crash report.
func (p *process) readLogExcerpt() string {
	offset := max(p.logOffset, p.getLogSize()-maxLogReadBytes)
	text := "\n" + p.readLog(offset, maxLogReadBytes)
	start := max(0, len(text)-maxQuotedLogBytes)
	for _, marker := range []string{"\npanic: ", "\nfatal error: "} {
		if index := strings.Index(text, marker); index >= 0 {
			start = index
		}
	}
	_, text, _ = strings.Cut(text[start:min(len(text), start+maxQuotedLogBytes)], "\n")
	return fmt.Sprintf("from %s:\n  %s", p.logPath, strings.ReplaceAll(strings.TrimSpace(text), "\n", "\n  "))
}

func (p *process) describeExit() error {
	return fmt.Errorf("%s exited (%s); %s", p.node.Name, p.command.ProcessState, p.readLogExcerpt())
}

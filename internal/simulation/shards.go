package simulation

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// filesPerSession covers a session's connection, one to a further replica, and one to an aggregator during a fault.
const filesPerSession = 3

// filesPerCheatedSession adds the aggregators to which a session attests when the provider relays nothing.
const filesPerCheatedSession = 7

// countShards returns the number of load processes for s, and of those with traffic. Beside many independent clients, the first serves only the cheats.
func countShards(s *scenario.Scenario) (shardCount, trafficShardCount int, err error) {
	trafficShardCount, err = countTrafficShards(s)
	if len(s.Cheats) > 0 && (trafficShardCount > 1 || load.HasManySessions(s)) {
		return trafficShardCount + 1, trafficShardCount, err
	}
	return trafficShardCount, trafficShardCount, err
}

// countTrafficShards returns how many load processes the limit on open files requires for s.
func countTrafficShards(s *scenario.Scenario) (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil || s.Readers.Connections != scenario.ConnectionsIndependent {
		return 1, err
	}
	sessionCount := s.Readers.OnlineFraction*float64(s.Readers.Count) + float64(s.Publishers.Count)
	fileCount := sessionCount * filesPerSession
	if len(s.Cheats) > 0 {
		fileCount = sessionCount * filesPerCheatedSession
	}
	return int(math.Ceil(fileCount / float64(limit.Cur))), nil
}

// countShardCores returns the GOMAXPROCS of each of shardCount load processes. A garbage
// collection takes every idle thread of the clients, which would keep the nodes from the cores.
func countShardCores(shardCount int) int {
	// minClientCores is the number of cores up to which the clients use all, and not three quarters.
	const minClientCores = 16
	coreCount := runtime.GOMAXPROCS(0)
	return max(2, (max(min(coreCount, minClientCores), coreCount*3/4)+shardCount-1)/shardCount)
}

// shardProcess is a "tallyrod load" that runs a shard other than 0.
type shardProcess struct {
	command            *exec.Cmd
	input              io.Writer
	output             io.Reader
	directory, logPath string
}

// progressWriter passes each line of a load process on as progress.
type progressWriter struct{ *run }

func (w progressWriter) Write(lines []byte) (int, error) {
	for line := range bytes.Lines(lines) {
		w.printProgress("%s", bytes.TrimSpace(line))
	}
	return len(lines), nil
}

// startShards starts the preload of every shard but 0. The processes end with ctx.
func (r *run) startShards(ctx context.Context) error {
	for index := 1; index < r.shardCount; index++ {
		shard, err := r.startShard(ctx, index)
		if err != nil {
			return fmt.Errorf("start load process %d: %w", index, err)
		}
		r.shards = append(r.shards, shard)
	}
	return nil
}

func (r *run) startShard(ctx context.Context, index int) (*shardProcess, error) {
	name, nodesDirectory := fmt.Sprint("load-", index), r.getPath(devnet.NodesDirectoryName)
	shard := &shardProcess{directory: filepath.Join(nodesDirectory, name), logPath: filepath.Join(r.getPath(logsDirectoryName), name+".log")}
	if r.WritesHistory {
		shard.directory = r.getPath(name)
	}
	executable, executableErr := os.Executable()
	logFile, err := os.Create(shard.logPath)
	if err := errors.Join(executableErr, err); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = logFile.Close() }) // the process ends with ctx too
	shard.command = exec.CommandContext(ctx, executable, "load", r.ScenarioPath, "--config", filepath.Join(nodesDirectory, deployment.OwnerFileName),
		"--shard", fmt.Sprintf("%d/%d", index, r.shardCount), "--start-time", "-", "--output-directory", shard.directory,
		"--transport", string(r.Scenario.Transport), "--confirmation", string(r.Scenario.Readers.Confirmation), "--connections", string(r.Scenario.Readers.Connections))
	shard.command.Env, shard.command.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", countShardCores(r.trafficShardCount))), logFile
	if index == 1 && r.trafficShardCount < r.shardCount { // This process has no traffic to report.
		shard.command.Stderr = io.MultiWriter(logFile, progressWriter{r})
	}
	var outputErr error
	shard.input, err = shard.command.StdinPipe()
	shard.output, outputErr = shard.command.StdoutPipe()
	if err := errors.Join(err, outputErr); err != nil {
		return nil, err
	}
	return shard, shard.command.Start()
}

func (p *shardProcess) waitForPreload() error {
	_, err := bufio.NewReader(p.output).ReadString('\n')
	return p.wrapError(err)
}

// runLoad returns when the shard has sent its traffic from start on, and has drained.
func (p *shardProcess) runLoad(start time.Time) error {
	_, err := fmt.Fprintln(p.input, start.Format(time.RFC3339Nano))
	return p.wrapError(errors.Join(err, p.command.Wait()))
}

func (p *shardProcess) mergeHistory(merged *history.History) error {
	return merged.ReadFile(filepath.Join(p.directory, history.FileName))
}

func (p *shardProcess) wrapError(err error) error {
	if err != nil {
		return fmt.Errorf("a load process failed, see %s: %w", p.logPath, err)
	}
	return nil
}

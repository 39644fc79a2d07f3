// Package interop tests Tallyrod against other projects' clients. It is a module
// of its own, so that their dependencies stay out of Tallyrod's.
package interop

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

// executable is built once from the parent module.
var executable string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "tallyrod-interop")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	executable = filepath.Join(directory, "tallyrod")
	if output, err := exec.Command("go", "-C", "..", "build", "-o", executable, "./cmd/tallyrod").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, output))
	}
	m.Run()
}

// cluster is a devnet whose directory is the working directory of each command.
type cluster struct {
	*deployment.Deployment
	t         *testing.T
	directory string
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{t: t, directory: t.TempDir()}
	c.startProcess(new(any), "devnet", "--directory", c.directory, "--validators", "4", "--block-interval", "100ms", "--plaintext")
	var err error
	c.Deployment, err = deployment.Load(filepath.Join(c.directory, devnet.NodesDirectoryName))
	testutil.RequireNoError(t, err)
	return c
}

func (c *cluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(executable, arguments...)
	command.Dir, command.Stderr = c.directory, c.t.Output()
	return command
}

func (c *cluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.newCommand(arguments...).Output()
	testutil.RequireNoError(c.t, err)
	return string(output)
}

// startProcess decodes the command's first result. The end of the test calls stop too.
func (c *cluster) startProcess(result any, arguments ...string) (stop func()) {
	c.t.Helper()
	command := c.newCommand(append(arguments, "--json")...)
	output, err := command.StdoutPipe()
	testutil.RequireNoError(c.t, err)
	testutil.RequireNoError(c.t, command.Start())
	stop = sync.OnceFunc(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // Wait reports an earlier exit
		if err := command.Wait(); err != nil {
			c.t.Errorf("%s: %v", arguments, err)
		}
	})
	c.t.Cleanup(stop)
	testutil.RequireNoError(c.t, json.NewDecoder(output).Decode(result))
	return stop
}

func (c *cluster) writeFile(name string, content []byte) {
	c.t.Helper()
	path := filepath.Join(c.directory, name)
	testutil.RequireNoError(c.t, os.MkdirAll(filepath.Dir(path), 0o700))
	testutil.RequireNoError(c.t, os.WriteFile(path, content, 0o644))
}

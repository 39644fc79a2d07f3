package devnet

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/deployment"
)

const (
	// socketName is in the nodes directory, which only its owner can enter.
	socketName           = "control.sock"
	socketFaultPath      = "/v1/fault"
	maxFaultRequestBytes = 1 << 20
)

// faultResponse answers a Fault on the control socket.
type faultResponse struct {
	Observation Observation `json:"observation"`
	Error       string      `json:"error,omitempty"`
}

// withShortSocketPath calls use with a path to the socket in nodesDirectory
// that fits the 104 bytes of a socket address, however long the real one is.
func withShortSocketPath(nodesDirectory string, use func(path string) error) error {
	target, err := filepath.Abs(nodesDirectory)
	if err != nil {
		return err
	}
	linkDirectory, err := os.MkdirTemp("/tmp", "tallyrod-") // TMPDIR may be long too
	if err != nil {
		return err
	}
	defer os.RemoveAll(linkDirectory)
	link := filepath.Join(linkDirectory, NodesDirectoryName)
	if err := os.Symlink(target, link); err != nil {
		return err
	}
	return use(filepath.Join(link, socketName))
}

// ServeFaults accepts faults from [InjectInDirectory] until Stop. It calls
// onFault with the outcome of each.
func (c *Cluster) ServeFaults(onFault func(Observation, error)) error {
	socketPath := filepath.Join(c.Directory, socketName)
	if err := os.Remove(socketPath); err != nil && !errors.Is(err, fs.ErrNotExist) { // left by a supervisor that was killed
		return err
	}
	var listener *net.UnixListener
	err := withShortSocketPath(c.Directory, func(path string) (err error) {
		listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: path})
		return err
	})
	if err != nil {
		return fmt.Errorf("control socket %s: %w", socketPath, err)
	}
	listener.SetUnlinkOnClose(false)
	routes := http.NewServeMux()
	routes.HandleFunc("POST "+socketFaultPath, func(writer http.ResponseWriter, request *http.Request) {
		var fault Fault
		var response faultResponse
		err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxFaultRequestBytes)).Decode(&fault)
		if err == nil {
			response.Observation, err = c.Inject(request.Context(), fault)
			onFault(response.Observation, err)
		}
		if err != nil {
			response.Error = err.Error()
		}
		_ = json.NewEncoder(writer).Encode(response)
	})
	server := &http.Server{Handler: routes, ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }()
	c.cleanups = append(c.cleanups, func() { _, _ = server.Close(), os.Remove(socketPath) })
	return os.Chmod(socketPath, 0o600)
}

// InjectInDirectory runs fault on the devnet that directory describes: through
// the network if 'tallyrod init' wrote the directory, and otherwise through the
// control socket of a running 'tallyrod devnet'. An error that names the wrong
// directory is an OptionsError.
func InjectInDirectory(ctx context.Context, directory string, fault Fault) (Observation, error) {
	if _, err := os.Stat(filepath.Join(directory, deployment.DescriptionFileName)); err != nil {
		return injectThroughSocket(ctx, directory, fault)
	}
	controller, err := OpenController(directory)
	if err != nil {
		return Observation{}, OptionsError{err}
	}
	defer controller.CloseConnections()
	return controller.Inject(ctx, fault)
}

func injectThroughSocket(ctx context.Context, directory string, fault Fault) (Observation, error) {
	var conn net.Conn
	err := withShortSocketPath(filepath.Join(directory, NodesDirectoryName), func(path string) (err error) {
		conn, err = net.Dial("unix", path)
		return errors.Unwrap(err) // the temporary path is of no use to the caller
	})
	if err != nil {
		return Observation{}, OptionsError{fmt.Errorf("no devnet is running in directory %s: %w", directory, err)}
	}
	defer conn.Close()
	body, err := json.Marshal(fault)
	if err != nil {
		return Observation{}, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://devnet"+socketFaultPath, bytes.NewReader(body))
	if err != nil {
		return Observation{}, err
	}
	result, err := (&http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}).RoundTrip(request)
	if err != nil {
		return Observation{}, fmt.Errorf("control socket: %w", err)
	}
	defer result.Body.Close()
	var response faultResponse
	if err := json.NewDecoder(result.Body).Decode(&response); err != nil {
		return Observation{}, fmt.Errorf("control socket: status %d: %w", result.StatusCode, err)
	}
	if response.Error != "" {
		return response.Observation, errors.New(response.Error)
	}
	return response.Observation, nil
}

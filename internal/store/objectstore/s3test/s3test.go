// Package s3test runs a SeaweedFS server on loopback for tests.
package s3test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/internal/store/objectstore"
)

const (
	host         = "127.0.0.1"
	startTimeout = 2 * time.Minute
)

// Server is a running SeaweedFS with one empty bucket.
type Server struct {
	Config objectstore.Config
	// Client reads and damages objects.
	Client  *minio.Client
	t       *testing.T
	process *os.Process
}

var setEnvironment = sync.OnceValue(func() error {
	return errors.Join(os.Setenv("AWS_ACCESS_KEY_ID", "test-access-key"), os.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret-key"), os.Unsetenv("AWS_SESSION_TOKEN"))
})

// SetCredentials puts the test credentials in the environment until the process exits. Unlike t.Setenv, it allows t.Parallel.
func SetCredentials(t *testing.T) { testutil.RequireNoError(t, setEnvironment()) }

// Start runs the server until t ends, and sets its credentials in the
// environment. It skips t if the program weed is not on PATH.
func Start(t *testing.T) *Server {
	t.Helper()
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip("this test needs SeaweedFS: the program weed is not on PATH (.ci/run installs it)")
	}
	SetCredentials(t)
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "weed.log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	portFlags, address := allocatePorts(t)
	command := exec.CommandContext(t.Context(), "weed", append([]string{
		"-logtostderr", "server", "-dir=.", "-ip=" + host, "-ip.bind=" + host, "-master.telemetry=false",
		"-master.electionTimeout=500ms", "-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=64MiB",
		"-s3", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock",
	}, portFlags...)...)
	command.Dir, command.Stdout, command.Stderr = directory, logFile, logFile
	// A new master delays each volume after the first by 2.5 s.
	command.Env = append(os.Environ(), "WEED_MASTER_VOLUME_GROWTH_COPY_1=1")
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = command.Wait() }) // The end of t's context has killed it.
	s := &Server{Config: objectstore.Config{Endpoint: "http://" + address, Bucket: "tallyrod", PathStyle: new(true)}, t: t, process: command.Process}
	if s.Client, err = minio.New(address, &minio.Options{Creds: credentials.NewEnvAWS(), Region: "us-east-1", MaxRetries: 1}); err != nil {
		t.Fatal(err)
	}
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		if err := s.prepareBucket(); err == nil {
			return s
		} else if time.Now().After(deadline) {
			output, _ := os.ReadFile(logFile.Name())
			t.Fatalf("SeaweedFS is not ready after %s: %v\n%s", startTimeout, err, output)
		}
	}
}

// allocatePorts returns a flag with a free port for each of the server's listeners, and the S3 address.
func allocatePorts(t *testing.T) (flags []string, s3Address string) {
	for _, name := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		s3Address = testutil.ReserveAddress(t)
		port := strings.TrimPrefix(s3Address, host+":")
		flags = append(flags, fmt.Sprintf("-%s=%s", name, port))
		if service, isGRPC := strings.CutSuffix(name, ".port.grpc"); isGRPC {
			// No flag moves this socket, and a killed server leaves it behind.
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", service, port)) })
		}
	}
	return flags, s3Address
}

// prepareBucket succeeds once the bucket exists and accepts an object.
func (s *Server) prepareBucket() error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
	defer cancel()
	_ = s.Client.MakeBucket(ctx, s.Config.Bucket, minio.MakeBucketOptions{}) // An earlier attempt may have made it.
	if _, err := s.Client.PutObject(ctx, s.Config.Bucket, "probe", strings.NewReader("probe"), 5, minio.PutObjectOptions{}); err != nil {
		return err
	}
	return s.Client.RemoveObject(ctx, s.Config.Bucket, "probe", minio.RemoveObjectOptions{})
}

// ListObjects returns the sorted names that contain substring.
func (s *Server) ListObjects(substring string) (names []string) {
	s.t.Helper()
	for object := range s.Client.ListObjectsIter(s.t.Context(), s.Config.Bucket, minio.ListObjectsOptions{Recursive: true}) {
		if object.Err != nil {
			s.t.Fatal(object.Err)
		}
		if strings.Contains(object.Key, substring) {
			names = append(names, object.Key)
		}
	}
	return names
}

// Pause stops the server's process, so that requests get no answer until resume is called.
func (s *Server) Pause() (resume func()) {
	signalProcess := func(signal syscall.Signal) {
		if err := s.process.Signal(signal); err != nil {
			s.t.Fatal(err)
		}
	}
	signalProcess(syscall.SIGSTOP)
	return func() { signalProcess(syscall.SIGCONT) }
}

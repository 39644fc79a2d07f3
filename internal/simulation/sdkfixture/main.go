// Command sdkfixture adds a server to a running devnet, for the tests of sdk/typescript.
//
//	sdkfixture DIRECTORY branch KEY...   a cheating server with a private branch of the log
//	sdkfixture DIRECTORY successor       the server of an empty successor log, which it registers
//
// It prints its loopback URL when it is ready, and exits at the end of standard input.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/deployment"
	"github.com/tallyrod/tallyrod/internal/devnet"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/transport"
)

func main() {
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // a read error ends the process too
		cancel()
	}()
	if err := runFixture(ctx, os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "sdkfixture:", err)
		os.Exit(1)
	}
}

func runFixture(ctx context.Context, arguments []string) error {
	if len(arguments) < 2 || (arguments[1] != "branch" && arguments[1] != "successor") {
		return errors.New("expected DIRECTORY branch KEY..., or DIRECTORY successor")
	}
	cluster, err := deployment.Load(filepath.Join(arguments[0], devnet.NodesDirectoryName))
	if err != nil {
		return err
	}
	if !cluster.Genesis.Devnet {
		return fmt.Errorf("directory %s does not hold a devnet", arguments[0])
	}
	server, err := transport.Listen("127.0.0.1:0", transport.ServerOptions{})
	if err != nil {
		return err
	}
	if arguments[1] == "successor" {
		err = startSuccessor(ctx, server, cluster)
	} else {
		err = startBranch(ctx, server, cluster, arguments[2:])
	}
	if err != nil {
		return err
	}
	fmt.Println(server.Endpoint().URL)
	return server.Serve(ctx)
}

func startBranch(ctx context.Context, server *transport.Server, cluster *deployment.Deployment, keys []string) error {
	signingKey, err := cluster.LoadSigningKey()
	if err != nil {
		return err
	}
	return cheat.HandleBranch(ctx, server, cluster.Genesis, signingKey, keys...)
}

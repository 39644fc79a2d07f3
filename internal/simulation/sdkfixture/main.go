// Command sdkfixture changes a running devnet, for the tests of sdk/typescript.
//
//	sdkfixture DIRECTORY branch KEY...   a cheating server with a private branch of the log
//	sdkfixture DIRECTORY move            configuration 1, in which every node has another URL
//	sdkfixture DIRECTORY retire          the owner's retirement of the first log
//	sdkfixture DIRECTORY successor       configuration 2, an empty successor log, and its server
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

	"github.com/tallyrod/tallyrod/internal/net/inbound"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/simulation/cheat"
	"github.com/tallyrod/tallyrod/internal/simulation/devnet"
	"github.com/tallyrod/tallyrod/protocol"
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
	if len(arguments) < 2 {
		return errors.New("expected the arguments DIRECTORY MODE [KEY...]")
	}
	cluster, err := deployment.Load(filepath.Join(arguments[0], devnet.NodesDirectoryName))
	if err != nil {
		return err
	}
	if !cluster.Genesis.Devnet {
		return fmt.Errorf("directory %s does not hold a devnet", arguments[0])
	}
	server, err := inbound.Listen("127.0.0.1:0", inbound.ServerOptions{})
	if err != nil {
		return err
	}
	switch mode := arguments[1]; mode {
	case "branch":
		err = startBranch(ctx, server, cluster, arguments[2:])
	case "move":
		err = moveNodes(ctx, cluster)
	case "retire":
		err = submitAsOwner(ctx, cluster, cluster.Genesis.Log.Descriptor.ComputeID(), protocol.Transaction{Retire: new(protocol.Retirement)})
	case "successor":
		err = startSuccessor(ctx, server, cluster)
	default:
		err = fmt.Errorf("mode is %q; expected branch, move, retire or successor", mode)
	}
	if err != nil {
		return err
	}
	fmt.Println(server.Endpoint().URL)
	return server.Serve(ctx)
}

func startBranch(ctx context.Context, server *inbound.Server, cluster *deployment.Deployment, keys []string) error {
	signingKey, err := cluster.LoadSigningKey()
	if err != nil {
		return err
	}
	return cheat.HandleBranch(ctx, server, cluster.Genesis, signingKey, keys...)
}

package client_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/tallyrod/tallyrod/client"
)

// A publisher writes a manifest, waits until it is saved, reads it back and attests.
func Example() {
	directory, stop := startExampleCluster() // or the directory of "tallyrod devnet"
	defer stop()
	ctx := context.Background()

	config, err := client.LoadConfig(filepath.Join(directory, "client.yaml"))
	if err != nil {
		panic(err)
	}
	c, err := client.Open(ctx, config, filepath.Join(directory, "state"), client.Options{})
	if err != nil {
		panic(err)
	}
	write, err := c.Put(ctx, "alice/manifest", []byte("release 1.0"))
	if err != nil {
		panic(err)
	}
	fmt.Println("version", write.Version, "has a receipt")
	if write, err = c.WaitForWrite(ctx, write, client.WriteSaved); err != nil {
		panic(err)
	}
	fmt.Println("version", write.Version, "is", write.State)

	item, err := c.Get(ctx, "alice/manifest")
	if err != nil {
		panic(err)
	}
	fmt.Println(string(item.Value))
	if err := c.Close(ctx); err != nil { // attests
		panic(err)
	}
	// Output:
	// version 1 has a receipt
	// version 1 is saved
	// release 1.0
}

// Two updates race for one version, and the loser gets proof of the conflict.
func ExampleClient_CompareAndSet() {
	directory, stop := startExampleCluster()
	defer stop()
	ctx := context.Background()
	config, err := client.LoadConfig(filepath.Join(directory, "client.yaml"))
	if err != nil {
		panic(err)
	}
	c, err := client.Open(ctx, config, filepath.Join(directory, "state"), client.Options{})
	if err != nil {
		panic(err)
	}
	defer c.Close(ctx)

	item, err := c.Get(ctx, "alice/lock")
	if err != nil {
		panic(err)
	}
	for _, holder := range []string{"first", "second"} {
		_, err := c.CompareAndSet(ctx, "alice/lock", item.Version, []byte(holder))
		fmt.Println(holder, "conflicts:", errors.Is(err, client.ErrConflict))
	}
	// Output:
	// first conflicts: false
	// second conflicts: true
}

// Many clients share one Network. Each has its own key and views, and sends its own attestation.
func ExampleNetwork_NewClient() {
	directory, stop := startExampleCluster()
	defer stop()
	ctx := context.Background()
	config, err := client.LoadConfig(filepath.Join(directory, "client.yaml"))
	if err != nil {
		panic(err)
	}
	network, err := config.NewNetwork()
	if err != nil {
		panic(err)
	}
	defer network.Close()

	for range 2 {
		reader, err := network.NewClient(client.Options{OnAttestation: func(result client.AttestationResult) {
			fmt.Println(len(result.Acknowledgments), "aggregators acknowledged", result.OperationCount, "operations")
		}})
		if err != nil {
			panic(err)
		}
		if _, err := reader.GetMany(ctx, []client.Query{{Key: "alice/key"}, {Key: "alice/manifest"}}); err != nil {
			panic(err)
		}
		if err := reader.Close(ctx); err != nil {
			panic(err)
		}
	}
	// Output:
	// 3 aggregators acknowledged 2 operations
	// 3 aggregators acknowledged 2 operations
}

// Package mobile is the Go SDK in the types that gomobile can bind to Java, Kotlin and Swift.
// Every call blocks, so an app makes it off the main thread. [GetErrorCode] classifies the message of an error.
package mobile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// retainedOperations keeps the state file of a phone small.
	retainedOperations     = 1000
	signatureCacheCapacity = 1024
)

// Config configures a Client.
type Config struct {
	// GenesisJSON is the content of genesis.json, the client's only source of trust.
	GenesisJSON string
	// StateDirectory is private to the app. It must not be a cache directory, because it holds unsaved writes.
	StateDirectory string
	// SigningKey is the content of a publisher's key file, or empty for a reader.
	SigningKey string
	// Confirmation is "require", "wait", "background", or empty for the SDK's default.
	Confirmation string
	// TimeoutMillis bounds each call. 0 selects the SDK's default, 10 s without progress.
	TimeoutMillis int64
}

// NewConfig returns the configuration of a reader.
func NewConfig(genesisJSON, stateDirectory string) *Config {
	return &Config{GenesisJSON: genesisJSON, StateDirectory: stateDirectory}
}

// Client reads, writes and attests. It is safe for concurrent use.
type Client struct {
	client  *client.Client
	store   *client.DirectoryStore
	timeout time.Duration
}

// Open returns a client with the state in config.StateDirectory. It does not wait for the network.
func Open(config *Config) (*Client, error) {
	if config == nil || config.StateDirectory == "" || config.TimeoutMillis < 0 {
		return nil, newInvalidError(errors.New("the configuration needs a StateDirectory, and a TimeoutMillis that is not negative"))
	}
	genesis, err := protocol.ParseGenesis([]byte(config.GenesisJSON))
	if err != nil {
		return nil, newInvalidError(fmt.Errorf("GenesisJSON: %w", err))
	}
	options := client.Options{Confirmation: client.ConfirmationPolicy(config.Confirmation), RetainedOperations: retainedOperations}
	if config.SigningKey != "" {
		if options.SigningKey, err = parseSigningKey(config.SigningKey); err != nil {
			return nil, err
		}
	}
	network, err := client.NewNetwork(genesis, client.NetworkOptions{SignatureCache: protocol.NewSignatureCache(signatureCacheCapacity)})
	if err != nil {
		return nil, addErrorCode(err)
	}
	c := &Client{timeout: convertMillis(config.TimeoutMillis)}
	if err := c.openClient(network, config.StateDirectory, options); err != nil {
		network.Close()
		return nil, addErrorCode(err)
	}
	return c, nil
}

func (c *Client) openClient(network *client.Network, stateDirectory string, options client.Options) (err error) {
	ctx, cancel := context.WithTimeout(context.Background(), cmp.Or(c.timeout, client.DefaultTimeout))
	defer cancel()
	if c.store, err = client.OpenDirectoryStore(ctx, stateDirectory); err != nil {
		return err
	}
	options.Store = c.store
	if c.client, err = network.NewClient(options); err != nil {
		return errors.Join(err, c.store.Close())
	}
	return nil
}

func (c *Client) newContext() (context.Context, context.CancelFunc) {
	if c.timeout == 0 {
		return context.WithCancel(context.Background())
	}
	return context.WithTimeout(context.Background(), c.timeout)
}

// Attest hands what the client has seen to the audit. An app calls it when it
// leaves the foreground, because the system may then end it without notice.
func (c *Client) Attest() error {
	ctx, cancel := c.newContext()
	defer cancel()
	_, err := c.client.Attest(ctx)
	return addErrorCode(err)
}

// Close attests, and releases the connections and the state directory even if that fails.
func (c *Client) Close() error {
	ctx, cancel := c.newContext()
	defer cancel()
	err := c.client.Close(ctx)
	c.client.Network().Close()
	return addErrorCode(errors.Join(err, c.store.Close()))
}

package aggregator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/protocoltest"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// cluster runs 4 validators, 4 aggregators and a mock server in this process, on real sockets and disks.
type cluster struct {
	testing.TB
	ctx       context.Context
	genesis   *protocol.Genesis
	server    *mockServer
	ledger    *rpc.Client
	configs   []Config
	stops     []func()
	clients   []*transport.Client
	clientKey *protocol.PrivateKey

	validatorStops []func()
}

func (c *cluster) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

// newCluster starts everything except the aggregators.
func newCluster(t testing.TB) *cluster { return newClusterWithBlockInterval(t, 50*time.Millisecond) }

func newClusterWithBlockInterval(t testing.TB, blockInterval time.Duration) *cluster {
	timeout := 1200 * blockInterval
	if _, isBenchmark := t.(*testing.B); isBenchmark {
		timeout = time.Hour
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	c := &cluster{TB: t, ctx: ctx, genesis: protocoltest.NewGenesis(1), stops: make([]func(), 4), clientKey: protocoltest.NewKey("client")}
	c.genesis.StartTime = time.Now().Truncate(time.Millisecond)
	parameters := &c.genesis.Ledger
	parameters.BlockIntervalMillis, parameters.EpochBlocks, parameters.WindowBlocks, parameters.DeadlineBlocks = uint64(blockInterval.Milliseconds()), 50, 4, 20
	path := t.TempDir()
	c.server = startMockServer(c)
	newConfig := func(name string) node.Config {
		config := node.Config{
			GenesisFile: filepath.Join(path, "genesis.json"), KeyFile: filepath.Join(path, name+".key"), DataDirectory: filepath.Join(path, name),
			ListenAddress: testutil.ReserveAddress(c), PeerListenAddress: testutil.ReserveAddress(c), AdminListenAddress: testutil.ReserveAddress(c),
			Plaintext: true, LogLevel: "error",
		}
		c.requireNoError(keyfile.Create(config.KeyFile, protocoltest.NewKey(name)))
		return config
	}
	var validators []node.Config
	var peers []node.PeerConfig
	for index := range 4 {
		validators = append(validators, newConfig(fmt.Sprint("validator", index)))
		c.configs = append(c.configs, Config{Config: newConfig(fmt.Sprint("aggregator", index))})
		c.genesis.Validators[index].URL = "http://" + validators[index].ListenAddress
		c.genesis.Log.AggregatorGroups[0][index].URL = "http://" + c.configs[index].ListenAddress
		peers = append(peers, node.PeerConfig{PublicKey: c.genesis.Validators[index].PublicKey, Address: validators[index].PeerListenAddress})
		client, err := transport.NewClient(c.genesis.Log.AggregatorGroups[0][index], transport.ClientOptions{Stream: true})
		c.requireNoError(err)
		c.Cleanup(client.Close)
		c.clients = append(c.clients, client)
	}
	encoded, err := json.Marshal(c.genesis)
	c.requireNoError(errors.Join(err, os.WriteFile(validators[0].GenesisFile, encoded, 0o600)))
	for _, config := range validators {
		config.Peers = peers
		stop := testutil.RunInBackground(c.ctx, c, func(ctx context.Context) error {
			return ledger.Run(ctx, ledger.Config{Config: config}, func(genesis *protocol.Genesis, cache *protocol.SignatureCache) api.Application {
				return contract.New(genesis, cache)
			})
		})
		c.validatorStops = append(c.validatorStops, stop)
	}
	c.ledger, err = rpc.NewClient(c.genesis, rpc.Options{})
	c.requireNoError(err)
	c.Cleanup(c.ledger.Close)
	testutil.RunInBackground(c.ctx, c, func(ctx context.Context) error {
		return c.ledger.Follow(ctx, func(update rpc.Update) {
			c.server.commitmentEpoch.Store(parameters.EpochAt(update.Tip.Header.Height))
		})
	})
	return c
}

func (c *cluster) runAggregators(indexes ...int) {
	for _, index := range indexes {
		c.stops[index] = testutil.RunInBackground(c.ctx, c, func(ctx context.Context) error { return Run(ctx, c.configs[index]) })
	}
}

// startAggregators also waits for readiness.
func (c *cluster) startAggregators(indexes ...int) {
	c.runAggregators(indexes...)
	for _, index := range indexes {
		c.waitUntil("readiness", func() bool { return c.getPath(index, node.ReadinessPath) == "ok\n" })
	}
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.Helper()
	testutil.WaitUntilInContext(c.ctx, c, description, isDone)
}

// callSignedRoute adds a nonce to request, and skips the signature of response.
func (c *cluster) callSignedRoute(index int, route string, request, response wire.Message) error {
	return c.callAggregator(index, route, protocol.Layout(func(c *wire.Codec) {
		new(protocol.Hash).Code(c)
		request.Code(c)
	}), protocol.Layout(func(c *wire.Codec) {
		new(protocol.Signature).Code(c)
		response.Code(c)
	}))
}

// getPath returns the body of a GET, or nothing if the aggregator does not listen.
func (c *cluster) getPath(index int, path string) string {
	_, body := c.getResponse(index, path)
	return body
}

// getResponse is getPath with the status code, which is 0 if the aggregator does not listen.
func (c *cluster) getResponse(index int, path string) (statusCode int, content string) {
	address := c.configs[index].ListenAddress
	if path == node.MetricsPath {
		address = c.configs[index].AdminListenAddress
	}
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+address+path, nil)
	c.requireNoError(err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.requireNoError(err)
	return response.StatusCode, string(body)
}

// getStatus waits while the aggregator answers 503, as it does until it has its log. Any other failure fails the test.
func (c *cluster) getStatus(index int) (status Status) {
	var body string
	c.waitUntil("the status", func() bool {
		var statusCode int
		statusCode, body = c.getResponse(index, StatusPath)
		return statusCode != http.StatusServiceUnavailable
	})
	c.requireNoError(json.Unmarshal([]byte(body), &status))
	return status
}

// callAggregator repeats a call while the aggregator is unavailable.
func (c *cluster) callAggregator(index int, route string, request, response wire.Message) (err error) {
	var encoded []byte
	c.waitUntil(route, func() bool {
		encoded, err = c.clients[index].Call(c.ctx, route, wire.Encode(request))
		return !protocol.HasCode(err, protocol.CodeUnavailable)
	})
	if err != nil {
		return err
	}
	return wire.Decode(encoded, response)
}

func (c *cluster) newAttestation(operationCount uint64, views ...protocol.Checkpoint) *protocol.Attestation {
	attestation := &protocol.Attestation{Log: c.server.log.ID, Operations: protocol.TreeHead{Size: operationCount}, Views: views}
	attestation.Sign(c.clientKey)
	return attestation
}

// sendAttestation returns the verified acknowledgment with the highest epoch.
func (c *cluster) sendAttestation(attestation *protocol.Attestation, indexes ...int) (covering protocol.Acknowledgment) {
	c.Helper()
	for _, index := range indexes {
		var acknowledgment protocol.Acknowledgment
		c.requireNoError(c.callAggregator(index, protocol.RouteAttest, attestation, &acknowledgment))
		c.requireNoError(c.server.log.VerifyAcknowledgment(c.clients[index].Endpoint().PublicKey, attestation, &acknowledgment))
		if acknowledgment.Epoch >= covering.Epoch {
			covering = acknowledgment
		}
	}
	return covering
}

// waitForRecord returns the first final record that satisfies matches.
func (c *cluster) waitForRecord(matches func(*protocol.Record) bool) (record *protocol.Record) {
	c.Helper()
	errFound := errors.New("found")
	err := c.ledger.FollowRecords(c.ctx, 0, func(final api.Record) error {
		record = new(protocol.Record)
		if err := wire.Decode(final.Data, record); err != nil || !matches(record) {
			return err
		}
		return errFound
	})
	if !errors.Is(err, errFound) {
		c.Fatalf("waiting for a record: %v", err)
	}
	return record
}

func (c *cluster) requireOutcome(epoch uint64, expected protocol.Outcome) *protocol.Verdict {
	c.Helper()
	verdict := c.waitForRecord(func(record *protocol.Record) bool { return record.Verdict != nil && record.Verdict.Epoch == epoch }).Verdict
	if verdict.Outcome != expected {
		c.Fatalf("verdict is %+v; expected outcome %s", verdict, expected)
	}
	return verdict
}

func (c *cluster) waitForEvidence(matches func(*protocol.Evidence) bool) *protocol.Evidence {
	c.Helper()
	return &c.waitForRecord(func(record *protocol.Record) bool {
		return record.Conviction != nil && matches(&record.Conviction.Evidence)
	}).Conviction.Evidence
}

package ledger_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger"
	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/ledgertest"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/net/transport"
	"github.com/tallyrod/tallyrod/internal/platform/keyfile"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/simulation/ledgerfault"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// cluster runs validators in this process, on real sockets and disks.
type cluster struct {
	t          *testing.T
	ctx        context.Context
	genesis    *protocol.Genesis
	configs    []ledger.Config
	stops      []func()
	client     *rpc.Client
	controller *ledgerfault.Controller
}

func startCluster(t *testing.T, mode protocol.FinalityMode) *cluster {
	const validatorCount = 7
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx, genesis: ledgertest.NewGenesis(validatorCount, mode), stops: make([]func(), validatorCount)}
	c.genesis.StartTime, c.genesis.Ledger.BlockIntervalMillis = time.Now().Truncate(time.Millisecond), 100
	directory, controlKey := t.TempDir(), protocol.GenerateKey()
	var addresses []string
	var peers []node.PeerConfig
	var controls []transport.Caller
	for index := range validatorCount {
		addresses = append(addresses, testutil.ReserveAddress(t))
		c.genesis.Validators[index].URL = "https://" + addresses[index]
		peers = append(peers, node.PeerConfig{PublicKey: c.genesis.Validators[index].PublicKey, Address: testutil.ReserveAddress(t)})
		control, err := node.NewControlClient(controlKey, peers[index])
		testutil.RequireNoError(t, err)
		t.Cleanup(control.Close)
		controls = append(controls, control)
	}
	encoded, err := json.Marshal(c.genesis)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "genesis.json"), encoded, 0o600))
	for index := range validatorCount {
		config := ledger.Config{RetainedBlocks: 8, Config: node.Config{
			GenesisFile: filepath.Join(directory, "genesis.json"), KeyFile: filepath.Join(directory, fmt.Sprint(index, ".key")),
			DataDirectory: filepath.Join(directory, fmt.Sprint(index)), ListenAddress: addresses[index], PeerListenAddress: peers[index].Address,
			Peers: peers, ControlKey: controlKey.Public(), LogLevel: "error",
		}}
		testutil.RequireNoError(t, keyfile.Create(config.KeyFile, ledgertest.NewKey(index)))
		c.configs = append(c.configs, config)
		c.start(index)
	}
	c.controller = ledgerfault.NewController(c.genesis, controls)
	c.client, err = rpc.NewClient(c.genesis, rpc.Options{})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.client.Close)
	return c
}

func (c *cluster) start(index int) {
	config := c.configs[index]
	c.stops[index] = testutil.RunInBackground(c.ctx, c.t, func(ctx context.Context) error {
		return ledger.RunWrapped(ctx, config, func(*protocol.Genesis, *protocol.SignatureCache) api.Application { return ledgertest.Application{} }, ledgerfault.WrapValidator)
	})
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	testutil.WaitUntilInContext(c.ctx, c.t, description, isDone)
}

func (c *cluster) waitUntilFinal(validator int, height uint64) (status *api.Status) {
	c.t.Helper()
	c.waitUntil(fmt.Sprintf("validator %d has final height %d", validator, height), func() bool {
		status, _ = c.client.GetStatus(c.ctx, validator, api.StatusRequest{})
		return status != nil && !status.Recovering && status.Final.Height >= height
	})
	return status
}

func receiveMatching[T any](c *cluster, channel <-chan T, matches func(T) bool) (value T) {
	c.t.Helper()
	for {
		select {
		case value = <-channel:
			if matches(value) {
				return value
			}
		case <-c.ctx.Done():
			c.t.Fatalf("timeout while waiting for a %T", value)
		}
	}
}

// checkFork posts a transaction into a 6-block fork and returns its final record.
func (c *cluster) checkFork(transaction []byte) api.Record {
	t := c.t
	updates, records := make(chan rpc.Update, 4096), make(chan api.Record, 16)
	var isInBlock atomic.Bool
	defer testutil.RunInBackground(c.ctx, c.t, func(ctx context.Context) error {
		return c.client.Follow(ctx, func(update rpc.Update) {
			isInBlock.CompareAndSwap(false, len(update.Blocks) > 0)
			updates <- update
		})
	})()
	defer testutil.RunInBackground(c.ctx, c.t, func(ctx context.Context) error {
		return c.client.FollowRecords(ctx, 0, func(record api.Record) error { records <- record; return nil })
	})()
	defer testutil.RunInBackground(c.ctx, c.t, func(ctx context.Context) error {
		return c.client.FollowStates(ctx, func(update rpc.Update) {
			if len(update.Blocks) > 0 {
				t.Errorf("FollowStates received %d blocks; expected none", len(update.Blocks))
			}
		})
	})()
	submitted := make(chan error, 1)
	_, err := c.controller.InjectFork(c.ctx, ledgerfault.ForkOptions{
		Depth: 6,
		// The submission comes after the 13 slots of the fork, so the losers must wait for it.
		OnStart: func() {
			time.AfterFunc(15*c.genesis.Ledger.BlockInterval(), func() { submitted <- c.client.Submit(c.ctx, transaction) })
		},
		IsComplete: func(pending [][]byte) bool {
			return isInBlock.Load() || slices.ContainsFunc(pending, func(other []byte) bool { return bytes.Equal(other, transaction) })
		},
	})
	testutil.RequireNoError(t, errors.Join(err, <-submitted))

	record := receiveMatching(c, records, func(api.Record) bool { return true })
	var holders []protocol.Header
	last := receiveMatching(c, updates, func(update rpc.Update) bool {
		for _, block := range update.Blocks {
			holders = append(holders, block.Header)
		}
		return update.Final.Header.Height >= record.Block.Height
	})
	if len(holders) < 2 || holders[0] == record.Block || !slices.Contains(holders, record.Block) {
		t.Errorf("the follower saw the transaction in %+v; expected an orphaned block, then %+v", holders, record.Block)
	}
	if expected := (ledgertest.State{1}).Encode(); !bytes.Equal(last.Final.State, expected) || !bytes.Equal(last.Tip.State, expected) || !bytes.Equal(record.Data, transaction) {
		t.Errorf("the update is %+v and the record is %+v", last, record)
	}
	return record
}

func (c *cluster) checkLogStatus(validator int) {
	client, err := transport.NewClient(c.genesis.Validators[validator], transport.ClientOptions{})
	testutil.RequireNoError(c.t, err)
	defer client.Close()
	var proof protocol.LogStatusProof
	c.waitUntil("the validator serves a log status", func() bool {
		return transport.CallWire(c.ctx, client, protocol.RouteLogStatus, new(wire.Empty), &proof) == nil
	})
	if err := proof.Verify(c.genesis, nil); err != nil || proof.Status.DecidedEpochs != 1 {
		c.t.Errorf("the log status is %+v, with error %v; expected 1 decided epoch", proof.Status, err)
	}
	request, response := protocol.NewStatusRequest(protocol.GenerateHash()), new(protocol.StatusResponse)
	c.waitUntil("the validator relays a fresh status", func() bool {
		return transport.CallWire(c.ctx, client, protocol.RouteRelayStatus, &request, response) == nil && response.Fresh != nil
	})
	testutil.RequireNoError(c.t, response.Fresh.Verify(c.genesis, c.genesis.ID(), request, nil))
}

func (c *cluster) checkRefusals() {
	if err := c.client.Submit(c.ctx, []byte("malformed")); !protocol.HasCode(err, protocol.CodeInvalid) {
		c.t.Errorf("malformed transaction: %v", err)
	}
	if _, err := c.client.GetRecordProof(c.ctx, 99); !protocol.HasCode(err, protocol.CodeNotFound) {
		c.t.Errorf("missing record: %v", err)
	}
	testutil.RequireNoError(c.t, c.controller.InjectOutage(c.ctx, time.Hour, false))
	if err := c.client.Submit(c.ctx, api.NewUnrelatedTransaction(nil)); !protocol.HasCode(err, protocol.CodeUnavailable) {
		c.t.Errorf("submission during an outage: %v", err)
	}
}

func TestClusterSurvivesForkWipeAndRestart(t *testing.T) {
	for _, mode := range []protocol.FinalityMode{protocol.FinalityQuorum, protocol.FinalityDepth} {
		t.Run(string(mode), func(t *testing.T) {
			c := startCluster(t, mode)
			c.waitUntilFinal(0, 1)
			c.stops[3]()
			testutil.RequireNoError(t, os.RemoveAll(c.configs[3].DataDirectory))
			record := c.checkFork(ledgertest.NewTransaction(api.ClassRegistered, 0, 0, 1))
			c.checkRefusals()

			finalHeight := c.waitUntilFinal(0, record.Block.Height+c.configs[0].RetainedBlocks+1).Final.Height
			for _, stop := range c.stops {
				stop()
			}
			for index := range c.stops {
				c.start(index)
			}
			c.waitUntilFinal(3, finalHeight+5)
			page, err := c.client.GetRecordPage(c.ctx, 3, 0)
			testutil.RequireNoError(t, err)
			var all []api.Record
			err = c.client.VisitRecords(c.ctx, 0, func(record api.Record) error {
				all = append(all, record)
				return nil
			})
			testutil.RequireNoError(t, err)
			proof, err := c.client.GetRecordProof(c.ctx, 0)
			testutil.RequireNoError(t, err)
			if len(all) != 1 || page[0].Block != record.Block || proof.Block != record.Block {
				t.Fatalf("after the restart: records %+v, page %+v, proof %+v; expected %+v", all, page, proof, record)
			}

			c.checkLogStatus(3)

			encoded, err := json.Marshal(proof)
			testutil.RequireNoError(t, err)
			var decoded protocol.RecordProof
			testutil.RequireNoError(t, protocol.DecodeJSON(encoded, &decoded))
			testutil.RequireNoError(t, decoded.Verify(c.genesis, nil))
		})
	}
}

// Package ledger runs one validator: it connects a consensus.Core to the
// clock, to Pebble and to the network. docs/ledger.md describes the ledger.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/consensus"
	"github.com/tallyrod/tallyrod/internal/platform/kvstore"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/relay"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	signatureCacheCapacity = 1 << 14
	// maxQueuedSyncs blocks the core when the disk falls behind, so a block is
	// durable well before it is k deep.
	maxQueuedSyncs = 2
)

// Config is the configuration of a validator. Peers must list every other validator.
type Config struct {
	node.Config `yaml:",inline"`
	// RetainedBlocks is the number of blocks kept below the final one (default
	// 512). A peer that is further behind receives a snapshot instead.
	RetainedBlocks uint64 `yaml:"retained_blocks,omitempty"`
}

// NewApplication constructs the application. cache is shared with the ledger.
type NewApplication func(genesis *protocol.Genesis, cache *protocol.SignatureCache) api.Application

// Inputs are the methods through which time, messages and transactions reach a consensus.Core.
type Inputs interface {
	Tick(clockSlot uint64)
	Receive(from int, message *consensus.Message)
	Submit(transaction []byte) error
}

// WrapCore returns the receiver of a validator's inputs. runStep runs a function with exclusive
// access to core and carries out the effects; it returns false once the validator has stopped.
type WrapCore func(shell *node.Node, core *consensus.Core, runStep func(func()) bool) Inputs

// headsVersion is one value of the core's sequence number. Long polls wait until ended is closed.
type headsVersion struct {
	sequence uint64
	ended    chan struct{}
}

type validator struct {
	node         *node.Node
	index        int
	store        store
	network      *network
	metrics      *metrics
	logStatus    *logStatusCache
	statusSigner atomic.Pointer[consensus.StatusSigner]
	// syncs holds the messages of each step that waits for a sync.
	syncs chan []consensus.Envelope
	// ctx ends when the validator stops. stop ends it with the cause.
	ctx  context.Context
	stop context.CancelCauseFunc

	submitQueues, queryQueues *callQueues
	headsVersion              atomic.Pointer[headsVersion]

	mutex     sync.Mutex // guards the fields below
	core      *consensus.Core
	inputs    Inputs
	readiness readiness
}

// Run runs a validator until ctx ends, and then returns nil. It returns an
// error if it cannot start, if its storage fails, or with
// consensus.ErrFinalityConflict.
func Run(ctx context.Context, config Config, newApplication NewApplication) error {
	return RunWrapped(ctx, config, newApplication, func(_ *node.Node, core *consensus.Core, _ func(func()) bool) Inputs { return core })
}

// RunWrapped is Run with the core behind wrapCore.
func RunWrapped(ctx context.Context, config Config, newApplication NewApplication, wrapCore WrapCore) (err error) {
	shell, err := node.Open(config.Config, "validator")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, shell.Close()) }()
	v := &validator{node: shell, logStatus: newLogStatusCache(), syncs: make(chan []consensus.Envelope, maxQueuedSyncs)}
	v.submitQueues, v.queryQueues = newCallQueues(), newCallQueues()
	v.statusSigner.Store(new(consensus.StatusSigner))
	v.headsVersion.Store(&headsVersion{ended: make(chan struct{})})
	v.ctx, v.stop = context.WithCancelCause(ctx)
	defer v.stop(nil)
	if v.store.Store, err = kvstore.Open(filepath.Join(config.DataDirectory, "ledger"), shell.Logger); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, v.store.Close()) }()
	if err := v.open(config, newApplication); err != nil {
		return err
	}
	v.inputs = wrapCore(shell, v.core, v.runStep)

	runRelay := relay.NewStatusRelay(shell.PublicServer, relay.Options{Genesis: shell.Genesis, Dial: shell.Dial, Registry: shell.Registry})
	var goroutines sync.WaitGroup
	goroutines.Go(func() { runRelay(v.ctx) })
	for _, run := range []func() error{v.runCore, v.runSyncs, func() error { return shell.Serve(v.ctx) }} {
		goroutines.Go(func() { v.stop(run()) })
	}
	goroutines.Wait()
	if ctx.Err() != nil {
		return nil
	}
	err = context.Cause(v.ctx)
	shell.Logger.Error("validator halted", "error", err)
	return err
}

func (v *validator) open(config Config, newApplication NewApplication) (err error) {
	genesis, now := v.node.Genesis, time.Now()
	cache := protocol.NewSignatureCache(signatureCacheCapacity)
	v.core, err = consensus.New(consensus.Config{
		Genesis: genesis, Key: v.node.Key, Application: newApplication(genesis, cache), Storage: v.store, Cache: cache,
		StartSlot: genesis.GetSlot(now), Incarnation: uint64(now.UnixMicro()), RetainedBlocks: config.RetainedBlocks,
	})
	if err != nil {
		return err
	}
	v.index = v.core.GetIndex()
	if v.network, err = newNetwork(v.node, v.index); err != nil {
		return err
	}
	v.node.SetNotReady("catching up with a quorum of validators")
	v.metrics = newMetrics(v)
	v.registerRoutes()
	return nil
}

// runCore feeds the core with peer messages and with the start of each slot.
func (v *validator) runCore() error {
	genesis := v.node.Genesis
	for timer := time.NewTimer(0); v.ctx.Err() == nil; {
		if received := v.network.takeMessage(v.ctx, timer.C); received.message != nil {
			v.runStep(func() { v.inputs.Receive(received.from, received.message) })
			continue
		}
		slot := genesis.GetSlot(time.Now())
		v.runStep(func() {})
		timer.Reset(min(time.Until(genesis.GetSlotStart(slot+1)), genesis.Ledger.BlockInterval())) // the clock may have been set back
	}
	return nil
}

// runStep brings the core to the current slot, calls use, and carries out the
// effects. It does nothing and returns false once the validator has stopped.
func (v *validator) runStep(use func()) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	tick := func() { v.inputs.Tick(v.node.Genesis.GetSlot(time.Now())) }
	for _, call := range []func(){tick, use} {
		if v.ctx.Err() != nil {
			return false
		}
		call()
		if err := errors.Join(v.core.Err(), v.applyEffects(v.core.TakeEffects())); err != nil {
			v.stop(err)
		}
	}
	if sequence := v.core.GetSequence(); sequence != v.headsVersion.Load().sequence {
		close(v.headsVersion.Swap(&headsVersion{sequence: sequence, ended: make(chan struct{})}).ended)
	}
	if proof := v.core.GetLogStatusProof(); v.logStatus.setProof(proof) && proof != nil {
		v.node.ReserveCapacity(proof.Status.Configurations...)
	}
	if signer := v.core.GetStatusSigner(); signer != *v.statusSigner.Load() {
		v.statusSigner.Store(new(signer))
	}
	if v.core.CheckReady() == nil {
		final, _ := v.core.GetFinal()
		v.readiness.recordFinalHeight(v.node, final.Height)
	}
	return true
}

func (v *validator) applyEffects(effects consensus.Effects) error {
	v.network.sendAll(effects.Messages)
	if err := v.store.Apply(effects.Writes...); err != nil {
		return fmt.Errorf("write to the ledger's storage: %w", err)
	}
	if effects.Sync {
		select {
		case v.syncs <- effects.MessagesAfterSync:
		case <-v.ctx.Done():
		}
	}
	return nil
}

// runSyncs keeps fsync off the core's goroutine, so a slow disk delays votes but not blocks.
func (v *validator) runSyncs() error {
	for {
		select {
		case <-v.ctx.Done():
			return nil
		case envelopes := <-v.syncs:
			for range len(v.syncs) {
				envelopes = append(envelopes, <-v.syncs...)
			}
			start := time.Now()
			if err := v.store.Sync(); err != nil {
				return fmt.Errorf("sync the ledger's storage: %w", err)
			}
			v.metrics.syncDuration.Observe(time.Since(start).Seconds())
			v.network.sendAll(envelopes)
		}
	}
}

package cheat

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
	"github.com/tallyrod/tallyrod/protocol"
)

// RemoteCheats serves a scenario's stale reads on a devnet whose processes the caller does not control.
type RemoteCheats struct {
	genesis    *protocol.Genesis
	signingKey *protocol.PrivateKey
	cheats     []scenario.Cheat
}

// NewRemoteCheats checks that the cheats of config.Scenario can run with signingKey alone.
func NewRemoteCheats(config load.Config, signingKey *protocol.PrivateKey) (*RemoteCheats, error) {
	switch serverKey := config.Genesis.Log.Descriptor.ServerKey; {
	case !config.Genesis.Devnet:
		return nil, errors.New("the genesis file declares no devnet, and a cheat convicts the log for good")
	case signingKey.Public() != serverKey:
		return nil, fmt.Errorf("the public key is %s; expected the log's server key %s", signingKey.Public(), serverKey)
	case config.Shard.Index != 0:
		return nil, fmt.Errorf("the shard is %d; expected shard 0", config.Shard.Index)
	}
	cheats := config.Scenario.ListCheats()
	for _, cheat := range cheats {
		if cheat.Kind != scenario.CheatStaleRead || cheat.DuringFork {
			return nil, fmt.Errorf("a cheat has kind %s and during_fork %t; expected stale_read and false", cheat.Kind, cheat.DuringFork)
		}
	}
	return &RemoteCheats{genesis: config.Genesis, signingKey: signingKey, cheats: cheats}, nil
}

// Run injects each cheat at its time after start, and returns an error unless all are convicted.
func (r *RemoteCheats) Run(ctx context.Context, generator *load.Generator, recorder *history.Recorder, start time.Time, printLine func(string)) error {
	ledger, err := rpc.NewClient(r.genesis, rpc.Options{})
	if err != nil {
		return err
	}
	defer ledger.Close()
	printResult := func(result report.Cheat) { printLine(DescribeResult(result)) }
	injector, err := newInjector(Options{Generator: generator, Recorder: recorder, OnResult: printResult}, r.genesis, ledger, r.signingKey)
	if err != nil {
		return err
	}
	defer injector.Close()
	// An online victim's cheat lasts until its attestation, which must not delay the next cheat.
	var injections sync.WaitGroup
	for _, cheat := range r.cheats {
		if wait.Sleep(ctx, time.Until(start.Add(cheat.At))) == nil {
			injections.Go(func() { injector.Inject(ctx, []scenario.Cheat{cheat}) })
		}
	}
	injections.Wait()
	_, checks, err := injector.WaitForResults(ctx)
	return errors.Join(err, check.JoinFailures(checks))
}

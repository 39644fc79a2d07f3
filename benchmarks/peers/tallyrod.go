package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/check"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/internal/simulation/load"
	"github.com/tallyrod/tallyrod/internal/simulation/report"
	"github.com/tallyrod/tallyrod/internal/simulation/scenario"
)

// measureTallyrod runs the SDK's verifying, attesting clients, waits for the verdicts and checks every guarantee.
func measureTallyrod(ctx context.Context, o options, s *scenario.Scenario) (*result, error) {
	clientConfig, err := client.LoadConfig(o.address)
	if err != nil {
		return nil, err
	}
	config := load.Config{Scenario: s, Progress: func(line string) { fmt.Fprintln(os.Stderr, line) }}
	var genesisErr, keyErr error
	config.Genesis, genesisErr = clientConfig.LoadGenesis()
	config.SigningKey, keyErr = clientConfig.LoadKey()
	config.Recorder, err = history.NewRecorder("")
	if err := cmp.Or(genesisErr, keyErr, err); err != nil {
		return nil, err
	}
	used, loadErr := generateLoad(ctx, config, o.processes)
	recorded, err := config.Recorder.Close()
	if err := cmp.Or(loadErr, err); err != nil {
		return nil, err
	}
	checked := report.Build(recorded, check.Options{})
	if !checked.Passed {
		return nil, fmt.Errorf("a check failed:\n%s", checked.FormatSummary())
	}
	return &result{
		System: "tallyrod " + string(s.Transport), completedOperations: checked.Operations.Completed, usage: used,
		ReadP50Millis: checked.ReadLatencyMillis.P50, ReadP99Millis: checked.ReadLatencyMillis.P99,
		WriteP99Millis: checked.WriteReceiptLatencyMillis.P99,
	}, nil
}

func generateLoad(ctx context.Context, config load.Config, processes processGroups) (*usage, error) {
	generator, err := load.New(config)
	if err != nil {
		return nil, err
	}
	defer generator.Close()
	if err := generator.Preload(ctx); err != nil {
		return nil, err
	}
	used, err := processes.measureUsage(func() error { return generator.Run(ctx, time.Now()) })
	if err != nil {
		return nil, err
	}
	return used, generator.Drain(ctx)
}

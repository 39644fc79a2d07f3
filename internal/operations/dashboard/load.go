package dashboard

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	sampleInterval = time.Second
	maxSamples     = 90
)

// loadSample is the load during one sampleInterval.
type loadSample struct {
	ReadsPerSecond        float64 `json:"reads_per_second"`
	WritesPerSecond       float64 `json:"writes_per_second"`
	LedgerWritesPerSecond float64 `json:"ledger_writes_per_second"`
	ServerCount           int     `json:"server_count"`
	ServingServerCount    int     `json:"serving_server_count"`
}

// serverCounters is what one server's status states.
type serverCounters struct {
	readCount, writeCount float64
	isServing             bool
}

func (d *dashboard) sampleLoad(ctx context.Context) error {
	var previousCounters map[protocol.Endpoint]serverCounters
	var previousLedgerWrites uint64
	var previousTime time.Time
	return wait.Repeat(ctx, sampleInterval, func() error {
		d.mutex.Lock()
		update := d.update
		d.mutex.Unlock()
		if update == nil {
			return nil
		}
		state, err := contract.DecodeState(update.Final.State)
		if err != nil {
			return err
		}
		servers, now := state.LatestLog().LatestConfiguration().Servers, time.Now()
		counters, ledgerWrites := fetchCounters(ctx, servers), update.Final.Header.TotalWrites
		if previousCounters != nil {
			seconds := now.Sub(previousTime).Seconds()
			sample := computeSample(previousCounters, counters, seconds)
			sample.ServerCount, sample.LedgerWritesPerSecond = len(servers), float64(ledgerWrites-previousLedgerWrites)/seconds
			d.mutex.Lock()
			d.samples = appendBounded(d.samples, sample, maxSamples)
			d.mutex.Unlock()
		}
		previousCounters, previousLedgerWrites, previousTime = counters, ledgerWrites, now
		return nil
	})
}

// computeSample leaves out a server that has restarted or lacks one of the two readings.
func computeSample(previous, current map[protocol.Endpoint]serverCounters, seconds float64) (sample loadSample) {
	for server, counters := range current {
		if counters.isServing {
			sample.ServingServerCount++
		}
		if before, found := previous[server]; found {
			sample.ReadsPerSecond += max(0, counters.readCount-before.readCount) / seconds
			sample.WritesPerSecond += max(0, counters.writeCount-before.writeCount) / seconds
		}
	}
	return sample
}

func fetchCounters(ctx context.Context, servers []protocol.Endpoint) map[protocol.Endpoint]serverCounters {
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	result := map[protocol.Endpoint]serverCounters{}
	for _, endpoint := range servers {
		calls.Go(func() {
			text, err := transport.Get(ctx, endpoint, server.StatusPath)
			if counters, isValid := parseCounters(text); err == nil && isValid {
				mutex.Lock()
				defer mutex.Unlock()
				result[endpoint] = counters
			}
		})
	}
	calls.Wait()
	return result
}

func parseCounters(text []byte) (_ serverCounters, isValid bool) {
	var status server.Status
	err := json.Unmarshal(text, &status)
	return serverCounters{float64(status.ReadCount), float64(status.WriteCount), status.Reason == ""}, err == nil
}

package dashboard

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/node"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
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

// serverCounters is what one server's metrics state.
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
	for _, server := range servers {
		calls.Go(func() {
			text, err := transport.Get(ctx, server, node.MetricsPath)
			if counters, isValid := parseCounters(text); err == nil && isValid {
				mutex.Lock()
				defer mutex.Unlock()
				result[server] = counters
			}
		})
	}
	calls.Wait()
	return result
}

// parseCounters refuses NaN and infinities, with which an untrusted server could make the snapshot unencodable.
func parseCounters(text []byte) (_ serverCounters, isValid bool) {
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(bytes.NewReader(text))
	isValid = err == nil
	getValue := func(name string) float64 {
		metrics := families[name].GetMetric()
		if len(metrics) != 1 {
			isValid = false
			return 0
		}
		value := metrics[0].GetCounter().GetValue() + metrics[0].GetGauge().GetValue()
		isValid = isValid && value >= 0 && value < 1<<63
		return value
	}
	counters := serverCounters{getValue("tallyrod_server_reads_total"), getValue("tallyrod_server_writes_total"), getValue("tallyrod_server_serving") == 1}
	return counters, isValid
}

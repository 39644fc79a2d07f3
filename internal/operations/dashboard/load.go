package dashboard

import (
	"context"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server"
)

const (
	sampleInterval = time.Second
	maxSamples     = 90
	// maxLagSeconds keeps an untrusted server from making the snapshot unencodable with an overflow.
	maxLagSeconds = 1e9
	// firstUpdateTimeout is how long after the start the validators are not yet called unreachable.
	firstUpdateTimeout = 3 * time.Second
)

// loadSample is the load during one sampleInterval, as the servers report it.
type loadSample struct {
	ReadsPerSecond  float64 `json:"reads_per_second"`
	WritesPerSecond float64 `json:"writes_per_second"`
	// LedgerWritesPerSecond is nil unless the validators were reachable at both ends of the interval.
	LedgerWritesPerSecond *float64 `json:"ledger_writes_per_second"`
	// ConfirmedPerSecond and UnconfirmedPerSecond count the responses to calls that asked for a confirmation.
	ConfirmedPerSecond   float64 `json:"confirmed_per_second"`
	UnconfirmedPerSecond float64 `json:"unconfirmed_per_second"`
	// CosigningLagMillis is the longest that a server waits for 2f+1 cosignatures on a checkpoint.
	CosigningLagMillis float64 `json:"cosigning_lag_ms"`
	ServerCount        int     `json:"server_count"`
	ServingServerCount int     `json:"serving_server_count"`
	// IsUnknown says that no server has answered, so only LedgerWritesPerSecond and the counts are valid.
	IsUnknown bool `json:"unknown,omitempty"`
}

// observeNodes updates the diagnosis and the load.
func (d *dashboard) observeNodes(ctx context.Context, observer diagnosis.Observer) error {
	select {
	case <-d.firstUpdate:
	case <-time.After(firstUpdateTimeout):
	case <-ctx.Done():
	}
	var previous state
	var previousTime time.Time
	return wait.Until(ctx, sampleInterval, func() (bool, error) {
		current, now := d.getState(), time.Now()
		current.observation = observer.Observe(ctx, current.audit)
		current.diagnosis = diagnosis.Diagnose(current.observation)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.state.observation, d.state.diagnosis = current.observation, current.diagnosis
		if seconds := now.Sub(previousTime).Seconds(); previous.audit != nil {
			sample := computeSample(previous.observation.Servers, current.observation.Servers, seconds)
			sample.LedgerWritesPerSecond = computeLedgerRate(&previous, &current, seconds)
			d.state.samples = appendBounded(d.state.samples, sample, maxSamples)
		}
		previous, previousTime = current, now
		return false, nil
	})
}

func computeLedgerRate(previous, current *state, seconds float64) *float64 {
	if !previous.diagnosis.IsLedgerReachable() || !current.diagnosis.IsLedgerReachable() {
		return nil
	}
	return new(float64(current.ledgerWrites-previous.ledgerWrites) / seconds)
}

// computeSample leaves out the rates of a server that has restarted or lacks one of the two readings.
func computeSample(previous, current []diagnosis.Report[server.Status], seconds float64) loadSample {
	sample := loadSample{ServerCount: len(current), IsUnknown: true}
	computeRate := func(after, before uint64) float64 { return float64(after-min(after, before)) / seconds }
	for _, report := range current {
		after := report.Status
		if after == nil {
			continue
		}
		sample.IsUnknown = false
		sample.CosigningLagMillis = max(sample.CosigningLagMillis, 1000*min(after.CosigningLagSeconds, maxLagSeconds))
		if after.Reason == "" {
			sample.ServingServerCount++
		}
		index := slices.IndexFunc(previous, func(other diagnosis.Report[server.Status]) bool {
			return other.Endpoint == report.Endpoint && other.Status != nil
		})
		if index >= 0 {
			before := previous[index].Status
			sample.ReadsPerSecond += computeRate(after.ReadCount, before.ReadCount)
			sample.WritesPerSecond += computeRate(after.WriteCount, before.WriteCount)
			sample.ConfirmedPerSecond += computeRate(after.ConfirmedCount, before.ConfirmedCount)
			sample.UnconfirmedPerSecond += computeRate(after.UnconfirmedCount, before.UnconfirmedCount)
		}
	}
	return sample
}

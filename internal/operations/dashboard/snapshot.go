package dashboard

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/diagnosis"
	"github.com/tallyrod/tallyrod/protocol"
)

// snapshot is all that the page shows. Verdicts and convictions have verified
// finality proofs; the diagnosis, the chain and the load rest on what nodes report.
type snapshot struct {
	Directory  string        `json:"directory"`
	Generation uint64        `json:"generation"`
	Log        protocol.Hash `json:"log"`
	// IDSuffix ends the ID of each record of Log.
	IDSuffix  string                    `json:"id_suffix"`
	Ledger    protocol.LedgerParameters `json:"ledger"`
	Diagnosis *diagnosis.Diagnosis      `json:"diagnosis"`
	// StaleSeconds is the age of the ledger's data while the validators are unreachable.
	StaleSeconds *int64 `json:"stale_seconds,omitempty"`
	// TipAgeSlots counts the slots since the dashboard last saw the ledger change.
	TipAgeSlots     uint64            `json:"tip_age_slots"`
	TipHeight       uint64            `json:"tip_height"`
	FinalHeight     uint64            `json:"final_height"`
	Progress        protocol.Progress `json:"progress"`
	ConvictionCount uint64            `json:"conviction_count"`
	// Delay describes the first epoch that has no verdict at the tip.
	Delay       contract.Delay      `json:"delay"`
	Aggregators []protocol.Endpoint `json:"aggregators"`
	// UnreachableAggregators are among Aggregators.
	UnreachableAggregators []protocol.Endpoint `json:"unreachable_aggregators"`
	Verdicts               []entrySummary      `json:"verdicts"`
	Convictions            []entrySummary      `json:"convictions"`
	// LastConsistent is the last consistent verdict before the first conviction. HasNoConsistent says that there is none.
	LastConsistent  *entrySummary `json:"last_consistent,omitempty"`
	HasNoConsistent bool          `json:"has_no_consistent"`
	Chain           chain         `json:"chain"`
	Load            []loadSample  `json:"load"`
	// Logs lists each log that has a record, after the first migration. It is incomplete while IsLoadingLogs.
	Logs          []logSummary `json:"logs,omitempty"`
	IsLoadingLogs bool         `json:"loading_logs,omitempty"`
}

func (d *dashboard) buildSnapshot(ctx context.Context) (*snapshot, error) {
	state := d.getState()
	if state.audit == nil || state.diagnosis == nil {
		return nil, errors.New("waiting for more than a third of the validators to answer")
	}
	// The diagnosis lags, and must not blame a successor log for its predecessor's problems.
	if observed := state.observation.Audit; observed != nil && observed.Final.ID != state.audit.Final.ID {
		state.audit = observed
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	tip, final, age := state.audit.Tip, state.audit.Final, time.Since(state.updateTime)
	recentVerdicts, convictions := d.records.getLists()
	result := &snapshot{
		Directory: final.Descriptor().Directory, Generation: final.Descriptor().Generation, Log: final.ID, IDSuffix: contract.GetLabelSuffix(d.genesis, final.ID),
		Ledger: d.genesis.Ledger, Diagnosis: state.diagnosis, TipAgeSlots: uint64(age / d.genesis.Ledger.BlockInterval()),
		TipHeight: state.audit.TipHeight, FinalHeight: state.audit.FinalHeight, Progress: final.Progress, ConvictionCount: final.ConvictionCount,
		Delay: tip.GetDelay(tip.NextEpoch), Aggregators: slices.Concat(tip.ConfigurationAt(tip.NextEpoch).AggregatorGroups...),
		Verdicts: summarizeRecords(recentVerdicts), Convictions: []entrySummary{},
		Chain: d.buildChain(state.tipHash, d.fetchStatuses(ctx, state.audit.TipHeight)), Load: state.samples,
	}
	if result.Generation > 0 {
		logs, isComplete := d.records.logs.listLogs()
		result.Logs, result.IsLoadingLogs = logs, !isComplete
	}
	if !state.diagnosis.IsLedgerReachable() {
		result.StaleSeconds = new(int64(age.Seconds()))
	}
	for _, report := range slices.Concat(state.observation.AggregatorGroups...) {
		if report.Status == nil {
			result.UnreachableAggregators = append(result.UnreachableAggregators, report.Endpoint)
		}
	}
	if convictions.log == final.ID {
		result.Convictions = summarizeRecords(slices.SortedFunc(maps.Values(convictions.byNumber), func(left, right record) int { return cmp.Compare(left.Index, right.Index) }))
		if result.HasNoConsistent = convictions.lastConsistent == nil && convictions.searchEndEpoch == 0; convictions.lastConsistent != nil {
			result.LastConsistent = new(summarizeEntry(convictions.lastConsistent.Entry))
		}
	}
	return result, nil
}

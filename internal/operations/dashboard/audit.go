package dashboard

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	maxVerdicts    = 48
	maxConvictions = 8
)

// snapshot is all that the page shows. Verdicts and convictions have verified
// finality proofs; the chain and the load are what nodes report.
type snapshot struct {
	Directory  string                    `json:"directory"`
	Generation uint64                    `json:"generation"`
	Log        protocol.Hash             `json:"log"`
	Ledger     protocol.LedgerParameters `json:"ledger"`
	// TipAgeSlots counts the slots since that of the tip, by the local clock.
	TipAgeSlots     uint64            `json:"tip_age_slots"`
	TipHeight       uint64            `json:"tip_height"`
	FinalHeight     uint64            `json:"final_height"`
	Progress        protocol.Progress `json:"progress"`
	ConvictionCount uint64            `json:"conviction_count"`
	// Delay describes the first epoch that has no verdict at the tip.
	Delay       contract.Delay      `json:"delay"`
	Aggregators []protocol.Endpoint `json:"aggregators"`
	Verdicts    []entrySummary      `json:"verdicts"`
	Convictions []entrySummary      `json:"convictions"`
	Chain       chain               `json:"chain"`
	Load        []loadSample        `json:"load"`
}

// entrySummary is a verdicts.Entry without its bundles and evidence.
type entrySummary struct {
	ID          string        `json:"id"`
	Index       uint64        `json:"record_index"`
	Log         protocol.Hash `json:"log"`
	Time        time.Time     `json:"time"`
	Explanation []string      `json:"explanation"`
	// The remaining fields are those of a verdict.
	Epoch     uint64           `json:"epoch"`
	Outcome   protocol.Outcome `json:"outcome,omitempty"`
	CoveredBy *uint64          `json:"covered_by,omitempty"`
}

func summarizeEntries(entries []verdicts.Entry) []entrySummary {
	copies := make([]*verdicts.Entry, len(entries))
	for index, entry := range entries {
		copies[index] = &entry
	}
	verdicts.SetCoveredBy(copies)
	summaries := make([]entrySummary, len(entries))
	for index, entry := range copies {
		summaries[index] = entrySummary{ID: entry.ID, Index: entry.Index, Log: entry.Log, Time: entry.Time, Explanation: entry.Explanation, CoveredBy: entry.CoveredBy}
		if entry.Verdict != nil {
			summaries[index].Epoch, summaries[index].Outcome = entry.Verdict.Epoch, entry.Verdict.Outcome
		}
	}
	return summaries
}

func (d *dashboard) followVerdicts(ctx context.Context) error {
	firstIndex, err := d.reader.WaitForRecent(ctx, maxVerdicts+maxConvictions)
	if err != nil {
		return err
	}
	return d.reader.Follow(ctx, firstIndex, func(entry *verdicts.Entry) error {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if entry.Verdict != nil {
			d.verdicts = appendBounded(d.verdicts, *entry, maxVerdicts)
		} else {
			d.convictions = appendBounded(d.convictions, *entry, maxConvictions)
		}
		return nil
	})
}

func (d *dashboard) buildSnapshot(ctx context.Context) (*snapshot, error) {
	d.mutex.Lock()
	update, recentVerdicts, convictions, samples := d.update, d.verdicts, d.convictions, d.samples
	d.mutex.Unlock()
	if update == nil {
		return nil, errors.New("waiting for more than a third of the validators to answer")
	}
	tipState, tipErr := contract.DecodeState(update.Tip.State)
	finalState, finalErr := contract.DecodeState(update.Final.State)
	if err := errors.Join(tipErr, finalErr); err != nil {
		return nil, err
	}
	final := finalState.LatestLog()
	tip := tipState.FindLog(final.ID)
	if tip == nil {
		tip = final
	}
	ctx, cancel := context.WithTimeout(ctx, nodeTimeout)
	defer cancel()
	// The first conviction of a log is shown however old it is.
	if final.ConvictionCount > 0 && !slices.ContainsFunc(convictions, func(entry verdicts.Entry) bool { return entry.Index == final.FirstConvictionIndex }) {
		if first, err := d.reader.Get(ctx, final.FirstConvictionIndex); err == nil {
			convictions = append([]verdicts.Entry{*first}, convictions...)
		}
	}
	slot := d.genesis.GetSlot(time.Now())
	return &snapshot{
		Directory: final.Descriptor().Directory, Generation: final.Descriptor().Generation, Log: final.ID, Ledger: d.genesis.Ledger,
		TipAgeSlots: slot - min(slot, update.Tip.Header.Slot), TipHeight: update.Tip.Header.Height, FinalHeight: update.Final.Header.Height,
		Progress: final.Progress, ConvictionCount: final.ConvictionCount,
		Delay: tip.GetDelay(tip.NextEpoch), Aggregators: slices.Concat(tip.ConfigurationAt(tip.NextEpoch).AggregatorGroups...),
		Verdicts: summarizeEntries(recentVerdicts), Convictions: summarizeEntries(convictions),
		Chain: d.buildChain(update.Tip.Hash, d.fetchStatuses(ctx, update.Tip.Header.Height)), Load: samples,
	}, nil
}

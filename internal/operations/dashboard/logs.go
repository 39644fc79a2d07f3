package dashboard

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/verdicts"
	"github.com/tallyrod/tallyrod/protocol"
)

// logSummary says which records a log has. Its epochs and its convictions are each numbered consecutively.
type logSummary struct {
	Log protocol.Hash `json:"log"`
	// IDSuffix ends the ID of each record of Log.
	IDSuffix string `json:"id_suffix"`
	// The epochs from FirstEpoch and below EndEpoch have verdicts.
	FirstEpoch      uint64 `json:"first_epoch"`
	EndEpoch        uint64 `json:"end_epoch"`
	ConvictionCount uint64 `json:"conviction_count"`

	firstIndex uint64
}

// logIndex summarizes every log from its records, because the contract's state has only the latest logs.
type logIndex struct {
	genesis *protocol.Genesis

	mutex      sync.Mutex
	summaries  map[protocol.Hash]logSummary
	isComplete bool
}

// addEntry takes entries in any order.
func (x *logIndex) addEntry(entry *verdicts.Entry) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	summary, isKnown := x.summaries[entry.Log]
	if !isKnown {
		summary = logSummary{Log: entry.Log, IDSuffix: contract.GetLabelSuffix(x.genesis, entry.Log), firstIndex: entry.Index}
	}
	switch summary.firstIndex = min(summary.firstIndex, entry.Index); {
	case entry.Conviction != nil:
		summary.ConvictionCount = max(summary.ConvictionCount, entry.Conviction.Number+1)
	case summary.EndEpoch == 0:
		summary.FirstEpoch, summary.EndEpoch = entry.Verdict.Epoch, entry.Verdict.Epoch+1
	default:
		summary.FirstEpoch, summary.EndEpoch = min(summary.FirstEpoch, entry.Verdict.Epoch), max(summary.EndEpoch, entry.Verdict.Epoch+1)
	}
	x.summaries[entry.Log] = summary
}

// loadEarlierEntries adds the entries below endIndex. follow is verdicts.Reader.Follow, which outlasts any outage.
func (x *logIndex) loadEarlierEntries(ctx context.Context, follow func(context.Context, uint64, func(*verdicts.Entry) error) error, endIndex uint64) error {
	if endIndex > 0 {
		if err := follow(ctx, 0, func(entry *verdicts.Entry) error {
			if x.addEntry(entry); entry.Index >= endIndex {
				return io.EOF
			}
			return nil
		}); !errors.Is(err, io.EOF) {
			return err
		}
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isComplete = true
	return nil
}

// listLogs returns the logs in the order of their first records.
func (x *logIndex) listLogs() (logs []logSummary, isComplete bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return slices.SortedFunc(maps.Values(x.summaries), func(left, right logSummary) int { return cmp.Compare(left.firstIndex, right.firstIndex) }), x.isComplete
}

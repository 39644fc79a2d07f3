// Package verdicts lists the final verdicts and convictions of a ledger, builds
// verdict files from them, and delivers them to a webhook. Every record that it
// returns has a verified finality proof.
package verdicts

import (
	"context"
	"fmt"
	"regexp"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
	"github.com/tallyrod/tallyrod/verify"
)

// Entry is a final verdict or conviction: exactly one of Record.Verdict and Record.Conviction is set.
type Entry struct {
	// ID is epoch-N or conviction-N. For a successor log, "-" and the first 8 digits of the log ID follow.
	ID string `json:"id"`
	// Index is the position in the ledger's list of records.
	Index     uint64        `json:"record_index"`
	BlockHash protocol.Hash `json:"block_hash"`
	// Time is the start of the slot of the block that emitted the record.
	Time time.Time `json:"time"`
	protocol.Record
	// CoveredBy is the first consistent epoch after an unverified one, if it was final when the entry was listed.
	CoveredBy   *uint64  `json:"covered_by,omitempty"`
	Explanation []string `json:"explanation"`
}

// Reader reads the records of one ledger. It is safe for concurrent use.
type Reader struct {
	genesis    *protocol.Genesis
	ledger     *rpc.Client
	firstLogID protocol.Hash
}

// NewReader returns a reader that calls ledger, which the caller closes.
func NewReader(genesis *protocol.Genesis, ledger *rpc.Client) *Reader {
	return &Reader{genesis: genesis, ledger: ledger, firstLogID: genesis.Log.Descriptor.ComputeID()}
}

// Decode returns the entry of a verified record, or nil if it is neither a verdict nor a conviction.
func (r *Reader) Decode(record api.Record) (*Entry, error) {
	entry := &Entry{Index: record.Index, BlockHash: record.Block.Hash(), Time: r.genesis.GetSlotStart(record.Block.Slot).UTC()}
	if err := wire.Decode(record.Data, &entry.Record); err != nil {
		return nil, fmt.Errorf("ledger record %d: %w", record.Index, err)
	}
	switch {
	case entry.Verdict != nil:
		entry.ID = fmt.Sprintf("epoch-%d", entry.Verdict.Epoch)
	case entry.Conviction != nil:
		entry.ID = fmt.Sprintf("conviction-%d", entry.Conviction.Number)
	default:
		return nil, nil
	}
	if entry.Log != r.firstLogID {
		entry.ID += fmt.Sprintf("-%.8s", entry.Log)
	}
	entry.Explanation = verify.ExplainRecord(&entry.Record)
	return entry, nil
}

// List returns all final verdicts and convictions in ledger order.
func (r *Reader) List(ctx context.Context) ([]*Entry, error) {
	entries, _, err := r.listFrom(ctx, 0)
	return entries, err
}

// listFrom also returns the index after the last record that it read, even after an error.
func (r *Reader) listFrom(ctx context.Context, firstIndex uint64) (entries []*Entry, nextIndex uint64, err error) {
	nextIndex = firstIndex
	err = r.ledger.VisitRecords(ctx, firstIndex, func(record api.Record) error {
		entry, err := r.Decode(record)
		if err != nil {
			return err
		}
		if entry != nil {
			entries = append(entries, entry)
		}
		nextIndex++
		return nil
	})
	setCoveredBy(entries)
	return entries, nextIndex, err
}

func setCoveredBy(entries []*Entry) {
	nextConsistentEpochs := map[protocol.Hash]*uint64{}
	for index := len(entries) - 1; index >= 0; index-- {
		switch entry := entries[index]; {
		case entry.Verdict == nil:
		case entry.Verdict.Outcome == protocol.Consistent:
			nextConsistentEpochs[entry.Log] = &entry.Verdict.Epoch
		case entry.Verdict.Outcome == protocol.Unverified:
			entry.CoveredBy = nextConsistentEpochs[entry.Log]
		}
	}
}

// Follow calls handle once for each entry from the record at firstIndex on, in
// order, as it becomes final. It outlasts any outage, and returns handle's error or ctx.Err().
func (r *Reader) Follow(ctx context.Context, firstIndex uint64, handle func(*Entry) error) error {
	entries, nextIndex, _ := r.listFrom(ctx, firstIndex) // FollowRecords retries whatever failed
	for _, entry := range entries {
		if err := handle(entry); err != nil {
			return err
		}
	}
	return r.ledger.FollowRecords(ctx, nextIndex, func(record api.Record) error {
		entry, err := r.Decode(record)
		if entry == nil {
			return err
		}
		return handle(entry)
	})
}

var idPattern = regexp.MustCompile(`^(epoch|conviction)-(0|[1-9][0-9]*)(-[0-9a-f]{8})?$`)

// IsID reports whether text has the form of Entry.ID.
func IsID(text string) bool { return idPattern.MatchString(text) }

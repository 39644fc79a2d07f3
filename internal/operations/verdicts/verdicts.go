// Package verdicts lists the final verdicts and convictions of a ledger, builds
// verdict files from them, and delivers them to a webhook. Every record that it
// returns has a verified finality proof.
package verdicts

import (
	"context"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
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
	// Time is when the block that emitted the record was made, by the validators' clocks.
	Time time.Time `json:"time"`
	protocol.Record
	// CoveredBy is the first consistent epoch after an unverified one, if it was final when the entry was listed.
	CoveredBy   *uint64  `json:"covered_by,omitempty"`
	Explanation []string `json:"explanation"`
}

// Reader reads the records of one ledger. It is safe for concurrent use.
type Reader struct {
	genesis  *protocol.Genesis
	ledger   *rpc.Client
	contract *contract.Contract
}

// NewReader returns a reader that calls ledger, which the caller closes.
func NewReader(genesis *protocol.Genesis, ledger *rpc.Client) *Reader {
	return &Reader{genesis: genesis, ledger: ledger, contract: contract.New(genesis, nil)}
}

// Decode returns the entry of a verified record, or nil if it is neither a verdict nor a conviction. Its Time is that of the slot.
func (r *Reader) Decode(record api.Record) (*Entry, error) {
	entry := &Entry{Index: record.Index, BlockHash: record.Block.Hash(), Time: r.genesis.GetSlotStart(record.Block.Slot).UTC()}
	if err := wire.Decode(record.Data, &entry.Record); err != nil {
		return nil, fmt.Errorf("ledger record %d: %w", record.Index, err)
	}
	if entry.ID = r.contract.LabelRecord(record.Data); entry.ID == "" {
		return nil, nil
	}
	entry.Explanation = verify.ExplainRecord(&entry.Record)
	return entry, nil
}

// fetchEntry is Decode with the Time that the validators report, because slots lead the clocks after a clock step.
func (r *Reader) fetchEntry(ctx context.Context, record api.Record) (*Entry, error) {
	entry, err := r.Decode(record)
	if entry != nil {
		entry.Time = r.ledger.GetRecordTime(ctx, &record).UTC()
	}
	return entry, err
}

// Get returns the entry of the final record at index, without CoveredBy. It fails
// with protocol.CodeNotFound unless that record is a verdict or a conviction.
func (r *Reader) Get(ctx context.Context, index uint64) (*Entry, error) {
	proof, err := r.ledger.GetRecordProof(ctx, index)
	if err != nil {
		return nil, err
	}
	return r.decodeProof(ctx, proof)
}

// Find is Get for the entry with an ID. It takes one call, however long the history is.
func (r *Reader) Find(ctx context.Context, id string) (*Entry, error) {
	if match := idPattern.FindStringSubmatch(id); match != nil && match[3] == fmt.Sprintf("-%.8s", r.genesis.Log.Descriptor.ComputeID()) {
		id = strings.TrimSuffix(id, match[3]) // The first log's labels have no suffix.
	}
	proof, err := r.ledger.FindRecordProof(ctx, id, r.contract.LabelRecord)
	if err != nil {
		return nil, err
	}
	return r.decodeProof(ctx, proof)
}

func (r *Reader) decodeProof(ctx context.Context, proof *protocol.RecordProof) (*Entry, error) {
	entry, err := r.fetchEntry(ctx, api.Record{Index: proof.Index, Block: proof.Block, Data: proof.Record})
	if entry == nil && err == nil {
		err = protocol.Errorf(protocol.CodeNotFound, "record %d is neither a verdict nor a conviction", proof.Index)
	}
	return entry, err
}

var idPattern = regexp.MustCompile(`^(epoch|conviction)-(0|[1-9][0-9]*)(-[0-9a-f]{8})?$`)

// IsID reports whether text has the form of Entry.ID.
func IsID(text string) bool { return idPattern.MatchString(text) }

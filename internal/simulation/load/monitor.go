package load

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/ledger/api"
	"github.com/tallyrod/tallyrod/internal/ledger/rpc"
	"github.com/tallyrod/tallyrod/internal/simulation/history"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// finalityCacheCapacity lets the validators' proofs of one block share their signature checks.
const finalityCacheCapacity = 1 << 14

// ledgerState is what the validators have reported so far.
type ledgerState struct {
	// tip is the highest header of any validator.
	tip protocol.Header
	// outcomes holds the first reported outcome of each epoch.
	outcomes []protocol.Outcome
	// decidedCounts holds the number of verdicts that each validator has reported.
	decidedCounts []uint64
	// successorDecidedCount follows the latest epoch with a verdict on a successor log, or is 0.
	successorDecidedCount uint64
}

func (s *ledgerState) describeLastVerdict() string {
	if len(s.outcomes) == 0 {
		return "no verdict yet"
	}
	return fmt.Sprintf("epoch %d is %s", len(s.outcomes)-1, s.outcomes[len(s.outcomes)-1])
}

// monitor records the final records of the genesis log as each validator reports them, and the commitments and verdicts of its successors.
type monitor struct {
	config Config
	ledger *rpc.Client
	logID  protocol.Hash
	cancel context.CancelFunc
	poller sync.WaitGroup

	mutex      sync.Mutex
	state      ledgerState
	clockSlots blockClockSlots
	// changed is closed and replaced at each change of state.
	changed chan struct{}
	// reportedCount is the number of records that at least one validator has reported.
	reportedCount uint64
	savedSizes    map[protocol.Hash]uint64
}

func startMonitor(config Config) (*monitor, error) {
	genesis := config.Genesis.OverrideValidators(config.EndpointOverrides)
	ledger, err := rpc.NewClient(genesis, rpc.Options{Cache: protocol.NewSignatureCache(finalityCacheCapacity)})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	m := &monitor{config: config, ledger: ledger, logID: genesis.Log.Descriptor.ComputeID(), cancel: cancel, changed: make(chan struct{})}
	m.clockSlots, m.savedSizes = blockClockSlots{}, map[protocol.Hash]uint64{}
	m.state.decidedCounts = make([]uint64, len(genesis.Validators))
	nextIndexes := make([]uint64, len(genesis.Validators))
	m.poller.Go(func() {
		ledger.PollHeads(ctx, func(validator int, heads *api.Heads) {
			if len(heads.Tips) == 0 || len(heads.Finals) == 0 {
				return
			}
			m.updateState(func(state *ledgerState) {
				m.clockSlots.addTips(heads.Tips, genesis.GetSlot(time.Now()), genesis.Ledger.ConfirmationDepth)
				if heads.Tips[0].Height >= state.tip.Height {
					state.tip = heads.Tips[0]
				}
			})
			nextIndexes[validator] = m.fetchRecords(ctx, validator, nextIndexes[validator], heads.Finals[0].Records.Size)
		})
	})
	return m, nil
}

func (m *monitor) close() {
	m.cancel()
	m.poller.Wait()
	m.ledger.Close()
}

func (m *monitor) updateState(update func(*ledgerState)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	update(&m.state)
	close(m.changed)
	m.changed = make(chan struct{})
}

func (m *monitor) getState() ledgerState {
	state, _ := m.watchState()
	return state
}

func (m *monitor) watchState() (ledgerState, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := m.state
	state.decidedCounts = slices.Clone(state.decidedCounts)
	return state, m.changed
}

// waitUntil returns the first state that satisfies condition, or ctx.Err().
func (m *monitor) waitUntil(ctx context.Context, condition func(*ledgerState) bool) (ledgerState, error) {
	for {
		state, changed := m.watchState()
		if condition(&state) {
			return state, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return state, ctx.Err()
		}
	}
}

// fetchRecords records a validator's records from index to endIndex, and
// returns the index to continue from. The validator's next heads cause a retry.
func (m *monitor) fetchRecords(ctx context.Context, validator int, index, endIndex uint64) uint64 {
	for index < endIndex {
		page, err := m.ledger.GetRecordPage(ctx, validator, index)
		if err != nil {
			break
		}
		observed := m.config.Recorder.Now()
		m.updateState(func(*ledgerState) {
			for _, raw := range page {
				m.recordReport(validator, raw, observed)
			}
		})
		index += uint64(len(page))
	}
	return index
}

// recordReport handles one validator's report of one record. The caller holds the mutex.
func (m *monitor) recordReport(validator int, raw api.Record, observed history.Time) {
	isFirstReport := raw.Index == m.reportedCount
	if isFirstReport {
		m.reportedCount++
	}
	record, recorder := new(protocol.Record), m.config.Recorder
	// A record that cannot be decoded leaves a gap, which the checker reports.
	if err := wire.Decode(raw.Data, record); err != nil || (record.Log != m.logID && record.Progress == nil && record.Verdict == nil) {
		return
	}
	final := history.FinalRecord{
		Validator: validator, Index: raw.Index, Height: raw.Block.Height, BlockHash: raw.Block.Hash(),
		Decided: recorder.ConvertTime(m.config.Genesis.GetSlotStart(m.clockSlots.getClockSlot(&raw.Block))), Observed: observed,
	}
	switch {
	case record.Verdict != nil:
		m.recordVerdict(m.getSuccessorID(record.Log), record.Verdict, final)
	case record.Conviction != nil:
		recorder.Record(&history.Conviction{Number: record.Conviction.Number, Evidence: record.Conviction.Evidence.Kind(), FinalRecord: final})
	case record.Progress != nil && record.Progress.Saved.Size > m.savedSizes[record.Log]:
		m.savedSizes[record.Log] = record.Progress.Saved.Size
		recorder.Record(&history.Commitment{LogSize: record.Progress.Saved.Size, Log: m.getSuccessorID(record.Log), FinalRecord: final})
	}
	if isFirstReport && record.Log == m.logID && m.config.OnRecord != nil {
		m.config.OnRecord(raw, record, observed)
	}
}

// getSuccessorID returns log, or zero if that is the genesis log.
func (m *monitor) getSuccessorID(log protocol.Hash) protocol.Hash {
	if log == m.logID {
		return protocol.Hash{}
	}
	return log
}

func (m *monitor) recordVerdict(successorID protocol.Hash, verdict *protocol.Verdict, final history.FinalRecord) {
	event := &history.Verdict{
		Epoch: verdict.Epoch, Outcome: verdict.Outcome, Reason: verdict.Reason, Log: successorID, FinalRecord: final,
		LedgerWrites: verdict.LedgerWrites, HashCount: verdict.HashCount, AuditedSize: verdict.Audited.Size,
	}
	for _, bundle := range verdict.Bundles {
		event.BundledCount += bundle.Attestations.Size
	}
	if m.config.Recorder.Record(event); !successorID.IsZero() {
		m.state.successorDecidedCount = max(m.state.successorDecidedCount, verdict.Epoch+1)
		return
	}
	if verdict.Epoch == uint64(len(m.state.outcomes)) {
		m.state.outcomes = append(m.state.outcomes, verdict.Outcome)
	}
	m.state.decidedCounts[final.Validator] = min(uint64(len(m.state.outcomes)), max(m.state.decidedCounts[final.Validator], verdict.Epoch+1))
}

// recordFinalReports asks each validator for all its records again, so that a
// changed verdict shows, and for its reorganizations.
func (m *monitor) recordFinalReports(ctx context.Context) {
	var calls sync.WaitGroup
	for validator := range m.config.Genesis.Validators {
		calls.Go(func() {
			status, err := m.ledger.GetStatus(ctx, validator, api.StatusRequest{})
			if err != nil {
				return // the validator's earlier reports stand
			}
			m.fetchRecords(ctx, validator, 0, status.Final.RecordCount)
			event := &history.LedgerStatus{Validator: validator, RepostedCount: status.ReincludedTransactions}
			for _, reorganization := range status.Reorganizations {
				event.Reorganizations = append(event.Reorganizations, history.Reorganization{BaseHeight: reorganization.BaseHeight, Depth: reorganization.Depth})
			}
			m.config.Recorder.Record(event)
		})
	}
	calls.Wait()
}

// Package migration replaces a directory's log with a successor that has every saved or confirmed write.
//
// The owner first retires the log, on the ledger, which fixes its saved head, and then at the
// aggregators, which stop cosigning. The later writes are then
// replayed into the successor's initial state, before it is registered,
// so no client can read the successor without them. docs/migration.md has the procedure.
package migration

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/operations/deployment"
	"github.com/tallyrod/tallyrod/internal/operations/mirror"
	"github.com/tallyrod/tallyrod/internal/operations/owner"
	"github.com/tallyrod/tallyrod/internal/store/follow"
	"github.com/tallyrod/tallyrod/protocol"
)

// Names of the files that a migration adds to the successor's deployment directory.
const (
	// LaterWritesFileName has one LaterWrite per line.
	LaterWritesFileName = "later-writes.jsonl"
	// summaryFileName is written last. Once it exists, the initial state never changes.
	summaryFileName = "migration.json"
)

// A trial that takes over maxTrialDuration is repeated, so that the writes made meanwhile are not fetched during the outage.
const maxTrialDuration = time.Minute

// Options configures Run.
type Options struct {
	OwnerKey *protocol.PrivateKey
	// RequestDirectory has the files in which the roots of an owner policy approve the retirement, and then the successor.
	RequestDirectory string
	// Mirror needs its Logger.
	Mirror mirror.Options
	// DeleteMissingValues deletes the keys whose latest value no one provides. It is off by
	// default because a node that is merely down would then cost data; turn it on
	// when the old provider is gone or withholds (journal/migration.md).
	DeleteMissingValues bool
	// DeleteConflictingKeys deletes the keys of a ConflictError. It is off by default because a further aggregator's last
	// head may still decide them; turn it on when all that will ever answer have (journal/bug-migration-split-heads.md).
	DeleteConflictingKeys bool
	// DeleteAmbiguousRecords and KeepAmbiguousRecords decide on the keys of an AmbiguousRecordsError. Both are off by default because the first may delete
	// saved writes and the second may keep a thief's; turn one on if no node or mirror has the saved state (journal/bug-migration-from-the-latest-listing.md).
	DeleteAmbiguousRecords, KeepAmbiguousRecords bool
	// WithoutAggregators goes on without the last heads of 2f+1 aggregators. It is off by default because the successor may
	// then lack confirmed writes that were not saved; turn it on when they are gone for good (journal/migration.md).
	WithoutAggregators bool
	// SkipUnconfirmedEntries goes on without the last entries, which no aggregator has cosigned, unless they arrive within a minute. It is off by
	// default because their writes may have receipts; turn it on when the provider withholds or delays them (journal/bug-rotation-receipted-writes.md).
	SkipUnconfirmedEntries bool
	// PrepareOnly stops before the successor is registered.
	PrepareOnly bool
	// OnStep receives a sentence before each step.
	OnStep func(description string)
}

// Summary describes the successor's initial state.
type Summary struct {
	FormatVersion uint64                 `json:"format_version"`
	Descriptor    protocol.LogDescriptor `json:"descriptor"`
	// AuditedSize is where the later writes start in the old log, and Saved is its last saved head.
	AuditedSize uint64            `json:"audited_size"`
	Saved       protocol.TreeHead `json:"saved"`
	// WriteCounts counts the later writes.
	WriteCounts map[Outcome]int `json:"write_counts"`
}

type migration struct {
	Options
	remote    *mirror.Remote
	successor *deployment.Deployment
	// retirement has its approvals.
	retirement protocol.Transaction
	// configurations is the latest result of Remote.FetchConfigurations.
	configurations []protocol.LogConfiguration
	// exclusions follows from the last heads.
	exclusions exclusions
}

// Run migrates to successor, a deployment from [deployment.CreateSuccessor]. A rerun resumes it.
func Run(ctx context.Context, remote *mirror.Remote, successor *deployment.Deployment, options Options) (*Summary, error) {
	m := &migration{Options: options, remote: remote, successor: successor}
	summary, err := m.readSummary()
	if errors.Is(err, fs.ErrNotExist) {
		summary, err = m.prepare(ctx)
	}
	if err != nil || m.PrepareOnly {
		return summary, err
	}
	m.OnStep(fmt.Sprintf("registering generation %d and waiting for finality", summary.Descriptor.Generation))
	return summary, m.registerSuccessor(ctx, summary.Descriptor)
}

func (m *migration) getPath(name string) string { return filepath.Join(m.successor.Directory, name) }

func (m *migration) readSummary() (*Summary, error) {
	content, err := os.ReadFile(m.getPath(summaryFileName))
	if err != nil {
		return nil, err
	}
	summary := new(Summary)
	if err := protocol.DecodeVersionedJSON(content, summary); err != nil {
		return nil, fmt.Errorf("%s: %w", m.getPath(summaryFileName), err)
	}
	return summary, nil
}

// prepare retires the log and writes the successor's initial state.
func (m *migration) prepare(ctx context.Context) (summary *Summary, err error) {
	log := m.remote.GetFinalState().LatestLog()
	if actual, expected := m.successor.Description.Generation, log.Descriptor().Generation+1; actual != expected {
		return nil, fmt.Errorf("%s describes generation %d; the next generation is %d", m.successor.Directory, actual, expected)
	}
	if err := m.checkOutput(); err != nil {
		return nil, err
	}
	if err := m.waitForRules(ctx); err != nil {
		return nil, err
	}
	m.retirement.Retire = new(protocol.Retirement)
	if m.retirement.Approvals, err = m.collectApprovals(owner.Request{RetiredLog: new(log.Descriptor())}); err != nil {
		return nil, err
	}
	base, err := m.remote.OpenMirror(ctx, m.Mirror, log.Descriptor())
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, base.Close()) }()
	if err := base.ResumeRecovery(); err != nil {
		return nil, err
	}
	network := m.remote.NewNetwork(log.ID, m.Mirror.Logger)
	if !log.Retired {
		// Retirement cannot be undone, so a trial comes first.
		m.OnStep("copying every saved write")
		if err := m.repeatTrial(ctx, network, base); err != nil {
			return nil, fmt.Errorf("the log is unchanged: %w", err)
		}
	}
	m.OnStep(fmt.Sprintf("retiring generation %d and waiting for finality", log.Descriptor().Generation))
	retired, err := m.retireLog(ctx, log.ID)
	if err != nil {
		return nil, err
	}
	lastEpoch := m.remote.GetFinalEpoch()
	m.OnStep("replaying the later writes and writing the initial state")
	state, err := m.buildState(ctx, network, base, *retired)
	if err == nil {
		summary, err = m.writeFiles(state, log.Descriptor())
	}
	if err == nil {
		err = m.waitForVerdicts(ctx, retired, lastEpoch)
	}
	if err == nil {
		err = deployment.CreateFile(m.getPath(summaryFileName), summary)
	}
	if err != nil {
		return nil, fmt.Errorf("the log is retired and has no successor yet: %w", err)
	}
	return summary, nil
}

// repeatTrial runs trials until one is short, or no shorter than half of the previous one.
func (m *migration) repeatTrial(ctx context.Context, network *follow.Network, base *mirror.Mirror) error {
	for previousDuration := time.Duration(math.MaxInt64); ; {
		start, log := time.Now(), m.remote.GetFinalState().LatestLog()
		if log.ID != base.Log.ID {
			return fmt.Errorf("another migration has registered log %s", log.ID)
		}
		if err := m.runTrial(ctx, network, base, log); err != nil || time.Since(start) < maxTrialDuration || time.Since(start) > previousDuration/2 {
			return err
		}
		previousDuration = time.Since(start)
	}
}

// runTrial requires every saved write with its value, and a quorum of aggregators.
func (m *migration) runTrial(ctx context.Context, network *follow.Network, base *mirror.Mirror, log *contract.LogState) (err error) {
	if m.configurations, err = m.remote.FetchConfigurations(ctx, log); err == nil && !m.WithoutAggregators {
		err = m.checkAggregators(ctx, log.ID)
	}
	if err != nil {
		return err
	}
	state, err := m.replaySaved(ctx, network, base, log, log.Progress.Saved.Size)
	if err != nil {
		return err
	}
	state.isTrial = true
	if err := state.installPolicy(log.GetSignedPolicy(), m.OwnerKey); err != nil {
		return err
	}
	return m.completeValues(ctx, network, state)
}

// buildState runs once the retirement of log is final. An honest server has stopped taking writes by then, so the last heads cover its receipts.
func (m *migration) buildState(ctx context.Context, network *follow.Network, base *mirror.Mirror, log contract.LogState) (_ *replayedState, err error) {
	if m.configurations, err = m.remote.FetchConfigurations(ctx, &log); err != nil {
		return nil, err
	}
	log.Predecessor, log.Configurations = nil, m.configurations
	signedSize := m.remote.FetchSize(ctx, &log)
	if signedSize == 0 {
		m.Mirror.Logger.Warn("no server answers, so the successor lacks any unconfirmed writes that only the servers have; their writers submit them again")
	}
	signedSize = max(signedSize, log.Progress.Saved.Size)
	lastHeads, responses, problems := m.stopCosigning(ctx, &log)
	if !m.WithoutAggregators && m.checkHeads(ctx, log.ID, lastHeads) != nil {
		return nil, fmt.Errorf("%w with their last head:\n%w", ErrNoQuorum, errors.Join(problems...))
	}
	m.exclusions = newExclusions(log.Configurations, responses, m.remote.GetFinalState().LatestLog().GetSignedPolicy())
	state, branches, err := m.fetchUnsaved(ctx, network, base, &log, lastHeads, signedSize)
	if err == nil {
		state.exclusions = m.exclusions
		state, err = replayWithValues(ctx, network, state, branches)
	}
	if err == nil {
		err = state.installPolicy(m.remote.GetFinalState().LatestLog().GetSignedPolicy(), m.OwnerKey)
	}
	if err == nil {
		err = m.resolveConflicts(state)
	}
	if err == nil {
		err = state.applyPendingDeletions(responses)
	}
	if err == nil {
		err = state.applyVoidedDeletions(log.Configurations, responses, m.OwnerKey)
	}
	if err == nil {
		err = m.resolveAmbiguousRecords(state)
	}
	if err != nil {
		return nil, errors.Join(err, errors.Join(problems...))
	}
	if err := m.completeValues(ctx, network, state); err != nil {
		return nil, err
	}
	if signedSize > max(log.Progress.Saved.Size, base.GetHead().Size) && (len(branches) == 0 || signedSize > branches[0].getSize()) {
		if !m.maySkipUnconfirmed(&log) {
			return nil, fmt.Errorf("%w: it has signed %d entries, and the mirror has %d", ErrUnconfirmedEntries, signedSize, base.GetHead().Size)
		}
		m.Mirror.Logger.Warn("no node provided the last entries that a server has signed; their writers submit them to the successor again", "signed_size", signedSize)
	}
	return state, nil
}

// ErrUnconfirmedEntries means that the successor would lack entries that were not confirmed, but may have receipts.
var ErrUnconfirmedEntries = errors.New("no node provided a server's last entries")

// maySkipUnconfirmed reports whether the provider is known to be faulty, so that it must not stop or prolong the migration.
func (m *migration) maySkipUnconfirmed(log *contract.LogState) bool {
	return m.SkipUnconfirmedEntries || m.DeleteMissingValues || log.Progress.Convicted
}

// replaySaved lets the mirror fetch up to size entries, and returns the state at the saved
// head of log. If no node provides the entries, it loads a listing, whose state may be later.
func (m *migration) replaySaved(ctx context.Context, network *follow.Network, base *mirror.Mirror, log *contract.LogState, size uint64) (*replayedState, error) {
	var listingErr error
	for needsListing := base.NeedsListing(log); ; needsListing = true {
		if needsListing {
			if listingErr = base.LoadRecords(ctx, m.remote, log); listingErr != nil && !follow.IsSourceError(listingErr) {
				return nil, listingErr
			}
		}
		if err := base.CatchUp(ctx, m.remote, log, size, m.maySkipUnconfirmed(log)); err != nil {
			return nil, err
		}
		state := newReplayedState(base, log.Progress.Saved)
		if err := state.replaySaved(ctx, network); err == nil {
			return state, nil
		} else if needsListing || !follow.IsSourceError(err) {
			return nil, errors.Join(err, listingErr)
		}
	}
}

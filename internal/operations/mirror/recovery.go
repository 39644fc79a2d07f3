package mirror

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/tallyrod/tallyrod/internal/contract"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/internal/store/follow"
)

// A migration that cannot extend the mirror entry by entry continues in a recovery copy: a store without values, loaded from
// a listing. Each value is then verified and stored by itself, so it can come from any node, and a rerun keeps it.
const recoveryDirectoryName = "recovery"

// unverifiedFileName marks a recovery copy that Options.TrustsProvider has allowed. A rerun does not continue in it.
const unverifiedFileName = "unverified"

// ErrUnverifiedState means that no state of the log is at the saved head or replayed by f+1 aggregators.
var ErrUnverifiedState = errors.New("no listing could be verified")

func (m *Mirror) getRecoveryPath() string {
	return filepath.Join(getLogPath(m.options.Path, m.Log), recoveryDirectoryName)
}

func (m *Mirror) openRecoveryCopy() (err error) {
	if m.recovery == nil {
		m.recovery, err = openCopy(m.getRecoveryPath(), directory.Options{Log: m.Log, MayLackValues: true})
	}
	if err != nil {
		return fmt.Errorf("%s is unusable; delete it, and the command fetches its content again: %w", m.getRecoveryPath(), err)
	}
	return nil
}

// ResumeRecovery continues in the recovery copy of an earlier migration, if that is ahead of the mirror.
func (m *Mirror) ResumeRecovery() error {
	if _, err := os.Stat(m.getRecoveryPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if _, err := os.Stat(filepath.Join(m.getRecoveryPath(), unverifiedFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := m.openRecoveryCopy()
	if err == nil && (m.recovery.GetHead().Size > m.GetHead().Size || m.Store.NeedsInitialState()) {
		m.logCopy = m.recovery
	}
	return err
}

// NeedsListing reports whether the entries of log cannot fill the mirror, or are too many.
func (m *Mirror) NeedsListing(log *contract.LogState) bool {
	return m.Store.NeedsInitialState() || (m.GetHead().Size == 0 && log.Progress.Saved.Size > MaxReplayedBacklog)
}

// LoadRecords continues in the recovery copy, with a state at or beyond the saved head of log. [Overlay.ListMissingValues] names the values to fetch.
func (m *Mirror) LoadRecords(ctx context.Context, remote *Remote, log *contract.LogState) error {
	return m.loadRecords(ctx, remote, log, m.options.TrustsProvider)
}

// LoadVerifiedRecords is LoadRecords without Options.TrustsProvider.
func (m *Mirror) LoadVerifiedRecords(ctx context.Context, remote *Remote, log *contract.LogState) error {
	return m.loadRecords(ctx, remote, log, false)
}

// LoadSavedRecords is LoadVerifiedRecords for the state at exactly the saved head of log.
func (m *Mirror) LoadSavedRecords(ctx context.Context, remote *Remote, log *contract.LogState) error {
	if err := m.openRecoveryCopy(); err != nil {
		return err
	} else if err := remote.loadSavedState(ctx, remote.newListing(log, m.recovery.Store), follow.SourceErrorf("the latest state is not saved")); err != nil {
		return err
	}
	m.logCopy = m.recovery
	return m.openPending()
}

func (m *Mirror) loadRecords(ctx context.Context, remote *Remote, log *contract.LogState, trustsProvider bool) error {
	if err := m.openRecoveryCopy(); err != nil {
		return err
	}
	markerPath := filepath.Join(m.getRecoveryPath(), unverifiedFileName)
	err := remote.LoadReplayedListing(ctx, log, m.recovery.Store)
	switch {
	case err == nil:
		err = os.RemoveAll(markerPath)
	case !follow.IsSourceError(err):
	case !trustsProvider:
		err = fmt.Errorf("%w: %w", ErrUnverifiedState, err)
	default:
		if err = durable.ReplaceFile(markerPath, nil, 0o600); err == nil {
			err = remote.loadUnreplayedListing(ctx, log, m.recovery.Store)
		}
	}
	if err != nil {
		return err
	}
	m.logCopy = m.recovery
	return m.openPending()
}

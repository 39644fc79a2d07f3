package mirror

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/aggregator"
	"github.com/tallyrod/tallyrod/internal/aggregator/audit"
	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	// withheldFileName exists while the provider is known to withhold a forced deletion or an owner policy. The entries alone do not show that.
	withheldFileName    = "withheld.json"
	memberPollInterval  = time.Second
	memberStatusTimeout = 3 * time.Second
)

// ErrWithheld means that the mirror's last entries may be writes of a revoked or replaced key.
var ErrWithheld = errors.New("the provider withheld a deletion, a revocation or an owner policy when the mirror last ran")

type withheldFile struct {
	FormatVersion uint64 `json:"format_version"`
	// CosignedSize is the last size that the mirror saw a quorum cosign, or 0.
	CosignedSize uint64 `json:"cosigned_size"`
}

// FindTrustedSize returns wire.MaxUint, or with ErrWithheld the size up to which the entries are known to precede the withholding.
func (m *Mirror) FindTrustedSize() (uint64, error) {
	var withheld withheldFile
	path := filepath.Join(m.primary.path, withheldFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return wire.MaxUint, nil
	} else if err == nil {
		err = protocol.DecodeVersionedJSON(content, &withheld)
	}
	if err != nil {
		return m.savedSize, fmt.Errorf("%w, and %s is unreadable: %w", ErrWithheld, path, err)
	}
	return max(m.savedSize, withheld.CosignedSize), ErrWithheld
}

// runMemberPolls maintains the file withheldFileName until ctx ends. It returns only a local fault.
func (m *Mirror) runMemberPolls(ctx context.Context, remote *Remote) error {
	var cosignedSize uint64
	return wait.Until(ctx, memberPollInterval, func() (_ bool, err error) {
		if log := remote.GetFinalState().FindLog(m.Log.ID); log != nil {
			group := log.Configurations[0].AggregatorGroups[0]
			cosignedSize, err = m.recordMemberStatuses(group, remote.fetchMemberStatuses(ctx, group, m.Log.ID), cosignedSize)
		}
		return false, err
	})
}

// recordMemberStatuses creates the file if f+1 members of group report a withholding, and removes it if a quorum cosigns. It returns the new cosignedSize.
func (m *Mirror) recordMemberStatuses(group protocol.AggregatorGroup, statuses []aggregator.Status, cosignedSize uint64) (uint64, error) {
	var sizes []uint64
	var withheldCount int
	for _, status := range statuses {
		// Earlier releases send no PolicySuspension.
		isPolicySuspension := status.Suspension == audit.SuspensionPolicyWithheld || status.Suspension == audit.SuspensionUnknownPolicy
		if status.WithheldKey != "" || status.PolicySuspension != "" || isPolicySuspension {
			withheldCount++
		} else if status.CosignedSize > 0 {
			sizes = append(sizes, status.CosignedSize)
		}
	}
	path := filepath.Join(m.primary.path, withheldFileName)
	_, statErr := os.Stat(path)
	switch slices.Sort(sizes); {
	case len(sizes) >= group.Quorum():
		if cosignedSize = sizes[len(sizes)-group.Quorum()]; statErr == nil {
			return cosignedSize, os.Remove(path)
		}
	case withheldCount > len(group)-group.Quorum() && statErr != nil:
		content, err := json.Marshal(withheldFile{protocol.FormatVersion, cosignedSize})
		if err == nil {
			err = durable.ReplaceFile(path, content, 0o600)
		}
		return cosignedSize, err
	}
	return cosignedSize, nil
}

// fetchMemberStatuses returns the zero status for each member that does not answer for the log with logID.
func (r *Remote) fetchMemberStatuses(ctx context.Context, group protocol.AggregatorGroup, logID protocol.Hash) []aggregator.Status {
	ctx, cancel := context.WithTimeout(ctx, memberStatusTimeout)
	defer cancel()
	statuses := make([]aggregator.Status, len(group))
	var calls sync.WaitGroup
	for index, member := range group {
		calls.Go(func() {
			var status aggregator.Status
			if content, err := r.FetchPath(ctx, member, aggregator.StatusPath); err == nil && json.Unmarshal(content, &status) == nil && status.Log == logID {
				statuses[index] = status
			}
		})
	}
	calls.Wait()
	return statuses
}

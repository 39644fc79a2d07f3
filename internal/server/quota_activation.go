package server

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/durable"
	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/replication"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

// The first release applies a write that directory.QuotaKey refuses, so the two would compute different logs from one batch.
// A cluster with such a replica therefore enforces the quota only after an activating batch, which follows the last upgrade.
const (
	routeQuotaStart = "/v1/server/quota-start" // empty, quotaStart
	// routeOfSecondRelease answers an empty request in that release only.
	routeOfSecondRelease = "/v1/server/pin-value"
	quotaStartFileName   = "quota-start.bin"

	quotaStartUnknown = 0
	quotaStartAlways  = 1
	quotaStartPending = wire.MaxUint
)

// quotaStart is the Raft index from which the quota applies.
type quotaStart struct{ index uint64 }

// Code implements wire.Message.
func (s *quotaStart) Code(c *wire.Codec) {
	c.Version(protocol.FormatVersion)
	c.Uint(&s.index)
}

// quotaActivation is changed only by the apply loop.
type quotaActivation struct {
	startIndex atomic.Uint64
	// appliedSize is that of the log after the last batch. Any other size follows a start or a snapshot, which may include the activation.
	appliedSize uint64
}

func (r *replica) loadQuotaStart() error {
	var start quotaStart
	content, err := os.ReadFile(r.getPath(quotaStartFileName))
	if err == nil && wire.Decode(content, &start) == nil { // Otherwise the peers provide it.
		r.quota.startIndex.Store(start.index)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *replica) storeQuotaStart(index uint64) error {
	if index == r.quota.startIndex.Load() {
		return nil
	}
	if err := durable.ReplaceFile(r.getPath(quotaStartFileName), wire.Encode(&quotaStart{index}), 0o600); err != nil {
		return err
	}
	r.quota.startIndex.Store(index)
	return nil
}

func (r *replica) answerQuotaStart(context.Context, *wire.Empty) (wire.Message, error) {
	return &quotaStart{r.quota.startIndex.Load()}, nil
}

// fetchQuotaStart returns the start index that peer applies, whatever its release.
func (r *replica) fetchQuotaStart(peer protocol.PublicKey) (index uint64, isUpgraded bool, err error) {
	response, err := r.callPeer(peer, routeQuotaStart, nil, sequencing.RequestTimeout)
	if start := new(quotaStart); err == nil {
		err = wire.Decode(response, start)
		return start.index, err == nil, err
	} else if !protocol.HasCode(err, protocol.CodeNotFound) {
		return 0, false, err
	}
	if _, err = r.callPeer(peer, routeOfSecondRelease, nil, sequencing.RequestTimeout); protocol.HasCode(err, protocol.CodeNotFound) {
		return quotaStartPending, false, nil
	}
	return quotaStartAlways, false, err
}

// resolveQuotaStart adopts the earliest start that a replica knows. If most voters know none, they were upgraded together from the second release.
func (r *replica) resolveQuotaStart() error {
	return wait.Until(r.ctx, fetchRetryDelay, func() (bool, error) {
		voters := r.cluster.GetStatus().Membership.Voters
		indexes := map[protocol.PublicKey]uint64{r.key: r.quota.startIndex.Load()}
		for _, peer := range r.listPeers() {
			if index, _, err := r.fetchQuotaStart(peer); err == nil {
				indexes[peer] = index
			}
		}
		var known []uint64
		voterCount := 0
		for key, index := range indexes {
			if index != quotaStartUnknown {
				known = append(known, index)
			} else if slices.Contains(voters, key) {
				voterCount++
			}
		}
		switch {
		case len(known) > 0:
			return true, r.storeQuotaStart(slices.Min(known))
		case voterCount > len(voters)/2:
			return true, r.storeQuotaStart(quotaStartAlways)
		}
		return false, nil
	})
}

// updateQuotaStart takes the committed batches in order, before they are applied.
func (r *replica) updateQuotaStart(raftIndex uint64, batch *sequencing.Batch) (err error) {
	if r.cluster.GetStatus().ClusterID != (replication.ClusterID{}) { // No earlier release can be a member.
		return nil
	}
	if start := r.quota.startIndex.Load(); start == quotaStartUnknown || (start == quotaStartPending && r.quota.appliedSize != r.store.Size()) {
		r.quota.appliedSize, err = r.store.Size(), r.resolveQuotaStart()
	}
	if err == nil && batch.ActivatesQuota {
		err = r.storeQuotaStart(min(raftIndex, r.quota.startIndex.Load()))
	}
	return err
}

// isQuotaEnforced takes the index of a batch that has passed updateQuotaStart.
func (r *replica) isQuotaEnforced(raftIndex uint64) bool {
	return r.cluster.GetStatus().ClusterID != (replication.ClusterID{}) || raftIndex >= r.quota.startIndex.Load()
}

// activateQuota submits the activation once every peer is upgraded.
func (r *replica) activateQuota(ctx context.Context) error {
	return wait.Repeat(ctx, time.Second, func() error {
		if r.quota.startIndex.Load() == quotaStartPending && !slices.ContainsFunc(r.listPeers(), func(peer protocol.PublicKey) bool {
			_, isUpgraded, _ := r.fetchQuotaStart(peer)
			return !isUpgraded
		}) {
			r.sequencer.update((*sequencingCore).SubmitQuotaActivation)
			r.node.FlushPeers()
		}
		return nil
	})
}

package server

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/server/sequencing"
	"github.com/tallyrod/tallyrod/internal/store/directory"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	routeHistory = "/v4/server/history"
	// routeRetention returns Config.Retention in CBOR.
	routeRetention = "/v4/server/retention"
	// backfillTimeout is that of transport.Peer.Download.
	backfillTimeout = 20 * time.Second
	// backfillWarningDelay is how long every peer may fail before that is logged.
	backfillWarningDelay = time.Minute
)

func (r *replica) answerHistory(_ context.Context, request *directory.HistoryRequest) (wire.Message, error) {
	page, err := r.store.AnswerHistory(request)
	r.ReportReadError(err)
	return page, err
}

func (r *replica) answerRetention(context.Context, []byte) ([]byte, error) {
	return cbor.Marshal(r.config.Retention)
}

// HasHistory implements cluster.StateMachine. Nothing waits for a part of the log that no replica has.
func (r *replica) HasHistory() bool {
	return r.store.GetStatus().MissingCount == 0 || r.isHistoryLost.Load()
}

// backfillLog copies the entries and hashes that a snapshot left out. It asks one peer until that fails.
func (r *replica) backfillLog(ctx context.Context) error {
	peerIndex, progressTime := rand.IntN(protocol.MaxServers), time.Now()
	// lackingCount is the number of consecutive peers that lack the requested page.
	lackingCount := 0
	skippedPeers := map[protocol.PublicKey]error{}
	for delay := time.Duration(0); wait.Sleep(ctx, delay) == nil; {
		start, keys := time.Now(), r.node.PeerKeys()
		if delay = sequencing.TimerInterval; r.store.GetStatus().MissingCount == 0 || len(keys) == 0 {
			progressTime = start
			clear(skippedPeers)
			continue
		}
		var fetchEnd time.Time
		err := r.store.Backfill(func(request *directory.HistoryRequest) (*directory.HistoryPage, error) {
			defer func() { fetchEnd = time.Now() }()
			return r.fetchBestHistory(ctx, keys, &peerIndex, skippedPeers, request)
		})
		if lackingCount++; !protocol.HasCode(err, protocol.CodePruned) {
			lackingCount = 0
		}
		// A peer that fails later was shown to lack the page, so only a copied page revokes the finding.
		r.isHistoryLost.Store(err != nil && (r.isHistoryLost.Load() || lackingCount >= len(keys)))
		if err != nil {
			clear(skippedPeers)
			if peerIndex++; time.Since(progressTime) > backfillWarningDelay {
				progressTime = start
				r.node.Logger.Error("no peer provides the missing part of the log", "missing_entries", r.store.GetStatus().MissingCount, "error", err)
			}
			continue
		}
		// A pause as long as the page took to verify and store leaves half of the disk's time to the batches.
		if delay, progressTime = time.Since(fetchEnd), start; r.store.GetStatus().MissingCount == 0 {
			r.node.Logger.Info("copied the history of the log")
		}
	}
	return nil
}

// fetchBestHistory asks the peer at *peerIndex. If that has pruned entries of the page, it returns the page of the peer that retains the most, and selects that one.
// It waits for a peer that does not answer, unless the entries have also expired on one with at least this replica's retention.
// It then keeps that peer's error in skippedPeers, so that the further pages do not each wait for its timeout.
func (r *replica) fetchBestHistory(
	ctx context.Context, keys []protocol.PublicKey, peerIndex *int, skippedPeers map[protocol.PublicKey]error, request *directory.HistoryRequest,
) (*directory.HistoryPage, error) {
	var best *directory.HistoryPage
	var unanswered error
	firstIndex, hasExpired := *peerIndex, false
	for index := firstIndex; index < firstIndex+len(keys); index++ {
		key := keys[index%len(keys)]
		if best != nil && skippedPeers[key] != nil {
			unanswered = skippedPeers[key]
			continue
		}
		page, err := r.fetchHistory(ctx, key, request)
		switch {
		case err != nil && best == nil:
			return nil, err
		case protocol.HasCode(err, protocol.CodePruned):
		case err != nil:
			unanswered = fmt.Errorf("replica %s may retain entries that another has pruned: %w", key, err)
			skippedPeers[key] = unanswered
		case page.FindPrunedEnd(request) == 0:
			*peerIndex = index
			return page, nil
		default:
			if hasExpired = hasExpired || r.retainsAsLong(key); best == nil || page.IsBetterThan(best, request) {
				best, *peerIndex = page, index
			}
		}
	}
	if hasExpired {
		return best, nil
	}
	return best, unanswered
}

// retainsAsLong reports whether peer is known to have at least this replica's retention.
func (r *replica) retainsAsLong(peer protocol.PublicKey) bool {
	var retention time.Duration
	response, err := r.callPeer(peer, routeRetention, nil, sequencing.RequestTimeout)
	return err == nil && cbor.Unmarshal(response, &retention) == nil && retention >= r.config.Retention
}

func (r *replica) fetchHistory(ctx context.Context, key protocol.PublicKey, request *directory.HistoryRequest) (*directory.HistoryPage, error) {
	peer, page := r.node.Peer(key), new(directory.HistoryPage)
	if peer == nil {
		return nil, protocol.Errorf(protocol.CodeUnavailable, "replica %s is no longer a peer", key)
	}
	response, err := peer.Download(ctx, routeHistory, wire.Encode(request), backfillTimeout)
	if err != nil {
		return page, err
	}
	return page, wire.Decode(response, page)
}

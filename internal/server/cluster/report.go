package cluster

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/internal/platform/wait"
	"github.com/tallyrod/tallyrod/internal/transport"
	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	reportInterval = 250 * time.Millisecond
	reportLifetime = 4 * reportInterval
)

// storeReport is what a replica tells every voter about its store, because any of them may lead next.
type storeReport struct {
	// hasHistory says that the store has a state and no gap in its log that a peer could fill.
	hasHistory bool
	// isDownloading says that the replica is loading a snapshot, and will need the Raft log after it.
	isDownloading bool
}

// Code implements wire.Message.
func (r *storeReport) Code(c *wire.Codec) {
	c.Bool(&r.hasHistory)
	c.Bool(&r.isDownloading)
}

// storeReports has the recent reports of all replicas, this one included.
type storeReports struct {
	mutex sync.Mutex
	// historyTimes has the time of each replica's latest report, if that had hasHistory.
	historyTimes map[protocol.PublicKey]time.Time
	// downloadTime is that of the latest report with isDownloading.
	downloadTime time.Time
}

func (s *storeReports) add(key protocol.PublicKey, report storeReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if delete(s.historyTimes, key); report.hasHistory {
		s.historyTimes[key] = time.Now()
	}
	if report.isDownloading {
		s.downloadTime = time.Now()
	}
}

// hasHistoryMajority reports whether most of voters hold the log's whole history.
func (s *storeReports) hasHistoryMajority(voters []protocol.PublicKey) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	holderCount := 0
	for _, key := range voters {
		if time.Since(s.historyTimes[key]) < reportLifetime {
			holderCount++
		}
	}
	return holderCount > len(voters)/2
}

// hasRecentDownload reports whether a replica may still need the Raft log that follows its snapshot.
func (s *storeReports) hasRecentDownload() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.downloadTime) < catchUpAllowance
}

func (c *Cluster) sendReports(ctx context.Context) error {
	return wait.Repeat(ctx, reportInterval, func() error { c.sendReport(); return nil })
}

func (c *Cluster) sendReport() {
	report := storeReport{isDownloading: c.isDownloading.Load()}
	report.hasHistory = !report.isDownloading && c.applied.Load().Index > 0 && c.options.StateMachine.HasHistory()
	c.reports.add(c.key, report)
	for _, key := range c.options.Node.PeerKeys() {
		if peer := c.options.Node.Peer(key); peer != nil && c.isPossibleLeader(key) {
			peer.Send(routeReport, wire.Encode(&report))
		}
	}
}

func (c *Cluster) isPossibleLeader(key protocol.PublicKey) bool {
	return slices.Contains(c.configured.Load().Voters, key) || slices.Contains(c.GetMembership().Voters, key) || c.GetState().Leader == key
}

func (c *Cluster) receiveReport(call *transport.Call) {
	defer call.Respond(nil)
	var report storeReport
	if wire.Decode(call.Request, &report) == nil {
		c.reports.add(call.Peer(), report)
	}
}

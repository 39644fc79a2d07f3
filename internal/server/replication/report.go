package replication

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
	"github.com/tallyrod/tallyrod/protocol/wire"
)

const (
	reportInterval = 250 * time.Millisecond
	reportLifetime = 4 * reportInterval
	// catchUpAllowance is how long after a download the follower may still be replaying the Raft log that follows it.
	catchUpAllowance = 2 * time.Minute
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
	// historyExpiries has the end of the lifetime of each replica's latest report, if that had hasHistory.
	historyExpiries map[protocol.PublicKey]time.Duration
	// downloadExpiry is catchUpAllowance after the latest report with isDownloading.
	downloadExpiry time.Duration
	// nextTime is that of this replica's next report.
	nextTime time.Duration
}

func (s *storeReports) add(now time.Duration, key protocol.PublicKey, report storeReport) {
	if delete(s.historyExpiries, key); report.hasHistory {
		s.historyExpiries[key] = now + reportLifetime
	}
	if report.isDownloading {
		s.downloadExpiry = now + catchUpAllowance
	}
}

// hasHistoryMajority reports whether most of voters hold the log's whole history.
func (s *storeReports) hasHistoryMajority(now time.Duration, voters []protocol.PublicKey) bool {
	holderCount := 0
	for _, key := range voters {
		if now < s.historyExpiries[key] {
			holderCount++
		}
	}
	return holderCount > len(voters)/2
}

func (c *Core) sendReport(hasHistory bool) {
	report := storeReport{hasHistory: hasHistory && !c.isDownloading && c.applied.Index > 0, isDownloading: c.isDownloading}
	c.reports.add(c.now, c.config.Key, report)
	c.reports.nextTime = c.now + reportInterval
	for _, key := range c.configured.peers {
		if slices.Contains(c.configured.Voters, key) || slices.Contains(c.membership.Voters, key) || c.state.Leader == key {
			c.send(key, RouteReport, wire.Encode(&report))
		}
	}
}

func (c *Core) receiveReport(from protocol.PublicKey, data []byte) {
	var report storeReport
	if wire.Decode(data, &report) == nil {
		c.reports.add(c.now, from, report)
	}
}

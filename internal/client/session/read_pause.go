package session

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// While the provider withholds confirmations, every read under PolicyRequire needs a report, and a full member closes a connection after its answer.
// So a session whose report has waited in a member's queue pauses its reads, and that queue drains for the victims (journal/report-congestion.md).
const (
	// Reads pause for up to readPauseFactor times as long as a report's answer has exceeded readPauseDelay, and at most for maxReadPause.
	readPauseFactor = 24
	maxReadPause    = 30 * time.Second
	// pauseProbeInterval is how often a paused read asks whether the provider confirms again.
	pauseProbeInterval = 4 * time.Second
)

// readPause is that pause.
type readPause struct {
	log   protocol.Hash
	view  protocol.TreeHead
	endAt time.Duration
	// wakeAt is when the paused reads start again, or 0 if none waits.
	wakeAt time.Duration
	// isLifted says that the provider has shown a confirmation since. isFixed says that one no longer ends
	// the pause, because it has lifted the previous one and then withheld again.
	isLifted, isFixed bool
}

// recordSlowReport takes a member's answer to sent that came excess after readPauseDelay.
func (c *Core) recordSlowReport(now time.Duration, sent *report, excess time.Duration) {
	p, half := &c.readPause, min(readPauseFactor*excess, maxReadPause)/2
	isFixed := now < p.endAt && (p.isLifted || p.isFixed)
	*p = readPause{log: sent.message.Log, view: sent.message.View.TreeHead, endAt: now + half + c.drawDuration(half), wakeAt: p.wakeAt, isFixed: isFixed}
}

// holdPausedRead reports whether a read must wait for Effects.MayResumeReads, and then probes the provider.
func (c *Core) holdPausedRead(now time.Duration) bool {
	p := &c.readPause
	if now >= p.endAt || p.isLifted || p.log != c.log.ID {
		return false
	}
	if p.wakeAt == 0 {
		if p.wakeAt = min(p.endAt, now+pauseProbeInterval); !p.isFixed {
			c.getEffects().ConfirmationQueries = append(c.getEffects().ConfirmationQueries, &ConfirmationQuery{Log: c.log, View: p.view})
		}
	}
	return true
}

// recordProviderConfirmation ends what the provider's failures have started.
func (c *Core) recordProviderConfirmation(now time.Duration) {
	c.reporter.hasRelayFailed = false
	if p := &c.readPause; now < p.endAt && !p.isFixed && !p.isLifted {
		p.isLifted, c.getEffects().MayResumeReads = true, true
	}
}

func (c *Core) getReadPauseTime() time.Duration {
	if c.readPause.wakeAt == 0 {
		return Never
	}
	return c.readPause.wakeAt
}

func (c *Core) wakePausedReads(now time.Duration) {
	if now >= c.getReadPauseTime() {
		c.readPause.wakeAt, c.getEffects().MayResumeReads = 0, true
	}
}

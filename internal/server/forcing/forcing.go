// Package forcing is the deterministic core that selects the forced deletions that a replica submits.
// They bypass admission and pacing, so it bounds their rate for each member.
package forcing

import (
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallyrod/tallyrod/internal/api"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// resubmitInterval separates two submissions of one deletion. Members repeat it until they have replayed it.
	resubmitInterval = time.Second
	// A member gets twice the rate of its offers, which covers one repetition of each.
	memberRate  = 2 * api.MaxForcedDeletions * rate.Limit(time.Second) / rate.Limit(api.ForcedSlotDuration)
	memberBurst = 4 * api.MaxForcedDeletions
)

// Core is not safe for concurrent use. The zero value is ready.
type Core struct {
	// expiries has the end of the resubmitInterval of each recent deletion.
	expiries    map[protocol.Write]time.Duration
	limiters    map[protocol.PublicKey]*rate.Limiter
	cleanupTime time.Duration
}

// SelectDeletions returns those of a member's deletions that are due for submission, with unverified signatures.
// It omits those of an owner key that policy, the ledger's final one or nil, has replaced. The log may still accept them.
func (c *Core) SelectDeletions(now time.Duration, member protocol.PublicKey, policy *protocol.SignedPolicy, deletions []protocol.Write) (selected []protocol.Write) {
	if c.expiries == nil {
		c.expiries, c.limiters = map[protocol.Write]time.Duration{}, map[protocol.PublicKey]*rate.Limiter{}
	}
	if now >= c.cleanupTime {
		c.cleanupTime = now + resubmitInterval
		maps.DeleteFunc(c.expiries, func(_ protocol.Write, expiry time.Duration) bool { return now >= expiry })
	}
	if c.limiters[member] == nil {
		c.limiters[member] = rate.NewLimiter(memberRate, memberBurst)
	}
	for _, deletion := range deletions {
		if deletion.IsForced && !policy.ExcludesSigner(&deletion) && now >= c.expiries[deletion] && c.limiters[member].AllowN(time.Unix(0, int64(now)), 1) {
			c.expiries[deletion], selected = now+resubmitInterval, append(selected, deletion)
		}
	}
	return selected
}

// ListSignedWrites returns the deletions that have a valid signature.
func ListSignedWrites(log *protocol.Log, deletions []protocol.Write) (writes []protocol.WriteWithValue) {
	for _, deletion := range deletions {
		if log.VerifyWriteSignature(&deletion) == nil {
			writes = append(writes, protocol.WriteWithValue{Write: deletion})
		}
	}
	return writes
}

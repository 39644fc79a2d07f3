// Package chaining is the pure core that submits the requests of a chain of writes in order.
//
// A client sends a write that names its predecessor without waiting for that one's response, so it may overtake it in the network,
// at another replica or in a signature check. The core holds such a request until the version before it is written. It decides nothing about the log.
package chaining

import (
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// MaxHoldTime is the time after which a request is submitted without its predecessor, which may be lost or refused.
	MaxHoldTime = time.Second
	// maxHeldCost bounds the held requests. Further ones are submitted at once.
	maxHeldCost = 16 << 20
)

// Request is a write request that is due for submission.
type Request[Call any] struct {
	Call   Call
	Writes []protocol.WriteWithValue
	Cost   int64
	// IsLarge says that the request gets a submission of its own, which may overtake or be overtaken by those of other requests.
	IsLarge bool
}

type keyVersion struct {
	key     string
	version uint64
}

type heldRequest[Call any] struct {
	Request[Call]
	// missing has the predecessors that the request still waits for.
	missing   []keyVersion
	expiresAt time.Duration
}

// Core holds the requests of one replica. Its zero value is ready. Each method returns the calls to submit, in that order.
type Core[Call any] struct {
	waiters map[keyVersion][]*heldRequest[Call]
	// held is ascending by expiry. It may have released requests behind its first element.
	held     []*heldRequest[Call]
	heldCost int64
}

// HasPredecessor reports whether write names one. Admit holds no request without such a write.
func HasPredecessor(write protocol.WriteWithValue) bool { return !write.Write.Predecessor.IsZero() }

// GetNextExpiry returns the time at which Expire is due, or false if no request is held.
func (c *Core[Call]) GetNextExpiry() (time.Duration, bool) {
	if len(c.held) == 0 {
		return 0, false
	}
	return c.held[0].expiresAt, true
}

// Admit takes requests. getVersion returns a key's applied version, and every later write must be passed to RecordApplied.
func (c *Core[Call]) Admit(now time.Duration, requests []Request[Call], getVersion func(key string) uint64) []Call {
	var due []Request[Call]
	for _, request := range requests {
		missing := listMissingPredecessors(request.Writes, getVersion)
		if len(missing) == 0 || c.heldCost+request.Cost > maxHeldCost {
			due = append(due, request)
			continue
		}
		if c.waiters == nil {
			c.waiters = map[keyVersion][]*heldRequest[Call]{}
		}
		held := &heldRequest[Call]{request, missing, now + MaxHoldTime}
		for _, predecessor := range missing {
			c.waiters[predecessor] = append(c.waiters[predecessor], held)
		}
		c.held, c.heldCost = append(c.held, held), c.heldCost+request.Cost
	}
	return c.addSuccessors(due)
}

// listMissingPredecessors considers only the first write of each key, because a request applies in order.
func listMissingPredecessors(writes []protocol.WriteWithValue, getVersion func(string) uint64) (missing []keyVersion) {
	for index := range writes {
		write := &writes[index].Write
		hasSameKey := func(earlier protocol.WriteWithValue) bool { return earlier.Write.Key == write.Key }
		if HasPredecessor(writes[index]) && !slices.ContainsFunc(writes[:index], hasSameKey) && getVersion(write.Key)+1 < write.Version {
			missing = append(missing, keyVersion{write.Key, write.Version - 1})
		}
	}
	return missing
}

// RecordApplied takes a write of the log. Whether it is the named predecessor is left to the store.
func (c *Core[Call]) RecordApplied(write *protocol.Write) []Call {
	return c.addSuccessors(c.releaseWaiters(nil, write, true))
}

// Expire releases the requests that have waited for MaxHoldTime.
func (c *Core[Call]) Expire(now time.Duration) []Call {
	var due []Request[Call]
	for _, held := range c.held {
		if held.expiresAt > now {
			break
		}
		for len(held.missing) > 0 {
			due = c.endWait(due, held, held.missing[0])
		}
	}
	return c.addSuccessors(due)
}

// addSuccessors lets the small requests that wait for a small one of due share its submission, so a whole chain takes one commit.
func (c *Core[Call]) addSuccessors(due []Request[Call]) (calls []Call) {
	for index := 0; index < len(due); index++ {
		request := due[index]
		if calls = append(calls, request.Call); !request.IsLarge {
			for position := range request.Writes {
				due = c.releaseWaiters(due, &request.Writes[position].Write, false)
			}
		}
	}
	for len(c.held) > 0 && len(c.held[0].missing) == 0 {
		c.held[0], c.held = nil, c.held[1:]
	}
	return calls
}

func (c *Core[Call]) releaseWaiters(due []Request[Call], write *protocol.Write, isApplied bool) []Request[Call] {
	predecessor := keyVersion{write.Key, write.Version}
	for _, held := range slices.Clone(c.waiters[predecessor]) {
		if isApplied || !held.IsLarge {
			due = c.endWait(due, held, predecessor)
		}
	}
	return due
}

// endWait appends held to due if predecessor was the last that it waited for.
func (c *Core[Call]) endWait(due []Request[Call], held *heldRequest[Call], predecessor keyVersion) []Request[Call] {
	if c.waiters[predecessor] = slices.DeleteFunc(c.waiters[predecessor], func(other *heldRequest[Call]) bool { return other == held }); len(c.waiters[predecessor]) == 0 {
		delete(c.waiters, predecessor)
	}
	if held.missing = slices.DeleteFunc(held.missing, func(other keyVersion) bool { return other == predecessor }); len(held.missing) == 0 {
		due, c.heldCost, held.Request = append(due, held.Request), c.heldCost-held.Cost, Request[Call]{}
	}
	return due
}

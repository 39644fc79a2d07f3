package outbox

import (
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

type knownVersion struct {
	version uint64
	seenAt  time.Duration
}

// versionCache holds recently seen versions of keys. When its newer half is full,
// it discards the older half, so eviction does not depend on the order of a map.
type versionCache struct {
	capacity     int
	lifetime     time.Duration
	newer, older map[string]knownVersion
}

func (c *versionCache) find(key string, now time.Duration) (version uint64, isRecent bool) {
	return c.findWithMaxAge(key, now, c.lifetime)
}

func (c *versionCache) findWithMaxAge(key string, now, maxAge time.Duration) (version uint64, isRecent bool) {
	known, found := c.newer[key]
	if !found {
		known, found = c.older[key]
	}
	return known.version, found && now-known.seenAt < maxAge
}

func (c *versionCache) add(key string, version uint64, now time.Duration) {
	previous, _ := c.find(key, now)
	if _, found := c.newer[key]; c.newer == nil || (!found && len(c.newer) >= c.capacity/2) {
		c.newer, c.older = map[string]knownVersion{}, c.newer
	}
	c.newer[key] = knownVersion{version: max(version, previous), seenAt: now}
}

// expire keeps the version of key only as a lower bound, so that an old response cannot restore a lower one.
func (c *versionCache) expire(key string, now time.Duration) { c.add(key, 0, now-c.lifetime) }

func (c *versionCache) remove(key string) {
	delete(c.newer, key)
	delete(c.older, key)
}

func (c *versionCache) removeAll() { c.newer, c.older = nil, nil }

func (e VersionRead) apply(o *Outbox) { o.recordVersion(e.Key, e.Version) }

func (ClockSuspended) apply(o *Outbox) { o.suspendedAt = o.now }

func (o *Outbox) recordVersion(key string, version uint64) {
	o.versions.add(key, version, o.now)
	if queue := o.queues[key]; queue != nil {
		queue.version, queue.isVersionRecent = max(queue.version, version), true
	}
}

// isVersionFresh reports whether a write of key may be sent without another read.
func (o *Outbox) isVersionFresh(key string) bool {
	maxAge := o.config.MaxSentVersionAge
	if o.HasFormat2() {
		maxAge = o.config.VersionLifetime
	}
	_, isFresh := o.versions.findWithMaxAge(key, o.now, min(maxAge, o.now-o.suspendedAt+time.Nanosecond))
	return isFresh
}

// findRegistration returns the registration version with which the signer writes key.
func (o *Outbox) findRegistration(key string) (version uint64, found bool) {
	if o.config.IsOwner {
		return 0, true
	}
	registrationKey, _ := protocol.GetRegistrationKey(key)
	return o.registrations.find(registrationKey, o.now)
}

// recordRegistration takes the record, or nil, of registrationKey, and reports whether it names the signer.
func (o *Outbox) recordRegistration(registrationKey string, registration *protocol.Write) bool {
	if registration == nil || registration.Tombstone || registration.ValueHash != o.config.SignerHash {
		o.registrations.remove(registrationKey)
		return false
	}
	o.registrations.add(registrationKey, registration.Version, o.now)
	return true
}

package outbox

import "time"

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

func (c *versionCache) remove(key string) {
	delete(c.newer, key)
	delete(c.older, key)
}

func (c *versionCache) removeAll() { c.newer, c.older = nil, nil }

// ObserveVersion takes the version of key from a verified read, which spares its next write a read of its own.
func (o *Outbox) ObserveVersion(key string, version uint64, now time.Duration) {
	o.versions.add(key, version, now)
	if queue := o.queues[key]; queue != nil {
		queue.version, queue.isVersionRecent = max(queue.version, version), true
	}
}

// RecordSuspension takes the fact that the monotonic clock has stood still, so every known version may be older than it shows.
func (o *Outbox) RecordSuspension(now time.Duration) { o.suspendedAt = now }

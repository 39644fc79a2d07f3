package gateway

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// maxIdleBytes bounds the cached values, and maxActiveBytes the distinct values that are being sent.
	maxIdleBytes   = 256 << 20
	maxActiveBytes = 1 << 30
	// Values of up to 64 KiB have a further 256 MiB, so that slow downloads of large ones do not exclude them.
	smallValueDivisor, reserveDivisor = 1 << 14, 4
	// minCachedBytes is the size below which a value costs less to transfer than its proof.
	minCachedBytes = 2 << 10
)

type cachedValue struct {
	hash  protocol.Hash
	value []byte
}

type activeValue struct {
	value         []byte
	responseCount int
}

// valueCache bounds the memory of values. Concurrent responses with one value share one copy.
type valueCache struct {
	maxIdleBytes, maxActiveBytes int

	mutex                  sync.Mutex
	byKey                  *simplelru.LRU[string, cachedValue]
	active                 map[protocol.Hash]*activeValue
	idleBytes, activeBytes int
}

func newValueCache(maxIdleBytes, maxActiveBytes int) *valueCache {
	c := &valueCache{maxIdleBytes: maxIdleBytes, maxActiveBytes: maxActiveBytes, active: map[protocol.Hash]*activeValue{}}
	c.byKey, _ = simplelru.NewLRU(math.MaxInt, func(key string, evicted cachedValue) { // The only error is a size below 1.
		c.idleBytes -= len(key) + len(evicted.value)
	})
	return c
}

// get returns the last value that was served for key, or the zero cachedValue.
func (c *valueCache) get(key string) cachedValue {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, _ := c.byKey.Get(key)
	return cached
}

// acquire caches the value of item and returns its shared copy, which stays
// counted until release. It fails if the value would exceed maxActiveBytes.
func (c *valueCache) acquire(item client.Item) (value []byte, isAcquired bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.active[item.ValueHash]
	if shared == nil {
		limit := c.maxActiveBytes
		if len(item.Value) <= limit/smallValueDivisor {
			limit += limit / reserveDivisor
		}
		if c.activeBytes+len(item.Value) > limit {
			return nil, false
		}
		shared = &activeValue{value: item.Value}
		c.active[item.ValueHash], c.activeBytes = shared, c.activeBytes+len(item.Value)
	}
	shared.responseCount++
	item.Value = shared.value
	c.storeItemLocked(item)
	return shared.value, true
}

func (c *valueCache) storeItem(item client.Item) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.storeItemLocked(item)
}

func (c *valueCache) storeItemLocked(item client.Item) {
	if c.byKey.Remove(item.Key); len(item.Value) >= minCachedBytes {
		c.byKey.Add(item.Key, cachedValue{hash: item.ValueHash, value: item.Value})
		for c.idleBytes += len(item.Key) + len(item.Value); c.idleBytes > c.maxIdleBytes; {
			c.byKey.RemoveOldest()
		}
	}
}

func (c *valueCache) release(hash protocol.Hash) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared := c.active[hash]
	if shared.responseCount--; shared.responseCount == 0 {
		c.activeBytes -= len(shared.value)
		delete(c.active, hash)
	}
}

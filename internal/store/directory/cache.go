package directory

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/tallyrod/tallyrod/internal/store/offheap"
	"github.com/tallyrod/tallyrod/internal/store/trie"
	"github.com/tallyrod/tallyrod/protocol"
)

const (
	slotAlignment = 16
	minCacheBytes = 4 * MaxInlineValueBytes
	// maxPendingBytes bounds the records that wait for the writer to cache them.
	maxPendingBytes = 16 << 20
)

// slot is a cached record without its key. The inline value follows it.
type slot struct {
	valueHash           protocol.Hash
	operationID         protocol.OperationID
	signer              protocol.PublicKey
	signature           protocol.Signature
	binding             protocol.Binding
	predecessor         protocol.Hash
	chainDepth          uint64
	maxChainStart       uint64
	registrationVersion uint64
	replacedVersion     uint64
	valueLength         uint32
	valueCapacity       uint16
	tombstone           bool
}

const slotBytes = uint64(unsafe.Sizeof(slot{}))

// recordCache is a ring buffer of slots with first-in, first-out eviction. A
// trie leaf holds its slot's offset, so there is no index. Only the writer
// changes the ring; a reader that misses queues the record for the next commit.
type recordCache struct {
	ring []byte
	// end is the offset of the next slot. Offsets never wrap. They start at len(ring)+slotAlignment, so 0 is evicted.
	end uint64
	// isPreloaded says that preload has filled the ring.
	isPreloaded atomic.Bool

	mutex        sync.Mutex
	pending      []*storedRecord
	pendingBytes int
}

func newRecordCache(byteCount int) *recordCache {
	byteCount = max(byteCount, minCacheBytes) / slotAlignment * slotAlignment
	return &recordCache{ring: offheap.Allocate[byte](byteCount), end: uint64(byteCount) + slotAlignment}
}

func (c *recordCache) free() { offheap.Free(c.ring) }

// findSlot returns the slot at offset and the bytes after it, or nil if it was evicted.
func (c *recordCache) findSlot(offset uint64) (*slot, []byte) {
	if c.end-offset > uint64(len(c.ring)) {
		return nil, nil
	}
	position := offset % uint64(len(c.ring))
	return (*slot)(unsafe.Pointer(&c.ring[position])), c.ring[position+slotBytes:]
}

// get sets every field of write but Key. The value's bytes belong to the cache.
func (c *recordCache) get(leaf *trie.Leaf, write *protocol.Write) (storedValue, bool) {
	cached, inline := c.findSlot(leaf.CacheOffset)
	if cached == nil {
		return storedValue{}, false
	}
	write.Version, write.Tombstone, write.ValueHash = leaf.Version, cached.tombstone, cached.valueHash
	write.RegistrationVersion, write.OperationID = cached.registrationVersion, cached.operationID
	write.Signer, write.Signature, write.Binding, write.Predecessor = cached.signer, cached.signature, cached.binding, cached.predecessor
	write.IsForced, write.ReplacedVersion, write.Policy = cached.replacedVersion > 0, cached.replacedVersion, ""
	write.ChainDepth, write.MaxChainStart = cached.chainDepth, cached.maxChainStart
	value := storedValue{length: uint64(cached.valueLength)}
	if !value.isBlob() {
		value.inline = inline[:value.length]
	}
	return value, true
}

// put caches a record and returns its offset. It overwrites the key's slot at offset if the value fits.
func (c *recordCache) put(offset uint64, write *protocol.Write, value storedValue) uint64 {
	if write.Policy != "" { // A slot has no room for it.
		return 0
	}
	cached, inline := c.findSlot(offset)
	if cached == nil || int(cached.valueCapacity) < len(value.inline) {
		capacity := getSlotCapacity(value)
		if remaining := uint64(len(c.ring)) - c.end%uint64(len(c.ring)); remaining < slotBytes+capacity {
			c.end += remaining
		}
		offset, c.end = c.end, c.end+slotBytes+capacity
		cached, inline = c.findSlot(offset)
		cached.valueCapacity = uint16(capacity)
	}
	cached.fill(inline, cached.valueCapacity, write, value)
	return offset
}

func getSlotCapacity(value storedValue) uint64 {
	return uint64(len(value.inline)+slotAlignment-1) / slotAlignment * slotAlignment
}

// fill sets the slot, and the value in inline, which follows it.
func (s *slot) fill(inline []byte, capacity uint16, write *protocol.Write, value storedValue) {
	*s = slot{
		write.ValueHash, write.OperationID, write.Signer, write.Signature, write.Binding, write.Predecessor, write.ChainDepth, write.MaxChainStart,
		write.RegistrationVersion, write.ReplacedVersion, uint32(value.length), capacity, write.Tombstone,
	}
	copy(inline, value.inline)
}

// preload caches record unless the ring is full, and returns its offset or 0. Calls may be concurrent.
func (c *recordCache) preload(record *storedRecord) uint64 {
	if c.isPreloaded.Load() || record.write.Policy != "" {
		return 0
	}
	capacity := getSlotCapacity(record.value)
	c.mutex.Lock()
	offset := c.end
	if offset+slotBytes+MaxInlineValueBytes > 2*uint64(len(c.ring)) {
		c.mutex.Unlock()
		c.isPreloaded.Store(true)
		return 0
	}
	c.end += slotBytes + capacity
	cached, inline := c.findSlot(offset)
	c.mutex.Unlock() // The first write to a page of the ring is a page fault.
	cached.fill(inline, uint16(capacity), &record.write, record.value)
	return offset
}

func (c *recordCache) queue(record *storedRecord) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pendingBytes < maxPendingBytes {
		c.pending = append(c.pending, record)
		c.pendingBytes += int(slotBytes) + len(record.write.Key) + len(record.value.inline)
	}
}

// putPending caches the queued records. The caller excludes readers and has not changed index since they were queued.
func (c *recordCache) putPending(index *trie.Trie) {
	for _, record := range c.pending {
		keyHash := protocol.HashKey(record.write.Key)
		leaf := index.Find(&keyHash)
		leaf.CacheOffset = c.put(leaf.CacheOffset, &record.write, record.value)
	}
	c.pending, c.pendingBytes = nil, 0
}

package values

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

// Missing is a write whose value a store needs and lacks.
type Missing struct {
	KeyHash   protocol.Hash
	Version   uint64
	ValueHash protocol.Hash
	// LogSize is the least size of the log that is known to have the write. HasEntry says that the write is its last entry.
	LogSize  uint64
	HasEntry bool
	// IsAbsent says that the write was stored without even the size of its value. Otherwise its blob is missing or damaged.
	IsAbsent bool
	// IsListed says that a scan of the records has found it, so the values of the following records are probably missing too.
	IsListed bool
	// Write is set if its entry was applied without the blob. Certificate is then its availability certificate, if it has one.
	Write       *protocol.Write
	Certificate []byte
}

type writeID struct {
	keyHash protocol.Hash
	version uint64
}

// Item is a missing value with the state of its repair.
type Item struct {
	Missing
	// replacedSize is a log size by which a later write has replaced this one, or 0.
	replacedSize uint64
	sequence     uint64
	// dueTime is the earliest time of the next request.
	dueTime   time.Time
	addedTime time.Time
	failures  map[protocol.Endpoint]failure
}

// failure is the latest unsuccessful request for a value to one source.
type failure struct {
	time time.Time
	// isRefusal says that the source has answered this or an earlier request that it lacks the value.
	isRefusal bool
}

// IsReplaced reports whether the key has a later write.
func (i *Item) IsReplaced() bool { return i.replacedSize > 0 }

// IsArriving reports whether the write has only just been applied without its value, as is usual for a large one.
func (i *Item) IsArriving() bool { return i.Write != nil && time.Since(i.addedTime) < usualArrivalTime }

// IsRefusedBy reports whether each of sources has answered that it lacks the value.
func (i *Item) IsRefusedBy(sources []protocol.Endpoint) bool {
	return !slices.ContainsFunc(sources, func(source protocol.Endpoint) bool { return !i.failures[source].isRefusal })
}

// HasFailedAt reports whether a request to each of sources has failed.
func (i *Item) HasFailedAt(sources []protocol.Endpoint) bool {
	return !slices.ContainsFunc(sources, func(source protocol.Endpoint) bool { return i.failures[source].time.IsZero() })
}

// sizeRange is the log sizes from begin up to end.
type sizeRange struct{ begin, end uint64 }

// Inventory is what one store is known to lack. The store adds a value before it publishes its write,
// so a query covers every log size that the caller has read before. It is safe for concurrent use.
type Inventory struct {
	mutex        sync.Mutex
	items        map[writeID]*Item
	nextSequence uint64
	// incomplete has, in descending order of their beginnings, the sizes at which a missing value is current. It is nil if outdated.
	incomplete []sizeRange
	// suspects are the blobs that a read has failed to load.
	suspects map[protocol.Hash]bool
	// arrivals has a channel for each awaited blob, which is closed when it is no longer missing.
	arrivals map[protocol.Hash]chan struct{}
	// failingSources is true for a source whose latest request has ended with an error.
	failingSources map[protocol.Endpoint]bool

	// The first unscannedSize entries, and the records loaded before them, may have absent values that items lacks.
	unscannedSize uint64
	// omissionCount invalidates a running scan for absent values, and resetCount a running verification of the blobs.
	omissionCount, resetCount uint64
	// hasVerifiedLocalBlobs excludes the blobs that an earlier process has verified, and the saved ones that only unreachable shared storage has.
	hasVerifiedBlobs, hasVerifiedLocalBlobs bool
}

// NewInventory returns the inventory of a store whose values are not verified yet.
func NewInventory() *Inventory {
	return &Inventory{
		items: map[writeID]*Item{}, suspects: map[protocol.Hash]bool{}, arrivals: map[protocol.Hash]chan struct{}{}, failingSources: map[protocol.Endpoint]bool{},
	}
}

// ListWorkingSources returns those of sources whose latest request has not ended with an error.
func (v *Inventory) ListWorkingSources(sources []protocol.Endpoint) (working []protocol.Endpoint) {
	v.runLocked(func() {
		working = slices.DeleteFunc(slices.Clone(sources), func(source protocol.Endpoint) bool { return v.failingSources[source] })
	})
	return working
}

func (v *Inventory) runLocked(action func()) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	action()
}

// Reset follows the replacement of the store's content, whose first unscannedSize entries may have absent values.
func (v *Inventory) Reset(unscannedSize uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.removeItems(func(*Item) bool { return true })
	v.unscannedSize, v.hasVerifiedBlobs, v.hasVerifiedLocalBlobs = unscannedSize, false, false
	v.omissionCount++
	v.resetCount++
}

// AddOmission records that the first size entries have absent values.
func (v *Inventory) AddOmission(size uint64) {
	v.runLocked(func() { v.unscannedSize, v.omissionCount = size, v.omissionCount+1 })
}

const (
	// stagingDelay lets a running upload of a certified value finish before the value is requested.
	stagingDelay     = 500 * time.Millisecond
	usualArrivalTime = 5 * time.Second
)

// Add records the missing value of a write that is current.
func (v *Inventory) Add(missing Missing) { v.addItem(missing, 0) }

func (v *Inventory) addItem(missing Missing, replacedSize uint64) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	id := writeID{missing.KeyHash, missing.Version}
	if known := v.items[id]; known != nil && len(missing.Certificate) <= len(known.Certificate) { // The verification of the blobs finds no certificate.
		return
	}
	item := &Item{Missing: missing, replacedSize: replacedSize, sequence: v.nextSequence, addedTime: time.Now()}
	if missing.Write != nil {
		item.dueTime = time.Now().Add(stagingDelay)
	}
	v.items[id], v.incomplete = item, nil
	v.nextSequence++
}

// AddSuspect makes the Repairer examine the blob with hash.
func (v *Inventory) AddSuspect(hash protocol.Hash) { v.runLocked(func() { v.suspects[hash] = true }) }

// RemoveBlob records that the blob with hash is durable.
func (v *Inventory) RemoveBlob(hash protocol.Hash) {
	v.runLocked(func() { v.removeItems(func(item *Item) bool { return !item.IsAbsent && item.ValueHash == hash }) })
}

// removeItems requires mutex.
func (v *Inventory) removeItems(matches func(*Item) bool) {
	for id, item := range v.items {
		if !matches(item) {
			continue
		}
		delete(v.items, id)
		if v.incomplete = nil; v.arrivals[item.ValueHash] != nil {
			close(v.arrivals[item.ValueHash])
			delete(v.arrivals, item.ValueHash)
		}
	}
}

// CountItems returns the number of missing values that match. matches must not retain its argument or call v.
func (v *Inventory) CountItems(matches func(*Item) bool) (count int) {
	v.runLocked(func() { count = len(v.listItems(matches)) })
	return count
}

// listItems requires mutex.
func (v *Inventory) listItems(matches func(*Item) bool) (items []*Item) {
	for _, item := range v.items {
		if matches(item) {
			items = append(items, item)
		}
	}
	return items
}

// IsEmpty reports whether no value is known to be missing.
func (v *Inventory) IsEmpty() (isEmpty bool) {
	v.runLocked(func() { isEmpty = len(v.items) == 0 })
	return isEmpty
}

// IsMissing reports whether the value with hash is known to be missing.
func (v *Inventory) IsMissing(hash protocol.Hash) bool {
	return v.CountItems(func(item *Item) bool { return item.ValueHash == hash }) > 0
}

// IsVerified reports whether every value has been examined since the store was opened or replaced.
func (v *Inventory) IsVerified() (isVerified bool) {
	v.runLocked(func() { isVerified = v.unscannedSize == 0 && v.hasVerifiedBlobs })
	return isVerified
}

// WaitForValue returns once the value with hash is not known to be missing, and has it fetched before any other.
func (v *Inventory) WaitForValue(ctx context.Context, hash protocol.Hash) error {
	for {
		var arrived chan struct{}
		v.runLocked(func() {
			if arrived = v.arrivals[hash]; arrived != nil {
				return
			}
			for _, item := range v.listItems(func(item *Item) bool { return item.ValueHash == hash }) {
				item.dueTime, arrived = item.dueTime.Add(-stagingDelay), make(chan struct{})
				v.arrivals[hash] = arrived
			}
		})
		if arrived == nil {
			return nil
		}
		select {
		case <-arrived:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// FindCompleteSize returns the largest log size up to size at which the store has every current value, or 0 before it is verified.
func (v *Inventory) FindCompleteSize(size uint64) uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.unscannedSize > 0 || !v.hasVerifiedLocalBlobs {
		return 0
	}
	if v.incomplete == nil {
		for _, item := range v.items {
			v.incomplete = append(v.incomplete, sizeRange{item.LogSize, cmp.Or(item.replacedSize, math.MaxUint64)})
		}
		slices.SortFunc(v.incomplete, func(left, right sizeRange) int { return cmp.Compare(right.begin, left.begin) })
	}
	for _, sizes := range v.incomplete {
		if sizes.begin <= size && size < sizes.end {
			size = sizes.begin - 1
		}
	}
	return size
}

// FindSizeBeforeMissing returns the largest log size up to size that precedes every missing value. isKnown is false before they are verified.
func (v *Inventory) FindSizeBeforeMissing(size uint64) (_ uint64, isKnown bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, item := range v.items {
		size = min(size, item.LogSize-1)
	}
	return size, v.unscannedSize == 0 && v.hasVerifiedLocalBlobs
}

// ListMissingAfter returns the current values that are missing beyond the first size entries. isComplete is false if there may be more.
func (v *Inventory) ListMissingAfter(size uint64) (missing []Missing, isComplete bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.unscannedSize > size {
		return nil, false
	}
	for _, item := range v.listItems(func(item *Item) bool { return item.LogSize > size && !item.IsReplaced() }) {
		missing = append(missing, item.Missing)
	}
	return missing, true
}

func (v *Inventory) takeSuspects() (hashes []protocol.Hash) {
	v.runLocked(func() {
		hashes = slices.Collect(maps.Keys(v.suspects))
		clear(v.suspects)
	})
	return hashes
}

package values

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallyrod/tallyrod/protocol"
)

const (
	// retryDelay separates two requests for one value to one source.
	retryDelay = time.Second
	// hedgeDelay is how long a request may run before another source is asked for the same value.
	hedgeDelay = 2 * time.Second
)

// FetchFunction asks one source for the value of missing. It returns unverified values, which may be further ones.
// A result without that value is the source's answer that it lacks it.
type FetchFunction func(missing *Missing) ([]protocol.Bytes, error)

// FetchNext requests the most urgent value that source may have, and durably stores the missing ones among the
// result. It returns their size, and the error of fetch or a local fault. Calls for different sources may overlap.
// After the first refusal of a replaced value it requests the next one, because a restore can leave thousands that no source has.
func (r *Repairer) FetchNext(source protocol.Endpoint, fetch FetchFunction) (byteCount int, err error) {
	for continues := true; continues && byteCount == 0 && err == nil; {
		item := r.Store.GetInventory().startRequest(source)
		if item == nil {
			break
		}
		r.Store.GetInventory().runLocked(func() { continues = item.IsReplaced() && item.failures[source].time.IsZero() })
		byteCount, err = r.fetchItem(item, source, fetch)
	}
	return byteCount, err
}

func (r *Repairer) fetchItem(item *Item, source protocol.Endpoint, fetch FetchFunction) (byteCount int, err error) {
	inventory := r.Store.GetInventory()
	fetched, err := fetch(&item.Missing)
	if err == nil {
		byteCount, err = r.storeValues(fetched)
	}
	inventory.runLocked(func() { // This changes nothing that matters if the item has been removed.
		if item.failures == nil {
			item.failures = map[protocol.Endpoint]failure{}
		}
		item.dueTime, item.failures[source] = time.Time{}, failure{time.Now(), err == nil || item.failures[source].isRefusal}
		inventory.failingSources[source] = err != nil
	})
	return byteCount, err
}

// startRequest prefers awaited values, and then those that source has not failed to provide for the longest time, so that
// lost values starve no others. Of those it takes a current one in the order of the scan, in which a page has the most.
func (v *Inventory) startRequest(source protocol.Endpoint) *Item {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	now := time.Now()
	due := v.listItems(func(item *Item) bool {
		return !now.Before(item.dueTime) && now.Sub(item.failures[source].time) >= retryDelay
	})
	if len(due) == 0 {
		return nil
	}
	getPriority := func(item *Item) int {
		if v.arrivals[item.ValueHash] != nil {
			return 0
		}
		return 1
	}
	next := slices.MinFunc(due, func(left, right *Item) int {
		return cmp.Or(getPriority(left)-getPriority(right), left.failures[source].time.Compare(right.failures[source].time),
			cmp.Compare(min(left.replacedSize, 1), min(right.replacedSize, 1)), cmp.Compare(left.sequence, right.sequence))
	})
	next.dueTime = now.Add(hedgeDelay)
	return next
}

func (r *Repairer) storeValues(fetched []protocol.Bytes) (byteCount int, err error) {
	inventory, byHash := r.Store.GetInventory(), make(map[protocol.Hash][]byte, len(fetched))
	for _, value := range fetched {
		byHash[protocol.HashBytes(value)] = value
	}
	var items []*Item
	inventory.runLocked(func() { items = inventory.listItems(func(item *Item) bool { return byHash[item.ValueHash] != nil }) })
	var absent []Missing
	isStored, isBlobStored := map[*Item]bool{}, map[protocol.Hash]bool{}
	for _, item := range items {
		if isStored[item], byteCount = true, byteCount+len(byHash[item.ValueHash]); item.IsAbsent {
			absent = append(absent, item.Missing)
		} else if !isBlobStored[item.ValueHash] {
			if err := r.Store.GetBlobs().Put(item.ValueHash, byHash[item.ValueHash]); err != nil {
				return 0, err
			}
			isBlobStored[item.ValueHash] = true
		}
	}
	if len(absent) > 0 {
		if err := r.Store.StoreAbsentValues(absent, byHash); err != nil {
			return 0, err
		}
	}
	inventory.runLocked(func() { inventory.removeItems(func(item *Item) bool { return isStored[item] }) })
	return byteCount, nil
}

package directory

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallyrod/tallyrod/internal/store/values"
	"github.com/tallyrod/tallyrod/protocol"
)

// maxConcurrentSharedLoads keeps the latency of shared storage from bounding the rate at which a follower catches up.
const maxConcurrentSharedLoads = 16

// pageValue is a value of a page that is yet to be loaded. write is nil for a tick.
type pageValue struct {
	write  *protocol.Write
	stored storedValue
}

func (d *dataset) makePageValue(index uint64, stored *storedEntry) (pageValue, error) {
	entry, err := decodeEntry(index, stored)
	item := pageValue{entry.Write, stored.value}
	if err == nil && item.write != nil {
		err = d.resolveValue(item.write, &item.stored)
	}
	return item, err
}

// loadPageValues returns the checked values of the leading items, and the error of the first item that it cannot load.
func (s *Store) loadPageValues(blobs values.BlobStore, items []pageValue) ([]protocol.Bytes, error) {
	loaded, errs := make([]protocol.Bytes, len(items)), make([]error, len(items))
	_, isShared := blobs.(values.SharedBlobStore)
	var hasFailed atomic.Bool
	loadItem := func(index int) error {
		if loaded[index], errs[index] = s.loadHeldValue(blobs, items[index].write, items[index].stored); errs[index] != nil {
			hasFailed.Store(true)
		}
		return errs[index]
	}
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentSharedLoads)
	for index, item := range items {
		if hasFailed.Load() {
			break
		}
		if isShared && item.stored.isBlob() && item.write != nil {
			loads.Go(func() error { return loadItem(index) })
		} else if item.write != nil {
			_ = loadItem(index)
		}
	}
	_ = loads.Wait() // errs has the errors in the page's order.
	for index, err := range errs {
		if err != nil {
			return loaded[:index], err
		}
	}
	return loaded, nil
}

package directory

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/simulation/crashdisk"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
	"github.com/tallyrod/tallyrod/protocol"
)

// smallDisk has totalBytes, and records the least free space at any write.
type smallDisk struct {
	vfs.FS
	files *crashdisk.Disk

	mutex                      sync.Mutex
	totalBytes, leastFreeBytes int64
	// foreignBytes are those of another program.
	foreignBytes int64
	// linkedPaths, unless nil, has the files with a second hard link, which countBytes then omits.
	linkedPaths *sync.Map
}

func (d *smallDisk) setForeignBytes(byteCount int64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.foreignBytes = byteCount
}

func newSmallDisk(totalBytes int64) *smallDisk {
	d := &smallDisk{files: crashdisk.New(), totalBytes: totalBytes, leastFreeBytes: totalBytes}
	d.FS = errorfs.Wrap(d.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if d.linkedPaths != nil && operation.Kind == errorfs.OpLink {
			d.linkedPaths.Store(operation.Path, true)
		} else if d.linkedPaths != nil && operation.Kind == errorfs.OpRemove {
			d.linkedPaths.Delete(operation.Path)
		}
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && d.measureFreeBytes() == 0 {
			return syscall.ENOSPC
		}
		return nil
	}))
	return d
}

func (d *smallDisk) countBytes(path string) (byteCount int64) {
	if d.linkedPaths != nil {
		if _, isLinked := d.linkedPaths.Load(path); isLinked {
			return 0
		}
	}
	if info, err := d.files.Stat(path); err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := d.files.List(path)
	for _, name := range names {
		byteCount += d.countBytes(d.PathJoin(path, name))
	}
	return byteCount
}

func (d *smallDisk) measureFreeBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	freeBytes := max(0, d.totalBytes-d.foreignBytes-d.countBytes("store"))
	d.leastFreeBytes = min(d.leastFreeBytes, freeBytes)
	return freeBytes
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(d.measureFreeBytes()), TotalBytes: uint64(d.totalBytes)}, nil
}

// fillDisk writes values of the largest inline size to keyCount keys in turn, until freeBytes remain.
func fillDisk(t *testing.T, disk *smallDisk, keyCount int, freeBytes int64) *fixture {
	f := newFixture(t, 1)
	f.store, f.entries = openStore(t, Options{Path: "store", FileSystem: disk, Log: testLog, CacheBytes: minCacheBytes}), nil
	clear(f.records)
	for index := 0; disk.measureFreeBytes() > freeBytes; index++ {
		f.sequence(f.makeWrite(fmt.Sprint("key", index%keyCount), f.drawBytes(MaxInlineValueBytes)))
		testutil.RequireNoError(t, f.store.Sync())
	}
	f.appendTicks(len(f.entries) + 2*TileWidth)
	return f
}

func TestPruneOfALowDiskStaysWithinTheReserve(t *testing.T) {
	t.Parallel()
	const totalBytes, reserveBytes = 48 << 20, 12 << 20
	for name, keyCount := range map[string]int{"current values": 1 << 20, "replaced values": 600} {
		t.Run(name, func(t *testing.T) {
			disk := newSmallDisk(totalBytes)
			f := fillDisk(t, disk, keyCount, reserveBytes*3/2)
			testutil.RequireNoError(t, f.store.Prune(f.store.Size()))
			if status := f.store.GetStatus(); status.FirstIndex != status.Head.Size {
				t.Errorf("the first index is %d; expected %d", status.FirstIndex, status.Head.Size)
			}
			testutil.WaitUntil(t, time.Minute, "only the current values remain", func() bool {
				return disk.countBytes("store") < int64(len(f.records)*MaxInlineValueBytes)+reserveBytes/4
			})
			f.checkRecords(f.store)
			f.checkRecords(reopenStore(t, f.store))
			if disk.mutex.Lock(); disk.leastFreeBytes < reserveBytes/2 {
				t.Errorf("the free space fell to %d bytes; the reserve is %d", disk.leastFreeBytes, reserveBytes)
			}
			disk.mutex.Unlock()
		})
	}
}

func TestStoreOpensOnADiskThatAnInterruptedPruneHasFilled(t *testing.T) {
	t.Parallel()
	disk := newSmallDisk(8 << 20)
	f := fillDisk(t, disk, 10, 3<<20)
	testutil.RequireNoError(t, f.store.Close())
	file, err := disk.files.Create("store/ingested.sst", vfs.WriteCategoryUnspecified)
	testutil.RequireNoError(t, err)
	_, err = file.Write(make([]byte, disk.measureFreeBytes()))
	testutil.RequireNoError(t, errors.Join(err, file.Close()))
	store := openStore(t, f.store.options)
	testutil.RequireNoError(t, store.Prune(store.Size()))
	if f.checkRecords(store); disk.measureFreeBytes() < 6<<20 {
		t.Errorf("%d bytes are free after pruning; expected at least %d", disk.measureFreeBytes(), 6<<20)
	}
}

// lowDisk always reports as much free space as its reserve.
type lowDisk struct{ *crashdisk.Disk }

func (lowDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 40}, nil
}

func TestStepsOfAPruneKeepTheSavedAndTheLatestState(t *testing.T) {
	t.Parallel()
	f, options, disk := newFixture(t, 1), makeOptions(), crashdisk.New()
	var savedSize atomic.Uint64
	options.FileSystem, options.GetAgreedSize = lowDisk{disk}, savedSize.Load
	f.store, f.entries = openStore(t, options), nil
	clear(f.records)
	f.sequence(f.rotatePublisher())
	for range 20 {
		f.appendBatches(20)
		saved := fixture{t: t, records: maps.Clone(f.records)}
		savedSize.Store(f.store.Size())
		f.appendBatches(10)
		belowIndex := savedSize.Load() - f.random.Uint64N(100)
		testutil.RequireNoError(t, errors.Join(f.store.Prune(belowIndex), f.store.Sync()))
		if firstIndex := f.store.GetStatus().FirstIndex; firstIndex != belowIndex {
			t.Fatalf("the first index is %d; expected %d", firstIndex, belowIndex)
		}
		if f.random.IntN(2) == 0 {
			disk = disk.CrashClone(vfs.CrashCloneCfg{})
			options.FileSystem = lowDisk{disk}
			f.store = openStore(t, options)
		}
		f.checkRecords(f.store)
		f.checkListing(f.store.AnswerRecords)
		saved.checkListing(func(request *protocol.RecordsRequest) (*protocol.RecordsResponse, error) {
			return f.store.AnswerRecordsAt(&protocol.RecordsAtRequest{Size: savedSize.Load(), RecordsRequest: *request})
		})
	}
}

package kvstore

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tallyrod/tallyrod/internal/effect"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func openTestStore(t *testing.T, fileSystem vfs.FS) *Store {
	store, err := openStore(fileSystem, "store", slog.New(slog.DiscardHandler))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, store.Close()) })
	return store
}

func TestPowerLossDuringOpenKeepsSyncedWrites(t *testing.T) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	store := openTestStore(t, disk)
	testutil.RequireNoError(t, errors.Join(store.Apply(effect.Write{Key: "key", Value: []byte("value")}), store.Sync()))
	disk = disk.CrashClone(vfs.CrashCloneCfg{})
	var mutex sync.Mutex
	var images []*vfs.MemFS
	openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for count := 0; count < 8 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; count++ {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	mutex.Lock()
	defer mutex.Unlock()
	for index, image := range images {
		if value, err := openTestStore(t, image).Get("key"); string(value) != "value" || err != nil {
			t.Fatalf("image %d has value %q and error %v", index, value, err)
		}
	}
}

func TestSyncCoversEarlierWrites(t *testing.T) {
	disk := vfs.NewCrashableMem()
	store := openTestStore(t, disk)
	testutil.RequireNoError(t, errors.Join(
		store.Apply(effect.Write{Key: "a", Value: []byte("0")}, effect.Write{Key: "b2", Value: []byte("2")}, effect.Write{Key: "b3", Value: []byte("3")}, effect.Write{Key: "c", Value: []byte("4")}),
		store.Apply(effect.Write{Key: "b1", Value: []byte("1")}, effect.Write{Key: "b3"}),
		store.Sync(),
		store.Apply(effect.Write{Key: "b4", Value: []byte("unsynced")})))

	recovered := openTestStore(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	var pairs []string
	testutil.RequireNoError(t, recovered.Scan("b", func(key string, value []byte) { pairs = append(pairs, key+"="+string(value)) }))
	if expected := []string{"b1=1", "b2=2"}; !slices.Equal(pairs, expected) {
		t.Fatalf("after a power loss, prefix b has %q; expected %q", pairs, expected)
	}
	if value, err := recovered.Get("b3"); value != nil || err != nil {
		t.Fatalf("the deleted key has value %q and error %v", value, err)
	}
}

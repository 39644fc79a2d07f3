package kvstore

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallyrod/tallyrod/internal/testutil"
)

func TestSyncCoversEarlierWrites(t *testing.T) {
	openStore := func(fileSystem vfs.FS) *Store {
		database, err := pebble.Open("store", &pebble.Options{FS: fileSystem, Logger: pebbleLogger{slog.New(slog.DiscardHandler)}})
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { testutil.RequireNoError(t, database.Close()) })
		return &Store{database}
	}
	disk := vfs.NewCrashableMem()
	store := openStore(disk)
	testutil.RequireNoError(t, errors.Join(
		store.Apply(Write{"a", []byte("0")}, Write{"b2", []byte("2")}, Write{"b3", []byte("3")}, Write{"c", []byte("4")}),
		store.Apply(Write{"b1", []byte("1")}, Write{Key: "b3"}),
		store.Sync(),
		store.Apply(Write{"b4", []byte("unsynced")})))

	recovered := openStore(disk.CrashClone(vfs.CrashCloneCfg{}))
	var pairs []string
	testutil.RequireNoError(t, recovered.Scan("b", func(key string, value []byte) { pairs = append(pairs, key+"="+string(value)) }))
	if expected := []string{"b1=1", "b2=2"}; !slices.Equal(pairs, expected) {
		t.Fatalf("after a power loss, prefix b has %q; expected %q", pairs, expected)
	}
	if value, err := recovered.Get("b3"); value != nil || err != nil {
		t.Fatalf("the deleted key has value %q and error %v", value, err)
	}
}

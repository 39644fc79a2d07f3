package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestDirectoryStoreReplacesValuesOfAnySize(t *testing.T) {
	store, err := client.OpenDirectoryStore(t.Context(), t.TempDir())
	testutil.RequireNoError(t, err)
	defer store.Close()
	random, expected, keys := rand.New(rand.NewPCG(1, 1)), map[string][]byte{}, []string{"a", "b", "c"}
	for step := range 60 {
		var changes []client.Change
		for range 3 {
			change := client.Change{Key: keys[random.IntN(len(keys))]}
			if delete(expected, change.Key); random.IntN(4) > 0 {
				change.Value = bytes.Repeat([]byte{byte(step)}, []int{1, 16<<10 - 1, 16 << 10, 64 << 10}[random.IntN(4)])
				expected[change.Key] = change.Value
			}
			changes = append(changes, change)
		}
		testutil.RequireNoError(t, store.Commit(changes))
		scanned := map[string][]byte{}
		testutil.RequireNoError(t, store.Scan("", func(key string, value []byte) error {
			scanned[key] = bytes.Clone(value)
			return nil
		}))
		for _, key := range keys {
			if value, err := store.Get(key); err != nil || !bytes.Equal(value, expected[key]) || !maps.EqualFunc(scanned, expected, bytes.Equal) {
				t.Fatalf("step %d: key %q has %d bytes and %d in a scan (error %v), expected %d", step, key, len(value), len(scanned[key]), err, len(expected[key]))
			}
		}
	}
}

func TestDamagedStateFileIsAnErrorThatNamesIt(t *testing.T) {
	directory, pageSize := t.TempDir(), os.Getpagesize()
	store := must(client.OpenDirectoryStore(t.Context(), directory))
	for index := range 4 {
		testutil.RequireNoError(t, store.Commit([]client.Change{{Key: fmt.Sprint(index), Value: bytes.Repeat([]byte{1}, 8*pageSize)}}))
	}
	testutil.RequireNoError(t, store.Close())
	intact := must(os.ReadFile(filepath.Join(directory, "state.db")))
	for _, keptBytes := range []int{0, 100, pageSize, 2 * pageSize, 4 * pageSize, 20 * pageSize} {
		for damage, content := range map[string][]byte{"truncated": intact[:keptBytes], "zeroed": append(bytes.Clone(intact[:keptBytes]), make([]byte, len(intact)-keptBytes)...)} {
			path := filepath.Join(t.TempDir(), "state.db")
			testutil.RequireNoError(t, os.WriteFile(path, content, 0o600))
			for range 2 {
				damaged, err := client.OpenDirectoryStore(t.Context(), filepath.Dir(path))
				if err == nil {
					err = errors.Join(damaged.Scan("", func(string, []byte) error { return nil }), damaged.Close())
				}
				if !errors.Is(err, client.ErrStateCorrupt) || !strings.Contains(err.Error(), path) {
					t.Fatalf("file %s after %d bytes: error is %v; expected ErrStateCorrupt with the path", damage, keptBytes, err)
				}
			}
			expectEqual(t, "the damaged file is unchanged", bytes.Equal(must(os.ReadFile(path)), content), true)
		}
	}

	store = must(client.OpenDirectoryStore(t.Context(), directory))
	defer store.Close()
	testutil.RequireNoError(t, os.Truncate(filepath.Join(directory, "state.db"), int64(2*pageSize)))
	expectError(t, getError(store.Get("0")), client.ErrStateCorrupt)
}

// A copy of the state file is free of bbolt's lock, as the file itself is within one Android process.
func TestDirectoryStoreIsExclusiveWithoutTheDatabaseLock(t *testing.T) {
	directory := t.TempDir()
	path, store := filepath.Join(directory, "state.db"), must(client.OpenDirectoryStore(t.Context(), directory))
	testutil.RequireNoError(t, os.WriteFile(path+".copy", must(os.ReadFile(path)), 0o600))
	testutil.RequireNoError(t, os.Rename(path+".copy", path))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	expectErrorText(t, getError(client.OpenDirectoryStore(ctx, directory)), "in use by another client")
	testutil.RequireNoError(t, store.Close())
	testutil.RequireNoError(t, must(client.OpenDirectoryStore(ctx, directory)).Close())
}

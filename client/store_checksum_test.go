package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/tallyrod/tallyrod/client"
	"github.com/tallyrod/tallyrod/internal/simulation/testutil"
)

func TestOverwrittenStateFileIsDetectedOrIntact(t *testing.T) {
	const damageBytes = 8
	directory := t.TempDir()
	path, store, expected := filepath.Join(directory, "state.db"), must(client.OpenDirectoryStore(t.Context(), directory)), map[string][]byte{}
	for index := range 24 {
		key := fmt.Sprintf("write/%016x", index)
		expected[key] = bytes.Repeat([]byte{byte(1 + index)}, 200)
		testutil.RequireNoError(t, store.Commit([]client.Change{{Key: key, Value: expected[key]}}))
	}
	testutil.RequireNoError(t, store.Close())
	intact := must(os.ReadFile(path))
	for offset := 0; offset < len(intact); offset += damageBytes {
		damaged := bytes.Clone(intact)
		if clear(damaged[offset : offset+damageBytes]); bytes.Equal(damaged, intact) {
			continue
		}
		testutil.RequireNoError(t, errors.Join(os.Remove(path), os.WriteFile(path, damaged, 0o600)))
		store, err := client.OpenDirectoryStore(t.Context(), directory)
		if err != nil {
			expectError(t, err, client.ErrStateCorrupt)
			continue
		}
		for key, value := range expected {
			if actual, err := store.Get(key); !bytes.Equal(actual, value) && !errors.Is(err, client.ErrStateCorrupt) {
				t.Fatalf("zeros at offset %d change key %q without ErrStateCorrupt", offset, key)
			}
		}
		testutil.RequireNoError(t, store.Close())
	}
}

func TestDamagedViewInAStoreWithoutChecksumsAccusesNoServer(t *testing.T) {
	f, options := newFixture(t), client.Options{Store: client.NewMemoryStore()}
	root := f.get(f.newClient(options), "key").Head.Root
	damaged := bytes.ReplaceAll(must(options.Store.Get("session")), root[:8], make([]byte, 8))
	testutil.RequireNoError(t, options.Store.Commit([]client.Change{{Key: "session", Value: damaged}}))
	expectError(t, getError(f.network.NewClient(options)), client.ErrStateCorrupt)
}

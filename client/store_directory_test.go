package client_test

import (
	"bytes"
	"maps"
	"math/rand/v2"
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
